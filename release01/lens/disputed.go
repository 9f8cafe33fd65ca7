package lens

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A merge sees only a base and two values. A device or a server may know more: that an addition may be the very one which a
// colleague has removed, or that a pending edit has hidden what the write undoes. It then marks the write as disputed. Such a
// write merges as any other does, and is a conflict whatever the merge makes of it.

// disputedSeq is the number in the entry of follows that names a disputed slot in place of a launch. No launch makes so many edits.
const disputedSeq = seqSpan - 1

// maxDisputes is the most conflicts that a write has for being disputed, and the most cells in which it looks for a clearing.
const maxDisputes = 4

func (e Followed) isDispute() bool { return e.Launch != 0 && e.Seq%seqSpan == disputedSeq }

// Disputes reports whether the op's write to a slot is disputed.
func (op *Op) Disputes(slot schema.Slot) bool {
	for e := range op.Follows.All {
		if e.Launch == uint64(slot) && e.isDispute() {
			return true
		}
	}
	return false
}

// Dispute marks the op's write to a slot as disputed. If the op follows as many edits as it may, the oldest makes room.
func (op *Op) Dispute(slot schema.Slot) {
	if !op.Disputes(slot) {
		follows := append(slices.Collect(op.Follows.All), Followed{Launch: uint64(slot), Seq: disputedSeq})
		op.Follows = MakeFollows(follows[max(0, len(follows)-MaxFollows):]...)
	}
}

// refills reports whether a write may undo a clearing, and so counts as disputed. Ana removes a seal and adds it again, and the
// removal is rejected. Her base lacks the seal, so a merge would take the quantity that Bo has cleared for one that nobody had set.
func (w *write) refills(cells []Cell, set *Set) bool {
	if set.Base == "" || !w.op.followsPending() {
		return false
	}
	names, sources := w.namer(), w.lastSources(cells)
	if names == nil || !slices.ContainsFunc(sources, w.misses) {
		return false
	}
	byName := func(array value.Raw) map[any]map[string]any {
		items := map[any]map[string]any{}
		for _, item := range piecesOf(array.Decode()) {
			for _, name := range names([]any{item}) {
				items[keyOf(name)] = item.(map[string]any)
			}
		}
		return items
	}
	had, added := byName(set.Base.Apply(set.Value)), byName(set.Value)
	maps.DeleteFunc(added, func(name any, _ map[string]any) bool { return had[name] != nil })
	for i := 0; i < len(sources) && len(added) > 0; i++ {
		c, items := sources[i], byName(sources[i].Value)
		for name, ours := range added {
			if items[name] != nil && w.misses(c) && fillsNull(ours, items[name], w.slot, w.Translator.slot(c.Slot)) {
				return true
			}
		}
		if i+1 < len(sources) { // an item that this cell has removed is gone, whatever the earlier ones hold
			former := byName(c.Base.Apply(c.Value))
			maps.DeleteFunc(added, func(name any, _ map[string]any) bool { return former[name] != nil && items[name] == nil })
		}
	}
	return false
}

// lastSources returns the last few cells from which the write's slot has its value, the latest first. A contested cell holds only
// its author's side of a merge, so the one before it counts too.
func (w *write) lastSources(cells []Cell) (sources []*Cell) {
	for i := len(cells) - 1; i >= 0 && len(sources) < maxDisputes; i-- {
		if c := &cells[i]; w.overwrites(c) {
			if sources = append(sources, c); !c.contested() || c.tracked() {
				break
			}
		}
	}
	return sources
}

// fillsNull reports whether an item of our slot has a value in a field which is null in an item of theirs.
func fillsNull(ours, theirs map[string]any, ourSlot, theirSlot *slot) bool {
	own, other := ourSlot.def.Type.Of, theirSlot.def.Type.Of
	if own == nil || other == nil {
		return false
	}
	for field, v := range ours {
		_, isShared := other.Fields[field]
		for cleared := range other.Fields {
			_, isKnown := own.Fields[cleared]
			// A field that only we have may be another form of one that only they have.
			if v != nil && field != "id" && cleared != "id" && theirs[cleared] == nil && (field == cleared || !isShared && !isKnown) {
				return true
			}
		}
	}
	return false
}

// listDisputes appends the conflicts of a disputed write. They are with the last writes that it overwrites unseen, or else with
// the last that it overwrites at all, which may be its author's own. A merged sum conflicts with the figure that was written. The write's other conflicts start at first.
func (w *write) listDisputes(cells []Cell, set *Set, conflicts []Conflict, first int) []Conflict {
	last := w.lastOverwritten(cells, w.slot)
	if w.rule(w.slot, &w.from) == Sum && (last < 0 || w.cell.Value != set.Value) {
		written := Cell{Stamp: w.from.Stamp, Set: Set{Slot: set.Slot, Value: set.Value}}
		return append(conflicts, w.overwrite(&written, written.Stamp))
	}
	var found []Conflict
	for i := last; i >= 0 && cells[i].Position > w.from.Seen && len(found) < maxDisputes; i-- {
		for _, stamp := range slices.Backward(cells[i].writers()) {
			if len(found) < maxDisputes && w.overwrites(&cells[i]) && !w.saw(&stamp) {
				found = append(found, w.overwrite(&cells[i], stamp))
			}
		}
	}
	if last >= 0 && len(found) == 0 {
		found = append(found, w.overwrite(&cells[last], cells[last].Stamp))
	}
	room := smallValueBytes + 2*len(set.Value)
	for _, c := range slices.Backward(found) {
		if len(c.Lost.Value) > room {
			c.Lost.Value = ""
		}
		if len(c.Won.Value) > room {
			c.Won.Value = set.Value
		}
		if !tellsOf(conflicts[first:], c.Lost.Position) {
			conflicts = append(conflicts, c)
		}
	}
	return conflicts
}
