package workload

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A Hand is one device's place in one space. It shows the device's pending writes on top of the space's records, and so
// knows what the author of each op had seen, by the rules of "Saying what was seen" in spec/device.md.
type Hand struct {
	Model *Model
	// Gone reports whether the device knows that a record is deleted.
	Gone func(lens.Key) bool
	// Memory has the space's records. Without one, ops have no bases and have seen nothing.
	Memory *Memory

	version uint32
	last    lens.Numbered // the last edit of the present writer
	cursor  lens.Cursor
	// made counts the edits of all the device's writers. Its copy of the space has the first few of them, which are absorbed.
	made, absorbed int
	pending        map[lens.Key][]pendingWrite

	turn    int
	created *creation // the last, until its record has been revisited
}

// A pendingWrite is on show, and hides whatever arrives under it.
type pendingWrite struct {
	lens.Set
	edit  lens.Numbered
	mine  []lens.Numbered // that its op named
	index int             // of the edit, among those that the hand has made
	saw   uint64          // how far its author had seen the slot
}

// A creation is a create that the device has made.
type creation struct {
	table  *table
	id     string
	writes []lens.Write
	key    lens.OpKey
	index  int
	cursor lens.Cursor
}

// Launch says that the next edits are those of a new writer, in an app of some version.
func (h *Hand) Launch(version uint32, writer uint64) {
	h.version, h.last, h.turn, h.created = version, lens.Numbered{Writer: writer}, 0, nil
}

// See says how far the device has read the log. absorbed returns how many of its edits are at or before a position.
// A device that has lost its records goes on seeing what it last saw.
func (h *Hand) See(cursor lens.Cursor, absorbed func(position uint64) int) {
	cursor.Position = max(h.cursor.Position, min(cursor.Position, h.Memory.Cursor()))
	if h.cursor, h.absorbed = cursor, absorbed(cursor.Position); h.absorbed == h.made {
		h.pending = nil
	}
}

// Forget frees the pending writes of a device that will make no more edits.
func (h *Hand) Forget() { h.pending = nil }

// pendingOn returns the pending writes to a record, in order.
func (h *Hand) pendingOn(key lens.Key) []pendingWrite {
	writes := h.pending[key]
	for len(writes) > 0 && writes[0].index < h.absorbed {
		writes = writes[1:]
	}
	return writes
}

// tell adds to an op what the pending writes to its record have shown its author, and what they have hidden.
func (h *Hand) tell(op *lens.Op) {
	t, seen := h.Model.translator, &op.Seen
	for _, p := range h.pendingOn(op.Key) {
		for _, n := range p.mine {
			h.name(seen, n)
		}
		h.name(seen, p.edit)
		written := t.Slot(p.Slot)
		if p.saw >= seen.Cursor.Position || written == nil {
			continue
		}
		for _, hidden := range written.Field() {
			matters := op.Kind() == lens.Delete || slices.ContainsFunc(op.Writes, func(w lens.Write) bool {
				return slices.Contains(t.Slot(w.Slot).Field(), hidden)
			})
			if !matters || !written.Sets(hidden) {
				continue
			}
			if i := slices.IndexFunc(seen.Except, func(x lens.Exception) bool { return x.Slot == hidden.ID }); i >= 0 {
				seen.Except[i].Cursor.Position = min(seen.Except[i].Cursor.Position, p.saw)
			} else {
				seen.Except = append(seen.Except, lens.Exception{Slot: hidden.ID, Cursor: lens.Cursor{Epoch: seen.Cursor.Epoch, Position: p.saw}})
			}
		}
	}
}

// name says that an edit of the device was on show. The present writer's need no naming.
func (h *Hand) name(seen *lens.Sight, edit lens.Numbered) {
	if i := slices.IndexFunc(seen.Mine, func(n lens.Numbered) bool { return n.Writer == edit.Writer }); i >= 0 {
		seen.Mine[i].Seq = max(seen.Mine[i].Seq, edit.Seq)
	} else if edit.Writer != h.last.Writer {
		seen.Mine = append(seen.Mine, edit)
	}
}

// lay puts the writes of the edit that is being made on show.
func (h *Hand) lay(op *lens.Op) {
	if h.pending == nil {
		h.pending = map[lens.Key][]pendingWrite{}
	}
	writes := h.pendingOn(op.Key)
	for _, w := range op.Writes {
		p := pendingWrite{Set: cloneSet(w.Set), edit: h.last, mine: op.Seen.Mine, index: h.made - 1, saw: op.Seen.Cursor.Position}
		for _, x := range op.Seen.Except {
			if x.Slot == w.Slot {
				p.saw = x.Cursor.Position
			}
		}
		// The last write to a slot that no lens touches says all that the earlier ones did.
		if s := h.Model.translator.Slot(w.Slot); s != nil && len(s.Field()) == 1 {
			writes = slices.DeleteFunc(writes, func(q pendingWrite) bool { return q.Slot == w.Slot && q.edit.Writer == h.last.Writer })
		}
		writes = append(writes, p)
	}
	h.pending[lens.Key{Table: op.Table, ID: strings.Clone(op.ID)}] = writes
}
