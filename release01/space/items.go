package space

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// An item of an extracted array can move to another record, and a late edit must follow it: see [lens.ItemEdit.Relocate].
// So each record has a row that says where its items have gone. To rewrite an edit takes the records themselves, which Apply
// otherwise never reads. It does so only for the first edit of a batch that is prepaid, so that the writer pays.

// maxDeparturesBytes bounds that row, which each move rewrites. An edit to an item that has dropped out of it is a conflict.
const maxDeparturesBytes = 64 << 10

type itemDepartures []lens.Departure

func appendItemDeparture(d *lens.Departure, b []byte) []byte {
	b = wire.AppendUint(wire.AppendString(wire.AppendString(wire.AppendUint(b, d.Of), d.Item), d.To), d.Position)
	b = wire.AppendBool(wire.AppendBool(wire.AppendBool(wire.AppendString(b, d.Author), d.Undone), d.Changed), d.Lingers)
	if b = wire.AppendString(b, d.As); d.Item == "" {
		b = wire.AppendBool(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, d.Array), d.Removed), d.Added), d.Whole)
		b = wire.AppendUint(wire.AppendBool(b, d.Unrestated), d.Gone)
	}
	return b
}

func (all *itemDepartures) read(r *wire.Reader) {
	*all = wire.ReadList(r, func(d *lens.Departure, r *wire.Reader) {
		d.Of = schema.Slot(r.Uint32())
		d.Item, d.To, d.Position, d.Author, d.Undone, d.Changed = r.Text(), r.Text(), r.Uint(), r.Text(), r.Bool(), r.Bool()
		if d.Lingers, d.As = r.Bool(), r.Text(); d.Item == "" {
			d.Tally = lens.Tally{Array: schema.Slot(r.Uint32()), Removed: int(r.Uint()), Added: int(r.Uint()), Whole: r.Bool()}
			d.Unrestated, d.Gone = r.Bool(), r.Uint32()
		}
	})
}

func (s spaceKeys) itemsKey(record wire.Key) key { return s.key(kindItems).record(record) }

// Departures implements [lens.DepartureLog].
func (s *state) Departures(table schema.Slot, id string) []lens.Departure {
	var all itemDepartures
	s.err = cmp.Or(s.err, s.machine.recall(s.itemsKey(wire.Key{Table: table, ID: id}), all.read))
	return all
}

func (s *state) forgetItems(record wire.Key) {
	if s.machine.translator.Load().ExtractsItems() {
		s.machine.forget(s.itemsKey(record))
	}
}

// forgetErasedItems drops the notes on the arrays that have been erased.
func (s *state) forgetErasedItems(v *View) {
	prefix := s.key(kindItems)
	for k, stored := range v.reader.scan(prefix, nil) {
		var all itemDepartures
		v.reader.fail(decode(string(stored), all.read))
		if slices.ContainsFunc(all, v.reader.translator.IsOfErasedArray) {
			s.setDepartures(k.recordKey(len(prefix)), all)
		}
	}
}

// setDepartures stores a record's row, but for the notes on erased arrays, and returns its size.
func (s *state) setDepartures(record wire.Key, all []lens.Departure) (bytes int) {
	if all = slices.DeleteFunc(all, s.machine.translator.Load().IsOfErasedArray); len(all) == 0 {
		s.machine.forget(s.itemsKey(record))
		return 0
	}
	stored := wire.AppendList(nil, all, appendItemDeparture)
	s.machine.remember(s.itemsKey(record), stored)
	return len(stored)
}

// noteItemMoves remembers where the items of an edit that has a verdict are. If a write follows its record, the notes on that
// are left to the space which decides the write, even if the record has come back.
func (d *decision) noteItemMoves(moves []lens.ItemMove, isApplied bool) {
	s, routes, here := d.space, d.forwarding.routes(), map[wire.Key]bool{}
	for i := 0; i < len(d.edit.Ops) && isApplied && len(moves) > 0; i++ {
		record := recordOf(&d.edit.Ops[i])
		here[record] = routes[record] == 0 && s.has(record)
	}
	d.standing.written += uint64(s.noteHolders(moves, here) + s.noteGifts(moves)) // those rows stay for good
	var records []wire.Key
	rows := map[wire.Key][]lens.Departure{}
	for _, m := range moves {
		record := wire.Key{Table: m.Table, ID: m.From}
		if isApplied && routes[record] != 0 || m.Array == 0 && !lens.IsID(m.Item) || m.As != "" && !lens.IsID(m.As) || !s.has(record) {
			continue
		} else if rows[record] == nil {
			records, rows[record] = append(records, record), s.Departures(m.Table, m.From)
		}
		rows[record] = append(rows[record], m.Departure)
	}
	for _, record := range records {
		var kept []lens.Departure
		all, bytes, topics := lens.MergeOldTallies(rows[record]), 0, map[lens.Departure]bool{}
		for i := range slices.Backward(all) {
			if topic := all[i].Topic(); all[i].Array != 0 {
				kept = append(kept, all[i])
			} else if !topics[topic] && bytes < maxDeparturesBytes {
				topics[topic], kept, bytes = true, append(kept, all[i]), bytes+len(appendItemDeparture(&all[i], nil))
			}
		}
		slices.Reverse(kept)
		s.setDepartures(record, kept)
	}
}

