package story

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// ShownTo returns a record as the author of an edit sees it: the edits that it had seen, and its own.
// Those steps must be the ones before the edit, and t must have every version that they use.
func ShownTo(edit *Step, t *lens.Translator, steps []Step, table schema.Slot, id string) *lens.Record {
	record := new(lens.Record)
	for i := range steps {
		step := &steps[i]
		known := step.Position <= edit.Seen || step.Author == edit.Author && step.Launch == edit.Launch
		touches := slices.ContainsFunc(step.Ops, func(op lens.Op) bool { return op.Table == table && op.ID == id })
		if !known || !touches || t.Validate(step.Version, step.Ops) != nil {
			continue
		}
		for j := range step.Ops {
			if op := &step.Ops[j]; op.Table == table && op.ID == id {
				t.Update(record, op, j, step.Origin())
			}
		}
	}
	return record
}

// BaseOf returns the value that a record has in a slot.
func BaseOf(t *lens.Translator, record *lens.Record, slot schema.Slot) value.Raw {
	base, _ := value.Encode(t.Values("", record, nil, []schema.Slot{slot})[0]) // it came from a fold
	return base
}
