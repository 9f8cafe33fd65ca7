package space

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Suppose that a job gets a photo in one space, gives it on in a second, and is erased in a third. The photo does not go with it.
// But the first space sees only that the job had the photo, and nothing orders one space's positions against another's.
//
// So a record has a row of the items that it has given away and has not got back. It takes that along when it moves, and its erasure
// takes it back to the earlier spaces. An item that has dropped out of the row counts as one that the record may have kept.

// maxGiven bounds that row, which each gift rewrites.
const maxGiven = 4096

// givenItems are the hashes of those items' ids, the latest last.
type givenItems []string

func (all givenItems) append(b []byte) []byte {
	packed, _ := hex.DecodeString(strings.Join(all, "")) // they are hashes
	return wire.AppendString(b, string(packed))
}

func (all *givenItems) read(r *wire.Reader) {
	digits := hex.EncodeToString([]byte(r.Text()))
	for *all = nil; len(digits) >= 2*itemHashBytes; digits = digits[2*itemHashBytes:] {
		*all = append(*all, digits[:2*itemHashBytes])
	}
	if digits != "" {
		r.Fail()
	}
}

func (s spaceKeys) givenKey(record wire.Key) key { return s.erasureKey(erasureGiven).record(record) }

func (v *View) givenBy(record wire.Key) (all givenItems) {
	v.reader.decode(v.givenKey(record), all.read)
	return all
}

func (s *state) givenBy(record wire.Key) (all givenItems) {
	if s.machine.links.Load().holdsItems[record.Table] {
		s.err = cmp.Or(s.err, s.machine.recall(s.givenKey(record), all.read))
	}
	return all
}

// setGivenBy returns the size of the row.
func (s *state) setGivenBy(record wire.Key, all givenItems) (bytes int) {
	if all = all[max(len(all)-maxGiven, 0):]; len(all) > 0 {
		s.machine.remember(s.givenKey(record), all.append(nil))
	} else if s.machine.links.Load().holdsItems[record.Table] {
		s.machine.forget(s.givenKey(record))
	}
	return len(all) * itemHashBytes
}

// noteGifts is for the moves of an edit that has a verdict. It returns by how many bytes the rows have grown.
func (s *state) noteGifts(moves []lens.ItemMove) (grown int) {
	var records []wire.Key
	moved, isGiven := map[wire.Key][]string{}, map[HeldItem]bool{}
	note := func(record wire.Key, id string, gives bool) {
		item := HeldItem{Record: record, Hash: hashOfItem(id)}
		if moved[record] == nil {
			records = append(records, record)
		}
		if _, known := isGiven[item]; !known {
			moved[record] = append(moved[record], item.Hash)
		}
		isGiven[item] = gives
	}
	for _, m := range moves {
		if changesHolder(&m) && !m.Undone || m.To == "" && m.Item != "" { // that is the half of a move whose other is for another space
			note(wire.Key{Table: m.Table, ID: m.From}, m.Item, true)
			note(wire.Key{Table: m.Table, ID: m.To}, cmp.Or(m.As, m.Item), false)
		}
	}
	for _, record := range records {
		if s.has(record) {
			had := s.givenBy(record)
			given := slices.DeleteFunc(slices.Clone(moved[record]), func(hash string) bool { return !isGiven[HeldItem{Record: record, Hash: hash}] })
			grown += s.setGivenBy(record, append(without(had, moved[record]), given...)) - len(had)*itemHashBytes
		}
	}
	return max(grown, 0)
}

// noteReturns is for the ops of an edit that is applied. An item can come back by one half of a move, whose other half is for another space.
func (s *state) noteReturns(ops []lens.Op) {
	for i := range ops {
		if given := s.givenBy(recordOf(&ops[i])); given != nil {
			s.setGivenBy(recordOf(&ops[i]), without(given, hashesOf(s.machine.translator.Load().AddedItems(&ops[i]))))
		}
	}
}

// gift begins the mark by which an earlier space remembers, for an erasure that it may have to finish alone, that an item was given away.
const gift = "+"

func giftMark(item HeldItem) string {
	return gift + item.Hash + hashOfItem(string(key{}.record(item.Record)))
}

// gaveAway reports whether an erased record had given an item away, here or in any other space.
func gaveAway(space pasts, item HeldItem) bool {
	return space.isErased(itemMark(giftMark(item))) || slices.Contains(space.givenBy(item.Record), item.Hash)
}
