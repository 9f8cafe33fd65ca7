package lens

import (
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// This file has what the upgrade to a later release must know, and nothing else uses it.

// A SlotState is what one slot holds after some cells.
type SlotState struct {
	Value        any
	Untranslated bool
	// Offer is, for an untranslated slot, the inputs of the first lens that failed on the way to it.
	Offer []Set
}

// States returns what some slots of one table hold after some cells. It evaluates no formula.
func (t *Translator) States(ids []schema.Slot, cells []Cell) []SlotState {
	slots := make([]*slot, len(ids))
	for i, id := range ids {
		slots[i] = t.slot(id)
	}
	all := make([]SlotState, len(ids))
	for i, s := range t.statesOf(slots, cells) {
		all[i] = SlotState{s.value, s.untranslated, s.crossing.offer()}
	}
	return all
}

func (c *crossing) offer() (sets []Set) {
	for i := 0; c != nil && i < len(c.inputs); i++ {
		if input := c.inputs[i]; input.crossing != nil && !input.returnsBy(c.hop) {
			return input.crossing.offer()
		}
		raw, _ := value.Encode(c.inputs[i].value) // it came from a fold
		sets = append(sets, Set{Slot: c.hop.from[i].id, Value: raw})
	}
	return sets
}

// IsContested reports whether the cell is merged with earlier ones whenever it is read.
func (c *Cell) IsContested() bool { return c.contested() }

// WriteToKeep returns the write that would keep one side of an overwrite now. It returns nil if the record has that side already.
func (t *Translator) WriteToKeep(now *Record, c *Conflict, side *Cell) []Set {
	return t.keeping(now.Clone().Cells, c, side)
}
