package lens

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// The two sides of a partition share their ids, and so do the records on either side of a filter. To create a live id is to
// update it, so an app that creates the tag "task-7" would overwrite the alarm "task-7", which that collection does not show.
// Such a create is refused: by its writer if that has the record, and otherwise by the server.

// Hides reports whether some collection of a version shows only part of its table's records.
func (t *Translator) Hides(version uint32) bool {
	v := t.version(version)
	return v != nil && v.hides
}

// HidesIn is [Translator.Hides] for one stored table.
func (t *Translator) HidesIn(version uint32, table schema.Slot) bool {
	return slices.ContainsFunc(t.shapesOf(version, table), (*shape).hides)
}

func (sh *shape) hides() bool { return len(sh.conditions) > 0 && sh.Part == nil }

// Heard returns the entry by which an op says that its author had heard of the rejection of an edit to the same space. It has
// that space's tag, which no other entry has there.
func Heard(space string, launch, seq uint64) Followed {
	return Followed{Launch: launch, Seq: seq%seqSpan + tagOf(space)*seqSpan}
}

// Uncreated returns the entry by which an op says that it was made on top of a create of a record, which has since been rejected
// as [IDTaken]. It has the space's own tag too, and names no edit.
func Uncreated(space string, table schema.Slot, id string) Followed {
	return Heard(space, 1+uint64(crc32.ChecksumIEEE([]byte(id))), uint64(table))
}

func takenReason(sh *shape, id string) string {
	return fmt.Sprintf("%s is the id of a record that %s does not show: choose another", quote(id), sh.Name)
}

// MayTake reports whether [Translator.Takes] must look at the record of an op.
func (t *Translator) MayTake(version uint32, op *Op, index Index) bool {
	if op.Kind != Create || !t.HidesIn(version, op.Table) {
		return false
	}
	// Two writers who both give a list its first item choose one id on purpose.
	if sh := t.shape(version, op.Table); sh.List != nil && sh.List.Form == schema.AsFirst {
		if parent, _ := op.find(sh.Link.Slot); strings.HasPrefix(op.ID, parent.Text()+derivedMark) {
			return false
		}
	}
	status := index.Status(op.Table, op.ID)
	return status == Live || status == Deleted // the author's later edits might restore it
}

// Takes returns why a create must be rejected, if no collection through which it can have been written shows its record.
// A record that may have left the collection since its author saw it is spared, since the create is then a late update.
func (t *Translator) Takes(op *Op, from *Origin, src Source) (reason string) {
	r := src.Record(op.Table, op.ID)
	if r.Status() == Missing {
		return ""
	}
	for _, sh := range t.shapesOf(from.Version, op.Table) {
		if !sh.mayHaveCreated(op) {
			continue
		} else if t.meets(sh, subject{op.ID, r, src}) || t.mayHaveLeft(sh, r, from) {
			return ""
		}
		reason = takenReason(sh, op.ID)
	}
	return reason
}

// mayHaveCreated reports whether a create writes only what a collection shows or fills in.
func (sh *shape) mayHaveCreated(op *Op) bool {
	isShown := func(slot schema.Slot) bool { f := sh.bySlot[slot]; return f != nil && !f.hidden }
	isForeign := func(set Set) bool {
		return !isShown(set.Slot) && !slices.ContainsFunc(sh.fills, func(fill Set) bool { return fill.Slot == set.Slot && fill.Value == set.Value })
	}
	return sh.Part == nil && !slices.ContainsFunc(op.Sets, isForeign)
}

// mayHaveLeft reports whether an edit's author knew a record, and has missed a write on which a collection's conditions depend.
func (t *Translator) mayHaveLeft(sh *shape, r *Record, from *Origin) bool {
	return r.Born/MaxOps <= from.Seen && slices.ContainsFunc(r.Cells, func(c Cell) bool {
		return !from.saw(&c.Stamp, "") && slices.ContainsFunc(sh.conditions, func(condition schema.Condition) bool {
			s := t.slot(condition.Slot)
			return slices.ContainsFunc(s.graph.formulas, func(f *formula) bool { return f.slot == s && f.reads(t.slot(c.Slot)) })
		})
	})
}
