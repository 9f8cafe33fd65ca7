package lens

import (
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A foldStep is one thing that the fold must do: run a hop, set a slot to a cell's value, or set the slots of a wide cell.
type foldStep struct {
	hop   *Hop
	slot  *Slot
	value value.Raw
	wide  *Cell
}

// A fold is the working memory for reading one record. It is pooled, and a read initialises only
// the values that it goes on to use, so slots that the reader does not need cost nothing.
type fold struct {
	values Values
	wanted slotSet
	steps  []foldStep // last first
	runner
}

var folds = sync.Pool{New: func() any { return new(fold) }}

func (f *fold) release() { folds.Put(f) }

func resize[S ~[]E, E any](s S, n int) S { return slices.Grow(s[:0], n)[:n] }

// Fold returns what each slot of a stored table holds after some cells. It evaluates no formula, and keeps hidden ids.
func (t *Translator) Fold(table schema.Slot, cells []Cell) Values {
	if g := t.graphs[table]; g != nil {
		return t.foldSlots(nil, g, g.slots, cells, nil)
	}
	return nil
}

// FoldField is [Translator.Fold] for the slots of [Slot.Field] alone. It leaves the others null.
func (t *Translator) FoldField(s *Slot, cells []Cell) Values {
	return t.foldSlots(nil, s.graph, s.field, cells, nil)
}

// A Decoder is [value.Raw.Decode] for the similar arrays of one field.
type Decoder interface{ Decode(value.Raw) any }

// FoldFieldInto is [Translator.FoldField] with a decoder, which may be nil. It uses the room of some values, which must all be null.
func (t *Translator) FoldFieldInto(room Values, s *Slot, cells []Cell, decoder Decoder) Values {
	return t.foldSlots(room, s.graph, s.field, cells, decoder)
}

// FoldEach returns what each of some slots of one table holds after some cells, in their order.
func (t *Translator) FoldEach(slots []*Slot, cells []Cell) []Value {
	f := t.foldFor(slots[0].graph, slots, cells, nil)
	defer f.release()
	values := make([]Value, len(slots))
	for i, s := range slots {
		values[i] = f.values[s.Index]
	}
	return values
}

func (t *Translator) foldFor(g *graph, slots []*Slot, cells []Cell, decoder Decoder) *fold {
	var stack [stackWords]uint64
	wanted := resize(slotSet(stack[:]), g.words())
	wanted.add(slots...)
	return t.foldWith(g, wanted, cells, decoder)
}

func (t *Translator) foldSlots(room Values, g *graph, slots []*Slot, cells []Cell, decoder Decoder) Values {
	f := t.foldFor(g, slots, cells, decoder)
	defer f.release()
	values := resize(room, len(g.slots))
	for _, s := range slots {
		values[s.Index] = f.values[s.Index]
	}
	return values
}

// fold computes the values of some slots. It first walks the cells backwards to find the hops on which
// those slots depend, and then runs only these.
func (t *Translator) fold(g *graph, wanted slotSet, cells []Cell) *fold {
	return t.foldWith(g, wanted, cells, nil)
}

func (t *Translator) foldWith(g *graph, wanted slotSet, cells []Cell, decoder Decoder) *fold {
	f := t.planFold(g, wanted, cells)
	t.runFold(f, g, decoder)
	return f
}

// planFold returns a fold that has its steps. It is left wanting the slots whose values from before the first cell matter.
func (t *Translator) planFold(g *graph, wanted slotSet, cells []Cell) *fold {
	f := folds.Get().(*fold)
	f.values, f.wanted, f.steps = resize(f.values, len(g.slots)), append(f.wanted[:0], wanted...), f.steps[:0]
	for i := len(cells) - 1; i >= 0; i-- {
		c := &cells[i]
		if c.Wide != nil {
			f.plan(foldStep{wide: c}, t.slotsOf(g, c)...)
		} else if s := t.slotIn(g, c.Slot); s != nil && !s.isIdle(c) {
			f.plan(foldStep{slot: s, value: c.Value}, s)
		}
	}
	return f
}

func (t *Translator) runFold(f *fold, g *graph, decoder Decoder) {
	for i := range f.wanted.indexes {
		f.values[i] = Value{Value: g.slots[i].initial.Decode()}
	}
	for _, step := range slices.Backward(f.steps) {
		switch {
		case step.hop != nil:
			f.run(step.hop, f.values)
		case step.slot != nil && decoder != nil:
			f.values[step.slot.Index] = Value{Value: step.slot.identified(decoder.Decode(step.value))}
		case step.slot != nil:
			f.values[step.slot.Index] = Value{Value: step.slot.identified(step.value.Decode())}
		default:
			t.setWide(g, f.values, step.wide)
		}
	}
}

// plan adds the steps of one cell that the wanted slots depend on. write is the step that sets the cell's slots.
func (f *fold) plan(write foldStep, slots ...*Slot) {
	if len(slots) == 0 {
		return
	}
	for _, h := range slices.Backward(RouteOf(slots...)) {
		if f.wanted.rewind(h) {
			f.steps = append(f.steps, foldStep{hop: h})
		}
	}
	if f.wanted.remove(slots...) {
		f.steps = append(f.steps, write)
	}
}

// slotIn returns a slot of g, or nil if the catalog does not know it as one.
func (t *Translator) slotIn(g *graph, id schema.Slot) *Slot {
	if s := t.Slot(id); s != nil && s.graph == g {
		return s
	}
	return nil
}

// slotsOf returns those slots of a cell that the catalog knows as slots of g.
func (t *Translator) slotsOf(g *graph, c *Cell) (slots []*Slot) {
	for set := range c.All {
		if s := t.slotIn(g, set.Slot); s != nil {
			slots = append(slots, s)
		}
	}
	return slots
}

// cellSets reports whether a cell sets s, directly or through lenses.
func (t *Translator) cellSets(c *Cell, s *Slot) bool {
	for set := range c.All {
		if from := t.Slot(set.Slot); from != nil && from.Sets(s) {
			return true
		}
	}
	return false
}

// IsWritten reports whether any of some cells sets s, directly or through lenses.
func (t *Translator) IsWritten(s *Slot, cells []Cell) bool {
	for i := range cells {
		if t.cellSets(&cells[i], s) {
			return true
		}
	}
	return false
}
