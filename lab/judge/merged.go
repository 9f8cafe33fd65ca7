package judge

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// judgeSum requires that each difference counts once. It reports false if the edits alone do not give the figure.
func (r *record) judgeSum(writes []change) bool {
	s := writes[0].slot
	total, isKnown := figure(encode(s.Initial())), true
	var held []float64
	var others []float64 // the totals if some figures have stood as typed
	for i, w := range writes {
		is, was := r.figureIn(s, w.slot, w.value), r.figureIn(s, w.slot, cmp.Or(w.base, value.Null))
		if w.base == "" {
			total, isKnown, others = 0, true, nil
		}
		held = append(append(held, total), others...)
		mayStand := slices.ContainsFunc(append(others, total), func(present float64) bool { return r.mayStandAsTyped(w, is, was, present, held) })
		for k := range others {
			others[k] += is - was
		}
		if mayStand {
			others, w.by.isDoubtful = append(others, is), true
		}
		w.by.isDoubtful = w.by.isDoubtful || w.mayBeRecount(writes[:i], total, total+is-was) || !isNear(total, was) && w.rivalFigure(writes[:i]) != nil
		total, isKnown = total+is-was, isKnown && w.value != value.Null
	}
	if !isKnown || math.IsNaN(total) {
		return false
	}
	r.tally.Sums++
	if got := figure(r.read(s)); !slices.ContainsFunc(append(others, total), func(want float64) bool { return isNear(got, want) }) {
		r.fail("P1", "the %d changes of %s add up to %v, and it reads %v", len(writes), s.Def.Name, total, got)
	}
	return true
}

// mayStandAsTyped reports whether a figure may have been typed over one that only a wrong lens showed, and is the true figure or would
// take the sum below zero. The figures are in one unit, and held has those that the sum has had.
func (r *record) mayStandAsTyped(c change, typed, base, present float64, held []float64) bool {
	isMisled := c.base != "" && (!c.isIncrement() || c.by.Program) && isAmended(r.t, c.slot) &&
		!slices.ContainsFunc(held, func(figure float64) bool { return isNear(figure, base) })
	return isMisled && (isNear(typed, present) || c.overdraws(present, present+typed-base))
}

// mayBeRecount reports whether a typed figure takes a sum below zero, together with an earlier change that its author had missed.
// A device's increment is never a recount.
func (c change) mayBeRecount(earlier []change, present, result float64) bool {
	isMissed := func(other change) bool { return !c.by.saw(other.by, c.slot) || c.by.Program && c.by.follows(other.by) }
	return c.overdraws(present, result) && (!c.isIncrement() || c.by.Program) && slices.ContainsFunc(earlier, isMissed)
}

// rivalFigure returns the last of some earlier changes that gave a sum a figure, if c types one, and had missed that of a colleague.
// If the last is its author's own, and she has yet to read that, it returns the rival of that one.
func (c change) rivalFigure(earlier []change) *change {
	i := lastFigure(earlier)
	if i < 0 || !c.typesFigure() {
		return nil
	}
	switch other := earlier[i]; {
	case other.by.author != c.by.author && !c.by.saw(other.by, c.slot):
		return &other
	case c.by.follows(other.by) && c.by.Seen.Cursor.Position < other.by.position:
		return other.rivalFigure(earlier[:i])
	}
	return nil
}

// lastFigure returns the index of the last of some changes that gave a sum a figure, or -1.
func lastFigure(changes []change) int {
	for i, c := range slices.Backward(changes) {
		if c.typesFigure() || c.base == "" && c.value != value.Null {
			return i
		}
	}
	return -1
}

// typesFigure reports whether a device has changed a sum by neither an increment nor a recount.
func (c change) typesFigure() bool {
	return c.base != "" && c.value != value.Null && !c.isIncrement() && !c.by.Program
}

// overdraws reports whether a change has taken a sum below zero, where neither it nor the present figure is.
func (c change) overdraws(present, result float64) bool {
	return c.base != "" && result < 0 && min(present, figure(c.value)) >= 0
}

func (c change) isIncrement() bool {
	w := c.by.Find(c.slot.ID)
	return w != nil && w.Increment
}

// figureIn returns a figure of one slot in the unit of another, or NaN if that cannot hold it.
func (r *record) figureIn(unit, s *lens.Slot, v value.Raw) float64 {
	converted := r.inFormOf(unit, change{slot: s, value: v})
	if !isNear(figure(r.inFormOf(s, change{slot: unit, value: converted})), figure(v)) {
		return math.NaN()
	}
	return figure(converted)
}

func figure(v value.Raw) float64 {
	number, _ := v.Decode().(float64)
	return number
}

func isNear(a, b float64) bool { return math.Abs(a-b) <= 1e-9*max(1, math.Abs(b)) }

// A wordLife is what authors have done with one word of a text.
type wordLife struct {
	adder      *op
	added      int
	removed    bool
	isRepeated bool // in some text, so that nobody can say which copy was meant
}

// judgeText follows each word that was added only once. It reports false if somebody has replaced or emptied the whole text.
func (r *record) judgeText(writes []change) bool {
	if slices.ContainsFunc(writes[1:], func(w change) bool { return w.base == "" || w.value == value.Null }) {
		return false
	}
	words := map[string]*wordLife{}
	for _, w := range writes {
		was, is := countWords(w.base), countWords(w.value)
		for word, count := range is {
			if words[word] == nil {
				words[word] = &wordLife{adder: w.by}
			}
			life := words[word]
			life.added, life.isRepeated = life.added+max(count-was[word], 0), life.isRepeated || count > 1
		}
		for word := range was {
			if life := words[word]; life != nil && is[word] == 0 {
				life.removed = true
			}
		}
	}
	s := writes[0].slot
	final := countWords(r.read(s))
	for word := range final {
		if words[word] == nil {
			r.fail("P3", "%s has the word %q, which no applied edit wrote", s.Def.Name, word)
		}
	}
	for word, life := range words {
		if life.added != 1 || life.isRepeated {
			continue
		}
		switch r.tally.Words++; {
		case !life.removed && final[word] == 0:
			r.fail("P1", "%v added the word %q to %s, and nobody removed it, and it is gone", life.adder, word, s.Def.Name)
		case final[word] == 0 || final[word] == 1 && !life.removed:
		case r.reportsWord(writes, word):
			r.tally.Reported++
		default:
			r.fail("P1", "%s has the word %q %d times, which was added once, and removed is %t", s.Def.Name, word, final[word], life.removed)
		}
	}
	return true
}

// reportsWord reports whether a text is in a conflict that was won by an author who had a word. A merge says in that way that it may have
// kept the word too often.
func (r *record) reportsWord(writes []change, word string) bool {
	has := func(text value.Raw) bool { return strings.Contains(string(text), word) && countWords(text)[word] > 0 }
	for _, c := range r.conflicts[r.key] {
		isOfText := slices.ContainsFunc(c.Lost.Sets, func(set lens.Set) bool { return set.Slot == writes[0].slot.ID })
		if c.Kind == lens.Overwrite && isOfText && slices.ContainsFunc(writes, func(w change) bool {
			return w.by.key == c.Won.Op && (has(w.base) || has(w.value))
		}) {
			return true
		}
	}
	return false
}

func countWords(text value.Raw) map[string]int {
	counts := map[string]int{}
	for _, word := range piecesOf(text) {
		counts[word]++
	}
	return counts
}
