package space

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// So that an amendment can repair an item that has moved, its new record must be told which version had written each value. Only
// its first record knows that (see package lens, restate.go). If the two writes of a late move part, no space has both.
//
// So the space where they part finds out first. If the first record has left, it refuses the batch, and the node that proposed that
// asks the space which now has the record. The answer goes with the addition, and whichever space decides that restates the item.

// A brought is an item that the edit with some number adds to a record.
type brought struct {
	seq uint64
	lens.Arrival
	route uint64 // the departure that it follows from here, which is not stored
}

func (b *brought) record() wire.Key { return wire.Key{Table: b.Table, ID: b.Record} }

func (b *brought) append(out []byte) []byte {
	out = wire.AppendUint(wire.AppendString(b.record().Append(wire.AppendUint(out, b.seq)), b.Item), b.Slot)
	return appendWritten(&b.Written, out)
}

func (b *brought) read(r *wire.Reader) {
	seq, record := r.Uint(), wire.ReadKey(r)
	*b = brought{seq: seq, Arrival: lens.Arrival{Table: record.Table, Record: record.ID, Item: r.Text(), Slot: schema.Slot(r.Uint32())}}
	readWritten(&b.Written, r)
}

func appendWritten(sets *[]lens.Set, b []byte) []byte {
	return wire.AppendList(b, *sets, func(set *lens.Set, b []byte) []byte { return append(wire.AppendUint(b, set.Slot), set.Value...) })
}

func readWritten(sets *[]lens.Set, r *wire.Reader) {
	*sets = wire.ReadList(r, func(set *lens.Set, r *wire.Reader) { set.Slot, set.Value = schema.Slot(r.Uint32()), r.Value() })
}

// An untraced item comes from a record that arrived in some space after a position.
type untraced struct {
	brought
	source
	was string // the id of its row there
}

// A source is an array that has left.
type source struct {
	space string
	after uint64
	from  wire.Key
	rows  schema.Slot
}

func (u *untraced) append(b []byte) []byte {
	return wire.AppendString(u.from.Append(wire.AppendUint(wire.AppendString(u.brought.append(b), u.space), u.after)), u.was)
}

// restateParted ends the edit just diverted with the restatements for the items that it brings to records which are here, and
// reports whether there are any. It adds to the edit's moves the notes of the items that have none.
func (d *decision) restateParted(seq uint64, moves []lens.ItemMove) (_ []lens.ItemMove, restated bool, _ Refusal) {
	t, f := d.translator.Load(), d.forwarding
	all := d.broughtBy(seq)
	wanted := d.untracedItems(seq, all)
	if len(all)+len(wanted) == 0 {
		return moves, false, NotRefused
	} else if !d.mayRead || seq != d.firstSeq {
		return nil, false, Costly
	} else if away := slices.DeleteFunc(slices.Clone(wanted), func(u untraced) bool { return u.space == "" }); len(away) > 0 {
		d.untraced = wire.Freeze(wire.AppendList(nil, away, (*untraced).append))
		return nil, false, Untraced
	}
	var ops []lens.Op
	var here []lens.Arrival
	d.space.err = cmp.Or(d.readSpace(d.run.Space, func(r *Reader) error {
		v := r.Space(d.run.Space)
		traced, err := lookUpWritten(wanted, func(s source, items []string) ([][]lens.Set, error) { return v.written(s.from, s.rows, items), nil })
		routes := f.routes()
		for _, b := range append(all, traced...) {
			if b.route = routes[b.record()]; b.route != 0 {
				f.brought = append(f.brought, b)
			} else {
				here = append(here, b.Arrival)
			}
		}
		edit := t.ItemEdit(d.edit.Ops, d.origin(seq), d.space)
		edit.RuleLimit = d.book.Load().Limit
		restatements, notes := edit.RestateArrivals(v, here)
		ops, moves = slices.Concat(d.edit.Ops, restatements), append(moves, notes...)
		return err
	}), d.space.err)
	if d.space.err != nil {
		return nil, false, Costly
	} else if d.outgrows(ops) {
		for i := range here {
			moves = append(moves, t.Unrestated(&here[i]))
		}
		return moves, false, NotRefused
	}
	restated, d.edit.Ops = len(ops) > len(d.edit.Ops), ops
	return moves, restated, NotRefused
}

// untracedItems returns the items that the edit just diverted moves by writes which part, and that are not among those known.
// One whose first record is here has no space.
func (d *decision) untracedItems(seq uint64, known []brought) (wanted []untraced) {
	f := d.forwarding
	if !f.diverted() || len(f.parted) == 0 {
		return nil
	}
	isKnown, routes := map[[2]string]bool{}, f.routes()
	for _, b := range known {
		isKnown[[...]string{b.Record, b.Item}] = true
	}
	for i, a := range d.translator.Load().ArrivalsOf(f.parted, slices.Concat(d.edit.Ops, f.away)) {
		u := untraced{brought{seq: seq, Arrival: a}, source{from: wire.Key{Table: a.Table, ID: f.parted[i].From}, rows: a.Slot}, f.parted[i].Item}
		if route := routes[u.from]; route != 0 {
			u.space, u.after = d.departureAt(route).to, d.departureAt(route).Base
		}
		if a.Slot != 0 && !isKnown[[...]string{a.Record, a.Item}] {
			wanted = append(wanted, u)
		}
	}
	return wanted
}

// These bound what one edit may have looked up. The items beyond them are not restated.
const (
	maxSources      = 8
	maxWrittenBytes = wire.MaxEditBytes / 2
)

// lookUpWritten fills in what had been written of some items. It asks once for each source.
func lookUpWritten(wanted []untraced, ask func(s source, items []string) ([][]lens.Set, error)) (all []brought, _ error) {
	var sources []source
	indexes, room := map[source][]int{}, maxWrittenBytes
	for i, u := range wanted {
		if all = append(all, u.brought); indexes[u.source] == nil {
			sources = append(sources, u.source)
		}
		indexes[u.source] = append(indexes[u.source], i)
	}
	for _, s := range sources[:min(len(sources), maxSources)] {
		var items []string
		for _, i := range indexes[s] {
			items = append(items, wanted[i].was)
		}
		written, err := ask(s, items)
		if err != nil {
			return nil, err
		}
		for n, sets := range written[:min(len(written), len(items))] {
			if room -= len(appendWritten(&sets, nil)); room >= 0 {
				all[indexes[s][n]].Written = sets
			}
		}
	}
	return all, nil
}

func (v *View) written(record wire.Key, rows schema.Slot, items []string) (written [][]lens.Set) {
	all := v.reader.translator.Written(v, record.Table, record.ID, rows)
	for _, item := range items {
		written = append(written, all[item])
	}
	return written
}

// broughtBy returns what the batch says of the items that one edit of its first run brings.
func (d *decision) broughtBy(seq uint64) (all []brought) {
	for i := 0; d.run == &d.of.Runs[0] && i < len(d.of.Brought); i++ {
		if b := d.of.Brought[i]; b.seq == seq && d.translator.Load().HoldsRows(b.Slot) {
			all = append(all, b)
		}
	}
	return all
}
