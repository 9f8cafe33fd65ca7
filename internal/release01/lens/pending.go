package lens

import (
	"math"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/expr"
	"github.com/shapeshift-sync/shapeshift/internal/release01/value"
)

// Suppose that Ana has a pending change to a line of order a, and hears that Bo has given the line to order b. To merge her write
// into a would bring the line back there. So her device takes the line out of that write, and shows her change in b, as the server
// will make it (relocate.go). Only the server knows the moves, so the device looks for the item among the records that it has.
//
// An id alone proves little. Old apps number each order's lines from 1, or add a second line with the key of one that has left.
// So the device also goes by the notes of what each write to an array has changed (authors.go). They tell when an item came to
// its record, and whether the same edit took it from another.

// FollowItems takes out of a pending op each item that it changes or removes, and that has moved since its author's cursor. It gives
// apply the ops that do so where the items are, and returns what is left. server has the records without pending edits.
func (t *Translator) FollowItems(op *Op, from *Origin, server Whereabouts, src Space, apply func(*Op)) *Op {
	stored := server.Record(op.Table, op.ID)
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
		base, asRows := t.itemsIn(op.ID, saw, s, rows), t.itemsIn(op.ID, saw, rows, rows)
		if held == nil || base == nil || asRows == nil {
			continue
		}
		// A value with no ids takes them from the last that had some.
		ours := t.itemsIn(op.ID, t.rewritten(t.withItems(saw, rows, asRows), &Cell{Set: set}), s, rows)
		if ours == nil {
			continue
		}
		rewritten := func() Set { return Set{s.id, ours.encode(), value.MakeDiff(base.encode(), ours.encode())} }
		search := t.itemSearch(server, src, s, rows)
		isAlone := len(slices.DeleteFunc(slices.Clone(base.ids), func(id string) bool { return held.get(id) != nil })) == 1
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
			found, ok := search.find(missingItem{op.ID, id, from.Seen, was, isAlone})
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

// A missingItem is one that a record's array had at some position.
type missingItem struct {
	record, id string
	since      uint64
	item       any  // as it was then
	isAlone    bool // the array has lost no other
}

// A foundItem is one of the items of a record.
type foundItem struct {
	record, id string
	items      *itemSet
}

// An itemSearch looks for the items that the records of a table have in one slot.
type itemSearch struct {
	*Translator
	server     Whereabouts
	shown      Space // with pending writes, which may leave no notes
	slot, rows *slot
	key        string
	givesIDs   bool // old apps see no ids, and so cannot choose one
}

func (t *Translator) itemSearch(server Whereabouts, shown Space, s, rows *slot) *itemSearch {
	givesIDs := slices.ContainsFunc(rows.route, func(h *hop) bool { return h.items != nil && h.items.DropsIDs() })
	return &itemSearch{t, server, shown, s, rows, t.era(&Origin{Revision: math.MaxUint64}).keys[rows.id], givesIDs}
}

// A likeness says whether some item is the one that is missing.
type likeness int

const (
	another likeness = iota
	mayBeSame
	surelySame
)

// find returns the one record that has since been given an item.
func (s *itemSearch) find(m missingItem) (_ foundItem, ok bool) {
	found := map[likeness][]foundItem{}
	for holder, r := range s.shown.Scan(s.slot.def.Table, "") {
		if holder == m.record || r.Status() != Live || len(s.cellsSince(r, m.since)) == 0 {
			continue
		}
		items, rows := s.itemsIn(holder, r.Cells, s.slot, s.rows), s.itemsIn(holder, r.Cells, s.rows, s.rows)
		for i := 0; items != nil && rows != nil && i < len(items.ids); i++ {
			candidate := foundItem{holder, items.ids[i], items}
			is := s.judge(m, candidate, rows.get(candidate.id))
			found[is] = append(found[is], candidate)
		}
	}
	// An id that has a record's in it is seldom another item's, and the verdict will put that right.
	best := found[surelySame]
	if len(best) == 0 && s.givesIDs {
		best = found[mayBeSame]
	}
	if len(best) != 1 {
		return foundItem{}, false
	}
	return best[0], true
}

// judge compares another record's item, which is given as a row too, with the one that is missing.
func (s *itemSearch) judge(m missingItem, other foundItem, row any) likeness {
	// A row whose id is shared gains the id of its record, and keeps that when it moves. An old app's write has no ids to go by.
	hasID := other.id == m.id || strings.HasPrefix(other.id, m.id+"@")
	if strings.HasPrefix(other.id, other.record+"~") || !hasID && (!s.givesIDs || s.slot.def.Type.Keyed) {
		return another
	}
	came := slices.DeleteFunc(s.writes(other.record, m.since, row), func(w coming) bool { return !s.mayMove(w) && w.Author != "" })
	if len(came) == 0 {
		return another
	}
	went, item := s.writes(m.record, m.since, nil), other.items.get(other.id)
	var move uint64 // the position of an edit that wrote both arrays
	if i := slices.IndexFunc(came, func(w coming) bool { return s.mayMove(w) && hasPosition(went, w.Position) }); i >= 0 {
		move = came[i].Position
	}
	if !hasID {
		// With no key, an item that has changed is known only if nothing else can have become of it.
		isLeftOver := m.isAlone && s.key == "" && !slices.ContainsFunc(went, func(w coming) bool { return w.Position != move })
		if move > 0 && (s.wouldGet(m, item) || isLeftOver && resembles(item, m.item)) {
			return surelySame
		}
		return another
	}
	// Where old apps choose the ids, most records may have an item with this one, and one edit may move several.
	namesRecord := s.givesIDs || strings.HasPrefix(other.id, m.id+"@"+m.record)
	switch {
	case s.givesIDs && !strings.Contains(m.id, "~"), // a new app has made that id, and gives it to no other item
		move > 0 && resembles(item, m.item) && (namesRecord || !s.hasGiven(move, m.record, other.record)),
		(namesRecord || slices.ContainsFunc(came, func(w coming) bool { return w.named })) && same(withID(item, nil), withID(m.item, nil)):
		return surelySame
	}
	return mayBeSame
}

// resembles reports whether an item has most of the values of a former one, or one of two.
func resembles(item, former any) bool {
	is, _ := item.(map[string]any)
	was, _ := former.(map[string]any)
	values, kept := 0, 0
	for name, v := range was {
		if name == "id" || v == nil {
			continue
		} else if values++; same(v, is[name]) {
			kept++
		}
	}
	return 2*kept > values || kept == 1 && values == 2
}

// wouldGet reports whether an item that was written alone would get the id of the missing one, from its key or else from its content.
func (s *itemSearch) wouldGet(m missingItem, item any) bool {
	alone := s.rewritten(nil, &Cell{Set: Set{Slot: s.slot.id, Value: encodeArray([]any{itemValue(item)})}})
	return s.itemsIn(m.record, alone, s.slot, s.rows).get(m.id) != nil
}

// hasGiven reports whether the edit at a position may also have taken an item from any record but some.
func (s *itemSearch) hasGiven(position uint64, but ...string) bool {
	for holder := range s.shown.Scan(s.slot.def.Table, "") {
		if !slices.Contains(but, holder) && hasPosition(s.writes(holder, position-1, nil), position) {
			return true
		}
	}
	return false
}

// mayMove reports whether a write's app shows the items as records. No other can move one.
func (s *itemSearch) mayMove(w coming) bool { return w.Version >= s.rows.id.Version() }

// A coming is a write by which an item may have come to an array or gone from it. One with no author stands for all up to its position.
type coming struct {
	Stamp
	named bool // it surely did that
}

func hasPosition(writes []coming, position uint64) bool {
	return slices.ContainsFunc(writes, func(w coming) bool { return w.Position == position })
}

// writes returns those after a position that may have added or removed a row, or any if that is nil.
func (s *itemSearch) writes(record string, since uint64, row any) (writes []coming) {
	table, names := s.slot.def.Table, nameItems([]any{row}, s.key).names
	// The notes of a version that has changed the items since the extraction go by their ids.
	names = append(names, nameItems([]any{row}, "").names...)
	isAbout := func(name string) bool { return len(names) == 0 || slices.Contains(names, name) }
	stored, hasNotes := s.cellsSince(s.server.Record(table, record), 0), false
	for i := range stored {
		for _, note := range stored[i].Shares.All() {
			if !note.isNote() {
				continue
			}
			changes := note.changes()
			named := slices.ContainsFunc(changes, func(c change) bool {
				item, field := c.split()
				return item != "" && field == "" && isAbout(item)
			})
			if hasNotes = true; named || slices.Contains(changes, unknownChange) {
				writes = append(writes, coming{note.Stamp, named})
			}
		}
	}
	var last uint64
	for _, c := range stored {
		if last = c.Position; !hasNotes {
			writes = append(writes, coming{Stamp: Stamp{Position: c.Position, Version: c.Version}})
		}
	}
	held := func(cells []Cell) []string {
		all := nameItems(expr.MapItems(keyed(s.stateOf(s.rows, cells).value), func(item map[string]any) any { return item }), s.key).names
		return slices.DeleteFunc(all, func(name string) bool { return !isAbout(name) })
	}
	shown := s.shown.Record(table, record)
	if pending := s.cellsSince(shown, last); len(pending) > 0 && !slices.Equal(held(stored), held(shown.Cells)) {
		for _, c := range pending {
			writes = append(writes, coming{Stamp: c.Stamp})
		}
	}
	return slices.DeleteFunc(writes, func(w coming) bool { return w.Position <= since })
}

// cellsSince returns the cells of a record, which may be nil, that have written the array after some position.
func (s *itemSearch) cellsSince(r *Record, since uint64) (cells []Cell) {
	for i := 0; r != nil && i < len(r.Cells); i++ {
		if written := s.Translator.slot(r.Cells[i].Slot); written != nil && written.sets(s.rows) && r.Cells[i].Position > since {
			cells = append(cells, r.Cells[i])
		}
	}
	return cells
}
