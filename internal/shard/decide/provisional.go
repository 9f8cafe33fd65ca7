package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A device converts its store of release 0.1 offline, so it cannot know the homes, the hidden ids and the conflicts' ids that the
// server's own conversion gave. It flags its ops as provisional, and the leader puts in the real names before it logs them.

// findHomes gives each record that an op names the home of the one that its author saw under that id.
func (w *work) findHomes(e *edit) {
	hasAny := false
	for i := range w.edit.Ops {
		op := &w.edit.Ops[i]
		if !op.Provisional {
			hasAny = w.supplyHomes(op) || hasAny
			hasAny = w.request.Visit != nil && w.rename(op) || hasAny
			continue
		}
		hasAny = true
		if parent, isSpelled := w.parentOf(op); parent.ID != "" && !isSpelled && w.homeMeant(op, parent.Address) != "" {
			op.Parents = append(slices.Clip(op.Parents), parent)
		}
		for a := range addressesIn(op) {
			a.Home = w.homeMeant(op, *a)
		}
		// In release 0.1 the positions of two spaces had nothing to do with each other, and nor had those of two epochs. Only the bases
		// then say what was seen.
		if w.isGuest() && seat.IsConverted(op.Home) || !slices.Contains(w.tx.Epochs(), op.Seen.Cursor.Epoch) {
			op.Seen = lens.Sight{Mine: op.Seen.Mine, Except: []lens.Exception{{NoCursor: true}}}
		}
	}
	if hasAny {
		w.rewrite(e)
	}
}

// homeMeant returns the home of the record that a provisional op means by an address.
func (w *work) homeMeant(op *lens.Op, a lens.Address) string {
	if !w.isGuest() {
		a.Home = w.seats.Read(w.tx.View, a.Key).HomeMeant(a.Home, op.Seen.Cursor.Position, len(w.tx.Epochs()) > 1)
	}
	if w.isGuest() && a.Home == "" || seat.IsConverted(a.Home) {
		return w.homeFound(a)
	}
	return a.Home
}

// rename gives an op the homes under which its records have been found, and reports whether that changes any.
func (w *work) rename(op *lens.Op) (isChanged bool) {
	for a := range addressesIn(op) {
		if home := a.Home; seat.IsConverted(home) {
			a.Home = w.homeFound(*a)
			isChanged = isChanged || a.Home != home
		}
	}
	return isChanged
}

// homeFound returns the home under which a carrier has found a record that release 0.1 had moved: see [seat.Renamed].
func (w *work) homeFound(a lens.Address) string {
	if visit := w.request.Visit; visit != nil && !slices.Contains(visit.Named, a) {
		for _, found := range visit.Named {
			if found.Key == a.Key && seat.IsConverted(found.Home) {
				return found.Home
			}
		}
	}
	return a.Home
}

// findItems gives provisional ops the ids that their items and conflicts have in the present records.
func (w *work) findItems(e *edit) {
	hasAny := false
	for i := range w.edit.Ops {
		op := &w.edit.Ops[i]
		if !op.Provisional || !w.marks.Exists(op.Key) {
			continue
		}
		hasAny = true
		for j := range op.Writes {
			w.rematchWrite(op.Key, &op.Writes[j])
			w.trustBase(op, &op.Writes[j])
		}
		if op.Move != nil {
			w.rematchMove(op.Key, op.Move)
		} else if op.Settle != nil {
			op.Settle.Conflict = conflictMeant(w.marks.Record(op.Table, op.ID).Conflicts, op.Settle.Conflict)
		}
	}
	if hasAny {
		w.rewrite(e)
	}
}

// trustBase makes the assignment of a sum an increment. Release 0.1 kept too little history to say what total its author had seen,
// so its base would always be in doubt. It still is if it may include an edit that has been rejected since the upgrade.
func (w *work) trustBase(op *lens.Op, write *lens.Write) {
	t := w.tx.Translator()
	s := t.Slot(write.Slot)
	if s == nil || write.Base == "" || op.Create || op.WholeCopy || w.standing.rejected > w.tx.Layout().Converted {
		return
	}
	if t.MergeRule(s, w.run.Version) == schema.MergeSum && write.Value != value.Null {
		write.Increment = true
	}
}

func (w *work) valueOf(key lens.Key, s *lens.Slot) any {
	return w.tx.Translator().FoldField(s, w.marks.Record(key.Table, key.ID).Cells)[s.Index].Value
}

// valueAtUpgrade returns what a slot held when its items got their hidden ids, or nil if the record is newer than that.
func (w *work) valueAtUpgrade(key lens.Key, s *lens.Slot) any {
	t, record, converted := w.tx.Translator(), w.marks.Record(key.Table, key.ID), w.tx.Layout().Converted
	if record.Arrived > converted { // it was converted in another space, at a position that this one does not know
		return t.FoldField(s, record.Earliest())[s.Index].Value
	}
	then, _ := record.At(converted, func(cells []lens.Cell) []lens.Cell { return t.Prune(key.Table, cells) })
	if then.Born == 0 {
		return nil
	}
	return t.FoldField(s, then.Cells)[s.Index].Value
}

func (w *work) rematchWrite(key lens.Key, write *lens.Write) {
	s := w.tx.Translator().Slot(write.Slot)
	if s == nil || !s.HasItems() || write.Base == "" {
		return
	}
	base, v, guessed := items.Rematch(s.Def.Type, s.Keys(), w.valueAtUpgrade(key, s), w.valueOf(key, s),
		write.Base.Apply(write.Value).Decode(), write.Value.Decode())
	write.Value = encoded(v)
	write.Base = value.MakeDiff(encoded(base), write.Value)
	if write.Items != nil {
		write.Items.Guessed = append(slices.Clip(write.Items.Guessed), guessed...)
	} else if len(guessed) > 0 {
		write.Items = &lens.ItemNotes{Guessed: guessed}
	}
}

// rematchMove leaves the id of an item that can only be guessed, so that its move becomes a conflict.
func (w *work) rematchMove(key lens.Key, move *lens.ItemMove) {
	s := w.tx.Translator().Slot(move.Slot)
	item := items.RematchAlone(s.Def.Type, s.Keys(), w.valueAtUpgrade(key, s), w.valueOf(key, s), move.Value.Decode())
	if at := slices.Index(move.Order, items.Rehome(move.Item, key.ID, move.To.ID)); at >= 0 {
		move.Order[at] = items.Rehome(items.ID(item), key.ID, move.To.ID)
	}
	move.Item, move.Value = items.ID(item), encoded(item)
}

// encoded returns the bytes of a value that differs from a decoded one only in its hidden ids.
func encoded(v any) value.Raw {
	raw, _ := value.Encode(v)
	return raw
}

// conflictMeant returns the id of the open conflict between the same two edits. A device gives a program the writer 0.
func conflictMeant(open []lens.Conflict, named lens.ConflictID) lens.ConflictID {
	isSame := func(named, key lens.OpKey) bool {
		return named.Seq == key.Seq && (named.Writer == 0 || named.Writer == key.Writer)
	}
	meant := named
	for i := range open {
		if id := open[i].ID(); id == named {
			return id
		} else if id.Kind == named.Kind && isSame(named.Lost, id.Lost) && isSame(named.Won, id.Won) {
			meant = id
		}
	}
	return meant
}
