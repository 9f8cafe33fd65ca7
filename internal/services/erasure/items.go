package erasure

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
)

// An array is one value, so an item goes with the record that has it last. Any record that had it before keeps it in its history.

// heldItems returns the hashes of the hidden and the shown row ids of a record's items, with those that it has removed.
func heldItems(key lens.Key, record *resolve.Record) (hashes []string) {
	cells, moved := slices.Clone(record.Cells), record.MovedItems(key)
	for set := range record.Sets {
		cells = append(cells, lens.Cell{Set: set})
	}
	for row, shown := range erase.ItemsIn(key, cells) {
		if hasEntered, hasMoved := moved[row]; hasEntered || !hasMoved {
			hashes = append(hashes, erase.HashOf(shown), erase.HashOf(row))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(hashes)))
}

// givenItems returns the hashes of the items that a record has given to others.
func givenItems(key lens.Key, record *resolve.Record) (hashes []string) {
	for row, hasEntered := range record.MovedItems(key) {
		if !hasEntered {
			hashes = append(hashes, erase.HashOf(row))
		}
	}
	slices.Sort(hashes)
	return hashes
}

// sparedItem returns an item of a record that has one of some hashes, or "".
func sparedItem(v *space.View, a lens.Address, spared []string) string {
	if len(spared) == 0 {
		return ""
	}
	record := recordOf(v, a)
	held, given := erase.ItemsIn(a.Key, v.Translator().Prune(a.Table, slices.Clone(record.Cells))), givenItems(a.Key, record)
	for _, row := range slices.Sorted(maps.Keys(held)) {
		if slices.Contains(spared, erase.HashOf(row)) && !slices.Contains(given, erase.HashOf(row)) {
			return held[row]
		}
	}
	return ""
}

// gifts are the items that some records have had from others.
type gifts struct {
	Space string // in which to look for the givers
	// Items have their tables and their row ids. Takers name their homes. Family are all the records that are to be erased.
	Items, Family []lens.Key
	Takers        []lens.Address
}

// giftsTo returns those of a family, or nil if it has none.
func giftsTo(v *space.View, family []lens.Address) *gifts {
	g := new(gifts)
	for _, a := range family {
		had := len(g.Items)
		for row, hasEntered := range recordOf(v, a).MovedItems(a.Key) {
			if hasEntered {
				g.Items = append(g.Items, lens.Key{Table: a.Table, ID: row})
			}
		}
		if g.Family = append(g.Family, a.Key); len(g.Items) > had {
			g.Takers = append(g.Takers, lens.Address{Key: a.Key, Home: cmp.Or(a.Home, v.Name())})
		}
	}
	if len(g.Items) == 0 {
		return nil
	}
	return g
}

// givers are the records that have given any of the items away, and that a space has or has had.
type givers struct {
	// Living names one that is neither erased nor in the family. It is "" if there is none.
	Living string
	// All name their homes. Each may have had its item from a record of another space.
	All []lens.Address
}

var readGivers = query.Read[gifts, givers]{Name: "givers", Run: func(r *space.Reader, g gifts) (found givers, _ error) {
	v := r.Space(g.Space)
	gave := func(a lens.Address, row string) {
		if !slices.Contains(g.Items, lens.Key{Table: a.Table, ID: row}) {
			return
		}
		s, name := seatOf(v, a), describe(v, a.Key)+" in "+g.Space
		if found.All = append(found.All, seat.Rebase(clone(a), g.Space, "")); !s.IsHere() {
			name += ", from which it has moved"
		}
		if !s.Erased && !slices.Contains(g.Family, a.Key) {
			found.Living = cmp.Or(found.Living, name)
		}
	}
	look := func(key lens.Key, record *resolve.Record) {
		for row, hasEntered := range record.MovedItems(key) {
			if !hasEntered {
				gave(lens.Address{Key: key, Home: record.Home}, row)
			}
		}
	}
	for key := range v.Keys(lens.Key{}) {
		look(key, v.Whole(key))
	}
	for key, record := range move.DepartedRecords(v) {
		look(key, record)
	}
	for a, row := range erase.FormerItems(v) {
		gave(a, row)
	}
	for e := range erase.After(v, 0) {
		if slices.ContainsFunc(g.Items, func(item lens.Key) bool {
			return item.Table == e.Table && slices.Contains(e.Spared, erase.HashOf(item.ID))
		}) {
			found.All = append(found.All, lens.Address{Key: e.Key, Home: cmp.Or(e.Home, g.Space)})
		}
	}
	return found, nil
}}

// findGiver names a living giver, or returns "". It looks in a space, and in every other where a record has been that has had any of
// the items. Kept edits there may name the items, so each such space is also made to hear when the takers are erased.
func (e *Eraser) findGiver(ctx context.Context, name string, g gifts) (living string, _ error) {
	watch, spaces, next := notice{Addresses: encodeAddresses(g.Takers), OnlyWatch: true}, []string{name}, 0
	for records, known := g.Takers, 0; known < len(records); {
		holders, err := e.holdersOf(ctx, records[known:])
		for _, n := range holders {
			if !slices.Contains(spaces, n.Space) {
				spaces = append(spaces, n.Space)
			}
		}
		for known = len(records); next < len(spaces) && err == nil; next++ {
			var found givers
			g.Space, watch.Space = spaces[next], spaces[next]
			if found, err = routing.AskAbout(ctx, e.Shards, g.Space, readGivers, g); err == nil {
				_, err = routing.Call(ctx, e.Shards, g.Space, markMethod, watch)
			}
			living, records = cmp.Or(living, found.Living), append(slices.Clip(records), found.All...)
		}
		if err != nil {
			return "", err
		}
	}
	return living, nil
}
