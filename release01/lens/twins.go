package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// Two apps each add a tool "bolt" to an array whose items merge by name, so there is one bolt. If Bo then takes his back, unaware of
// Ana's, hers goes too. That is the story of agreed.go, so such twins have shares as well. Their pieces are the items' names.

// namer returns what names each item of the write's array: its id, or its key if it has no id or one made from that. It returns nil unless the write's cell merges
// in a slot whose items have ids. An id that was made from an item's content is no name, since the merge keeps both such items.
func (w *write) namer() func(array any) []any {
	if !w.cell.merges() {
		return nil
	}
	key := w.era(&w.from).keys[w.slot.id]
	if !w.slot.def.Type.Keyed {
		i := slices.IndexFunc(w.cell.Merge.Contested, func(k Contest) bool { return w.IsList(k.Slot) })
		if i < 0 {
			return nil
		}
		key = w.era(&w.from).keys[w.cell.Merge.Contested[i].Slot]
	}
	return func(array any) (names []any) {
		items, _ := array.([]any)
		for _, item := range items {
			object, _ := item.(map[string]any)
			if id := object["id"]; key != "" && object[key] != nil && (id == nil || id == expr.KeyID(object[key])) {
				names = append(names, object[key])
			} else if id != nil && !expr.IsGuessed(text(id)) {
				names = append(names, id)
			}
		}
		return names
	}
}

// twinShares returns the shares of the items that the write adds, and that an unseen cell has too.
func (w *write) twinShares(cells []Cell, set *Set, index int) (shares []Share) {
	names := w.namer()
	if names == nil {
		return nil
	}
	base, ours := set.Base.Apply(set.Value).Decode(), set.Value.Decode()
	had := count(names(base))
	added := slices.DeleteFunc(names(ours), func(name any) bool { had[keyOf(name)]++; return had[keyOf(name)] > 1 })
	room := slackOf(index) + bulk(base) + 2*bulk(ours)
	ownRoom := room
	for i, met := len(cells)-1, 0; i >= 0 && len(added) > 0; i-- {
		c := &cells[i]
		if !w.overwrites(c) {
			continue
		} else if unseen := w.unseen(c); len(unseen) > 0 {
			if met, room = met+1, room-len(c.Value); met > listedCells || room < 0 {
				break
			}
			has := count(names(c.Value.Decode()))
			isTwin := func(name any) bool { return has[keyOf(name)] > 0 }
			if both := slices.DeleteFunc(slices.Clone(added), func(name any) bool { return !isTwin(name) }); len(both) > 0 {
				raw, _ := value.Encode(both) // they are parts of a value
				shares = append(shares, Share{w.cell.Stamp, w.slot.id, raw}, Share{unseen[len(unseen)-1], w.slot.id, raw})
				added = slices.DeleteFunc(added, isTwin)
			}
		} else if c.contested() && c.Position > w.from.Seen && ownRoom >= 0 {
			// An item that the author has removed is gone, although an earlier cell still holds it.
			former := c.Base.Apply(c.Value)
			if ownRoom -= len(former) + len(c.Value); ownRoom >= 0 {
				had, has := count(names(former.Decode())), count(names(c.Value.Decode()))
				added = slices.DeleteFunc(added, func(name any) bool { return had[keyOf(name)] > 0 && has[keyOf(name)] == 0 })
			}
		}
		if !c.contested() || c.Position <= w.from.Seen {
			break
		}
	}
	return shares
}

// takenTwins returns the shares of the items that the write's author has removed unseen. c is its cell, after absorbing.
func (w *write) takenTwins(c *Cell, set *Set, shares []Share) []Share {
	names := w.namer()
	if names == nil || len(shares) == 0 || w.from.Launch == 0 {
		return nil
	}
	had, has := count(names(set.Base.Apply(set.Value).Decode())), count(names(set.Value.Decode()))
	began := had
	if c.contested() {
		began = count(names(c.Base.Apply(c.Value).Decode()))
	}
	isRemoved := func(name any) bool { return had[keyOf(name)] > 0 && began[keyOf(name)] > 0 && has[keyOf(name)] == 0 }
	return slices.DeleteFunc(slices.Clone(shares), func(s Share) bool {
		return w.saw(&s.Stamp) || !slices.ContainsFunc(piecesOf(s.Pieces.Decode()), isRemoved)
	})
}

// Had Bo's addition been rejected, there would be no shares, and only a server would know that the bolt which he removes is Ana's.

// maxRejectedAdditions is how many of a rejected write's new items are noted.
const maxRejectedAdditions = 16

// nameHash returns a hash of an item's key, or 0 if it has none.
func (w *arrayWrite) nameHash(item any) uint32 {
	object, _ := item.(map[string]any)
	if name := object[w.slot.itemKey()]; name != nil && !hasGuessedID(item) {
		return hashOfID("+" + expr.ToJSON(name)) // so that it is not taken for the id of an item that has gone
	}
	return 0
}

// rejectedAdditions returns the notes of the items that a rejected write adds.
func (e *ItemEdit) rejectedAdditions(w *arrayWrite) (notes []ItemMove) {
	for _, n := range w.added() {
		if hash := w.nameHash(w.ours[n]); hash != 0 && !w.arrived[n] && len(notes) < maxRejectedAdditions {
			note := Departure{Position: e.from.Position, Author: e.from.Author, Undone: true, Tally: Tally{Array: e.rowsFor(w.slot).id}, Gone: hash}
			notes = append(notes, ItemMove{w.record.table, w.record.id, note})
		}
	}
	return notes
}

// takenBack returns the hashes of the items that a write removes, and that its author may know only from such a write.
func (e *ItemEdit) takenBack(w *arrayWrite) (hashes []uint32) {
	if e.isSpent() || !e.ops[w.op].followsPending() || !slices.Contains(w.fates(), -1) {
		return nil
	}
	e.departures(w.record)
	added := map[uint32]bool{}
	for _, d := range unseenDepartures(e.tallies[w.record], e.from, &e.ops[w.op]) {
		if d.Undone && d.Gone != 0 {
			added[d.Gone] = true
		}
	}
	for n, at := range w.fates() {
		if at < 0 && len(added) > 0 && added[w.nameHash(w.base[n])] {
			hashes = append(hashes, w.nameHash(w.base[n]))
		}
	}
	return hashes
}

// takesTwin reports whether the record has such an item all the same, and so has a colleague's unseen write.
func (r *relocation) takesTwin(w *arrayWrite) bool {
	hashes := r.takenBack(w)
	isTwin := func(item any) bool { return slices.Contains(hashes, w.nameHash(item)) }
	isMissed := func(s Stamp) bool { return s.Position > r.from.Seen && s.Author != r.from.Author }
	return len(hashes) > 0 && slices.ContainsFunc(r.array(w.record, w.slot), isTwin) && slices.ContainsFunc(r.record(w.record).Cells, func(c Cell) bool {
		return w.slot.sets(r.slot(c.Slot)) && slices.ContainsFunc(c.writers(), isMissed) &&
			r.spend(encodeSteps*c.Value.Weight()) && slices.ContainsFunc(piecesOf(c.Value.Decode()), isTwin)
	})
}

// countWithNames is [count], and also has the value of each field of an array's items. A cell that does not merge cannot tell which is the name.
func countWithNames(v any) map[any]int {
	has := count(v)
	items, _ := v.([]any)
	for _, item := range items {
		fields, _ := item.(map[string]any)
		for _, name := range fields {
			has[keyOf(name)]++
		}
	}
	return has
}
