package space

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Ana moves a part from job a to job b offline, and one of those jobs, or each, then goes to another space. Her edit writes two
// arrays, and each write follows its own record (forward.go). But only a space that gets both writes can tell that they are a move.
//
// So if the two records have gone to one space, the writes go there in one parcel. Otherwise the removal from job a gets a
// claim before it, which is a conflict if the part has gone meanwhile. A record also takes along its row of departures (items.go),
// and that of the items which it has given away (given.go).

// An itemsRow is those two, as a move carries them.
type itemsRow struct {
	record     wire.Key
	departures itemDepartures
	given      givenItems
}

func (row *itemsRow) append(b []byte) []byte {
	return row.given.append(wire.AppendList(row.record.Append(b), row.departures, appendItemDeparture))
}

func (row *itemsRow) read(r *wire.Reader) {
	row.record = wire.ReadKey(r)
	row.departures.read(r)
	row.given.read(r)
}

// cargoItems returns as many of the rows of a move's records as fit in some bytes, and their size. They name no record that stays,
// since the new space may have another with its id.
func (v *View) cargoItems(cargo []lens.Op, room int) (rows []itemsRow, bytes int) {
	carried := map[wire.Key]bool{}
	for i := range cargo {
		if v.reader.links.holdsItems[cargo[i].Table] {
			carried[recordOf(&cargo[i])] = true
		}
	}
	for i := range cargo {
		row := itemsRow{record: recordOf(&cargo[i])}
		if !carried[row.record] {
			continue
		} else if row.given = v.givenBy(row.record); !v.reader.decode(v.itemsKey(row.record), row.departures.read) && row.given == nil {
			continue
		}
		for j, d := range row.departures {
			if !carried[wire.Key{Table: row.record.Table, ID: d.To}] {
				row.departures[j].To, row.departures[j].As = "", ""
			}
		}
		if size := len(row.append(nil)); bytes+size <= room {
			rows, bytes = append(rows, row), bytes+size
		}
	}
	return rows, bytes
}

// takeItems stores the rows that a move has brought, and returns their size. Whoever had not seen a departure still has not.
func (s *state) takeItems(rows []itemsRow, n *lens.Renumbering) (bytes int) {
	for _, row := range rows {
		for i, d := range row.departures {
			if d.Position != 0 {
				row.departures[i].Position = n.Position(d.Position-1) + 1
			}
		}
		bytes += s.setDepartures(row.record, row.departures) + s.setGivenBy(row.record, row.given)
	}
	return bytes
}

var (
	splitAgain    = wire.Rejection{Code: lens.RecordMissing, Reason: "it moves an item between two records that have followed each other here, and a move has since parted them"}
	tooManyClaims = wire.Rejection{Code: lens.TooLarge, Reason: "it moves too many items out of records that have gone to another space: make it again in smaller edits"}
)

// divertItemMoves sees to the moves of items, by the edit just diverted, whose two records take different ways. If the edit
// must be rejected, the verdict has a code.
func (d *decision) divertItemMoves(moves []lens.ItemMove) (verdict wire.Rejection) {
	f, t := d.forwarding, d.translator.Load()
	if !f.diverted() || len(moves) == 0 {
		return verdict
	}
	routes := f.routes()
	ends := func(m lens.ItemMove) (from, to wire.Key) {
		return wire.Key{Table: m.Table, ID: m.From}, wire.Key{Table: m.Table, ID: m.To}
	}
	moves = slices.DeleteFunc(slices.Clone(moves), func(m lens.ItemMove) bool {
		from, to := ends(m)
		return m.Changed || m.Lingers || m.To == "" || routes[from] == routes[to]
	})
	if len(moves) == 0 {
		return verdict
	}
	parted := map[wire.Key]bool{}
	for _, m := range moves {
		from, to := ends(m)
		parted[from], parted[to] = true, true
	}
	// If a late edit's writes were joined, what its author had seen no longer tells a record from its namesakes. They are not
	// joined again, since beyond its first move an edit has a claim only on what has come by its own passage.
	if !d.isLate() {
		d.join(parted)
	} else if slices.ContainsFunc(slices.Collect(maps.Keys(parted)), d.space.hasChangedHands) {
		return splitAgain
	}
	taken := map[wire.Key]map[string]bool{}
	for _, m := range moves {
		from, to := ends(m)
		if cmp.Or(f.joined[routes[from]], routes[from]) == cmp.Or(f.joined[routes[to]], routes[to]) {
			continue
		}
		f.parted = append(f.parted, m)
		if taken[from] == nil {
			taken[from] = map[string]bool{m.Item: true}
		} else {
			taken[from][m.Item] = true
		}
	}
	var away []lens.Op
	var awayBy []uint64
	for i, op := range f.away {
		if items := taken[recordOf(&op)]; items != nil {
			if claim := t.Claim(&op, items); claim.Sets != nil {
				away, awayBy = append(away, claim), append(awayBy, f.awayBy[i])
			}
		}
		away, awayBy = append(away, op), append(awayBy, f.awayBy[i])
	}
	if f.away, f.awayBy = away, awayBy; len(away)+len(d.edit.Ops) > lens.MaxOps {
		return tooManyClaims
	}
	return verdict
}

// join lets the ops on some records go with those on the first of them that left for the same space. Their author is then taken to have
// seen nothing of the later records. That does no harm to a write of items that has a base, so a departure that any other op follows stays apart.
func (d *decision) join(records map[wire.Key]bool) {
	f, t := d.forwarding, d.translator.Load()
	needsSeen := func(set lens.Set) bool { return set.Base == "" || !t.HoldsRows(set.Slot) }
	routes, apart := map[uint64]bool{}, map[uint64]bool{}
	for i, op := range f.away {
		if records[recordOf(&op)] {
			routes[f.awayBy[i]] = true
		}
		if !records[recordOf(&op)] || op.Kind != lens.Update || slices.ContainsFunc(op.Sets, needsSeen) {
			apart[f.awayBy[i]] = true
		}
	}
	first := map[string]uint64{}
	f.joined = map[uint64]uint64{}
	for _, route := range slices.Sorted(maps.Keys(routes)) {
		if to := d.departureAt(route).to; first[to] == 0 {
			first[to] = route
		} else if !apart[route] {
			f.joined[route] = first[to]
		}
	}
}
