package stored

import (
	"maps"
	"math"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A Spill lets a download that replaces every record write its pages ahead of its commit, so that it need not hold them all in memory.
// Those pages have numbers that the space does not use, so they change nothing until their directory is saved.
type Spill struct {
	Indexer Indexer
	// The draft is packed whenever it has at least so many loose records, and so many bytes of them.
	Records, Bytes int
	// Write is given pages by number, and nil for those that go. The space's reader must find them from then on.
	Write func(map[uint32][]byte)
}

// spilling is a part of [Records].
type spilling struct {
	forDrafts, spill *Spill
	isSpilled        bool // its directory has yet to be saved
}

// LetDraftsSpill applies to each draft that is made until it is given nil.
func (s *Records) LetDraftsSpill(spill *Spill) { s.forDrafts, s.spill = spill, nil }

// spillIfLarge is only for records that come in order. Any others would have each spill write every page again.
func (s *Records) spillIfLarge() {
	if s.spill == nil || len(s.loose) < s.spill.Records || s.looseBytes < s.spill.Bytes {
		return
	}
	written := map[uint32][]byte{}
	s.moveToPages(func(number uint32, data []byte) { written[number] = data }, s.spill.Indexer, math.MaxInt)
	s.spill.Write(written)
	s.isSpilled = true
	if len(s.batches) == 0 { // then the storage has no other word of them
		maps.DeleteFunc(s.unsaved, func(key lens.Key, _ bool) bool { return !s.keyed[key] })
	}
}
