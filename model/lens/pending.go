package lens

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Suppose that Ana has a pending change to a line of order a, and hears that Bo has given the line to order b. To merge her write
// into a would bring the line back there. So her device takes the line out of that write, and shows her change in b, as the server
// will make it (relocate.go). Only the server knows the moves, so the device looks for the item among the records that it has.

// FollowItems takes out of a pending op each item that it changes or removes, and that has moved since its author's cursor. It gives
// apply the ops that do so where the items are, and returns what is left. stored is the server's copy of its record.
func (t *Translator) FollowItems(op *Op, from *Origin, stored *Record, src Space, apply func(*Op)) *Op {
	if !t.ExtractsItems() || stored.Status() != Live {
		return op
	}
	isMissed := func(s Stamp) bool { return s.Position > from.Seen && s.Author != from.Author }
	if !slices.ContainsFunc(stored.Cells, func(c Cell) bool { return slices.ContainsFunc(c.writers(), isMissed) }) {
		return op
	}
	rest := *op
	rest.Sets = slices.Clone(op.Sets)
	for i, set := range op.Sets {
		s, rows := t.slot(set.Slot), t.itemSource(op, &set)
		if rows == nil {
			continue
		}
		saw := t.rewritten(stored.Cells, &Cell{Set: Set{Slot: set.Slot, Value: set.Base.Apply(set.Value)}})
		held, shown := t.itemsIn(op.ID, stored.Cells, s, rows), t.itemsIn(op.ID, src.Record(op.Table, op.ID).Cells, s, rows)
		base, ours := t.itemsIn(op.ID, saw, s, rows), t.itemsIn(op.ID, t.rewritten(saw, &Cell{Set: set}), s, rows)
		if held == nil || base == nil || ours == nil {
			continue
		}
		rewritten := func() Set { return Set{s.id, ours.encode(), value.MakeDiff(base.encode(), ours.encode())} }
		for _, id := range slices.Clone(base.ids) {
			was, is := base.get(id), ours.get(id)
			if now := rawID(held.get(id)); now != "" && now != rawID(was) { // it has moved away and back, and has its row's id
				if base.put(id, withID(was, now)); is != nil {
					ours.put(id, withID(is, now))
				}
				rest.Sets[i] = rewritten()
			}
			if held.get(id) != nil || shown.get(id) != nil || same(was, is) {
				continue
			}
			found, ok := t.findItem(src, missingItem{op.ID, id, s, rows, from.Seen, was})
			if !ok {
				continue
			}
			before := found.items.encode()
			if is == nil {
				found.items.remove(found.id)
			} else {
				found.items.put(found.id, changedItem(was, found.items.get(found.id), is))
			}
			after := found.items.encode()
			apply(&Op{Kind: Update, Table: op.Table, ID: found.record, Sets: []Set{{s.id, after, value.MakeDiff(before, after)}}})
			base.remove(id)
			ours.remove(id)
			rest.Sets[i] = rewritten()
		}
	}
	return &rest
}

// A missingItem is one that the array in a slot of a record had at some position.
type missingItem struct {
	record, id string
	slot, rows *slot
	since      uint64
	item       any // as it was then
}

// A foundItem is one of the items of a record.
type foundItem struct {
	record, id string
	items      *itemSet
}

// findItem returns the one record that has since been given an item.
func (t *Translator) findItem(src Space, m missingItem) (_ foundItem, ok bool) {
	table := m.slot.def.Table
	left := t.writesSince(src.Record(table, m.record), m.rows.id, m.since)
	givesIDs := slices.ContainsFunc(m.rows.route, func(h *hop) bool { return h.items != nil && h.items.DropsIDs() })
	// An item that is written alone gets an id from its key, or else from its content.
	resembles := func(other any) bool {
		alone := t.rewritten(nil, &Cell{Set: Set{Slot: m.slot.id, Value: encodeArray([]any{other})}})
		return t.itemsIn(m.record, alone, m.slot, m.rows).get(m.id) != nil
	}
	var byID, alike []foundItem
	for holder, r := range src.Scan(table, "") {
		if holder == m.record || r.Status() != Live {
			continue
		}
		came := t.writesSince(r, m.rows.id, m.since)
		if len(came) == 0 {
			continue
		}
		// Where old apps choose ids, two records may each have an item "1". And an old app's write has no ids to go by.
		// In both cases, one edit must have written both arrays.
		isOneEdit := slices.ContainsFunc(came, func(position uint64) bool { return slices.Contains(left, position) })
		items := t.itemsIn(holder, r.Cells, m.slot, m.rows)
		for i := 0; items != nil && i < len(items.ids); i++ {
			// Even then, that edit may have moved some other item. So a chosen id counts only if the content is the same too.
			id := items.ids[i]
			isSame := id == m.id && (givesIDs || same(items.get(id), m.item))
			if (isSame || id == m.id+"@"+m.record) && (givesIDs || isOneEdit) {
				byID = append(byID, foundItem{holder, id, items})
			} else if givesIDs && !m.slot.def.Type.Keyed && isOneEdit && !strings.HasPrefix(id, holder+"~") && resembles(items.get(id)) {
				alike = append(alike, foundItem{holder, id, items})
			}
		}
	}
	if len(byID) == 0 {
		byID = alike
	}
	if len(byID) != 1 {
		return foundItem{}, false
	}
	return byID[0], true
}

// writesSince returns the positions, after some position, of the writes to a slot that a record's cells name.
func (t *Translator) writesSince(r *Record, id schema.Slot, since uint64) (positions []uint64) {
	for i := range r.Cells {
		if s := t.slot(r.Cells[i].Slot); s == nil || !s.sets(t.slot(id)) {
			continue
		}
		for _, write := range r.Cells[i].writers() {
			if write.Position > since {
				positions = append(positions, write.Position)
			}
		}
	}
	return positions
}
