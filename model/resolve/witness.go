package resolve

import (
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Witness is told whenever a decision lets the values of one record bear on another. There are two ways: an item moves, or a formula
// is evaluated. The effects do not always show that, so whoever must keep records from an edit's author goes by these calls.
type Witness interface {
	// Takes says that an item has left a record, with its removed values and its conflicts.
	Takes(from lens.Key)
	// Evaluates says that a write depends on the value of a record's formula.
	Evaluates(record lens.Key, formula schema.Slot)
	// Withholds reports whether the author may be unable to read a formula's inputs. Her base then stands for its value wherever it can.
	Withholds(formula schema.Slot) bool
}

// formulaValue returns the value of a slot that may follow a formula, in some state of the step's record and of the space.
func (s *step) formulaValue(t *lens.Translator, slot schema.Slot, record *lens.Record, space lens.Source) any {
	if d := s.decision; d != nil && d.edit.Witness != nil {
		d.edit.Witness.Evaluates(s.key, slot)
	}
	return t.Values(s.key.ID, record, space, []schema.Slot{slot})[0]
}

func (d *decision) withholds(formula schema.Slot) bool {
	return d.edit.Witness != nil && d.edit.Witness.Withholds(formula)
}