// noteRejectedMoves is for an edit that has just been rejected.
func (d *decision) noteRejectedMoves(body string, seq uint64) {
	for _, a := range d.broughtBy(seq) { // the edit may yet be applied, as a held one or by an admin
		d.noteItemMoves([]lens.ItemMove{d.translator.Load().Unrestated(&a.Arrival)}, false)
	}
	if edit, t := new(wire.Edit), d.translator.Load(); t.ExtractsItems() && len(d.edit.Ops) > 0 && edit.Decode(body) == nil {
		items := t.ItemEdit(edit.Ops, d.origin(seq), d.space)
		d.noteItemMoves(items.MovesIfRejected(), false)
		d.itemSteps += items.Steps()
	}
}

var (
	unfollowed = wire.Rejection{Code: lens.TooLarge, Reason: "items that it moves or removes may have moved already, and it would take too much to follow them: make it again in smaller edits"}
	displacing = wire.Rejection{Code: lens.IDTaken, Reason: "it moves an item to a record that still has another with the same id"}
	strayed    = wire.Rejection{Code: lens.RecordMissing, Reason: "an item that it moves or removes had been given to another record, and the two records have since been in different spaces"}
	ambiguous  = wire.Rejection{Code: lens.IDTaken, Reason: "two items with one id have been in its record, and nothing tells which of them it is for"}
	movedAway  = wire.Rejection{Code: lens.IDTaken, Reason: "an item that it creates exists already, and has been moved to another record"}
)

// followItems rewrites the edit just decoded, if it may concern an item that has moved. It returns the moves of items that the
// edit then makes, and its ops as they were if it has rewritten them. If the edit must be rejected, the verdict has a code.
func (d *decision) followItems(seq uint64) (moves []lens.ItemMove, written []lens.Op, verdict wire.Rejection, _ Refusal) {
	t := d.translator.Load()
	if !t.ExtractsItems() {
		return nil, nil, verdict, NotRefused
	}
	edit := t.ItemEdit(d.edit.Ops, d.origin(seq), d.space)
	edit.MayLeave = func(table schema.Slot, id string) bool { return d.mayFollow(wire.Key{Table: table, ID: id}) }
	edit.RuleLimit = d.book.Load().Limit
	var claimed []lens.ItemMove
	if d.isLate() {
		claimed = edit.Claimed()
	}
	asSent, relocates, isPaid := append(edit.Moves(), claimed...), edit.MayRelocate(), d.mayRead && seq == d.firstSeq
	d.itemSteps += edit.Steps()
	if !isPaid && (relocates || edit.Steps() > 0 && d.itemSteps > lens.MaxUnpaidSteps) {
		return nil, nil, verdict, Costly
	} else if !relocates {
		return asSent, nil, verdict, NotRefused
	}
	var ops []lens.Op
	var fits bool
	d.space.err = cmp.Or(d.readSpace(d.run.Space, func(r *Reader) error {
		ops, moves, fits = edit.Relocate(r.Space(d.run.Space))
		return nil
	}), d.space.err)
	if d.space.err != nil {
		return nil, nil, verdict, Costly
	} else if d.of.OnlyNew && edit.TakesBack() {
		return nil, nil, movedAway, NotRefused
	} else if fits && edit.Displaces() {
		return nil, nil, displacing, NotRefused
	} else if fits && edit.MayMistake() {
		return nil, nil, ambiguous, NotRefused
	} else if fits && edit.MissesItem() {
		return nil, nil, strayed, NotRefused
	}
	if fits && d.outgrows(ops) {
		ops, moves = t.WithoutRestatements(d.run.Version, ops), append(moves, edit.Unrestated()...)
		fits = !d.outgrows(ops)
	}
	if !fits {
		if edit.MustFollow() {
			verdict = unfollowed
		}
		return append(asSent, edit.Unrestated()...), nil, verdict, NotRefused
	}
	written, d.edit.Ops = d.edit.Ops, ops
	return append(moves, claimed...), written, verdict, d.loadExcerpts(ops)
}

// outgrows reports whether some ops are too large to take the place of those just decoded.
func (d *decision) outgrows(ops []lens.Op) bool {
	return len(ops) > lens.MaxOps || len((&wire.Edit{Ops: ops}).Append(nil)) > max(wire.MaxEditBytes, len(d.edit.Append(nil)))
}

// mayFollow reports whether a record has left the space since the author of the edit just decoded last heard of it.
func (d *decision) mayFollow(record wire.Key) bool {
	address := d.space.address(record)
	return len(address) > 0 && address[len(address)-1] > d.edit.Seen
}
