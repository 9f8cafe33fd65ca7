package resolve

import (
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/next/model/lens"
	"github.com/shapeshift-sync/shapeshift/next/model/resolve/field"
)

// This file is where the rest of the package meets the items of arrays. For now an array is resolved as one value.

// An itemField is a field that is resolved item by item.
type itemField struct{}

// compileItems returns nil unless a field, which is otherwise complete, is resolved item by item.
func (res *Resolver) compileItems(*compiledField) *itemField { return nil }

// isDelicate reports whether even a write that has seen everything may need a cell other than its own.
func (*itemField) isDelicate() bool { return false }

// itemState is what is derived about the items of one field. It is a value, and nothing that it refers to is changed in place.
type itemState struct{}

// join returns the state of a field that a new lens has made of two.
func (x itemState) join(itemState) itemState { return x }

// work ranges over the ops whose work stands in items that are in sight.
func (itemState) work(func(*field.Actor) bool) {}

func (itemState) encode(*field.Encoder) {}

func decodeItemState(*field.Decoder) itemState { return itemState{} }

// writeItems resolves a write to a field whose items is not nil, and updates own. It gives the write its cell by [step.addCell],
// or by [step.followCell] if the step is logged.
func (s *step) writeItems(f *compiledField, own *fieldClaims, w *lens.Write) { s.writeValue(f, own, w) }

// moveItem decides the present op, which moves an item out of the record of a step. [decision.step] gives a step on another record.
func (d *decision) moveItem(*step) *lens.Error {
	return &lens.Error{Code: lens.Invalid, Reason: "this server cannot move an item to another record"}
}

// settleItem decides the present op, which settles a conflict about items. The step has closed that, and has its first position.
func (d *decision) settleItem(*step, *lens.Conflict) *lens.Error { return nil }

// replayItems takes again a step of [decision.moveItem] or [decision.settleItem], on any of its records, from the step's note.
// It is also called for an entry that only closes conflicts, whose note is empty.
func (s *step) replayItems() {}

// eraseItemNote returns the items of a note without the values of erased slots.
func eraseItemNote(items string, _ func(schema.Slot) bool) string { return items }

// itemNoteSets returns the values in the items of a note.
func itemNoteSets(string) []lens.Set { return nil }
