package program

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
)

// putBack returns the ops that keep the writer's held edits from undoing this one. A value that a program only repeats is not written,
// so it leaves no claim to which an earlier edit would give way. The edit is therefore lowered once more, against the records as its
// own ops and the held writes would leave them. What it then writes to their fields, it writes now. A base says that a value was only
// sent back, so an op with one puts back nothing.
func (l *lowering) putBack(author lower.Author, named []lens.NamedOp, ops []lens.Op) (more []lens.Op) {
	held := map[lens.Key][]decide.HeldWrite{}
	note := func(key lens.Key) {
		if _, isKnown := held[key]; !isKnown {
			held[key] = slices.DeleteFunc(l.Held(key), func(w decide.HeldWrite) bool { return w.Fill || w.Slot == lens.DeletedSlot })
		}
	}
	for i := range ops {
		if _, isKnown := held[ops[i].Key]; !isKnown {
			note(ops[i].Key)
			for _, u := range l.History.Unapplied(ops[i].Key, false) { // such as those on the entries of its lists
				note(u.Key)
			}
		}
	}
	maps.DeleteFunc(held, func(_ lens.Key, writes []decide.HeldWrite) bool { return len(writes) == 0 })
	if len(held) == 0 {
		return nil
	}
	later := func(under lens.Space) lens.Space {
		later := lens.Overlay{Under: under, Top: lens.NewState(l.t)}
		for i := range ops {
			later.Lay(&ops[i], lens.Stamp{Position: lens.PendingPosition, Version: author.Version})
		}
		for key, writes := range held {
			for i := 0; i < len(writes) && later.Record(key.Table, key.ID).Exists(); i++ {
				op := lens.Op{Address: lens.Address{Key: key}, Writes: []lens.Write{writes[i].Write}}
				later.Lay(&op, lens.Stamp{Position: lens.PendingPosition, Version: writes[i].Version})
			}
		}
		return later
	}
	if author.Space, author.Seed, author.OnlyNew = later(l.Records), author.Seed+1, false; author.Past != nil {
		author.Past = &lower.Past{Space: later(author.Past.Space), IsExact: author.Past.IsExact, Lenses: author.Past.Lenses}
	}
	again, _, _ := lower.Edit(l.t, &author, slices.DeleteFunc(slices.Clone(named), func(n lens.NamedOp) bool { return n.Base != nil || len(n.Set) == 0 }))
	for _, op := range again {
		op.Create, op.Writes = false, slices.DeleteFunc(op.Writes, func(w lens.Write) bool {
			slot := l.t.Slot(w.Slot)
			isHeld := slot != nil && slices.ContainsFunc(held[op.Key], func(h decide.HeldWrite) bool { return slices.Contains(slot.Field(), l.t.Slot(h.Slot)) })
			isWritten := slices.ContainsFunc(ops, func(own lens.Op) bool { return own.Key == op.Key && own.Find(w.Slot) != nil && !own.Find(w.Slot).Fill })
			return !isHeld || w.Fill || w.Increment || isWritten && !slot.HasItems()
		})
		if len(op.Writes) > 0 {
			more = append(more, op)
		}
	}
	return more
}
