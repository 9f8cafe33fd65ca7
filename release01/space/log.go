package space

import (
	"iter"

	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A space's log is a series of entries, each a frame that can be sent to a device as it is:
//
//	      floor                folded                sealed          head
//	trimmed | history, sealed    | tail, sealed        | tail, loose   |
//
// Apply writes each change as a loose entry, and several small ones may share a key. Sealing later packs them into segments, which are a
// third of the size. The tail is the part that the pages do not hold yet. Each sealed entry
// has a filter of the records that it touches, so that reading one record opens few of them.

const (
	// segmentBytes is how much of the log is sealed at once, unpacked. Twice as much would pack 4%
	// smaller, and make every read pass over twice as many loose changes.
	segmentBytes = 32 << 10
	// A change of aloneBytes or more that its device has packed is sealed as it is. Packing it again
	// would gain nothing, and would send a backlog back to its author inside a segment.
	aloneBytes = 4 << 10
	// sealStepBytes is about how much one commit seals, unpacked.
	sealStepBytes = 2 << 20
)

// entries ranges over the entries that end after a position, each with its last position. A frame
// is valid until the next.
func (v *View) entries(after uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for _, part := range [...]struct {
			kind           byte
			after, through uint64
		}{{kindSealed, max(after, v.floor), v.sealed}, {kindLog, max(after, v.sealed), v.head}} {
			if part.after >= part.through {
				continue
			}
			prefix := v.key(part.kind)
			for k, frames := range v.reader.scan(prefix, prefix.clone().number(part.after+1)) {
				for len(frames) > 0 {
					last, size := v.firstEntry(frames, k.lastNumber())
					if last > part.after && !yield(last, frames[:size]) {
						return
					}
					frames = frames[size:]
				}
			}
		}
	}
}

// firstEntry returns the last position and the size of the first entry in a stored value, which ends at a position.
func (v *View) firstEntry(frames []byte, end uint64) (last uint64, size int) {
	if _, rest, _ := wire.CutFrame(wire.Freeze(frames)); rest == "" {
		return end, len(frames)
	}
	var change wire.Change
	rest, err := wire.DecodeChange(wire.Freeze(frames), &change)
	if err != nil {
		v.reader.fail(unreadable(err))
		return 0, len(frames)
	}
	return change.Last(), len(frames) - len(rest)
}

// Log ranges over the changes that end after a position, as far as they have not been trimmed.
func (v *View) Log(after uint64) iter.Seq[*wire.Change] {
	return func(yield func(*wire.Change) bool) {
		for _, frame := range v.entries(after) {
			for _, change := range v.changesIn(frame) {
				if change.Last() > after && !yield(change) {
					return
				}
			}
		}
	}
}

// changesIn decodes an entry, and keeps none of its memory.
func (v *View) changesIn(frame []byte) []*wire.Change { return v.changesInto(v.arena, frame) }

func (v *View) changesInto(arena *wire.Arena, frame []byte) (changes []*wire.Change) {
	err := wire.EachChangeIn(arena, arena.Copy(frame), func(change *wire.Change) error {
		changes = append(changes, change)
		return nil
	})
	if err != nil {
		v.reader.fail(unreadable(err))
		return nil
	}
	return changes
}

// entrySize returns the size that an entry would have if nothing in it were packed. Every limit on a
// log is in this measure, which is the same on all replicas, and bounds the work of reading it. A purge
// counts as a whole segment, so that it is sealed even if nothing follows it.
func entrySize(frame []byte) (int, error) {
	var change wire.Change
	if _, err := wire.DecodeChange(wire.Freeze(frame), &change); err == nil && change.IsPurge() {
		return max(len(frame), segmentBytes), nil
	}
	return wire.UnpackedSize(wire.Freeze(frame))
}

func (v *View) unpackedSize(frame []byte) int {
	size, err := entrySize(frame)
	if err != nil {
		v.reader.fail(unreadable(err))
	}
	return size
}

