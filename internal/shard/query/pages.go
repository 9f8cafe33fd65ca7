package query

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An outgoingPage is a page, or a slice of one, that a device is to be sent.
type outgoingPage struct {
	after, through lens.Key
	encoded        string
}

func (o *outgoingPage) covers(k lens.Key) bool {
	return o.after.Compare(k) < 0 && k.Compare(o.through) <= 0
}

func (s *sender) sendPages() {
	if s.after == (lens.Key{}) { // no range has gone yet, so none needs the log from an earlier fold
		s.exact = s.Folded
	}
	s.exact, s.goal = min(s.exact, s.Folded), max(s.goal, s.Newest)
	for page := range s.view.Pages(space.Successor(s.after)) {
		if page.AsOf <= s.since {
			s.pass(page.Through)
			s.room -= passedPageBytes
		}
		for s.after.Compare(page.Through) < 0 && s.room > 0 && s.view.Err() == nil {
			s.sendPage(page)
		}
		if s.room <= 0 {
			return
		}
	}
}

// pass notes that the device has all pages through a key.
func (s *sender) pass(through lens.Key) {
	if s.after, s.offset, s.checksum = through, 0, 0; through == wire.LastKey {
		s.exact = max(s.exact, s.since)
	}
}

// sendPage sends a page or its next slice, as far as there is room: its pieces, and then any further parts of its conflicts.
func (s *sender) sendPage(page *space.Page) {
	out := outgoingPage{page.After, page.Through, page.Encoded()}
	if len(out.encoded) < crc32.Size { // the view has failed
		return
	} else if s.pull.Sliced && len(out.encoded) <= s.pieceBytes {
		out = s.slice(page)
	}
	if s.pull.Sliced {
		s.noteRecords(page, out)
	}
	size, conflicts := uint64(len(out.encoded)), s.conflictsOf(page, out)
	checksum := binary.LittleEndian.Uint32([]byte(out.encoded[size-crc32.Size:]))
	for i := range conflicts {
		checksum = uint32(xxh3.HashStringSeed(conflicts[i].Data, uint64(checksum)))
	}
	parts := uint64(max(len(conflicts), 1))
	if s.checksum != uint64(checksum) || s.offset >= size+parts-1 {
		s.offset, s.checksum = 0, uint64(checksum)
	}
	for done := false; !done && s.room > 0; {
		var step wire.Snapshot
		if s.offset < size {
			step = wire.Snapshot{Page: out.encoded[s.offset:min(s.offset+uint64(s.pieceBytes), size)], Offset: s.offset, PageBytes: size}
			s.charge(len(step.Page))
		}
		if s.offset += uint64(max(len(step.Page), 1)); s.offset >= size && len(conflicts) > 0 {
			step.Conflicts = conflicts[s.offset-size]
		}
		if done = s.offset == size+parts-1; done {
			s.pass(out.through)
		}
		s.send(&step)
	}
}

func (s *sender) noteRecords(page *space.Page, out outgoingPage) {
	for _, r := range page.Records() {
		if out.covers(r.Key) {
			s.records = append(s.records, lens.Key{Table: r.Table, ID: strings.Clone(r.ID)})
		}
	}
}

// charge has a subject's devices copy large records one at a time. The gateway charges the memory, and can wait for it.
func (s *sender) charge(bytes int) {
	if bytes > pullBytes {
		if err := s.view.Use(bytes); !errors.Is(err, budget.ErrNoRoom) {
			s.view.Fail(err)
		}
	}
}

// slice returns the first few records of a page that the device lacks, as a page of their own.
func (s *sender) slice(page *space.Page) outgoingPage {
	after, through := page.After, page.Through
	if after.Compare(s.after) < 0 {
		after = s.after
	}
	first, _ := page.Find(space.Successor(after))
	records := page.Records()[first:]
	for i, size := 0, 0; i < len(records)-1; i++ {
		if size += len(records[i].Body); size >= sliceBytes {
			records, through = records[:i+1], records[i].Key
		}
	}
	return outgoingPage{after, through, wire.Freeze(new(wire.PackPage(after, through, page.AsOf, records)).Append(nil))}
}

// conflictsOf returns the device's conflicts in the range that is going out. Unless the page is sliced or they are very many,
// they go as they are stored.
func (s *sender) conflictsOf(page *space.Page, out outgoingPage) (parts []wire.Packed) {
	isWhole := out.after == page.After && out.through == page.Through
	for _, stored := range page.ConflictsFor(s.pull.Author) {
		if isWhole && len(stored.Data) <= s.pieceBytes {
			parts = append(parts, stored)
			continue
		}
		conflicts, err := wire.UnpackConflicts(stored)
		s.view.Unreadable(err)
		var b []byte
		for i, c := range conflicts {
			if out.covers(c.Record) {
				b = c.Append(b)
			}
			if len(b) >= s.pieceBytes || len(b) > 0 && i == len(conflicts)-1 {
				parts, b = append(parts, wire.PackQuickly(wire.Freeze(b))), nil
			}
		}
	}
	return parts
}
