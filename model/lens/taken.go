package lens

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// The two sides of a partition share their ids, and so do the records on either side of a filter. To create a live id is to
// update it, so an app that creates the tag "task-7" would overwrite the alarm "task-7", which that collection does not show.
// Such a create is refused: by its writer if that has the record, and otherwise by the server.

// HidesIn reports whether some collection of a version shows only part of a stored table's records.
func (t *Translator) HidesIn(version uint32, table schema.Slot) bool {
	return slices.ContainsFunc(t.shapesOf(version, table), (*Shape).hides)
}

func (sh *Shape) hides() bool { return len(sh.conditions) > 0 && sh.Part == nil }

// HasConditions reports whether a record must meet some condition to be in the table.
func (sh *Shape) HasConditions() bool { return len(sh.conditions) > 0 }

// TakenReason says why a create is rejected as [IDTaken].
func TakenReason(sh *Shape, id string) string {
	return fmt.Sprintf("%s is the id of a record that %s does not show: choose another", Quote(id), sh.Name)
}

// Takes returns why a create must be rejected as [IDTaken], if no collection through which it can have been written shows
// its record. A record that may have left the collection since the author saw it is spared, since the create is then a late
// update. sawRecord says that the author had seen the record, and saw reports whether she had seen the write with a stamp.
func (t *Translator) Takes(version uint32, op *Op, sawRecord bool, saw func(*Stamp) bool, src Source) (reason string) {
	if !op.Create || !t.HidesIn(version, op.Table) {
		return ""
	}
	// Two writers who both give a list its first entry choose one id on purpose.
	if sh := t.Shape(version, op.Table); sh.List != nil && sh.List.Form == schema.AsFirst && strings.HasPrefix(op.ID, op.Text(sh.Link.Slot)+DerivedMark) {
		return ""
	}
	r := src.Record(op.Table, op.ID)
	for _, sh := range t.shapesOf(version, op.Table) {
		if !r.Exists() || !sh.mayHaveCreated(op) {
			continue
		} else if t.Meets(sh, Subject{op.ID, r, src}) || sawRecord && t.mayHaveLeft(sh, r, saw) {
			return ""
		}
		reason = TakenReason(sh, op.ID)
	}
	return reason
}

// mayHaveCreated reports whether a create names a collection. If it names none, it must write only what that shows or fills in.
func (sh *Shape) mayHaveCreated(op *Op) bool {
	if op.Through != 0 {
		return op.Through == sh.Identity()
	}
	return sh.Part == nil && !slices.ContainsFunc(op.Writes, func(w Write) bool { return !sh.shows(w.Slot) && !sh.fillsIn(w.Set) })
}

func (sh *Shape) shows(slot schema.Slot) bool {
	f := sh.BySlot[slot]
	return f != nil && !f.hidden
}

func (sh *Shape) fillsIn(set Set) bool {
	return slices.ContainsFunc(sh.fills, func(fill Write) bool { return fill.Set == set })
}

// mayHaveLeft reports whether an author has missed a write on which a collection's conditions depend.
// The record's own create is no such write.
func (t *Translator) mayHaveLeft(sh *Shape, r *Record, saw func(*Stamp) bool) bool {
	return slices.ContainsFunc(r.Cells, func(c Cell) bool {
		return c.Position > r.CreatedAt() && !saw(&c.Stamp) && slices.ContainsFunc(sh.conditions, func(condition schema.Condition) bool {
			return t.formulaOf(condition.Slot).watches(func(s *Slot) bool { return t.cellSets(&c, s) })
		})
	})
}

// Sibling returns another collection of a version that has a record, if the table that is named does not. The record may be deleted.
func (t *Translator) Sibling(version uint32, table *schema.Table, id string, src Source) string {
	own, of := t.Shape(version, table.Identity()), Subject{id, src.Record(table.Slot, id), src}
	if !of.Exists() || t.Meets(own, of) {
		return ""
	}
	for _, sh := range own.Siblings {
		isWhole := sh.Part == nil && (sh.Source == nil || sh.Source.Kind != schema.Items)
		if isWhole && sh.Collection() != own.Collection() && t.Meets(sh, of) {
			return sh.Collection()
		}
	}
	return ""
}
