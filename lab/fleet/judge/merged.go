package judge

import (
	"math"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// judgeSum requires that each difference counts once. It reports false if somebody emptied the sum.
func (r *record) judgeSum(writes []change) bool {
	figure := func(v value.Raw) float64 {
		number, _ := v.Decode().(float64)
		return number
	}
	s := writes[0].slot
	total := figure(encode(s.Initial()))
	for _, w := range writes {
		switch {
		case w.value == value.Null:
			return false
		case w.base == "":
			total = figure(w.value)
		default:
			total += figure(w.value) - figure(w.base)
		}
	}
	r.tally.Sums++
	if got := figure(r.read(s)); math.Abs(got-total) > 1e-9*max(1, math.Abs(total)) {
		r.fail("P1", "the %d changes of %s add up to %v, and it reads %v", len(writes), s.Def.Name, total, got)
	}
	return true
}

// A wordLife is what authors have done with one word of a text.
type wordLife struct {
	adder      *op
	added      int
	removed    bool
	isRepeated bool // in some text, so that nobody can say which copy was meant
}

// judgeText follows each word that was added only once.
func (r *record) judgeText(writes []change) {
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
	if text != "" {
		for word := range strings.FieldsSeq(text.Text()) {
			counts[word]++
		}
	}
	return counts
}
