// Package births keeps a table's records in the order in which their users created them, if a formula depends on that order.
//
// Every reader, of any release, orders such records by [lens.Record.Born], which comes from the position of the create. Two things upset that.
// A create that was held, or that returns after a restore, lands behind others that were made later. And a record that moves in may
// have the same Born as one that is there. The leader then lowers the Born of a late record, adds one to that of a tied one,
// and logs each anew.
//
// Releases 0.2 and 0.3 also date a record by Born. Too early a date can only cost them a needless conflict, but too late a one hides
// a real one. So Born stays within the position of the create, or below it. journal/order-of-births.md has the reasons.
package births

import (
	"cmp"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A space has a row for each table that may be out of order. It stays until a formula depends on that order, which may be never.
var rows = space.NewKind('b', "tables out of order") // a table -> the first position that may have a late create

// adoptedRow says that the space has had [Adopt]. It sorts before the rows of tables.
var adoptedRow = space.Number(0)

// entryBytes is about the most that one entry of the log has of such records.
const entryBytes = 256 << 10

// FirstAfterRestore is the lowest position of a create in a cluster that has been restored. The births below it are enough for 268
// million records to return ahead of that one, so it is never dated too late.
const FirstAfterRestore = 1 << 16

// Note notes that a table has gained a record at a position, which may be out of order.
func Note(tx *lead.Tx, table schema.Slot, position uint64) {
	row := space.Number(uint64(table))
	if _, isNoted := tx.Get(rows, row); !isNoted {
		tx.Put(rows, row, wire.Freeze(wire.AppendUint(wire.AppendUint(nil, table), position)))
	}
}

// NeedsAdopting reports whether a space that has had moves may have ties from an earlier release, on which a formula depends.
func NeedsAdopting(v *space.View) bool {
	_, isAdopted := v.Get(rows, adoptedRow)
	return !isAdopted && slices.ContainsFunc(tablesOf(v), v.Translator().IsReadInOrder)
}

// Adopt notes every table of such a space, once.
func Adopt(tx *lead.Tx) {
	if !NeedsAdopting(tx.View) {
		return
	}
	tx.Put(rows, adoptedRow, "")
	for _, table := range tablesOf(tx.View) {
		Note(tx, table, tx.Head()+1)
	}
}

func tablesOf(v *space.View) (tables []schema.Slot) {
	for _, version := range v.Translator().Catalog().Versions() {
		for _, table := range version.Tables {
			tables = append(tables, table.Slot)
		}
	}
	slices.Sort(tables)
	return slices.Compact(tables)
}

// A disorder is the row of one table.
type disorder struct {
	table schema.Slot
	since uint64
}

// due returns the noted tables on whose order a formula depends.
func due(v *space.View) (all []disorder) {
	for _, stored := range v.Rows(rows, "", space.Number(1)) {
		r := wire.NewReader(stored)
		d := disorder{schema.Slot(r.Uint32()), r.Uint()}
		v.Unreadable(r.End())
		if v.Translator().IsReadInOrder(d.table) {
			all = append(all, d)
		}
	}
	return all
}

// Due returns the spaces of a shard in which [Order] has work.
func Due(r *space.Reader) (names []string) {
	for name := range r.SpacesWith(rows) {
		if len(due(r.Space(name))) > 0 {
			names = append(names, name)
		}
	}
	return names
}

// Order puts in order the noted tables on whose order a formula depends. It leaves a table for later if a record whose birth must change
// is moving out, since the other space may have taken that already.
func Order(tx *lead.Tx) (hasChanged, isDone bool) {
	isDone = true
	for _, d := range due(tx.View) {
		changed := respace(inTurn(tx.View, d))
		if slices.ContainsFunc(changed, func(s sibling) bool { return s.isFrozen }) {
			isDone = false
			continue
		}
		tx.Delete(rows, space.Number(uint64(d.table)))
		log(tx, changed)
		hasChanged = hasChanged || len(changed) > 0
	}
	return hasChanged, isDone
}

// A sibling is one of a table's records. Deleted ones count, since they may be restored.
type sibling struct {
	key             lens.Key
	born, createdAt uint64
	isFrozen        bool
}

// inTurn returns a table's records in the order that they should have.
func inTurn(v *space.View, d disorder) (all []sibling) {
	for id, r := range v.Scan(d.table, "") {
		all = append(all, sibling{lens.Key{Table: d.table, ID: id}, r.Born, r.CreatedAt(), r.Frozen != 0})
	}
	slices.SortFunc(all, func(a, b sibling) int { return cmp.Or(cmp.Compare(a.born, b.born), cmp.Compare(a.key.ID, b.key.ID)) })
	known := map[lens.Key]resolve.Creation{}
	creationOf := func(s sibling) resolve.Creation {
		if _, ok := known[s.key]; !ok {
			known[s.key] = v.Facts().Resolver.CreationOf(d.table, v.Whole(s.key))
		}
		return known[s.key]
	}
	// The others are in order already, so each late one need only pass those before it. That reads few histories.
	for i, s := range all {
		if s.createdAt < d.since || !creationOf(s).IsLate() {
			continue
		}
		to, late := i, creationOf(s)
		for to > 0 && late.Precedes(creationOf(all[to-1])) {
			to--
		}
		copy(all[to+1:], all[to:i])
		all[to] = s
	}
	return all
}

// room is how far below its limit a birth is put when it must fall. That is half-way into the position before the record that it
// passes, so that those which return next can follow it without moving either.
const room = lens.MaxOps * 3 / 2

// respace returns those of some records whose births must change so that all rise in this order, each with its new birth.
// None is put beyond the position of its create, since [FirstAfterRestore] leaves enough births for all that come before it.
func respace(all []sibling) (changed []sibling) {
	limits, limit := make([]uint64, len(all)), uint64(math.MaxUint64)
	for i, s := range slices.Backward(all) {
		limit = min(max(limit, 1), (s.createdAt+1)*lens.MaxOps) - 1
		limits[i] = limit
	}
	var last uint64
	for i, s := range all {
		born := s.born
		if born > limits[i] {
			born = max(limits[i], room) - room
		}
		last = max(born, last+1)
		if last != s.born {
			s.born = last
			changed = append(changed, s)
		}
	}
	return changed
}

// log puts some records again, with their new births.
func log(tx *lead.Tx, changed []sibling) {
	resolver := tx.Facts().Resolver
	for len(changed) > 0 {
		var effects []lens.Effect
		var notes []space.Note
		// The log skips ahead if it must, so that the next create is born after all of these.
		position := max(tx.Head()+1, changed[len(changed)-1].born/lens.MaxOps)
		for size := 0; len(changed) > 0 && size < entryBytes && len(effects) < lens.MaxOps; changed = changed[:len(changed)-1] {
			s := changed[len(changed)-1]
			record := resolver.WithBirth(s.key, tx.Whole(s.key), s.born, lens.Stamp{Epoch: tx.Epoch(), Position: position})
			ledger := resolver.Pack(s.key.Table, record)
			put := lens.Effect{Kind: lens.Put, Op: len(effects), Record: lens.Address{Key: s.key}, Whole: &record.Record}
			effects, notes = append(effects, put), append(notes, space.Note{Op: put.Op, Text: ledger})
			size += len(ledger) + len(wire.AppendEffect(&put, nil))
		}
		change := wire.OwnChange(effects...)
		change.Position = position
		tx.Append(&change, notes...)
	}
}
