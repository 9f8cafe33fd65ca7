package files

import (
	"iter"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Encode returns bytes that have all of a record's values.
func Encode(facts *space.Facts, table schema.Slot, record *resolve.Record) string {
	if !record.Exists() {
		return ""
	}
	ledger := facts.Resolver.Pack(table, record)
	return wire.Freeze(append(wire.AppendEffect(&lens.Effect{Kind: lens.Put, Whole: &record.Record}, nil), ledger...))
}

// EraseSlots is [resolve.Resolver.EraseSlots], and adds the hashes that the record loses by it.
func (m Mentions) EraseSlots(facts *space.Facts, table schema.Slot, record *resolve.Record, fields schema.Erasing) bool {
	before := Encode(facts, table, record)
	if before == "" || !facts.Resolver.EraseSlots(table, record, fields) {
		return false
	}
	m.AddLost(before, Encode(facts, table, record))
	return true
}

// FormerOf returns the notes that a space needs, and lacks, before it drops any of a record's history. If the record may go whole,
// they also cover its present values.
func FormerOf(v *space.View, k lens.Key, record *resolve.Record, mayGo bool) []erase.FormerFile {
	a, lost := lens.Address{Key: lens.Key{Table: k.Table, ID: strings.Clone(k.ID)}, Home: strings.Clone(record.Home)}, Mentions{}
	ledger := v.Facts().Resolver.Pack(k.Table, record)
	cells := wire.Freeze(wire.AppendCells(nil, record.Cells))
	if lost.AddLost(ledger, cells); mayGo {
		lost.Add(cells)
	}
	return Former(v, erase.FormerFile{Address: a}, lost, func(yield func(lens.Set) bool) {
		for i := range record.Cells {
			record.Cells[i].All(yield)
		}
		record.Sets(yield)
	})
}

// Former returns a note like one for each of some files that the space has, unless it has that note. sets show their slots, and
// are read to the end.
func Former(v *space.View, like erase.FormerFile, mentions Mentions, sets iter.Seq[lens.Set]) (notes []erase.FormerFile) {
	slots := map[string][]schema.Slot{}
	for hash := range mentions {
		if Read(v, hash).Generation != 0 {
			slots[hash] = nil
		}
	}
	if len(slots) == 0 {
		return nil
	}
	for set := range sets {
		schema.EachHash(string(set.Value), func(hash string) {
			if had, isFile := slots[hash]; isFile && !slices.Contains(had, set.Slot) {
				slots[strings.Clone(hash)] = append(had, set.Slot)
			}
		})
	}
	for like.Hash, like.Slots = range slots {
		if !like.IsNoted(v) {
			notes = append(notes, like)
		}
	}
	return notes
}
