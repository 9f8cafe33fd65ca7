package lens

import (
	"math"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A state is what the fold holds for one slot.
type state struct {
	value any
	// untranslated is set if a lens failed on the way to this value.
	untranslated bool
	// crossing is, if it is untranslated, the run of a hop that left it so. It plays no part in comparing states.
	crossing *crossing
	// loose is the remainder that a sum has left in the slot, if one has. That plays no part in comparing states either.
	loose *remainder
}

// A remainder is what a slot holds besides the result of a hop, or would hold if that result were a figure.
type remainder struct {
	hop  *hop
	rest float64
}

// A crossing is a hop and the states of its inputs. The way back can then return what a lens could not carry across.
type crossing struct {
	hop    *hop
	inputs []state
}

// equal reports whether two states have the same value and flag.
func (s state) equal(other state) bool {
	return s.untranslated == other.untranslated && same(s.value, other.value)
}

// isCleared reports whether s is a null that hides nothing.
func (s state) isCleared() bool { return s.value == nil && !s.untranslated && s.loose == nil }

// returnsBy reports whether s was left untranslated by the hop that h undoes.
func (s state) returnsBy(h *hop) bool { return s.crossing != nil && s.crossing.hop == h.back }

// A step is one thing that the fold must do: run a hop, or else set a slot to a cell's value.
type step struct {
	hop   *hop
	slot  *slot
	value value.Raw
	base  value.Diff // of a contested cell
}

// A fold is the working memory for reading one record. It is pooled, and a read initialises only
// the states that it goes on to use, so slots that the reader does not need cost nothing.
type fold struct {
	states  []state // by slot index
	wanted  slotSet
	steps   []step // last first
	in, out []any
	blank   schema.Slot // the lens over items that computes nothing, if any, or [everyLens]: see restate.go
}

var folds = sync.Pool{New: func() any { return new(fold) }}

func newFold(g *graph) *fold {
	f := folds.Get().(*fold)
	f.states, f.blank = resize(f.states, len(g.slots)), 0
	f.wanted = resize(f.wanted, g.words())
	return f
}

func (f *fold) release() { folds.Put(f) }

func resize[S ~[]E, E any](s S, n int) S { return slices.Grow(s[:0], n)[:n] }

// fold computes the states of the slots that sh shows. It first walks the cells backwards to find
// the hops on which those slots depend, and then runs only these.
func (t *Translator) fold(sh *shape, cells []Cell) *fold {
	f := t.planFold(sh, cells)
	for i := range slices.Backward(f.steps) {
		f.take(&f.steps[i])
	}
	return f
}

// planFold returns a fold that has yet to take its steps.
func (t *Translator) planFold(sh *shape, cells []Cell) *fold {
	f := newFold(sh.graph)
	f.steps = f.steps[:0]
	copy(f.wanted, sh.shown)
	var start []state
	for i := len(cells) - 1; i >= 0 && start == nil; i-- {
		if s := t.slotIn(sh.graph, cells[i].Slot); s != nil && cells[i].contested() {
			k := t.contest(s, cells[i].Merge)
			if f.planHops(k.later); f.wanted.rewind(&k.hop) {
				f.steps = append(f.steps, step{hop: &k.hop, value: cells[i].Value, base: cells[i].Base})
			}
		} else if s != nil && !s.isIdle(&cells[i]) {
			f.plan(s, cells[i].Value)
		} else if cells[i].Merge != nil {
			start = cells[i].Merge.states
		}
	}
	for i := range f.wanted.indexes {
		if start != nil {
			f.states[i] = start[i]
		} else {
			f.states[i] = state{value: sh.graph.slots[i].initial.Decode()}
		}
	}
	return f
}

func (f *fold) take(step *step) {
	switch {
	case step.hop == nil:
		f.states[step.slot.index] = state{value: step.value.Decode()}
	case step.hop.contest != nil:
		step.hop.contest.resolve(f, &Set{Value: step.value, Base: step.base})
	default:
		f.run(step.hop)
	}
}

// foldSlots is fold for some slots of one table, whether or not any version shows them.
func (t *Translator) foldSlots(slots []*slot, cells []Cell) *fold {
	return t.fold(slots[0].graph.newReading(slots...).shape, cells)
}

// slotIn returns a slot of g, or nil if the catalog does not know it as one.
func (t *Translator) slotIn(g *graph, id schema.Slot) *slot {
	if s := t.slot(id); s != nil && s.graph == g {
		return s
	}
	return nil
}

// plan adds the steps of one cell that the wanted slots depend on.
func (f *fold) plan(s *slot, v value.Raw) {
	f.planHops(s.route)
	if f.wanted.remove(s) {
		f.steps = append(f.steps, step{slot: s, value: v})
	}
}

func (f *fold) planHops(route []*hop) {
	for _, h := range slices.Backward(route) {
		if f.wanted.rewind(h) {
			f.steps = append(f.steps, step{hop: h})
		}
	}
}

// run carries values across one lens. It holds all the rules for defaults and failures.
func (f *fold) run(h *hop) {
	if h.items != nil && (f.blank == everyLens || f.blank == h.lens) {
		f.runBy(h, h.items.RunBlank)
	} else {
		f.runBy(h, h.run)
	}
}

// runBy is run with another function in place of the hop's own.
func (f *fold) runBy(h *hop, compute function) {
	f.in, f.out = resize(f.in, len(h.from)), resize(f.out, len(h.to))
	clear(f.out)
	untranslated := false
	for i, s := range h.from {
		from := f.states[s.index]
		f.in[i] = from.value
		untranslated = untranslated || from.untranslated
	}
	compute(f.in, f.out)
	var crossed *crossing
	for i, s := range h.to {
		to := state{value: f.out[i]}
		if untranslated {
			if earlier := f.returned(h, i); earlier != nil {
				f.states[s.index] = earlier.inputs[i]
				continue
			}
			to.untranslated = f.taints(h, i)
		}
		if standIn, ok := to.value.(fellBack); ok {
			to = state{value: standIn.value, untranslated: true}
		} else if to.value != nil && !fits(&s.def.Type, to.value) {
			to = state{untranslated: true}
		}
		if to.value == nil {
			to.value = s.fallback.Decode()
		}
		if to.untranslated {
			if crossed == nil {
				crossed = &crossing{hop: h}
				for _, input := range h.from {
					crossed.inputs = append(crossed.inputs, f.states[input.index])
				}
			}
			to.crossing = crossed
		}
		f.states[s.index] = to
	}
}

// returned returns the crossing from which an output of h takes its state, if all that it reads was left untranslated on
// the way here. So a write to a height does not replace a width that the same convert could not translate.
func (f *fold) returned(h *hop, output int) *crossing {
	reads := h.reads[output]
	if len(reads) == 0 || slices.ContainsFunc(reads, func(s *slot) bool { return !f.states[s.index].returnsBy(h) }) {
		return nil
	}
	return f.states[reads[0].index].crossing
}

// taints reports whether the inputs of h make one of its outputs untranslated.
func (f *fold) taints(h *hop, output int) bool {
	return slices.ContainsFunc(h.from, func(s *slot) bool {
		input := f.states[s.index]
		return input.untranslated && (!input.returnsBy(h) || slices.Contains(h.reads[output], s))
	})
}

// fits reports whether v, which is not null, is a value of type t.
func fits(t *schema.Type, v any) bool {
	switch v := v.(type) { // the commonest cases, without encoding
	case string:
		if t.Kind == schema.String {
			return utf8.ValidString(v)
		} else if t.Kind == schema.Enum {
			return slices.Contains(t.Values, v)
		}
	case float64:
		if t.Kind == schema.Number {
			return !math.IsNaN(v) && !math.IsInf(v, 0)
		}
	}
	raw, err := value.Encode(v)
	return err == nil && t.Holds(raw)
}
