package pending

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A sight is what somebody has seen who looks at one record. Its slices are never changed in place.
type sight struct {
	home string
	// cursor is how far the record's copy is current. With no copy it is that of the pending create, or else zero. The space's
	// cursor would say too much, since the record may be in another space, whose log has other entries at those positions.
	cursor  lens.Cursor
	hasCopy bool
	// mine has, for each writer of the device, its last edit that lies on the record. The latest come first, as they do among a record's writers.
	mine []lens.Numbered
	// covers have a slot and a cursor for each epoch, where a pending write hides what arrives under it.
	covers []lens.Exception
	// guesses are the items at which the pending writes have guessed.
	guesses []guess
	// needs is the pending create of the record, and parents are the records that it names, with their homes.
	needs   lens.OpKey
	parents []lens.Parent
}

// A guess names an item by a slot that shows it, and its hidden id.
type guess struct {
	slot schema.Slot
	id   string
}

// lookAt returns the sight of a record as far as ops have been laid on it.
func (s *Space) lookAt(key lens.Key) sight {
	look, r := sight{home: s.name}, s.stored(key)
	if laid := s.looks[key]; laid != nil {
		look = *laid
	} else if r.Exists() && s.copy.Cursor == (lens.Cursor{}) {
		look.covers = []lens.Exception{{NoCursor: true}}
	}
	if r.Exists() {
		look.home, look.cursor, look.hasCopy = cmp.Or(r.Home, s.name), s.cursorOf(r), true
	}
	return look
}

// cover notes that an op lies on one of its records.
func (look *sight) cover(t *lens.Translator, q queued, record lens.Key) {
	op, key := q.op(), q.Key(q.index)
	own := withMine([]lens.Numbered{{Writer: q.Writer, Seq: q.Seq}}, lens.Numbered{Writer: key.Writer, Seq: key.Seq}) // they differ for a retry
	look.mine = withMine(withMine(own, look.mine...), op.Seen.Mine...)
	if op.Create {
		if look.needs = key; !look.hasCopy {
			look.cursor = op.Seen.Cursor
		}
	}
	if record == op.Key {
		record = lens.Key{}
	}
	hide := func(slot schema.Slot, cursors ...lens.Cursor) {
		var more []lens.Exception
		for _, cursor := range cursors {
			more = append(more, lens.Exception{Cursor: cursor})
		}
		for _, x := range op.Seen.Except {
			if (x.Record == record || op.Move != nil && x.Record == lens.Key{}) && (x.Slot == 0 || x.Slot == slot) {
				more = append(more, x)
			}
		}
		for _, reached := range slotsSetBy(t, slot) {
			for _, x := range more {
				look.covers = withCover(look.covers, lens.Exception{Slot: reached, Cursor: x.Cursor, NoCursor: x.NoCursor})
			}
		}
	}
	for i := range op.Writes {
		look.noteGuesses(t, &op.Writes[i])
		switch w := &op.Writes[i]; {
		case w.Items != nil && len(w.Items.Returned) > 0: // the device has no copy of such an item
			hide(w.Slot, lens.Cursor{}, op.Seen.Cursor)
		case !t.ShowsAsDifference(w, q.Version):
			hide(w.Slot, op.Seen.Cursor)
		}
	}
	if op.Move != nil {
		hide(op.Move.Slot, op.Seen.Cursor) // what hid the item's values in its old record goes with it
	}
	if s := op.Settle; s != nil && s.Lost && s.Conflict.Item != "" {
		for _, slot := range t.Slots(op.Table) {
			if slot.HasItems() && s.Conflict.Kind == lens.Hidden { // the conflict's copy of a removed item lacks what has been written to it since
				hide(slot.ID, lens.Cursor{}, op.Seen.Cursor)
			} else if slot.HasItems() && s.Conflict.Kind == lens.Overwrite {
				hide(slot.ID, op.Seen.Cursor)
			}
		}
	}
}

func (look *sight) noteGuesses(t *lens.Translator, w *lens.Write) {
	if w.Items == nil || len(w.Items.Guessed) == 0 {
		return
	}
	isNoted, slots := map[guess]bool{}, slotsSetBy(t, w.Slot)
	look.guesses = slices.Clip(look.guesses)
	for _, g := range look.guesses {
		isNoted[g] = true
	}
	for _, id := range w.Items.Guessed {
		for _, slot := range slots {
			if g := (guess{slot, id}); !isNoted[g] {
				isNoted[g], look.guesses = true, append(look.guesses, g)
			}
		}
	}
}

// presume marks in an op the items that a pending guess has shown, since that may yet be rejected.
func (look *sight) presume(op *lens.Op) {
	for _, g := range look.guesses {
		if w := op.Find(g.slot); w != nil {
			w.Items = cmp.Or(w.Items, new(lens.ItemNotes))
			w.Items.Presumed = append(w.Items.Presumed, g.id)
		} else if m := op.Move; m != nil && g == (guess{m.Slot, m.Item}) {
			m.Presumed = true
		}
	}
}

func slotsSetBy(t *lens.Translator, id schema.Slot) []schema.Slot {
	s, slots := t.Slot(id), []schema.Slot{id}
	for i := 0; s != nil && i < len(s.Field()); i++ {
		if other := s.Field()[i]; other != s && s.Sets(other) {
			slots = append(slots, other.ID)
		}
	}
	return slots
}

// withCover returns some exceptions with one more, unless one of them says as much.
func withCover(covers []lens.Exception, x lens.Exception) []lens.Exception {
	i := slices.IndexFunc(covers, func(other lens.Exception) bool {
		return other.Record == x.Record && other.Slot == x.Slot && other.NoCursor == x.NoCursor && other.Cursor.Epoch == x.Cursor.Epoch
	})
	if i < 0 {
		return append(slices.Clip(covers), x)
	} else if x.Cursor.Position < covers[i].Cursor.Position {
		covers = slices.Clone(covers)
		covers[i] = x
	}
	return covers
}

// withMine returns a list that has the highest number of each writer.
func withMine(mine []lens.Numbered, more ...lens.Numbered) []lens.Numbered {
	for _, n := range more {
		if i := slices.IndexFunc(mine, func(other lens.Numbered) bool { return other.Writer == n.Writer }); i < 0 {
			mine = append(slices.Clip(mine), n)
		} else if n.Seq > mine[i].Seq {
			mine = slices.Clone(mine)
			mine[i] = n
		}
	}
	return mine
}

// tell adds to an op by some writer what its author had seen of a record, in the slots that matter.
func (look *sight) tell(op *lens.Op, writer uint64, record lens.Key, matters func(schema.Slot) bool) {
	seen := &op.Seen
	for _, n := range look.mine {
		if n.Writer != writer {
			seen.Mine = withMine(seen.Mine, n)
		}
	}
	if record == op.Key {
		look.presume(op)
		record = lens.Key{}
	}
	for _, x := range append(slices.Clip(look.covers), lens.Exception{Cursor: look.cursor}) {
		isImplied := !x.NoCursor && x.Cursor.Epoch == seen.Cursor.Epoch && x.Cursor.Position >= seen.Cursor.Position
		if x.Record = record; !isImplied && (x.Slot == 0 || matters(x.Slot)) {
			seen.Except = withCover(seen.Except, x)
		}
	}
}
