package space

import (
	"cmp"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A small change is appended as a loose entry. Once a space has enough of those, its next transaction seals them: it replaces each
// run of them with a segment, which is a third of the size. So sealing needs no proposal of its own, and never falls behind.
const (
	// DefaultSegmentBytes is how much of the log is sealed at once, unpacked. Twice as much would pack 4%
	// smaller, and make every read pass over twice as many loose changes.
	DefaultSegmentBytes = 32 << 10
	// A change of aloneBytes or more is packed already, and stays as it is. Packing it again would gain nothing, and would
	// send a backlog back to its author inside a segment.
	aloneBytes = 4 << 10
)

// seal seals all the loose entries that were there when the transaction began. Replicas store those under different keys, so the
// transaction names stretches of the log, each of which is a whole run.
func (tx *Tx) seal() {
	segment, after := sealing{tx: tx}, max(tx.layout.Sealed, tx.layout.Floor)
	arena, inRun := wire.NewArena(), false
	defer arena.Release()
	segment.frames = arena.Room(2 * DefaultSegmentBytes)
	for e := range tx.snapshot.Entries(tx.rows.Scan(logRows, store.LogKey(after+1)), after) {
		if !e.Loose || len(segment.frames) >= 2*cmp.Or(tx.replica.SegmentBytes, DefaultSegmentBytes) {
			segment.finish()
		}
		if e.Loose {
			if !inRun {
				tx.sealed = append(tx.sealed, command.Stretch{After: after})
			}
			tx.sealed[len(tx.sealed)-1].Through = e.Last
			segment.add(e)
		}
		after, inRun = e.Last, e.Loose
	}
	segment.finish()
	tx.layout.Sealed = tx.rows.Head
}

// A sealing is loose entries on their way into one.
type sealing struct {
	tx            *Tx
	last          command.Entry
	count, size   int
	frames, notes []byte
	hasNotes      bool
}

func (s *sealing) add(e *command.Entry) {
	size, err := wire.UnpackedSize(e.Frame)
	s.tx.Unreadable(err)
	s.last = command.Entry{Last: e.Last, End: e.End, Note: strings.Clone(e.Note)}
	s.frames, s.notes = append(s.frames, e.Frame...), wire.AppendString(s.notes, e.Note)
	s.count, s.size, s.hasNotes = s.count+1, s.size+size, s.hasNotes || e.Note != ""
}

func (s *sealing) finish() {
	if s.count == 0 {
		return
	}
	e := s.pack()
	s.tx.write(command.Row{Key: store.LogKey(e.Last), Value: wire.Freeze(e.Append(nil))})
	s.tx.layout.LogBytes += storedSize(&e)
	*s = sealing{tx: s.tx, frames: s.frames[:0], notes: s.notes[:0]}
}

func (s *sealing) pack() command.Entry {
	e := s.last
	if e.Frame = wire.Freeze(s.frames); s.count > 1 {
		e.Frame, e.Note = wire.Freeze(wire.AppendFrame(nil, &wire.Segment{Size: s.size, Frames: wire.PackQuickly(e.Frame)})), ""
		if s.hasNotes {
			e.Note = wire.Freeze(new(wire.PackQuickly(wire.Freeze(s.notes))).Append(nil))
		}
	}
	return e
}

// RewriteLog gives a function each change of the entries that end after a position. It may alter the change's edits, results and
// notes in place, but not their number, and reports whether it has. Devices that have the change are not told.
//
// RewriteLog stops at the first loose entry, so a transaction before it should [Tx.Seal]. It also stops once it has read so many
// bytes, unpacked. It returns the position that it has reached.
func (tx *Tx) RewriteLog(after, maxBytes uint64, alter func(*wire.Change, *Notes) (altered bool)) (through uint64) {
	through = max(after, tx.layout.Floor)
	var read uint64
	for e := range tx.Entries(through) {
		if e.Loose || e.Last > tx.rows.Head || read >= maxBytes {
			break
		}
		again, altered := sealing{tx: tx}, false
		for _, c := range tx.open(e) {
			if alter(c.Change, &c.notes) {
				altered, c.Edits = true, PackLarge(c.Edits)
			}
			again.add(&command.Entry{Last: e.Last, End: e.End, Frame: wire.Freeze(wire.AppendFrame(nil, c.Change)), Note: encodeNotes(c.notes)})
		}
		if through, read = e.Last, read+uint64(again.size); altered {
			tx.layout.LogBytes -= min(storedSize(e), tx.layout.LogBytes)
			again.finish()
			// No fold may go on from the old log, and no cache may be trusted.
			tx.layout.past = randomNumber()
			tx.layout.version, tx.tails = tx.layout.past, [len(tx.tails)]*tail{}
		}
	}
	return through
}

// PackLarge packs edits that would otherwise stay unpacked in an entry of their own.
func PackLarge(edits wire.Edits) wire.Edits {
	if size := edits.Size(); size >= aloneBytes && size == edits.PackedSize() {
		return edits.Pack()
	}
	return edits
}
