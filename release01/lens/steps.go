package lens

import (
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// The other spaces of a shard wait while it follows the items of an edit, so that work is counted, by figures on which
// replicas agree. A step is about 4 ns. It is what it takes to decode one unit of a value's weight: see [value.Raw.Weight].
const (
	maxRelocationSteps = 40 << 20
	// maxSkimmingSteps is what an edit may take once those are spent: see skim.go.
	maxSkimmingSteps = 10 << 20
	// MaxUnpaidSteps is what a proposal may take without paying for a relocation.
	MaxUnpaidSteps = 4 << 20

	glanceSteps    = 16       // to look at an item's id, or a departure
	departureSteps = 96       // to decode a departure, and write it back
	recordSteps    = 16 << 10 // to fetch a record
	sweepSteps     = 512      // to come to the next record of a table
	cellSteps      = 64       // to decode a cell, besides its value
	foldSteps      = 1 << 10  // to read one field of a record

	// These are for each unit of weight.
	encodeSteps = 1
	mergeSteps  = 2 // to run a lens or a merge
	alignSteps  = 6 // to pair items by their likeness
)

// A meter counts steps.
type meter struct{ steps int }

// Steps returns how many have been counted.
func (m *meter) Steps() int { return m.steps }

// isSpent reports whether the work must be given up. Its results are then of no use.
func (m *meter) isSpent() bool { return m.steps > maxRelocationSteps }

// spend counts some steps before they are taken, and reports whether they may be.
func (m *meter) spend(steps int) bool {
	m.steps += steps
	return !m.isSpent()
}

// A meteredSpace counts the steps that it takes to read a space. Once those have run out, it has no more records.
type meteredSpace struct {
	Space
	meter
	erased []schema.Slot
}

// weigh leaves out the fields that have been erased, since replicas may not yet agree on those.
func (s *meteredSpace) weigh(r *Record) (weight int) {
	for i := 0; r != nil && i < len(r.Cells); i++ {
		if c := &r.Cells[i]; !slices.Contains(s.erased, c.Slot) {
			weight += cellSteps + c.Value.Weight() + len(c.Base)
		}
	}
	return weight
}

// Record implements [Source].
func (s *meteredSpace) Record(table schema.Slot, id string) *Record {
	if !s.spend(recordSteps) {
		return nil
	}
	r := s.Space.Record(table, id)
	s.spend(s.weigh(r))
	return r
}

// Children implements [Source].
func (s *meteredSpace) Children(table, link schema.Slot, parent string) iter.Seq2[string, *Record] {
	return s.each(recordSteps, func() iter.Seq2[string, *Record] { return s.Space.Children(table, link, parent) })
}

// Sweep is that of a [Sweeper].
func (s *meteredSpace) Sweep(table schema.Slot) iter.Seq2[string, *Record] {
	return s.each(sweepSteps, func() iter.Seq2[string, *Record] { return sweep(s.Space, table) })
}

func (s *meteredSpace) each(steps int, records func() iter.Seq2[string, *Record]) iter.Seq2[string, *Record] {
	return func(yield func(string, *Record) bool) {
		if !s.spend(recordSteps) {
			return
		}
		for id, r := range records() {
			if !s.spend(steps+s.weigh(r)) || !yield(id, r) {
				return
			}
		}
	}
}

// weigh is [value.Raw.Weight], of a value that has been decoded.
func weigh(v any) (weight int) {
	switch v := v.(type) {
	case string:
		weight = len(v)
	case []any:
		for _, item := range v {
			weight += value.ItemWeight + weigh(item)
		}
	case map[string]any:
		weight = value.ObjectWeight
		for name, member := range v {
			weight += value.ItemWeight + len(name) + weigh(member)
		}
	}
	return weight
}

func weighSet(v value.Raw, base value.Diff) int {
	if base == "" {
		return v.Weight()
	}
	return v.Weight() + base.Apply(v).Weight()
}

// meteredStates is [Translator.statesOf], but gives nothing if the steps run out. Each step of the fold is counted by
// the values that it meets, since a small cell may merge into a large array.
func (t *Translator) meteredStates(m *meter, slots []*slot, cells []Cell, blank schema.Slot) (states []state) {
	f := t.planFold(slots[0].graph.newReading(slots...).shape, cells)
	defer f.release()
	f.blank = blank
	for _, step := range slices.Backward(f.steps) {
		weight := value.ObjectWeight
		if step.value != "" {
			weight += weighSet(step.value, step.base)
		}
		if step.hop != nil {
			for _, s := range step.hop.from {
				weight += weigh(f.states[s.index].value)
			}
			weight *= mergeSteps
		}
		if !m.spend(weight) {
			return nil
		}
		f.take(&step)
	}
	for _, s := range slots {
		states = append(states, f.states[s.index])
	}
	return states
}

// stepsToApply counts an op's sets, and the last cell that each meets. Other fields do not count, since replicas may not
// yet agree on those that have been erased.
func (t *Translator) stepsToApply(r *Record, op *Op) (steps int) {
	for _, set := range op.Sets {
		steps += mergeSteps * weighSet(set.Value, set.Base)
		if s := t.slot(set.Slot); s != nil && slices.ContainsFunc(t.extracted, s.sets) {
			if i := t.lastOverwritten(r.Cells, s); i >= 0 {
				steps += weighSet(r.Cells[i].Value, r.Cells[i].Base)
			}
		}
	}
	return steps
}
