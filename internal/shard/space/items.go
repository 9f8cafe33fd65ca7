package space

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An item of an extracted array can move to another record, and a late edit must follow it: see [lens.ItemEdit.Relocate].
// So each record has a row that says where its items have gone. To rewrite an edit takes the records themselves, which Apply
// otherwise never reads. It does so only for the first edit of a batch that is prepaid, so that the writer pays.

// maxDeparturesBytes bounds that row, which each move rewrites. An edit to an item that has dropped out of it is a conflict.
const maxDeparturesBytes = 64 << 10

type itemDepartures []lens.Departure

func appendItemDeparture(d *lens.Departure, b []byte) []byte {
	b = wire.AppendUint(wire.AppendString(wire.AppendString(b, d.Item), d.To), d.Position)
	b = wire.AppendBool(wire.AppendBool(wire.AppendBool(wire.AppendString(b, d.Author), d.Undone), d.Changed), d.Lingers)
	return wire.AppendString(b, d.As)
}

func (all *itemDepartures) read(r *wire.Reader) {
	*all = wire.ReadList(r, func(d *lens.Departure, r *wire.Reader) {
		d.Item, d.To, d.Position, d.Author, d.Undone, d.Changed = r.Text(), r.Text(), r.Uint(), r.Text(), r.Bool(), r.Bool()
		d.Lingers, d.As = r.Bool(), r.Text()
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

// forgetErasedItems drops the rows of the tables whose arrays have all been erased. An item's id is one of its values.
func (s *state) forgetErasedItems(v *View) {
	prefix := s.key(kindItems)
	for k := range v.reader.scan(prefix, nil) {
		if record := k.recordKey(len(prefix)); !s.machine.translator.Load().HasUnerasedItems(record.Table) {
			s.forgetItems(record)
		}
	}
}

// noteItemMoves remembers where the items of an edit that has a verdict are.
func (d *decision) noteItemMoves(moves []lens.ItemMove) {
	s := d.space
	d.standing.written += uint64(s.noteHolders(moves) + s.noteGifts(moves)) // those rows stay for good
	var records []wire.Key
	rows := map[wire.Key][]lens.Departure{}
	for _, m := range moves {
		record := wire.Key{Table: m.Table, ID: m.From}
		if !lens.IsID(m.Item) || m.As != "" && !lens.IsID(m.As) || !s.has(record) || !d.translator.Load().HasUnerasedItems(m.Table) {
			continue
		} else if rows[record] == nil {
			records, rows[record] = append(records, record), s.Departures(m.Table, m.From)
		}
		rows[record] = append(rows[record], m.Departure)
	}
	for _, record := range records {
		var kept []lens.Departure
		all, bytes, topics := rows[record], 0, map[lens.Departure]bool{}
		for i := len(all) - 1; i >= 0 && bytes < maxDeparturesBytes; i-- {
			if topic := all[i].Topic(); !topics[topic] {
				topics[topic], kept, bytes = true, append(kept, all[i]), bytes+len(appendItemDeparture(&all[i], nil))
			}
		}
		slices.Reverse(kept)
		s.machine.remember(s.itemsKey(record), wire.AppendList(nil, kept, appendItemDeparture))
	}
}

// noteRejectedMoves is for an edit that has just been rejected.
func (d *decision) noteRejectedMoves(body string, seq uint64) {
	if edit, t := new(wire.Edit), d.translator.Load(); t.ExtractsItems() && len(d.edit.Ops) > 0 && edit.Decode(body) == nil {
		items := t.ItemEdit(edit.Ops, d.origin(seq), d.space)
		d.noteItemMoves(items.MovesIfRejected())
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
		r.essential = true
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
	isTooLarge := func() bool {
		return len(ops) > lens.MaxOps || len((&wire.Edit{Ops: ops}).Append(nil)) > max(wire.MaxEditBytes, len(d.edit.Append(nil)))
	}
	if fits && isTooLarge() {
		ops = t.WithoutRestatements(d.run.Version, ops)
		fits = !isTooLarge()
	}
	if !fits {
		if edit.MustFollow() {
			verdict = unfollowed
		}
		return asSent, nil, verdict, NotRefused
	}
	written, d.edit.Ops = d.edit.Ops, ops
	return append(moves, claimed...), written, verdict, d.loadExcerpts(ops)
}