// bodiesOf unpacks some edits of the log.
func (v *View) bodiesOf(edits wire.Edits, arena *wire.Arena) wire.Edits {
	bodies, err := edits.UnpackIn(arena)
	if err != nil {
		v.reader.fail(unreadable(err))
		return wire.Edits{}
	}
	return bodies
}

// edits ranges over the edits of a change that have a body, by index. Each is valid until the next.
func (v *View) edits(change *wire.Change) iter.Seq2[int, *wire.Edit] {
	return func(yield func(int, *wire.Edit) bool) {
		edit := v.edit // whose memory is taken, since yield may use the view
		v.edit = wire.Edit{}
		defer func() { v.edit = edit }()
		for i, body := range v.bodiesOf(change.Edits, v.arena).All {
			if body == "" {
				continue
			}
			if err := edit.Decode(body); err != nil {
				v.reader.fail(unreadable(err))
				return
			}
			if !yield(i, &edit) {
				return
			}
		}
	}
}

// looseBytes returns the unpacked size of the entries that are yet to be sealed.
func (v *View) looseBytes() (size uint64) {
	for _, frame := range v.entries(v.sealed) {
		size += uint64(v.unpackedSize(frame))
	}
	return size
}

// seal seals the front of the loose entries. Where a segment ends depends only on the log, so all
// replicas make the same ones.
func (w *rewrite) seal() {
	group := sealing{rewrite: w, frames: w.arena.Room(segmentBytes + aloneBytes)}
	defer w.dropSealed()
	for last, frame := range w.entries(w.sealed) {
		size := w.unpackedSize(frame)
		alone := size >= aloneBytes && size > len(frame)
		if alone {
			group.finish()
		}
		if group.add(last, frame, size); alone || group.size >= segmentBytes {
			if group.finish(); w.next.sealedBytes-w.sealedBytes >= sealStepBytes {
				return
			}
		}
	}
}

// dropSealed deletes the values whose loose entries have all just been sealed.
func (w *rewrite) dropSealed() {
	prefix := w.key(kindLog)
	for k := range w.reader.scan(prefix, prefix.clone().number(w.sealed+1)) {
		if k.lastNumber() > w.next.sealed {
			break
		}
		w.delete(k)
	}
}

// A sealing is loose entries on their way into one sealed entry.
type sealing struct {
	*rewrite
	lasts  []uint64
	frames []byte
	size   int // unpacked
}

func (s *sealing) add(last uint64, frame []byte, size int) {
	s.lasts, s.frames, s.size = append(s.lasts, last), append(s.frames, frame...), s.size+size
}

func (s *sealing) finish() {
	if len(s.lasts) == 0 {
		return
	}
	var touched []uint32
	purged := false
	for _, change := range s.changesIn(s.frames) {
		edits := s.summaryOf(change)
		touched = append(touched, edits.touched...)
		s.next.sealedTime, s.next.usage = change.Time, countEdits(s.next.usage, change, edits.applied)
		purged = purged || change.IsPurge()
	}
	entry := s.frames
	if s.size < aloneBytes || len(s.lasts) > 1 || s.size == len(entry) {
		entry = wire.AppendFrame(nil, &wire.Segment{Size: s.size, Frames: wire.PackQuickly(wire.Freeze(s.frames))})
	}
	s.next.sealed, s.next.sealedBytes = s.lasts[len(s.lasts)-1], s.next.sealedBytes+uint64(s.size)
	if s.next.sealedWeight += weight(uint64(len(entry)), uint64(s.size)); purged {
		s.next.purgedWeight = s.next.sealedWeight
		for _, e := range s.erasuresIn(s.next.erased, s.next.sealed) {
			s.next.erased = e.Position
		}
	}
	s.set(s.key(kindSealed).number(s.next.sealed), entry)
	s.set(s.key(kindFilter).number(s.next.sealed), makeFilter(touched))
	s.lasts, s.frames, s.size = s.lasts[:0], s.frames[:0], 0
}
