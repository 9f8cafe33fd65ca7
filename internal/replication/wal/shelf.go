package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// While a replica is away, the log may grow a hundred times larger than usual. Each file that ends meanwhile is shelved: it gets
// an index beside it, and from then on costs no descriptor, no memory for each entry, and no reading at a start.
//
//	CRC-32C u32 | length u32 | summary | slots
//
// The checksum and the length are those of the summary, which says what the file adds to each group's log. A slot is
//
//	offset u64 | size u32 | the entry's CRC-32C u32 | the CRC-32C of those u32
//
// An index says nothing that its file does not. So one that is missing or damaged only means that the file is read.
const (
	indexSuffix      = ".index"
	indexHeaderBytes = 8
	slotBytes        = 20
)

func indexName(start uint64) string { return fmt.Sprintf("%016x%s", start, indexSuffix) }

// A summary describes a file of the log, and each group as it was when that ended.
type summary struct {
	start, end uint64
	// The checksums are of the frame before the file, and of its last.
	chainBefore, chain uint32
	groups             []groupSummary
}

type groupSummary struct {
	id uint64
	// The group had the entries from first up to next, and those from here on are in the file.
	first, here, next uint64
	terms             []replica.Position
	changes           []replica.Entry
}

func (s *summary) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, s.start), s.end), s.chainBefore), s.chain)
	return wire.AppendList(b, s.groups, func(g *groupSummary, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, g.id), g.first), g.here), g.next)
		b = wire.AppendList(b, g.terms, func(p *replica.Position, b []byte) []byte {
			return wire.AppendUint(wire.AppendUint(b, p.Term), p.Index)
		})
		return wire.AppendList(b, g.changes, func(e *replica.Entry, b []byte) []byte {
			return wire.AppendString(wire.AppendUint(wire.AppendUint(b, e.Term), e.Index), string(e.Data))
		})
	})
}

func (s *summary) read(r *wire.Reader) {
	s.start, s.end, s.chainBefore, s.chain = r.Uint(), r.Uint(), r.Uint32(), r.Uint32()
	s.groups = wire.ReadList(r, func(g *groupSummary, r *wire.Reader) {
		g.id, g.first, g.here, g.next = r.Uint(), r.Uint(), r.Uint(), r.Uint()
		g.terms = wire.ReadList(r, func(p *replica.Position, r *wire.Reader) { p.Term, p.Index = r.Uint(), r.Uint() })
		g.changes = wire.ReadList(r, func(e *replica.Entry, r *wire.Reader) {
			*e = replica.Entry{Type: replica.EntryMembers, Term: r.Uint(), Index: r.Uint(), Data: []byte(r.Text())}
		})
	})
}

// summarize describes the last file, and returns its slots.
func (l *Log) summarize() (s summary, slots []byte) {
	last := &l.segments[len(l.segments)-1]
	s = summary{start: last.start, end: l.end, chainBefore: last.chainBefore, chain: l.chain}
	for _, id := range slices.Sorted(maps.Keys(l.groups)) {
		g := l.groups[id]
		part := groupSummary{id: id, first: g.first, here: g.next, next: g.next}
		if newest := g.spanIn(last.start); newest != nil {
			part.here = newest.first
			part.terms = append([]replica.Position{{Term: g.termOf(part.here), Index: part.here}}, g.terms[g.termsAfter(part.here):]...)
			part.changes = slices.DeleteFunc(slices.Clone(g.changes), func(e replica.Entry) bool { return e.Index < part.here })
			for _, slot := range newest.slots {
				slots = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(slots, slot.offset), slot.size), slot.sum)
				slots = binary.BigEndian.AppendUint32(slots, crc32.Checksum(slots[len(slots)-(slotBytes-4):], castagnoli))
			}
		}
		s.groups = append(s.groups, part)
	}
	return s, slots
}

// spanIn returns the group's last span, if that is in a file.
func (g *group) spanIn(segment uint64) *span {
	if last := len(g.spans) - 1; last >= 0 && g.spans[last].segment == segment {
		return &g.spans[last]
	}
	return nil
}

// shelve writes the index of the last file, to which nothing more may be written.
func (l *Log) shelve() error {
	s, slots := l.summarize()
	index := s.append(make([]byte, indexHeaderBytes))
	binary.BigEndian.PutUint32(index, crc32.Checksum(index[indexHeaderBytes:], castagnoli))
	binary.BigEndian.PutUint32(index[4:], uint32(len(index)-indexHeaderBytes))
	slotsAt := int64(len(index))
	// It gets its name only once it is whole, since a start checks no more than the summary.
	path := l.files.PathJoin(l.dir, indexName(s.start))
	file, err := l.files.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(append(index, slots...), 0)
	if err := errors.Join(err, file.SyncData(), file.Close()); err != nil {
		return err
	} else if err := l.files.Rename(path+".new", path); err != nil {
		return err
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	shelf := uint64(0)
	for _, part := range s.groups {
		if newest := l.groups[part.id].spanIn(s.start); newest != nil {
			newest.slots, newest.shelf, shelf = nil, shelf, shelf+part.next-part.here
		}
	}
	last := &l.segments[len(l.segments)-1]
	err = last.file.Close()
	last.file, last.entries, last.slotsAt = nil, 0, slotsAt
	return err
}

// readSummary returns the summary in a file's index, and where the slots begin.
func (l *Log) readSummary(start uint64) (s summary, slotsAt int64, ok bool) {
	file, err := l.files.Open(l.files.PathJoin(l.dir, indexName(start)))
	if err != nil {
		return s, 0, false
	}
	defer file.Close()
	var header [indexHeaderBytes]byte
	info, err := file.Stat()
	if n, _ := file.ReadAt(header[:], 0); err != nil || n < len(header) {
		return s, 0, false
	}
	encoded := make([]byte, min(int64(binary.BigEndian.Uint32(header[4:])), info.Size()))
	if n, _ := file.ReadAt(encoded, indexHeaderBytes); n < len(encoded) || crc32.Checksum(encoded, castagnoli) != binary.BigEndian.Uint32(header[:]) {
		return s, 0, false
	}
	r := wire.NewReader(wire.Freeze(encoded))
	s.read(&r)
	slotsAt = int64(indexHeaderBytes + len(encoded))
	size := slotsAt
	for _, part := range s.groups {
		size += int64(part.next-part.here) * slotBytes
	}
	return s, slotsAt, r.Err() == nil && s.start == start && size == info.Size()
}

// loadShelved takes in a file that ends at an offset from its index alone, and reports whether it could. The heads and the values are
// left to a later file, which must be read whole.
func (l *Log) loadShelved(start, end uint64) bool {
	s, slotsAt, ok := l.readSummary(start)
	info, err := l.files.Stat(l.files.PathJoin(l.dir, segmentName(start)))
	if !ok || err != nil || s.end != end || uint64(info.Size()) < end-start || start == l.end && s.chainBefore != l.chain {
		return false
	}
	earlier, shelf := l.groups, uint64(0)
	l.groups = map[uint64]*group{}
	for _, part := range s.groups {
		g := earlier[part.id]
		if g == nil || start != l.end {
			g = &group{}
		}
		if g.continueAt(part.here); part.next > part.here {
			g.next, g.spans = part.next, append(g.spans, span{segment: start, first: part.here, next: part.next, shelf: shelf})
			for _, term := range part.terms {
				g.noteTerm(term)
			}
			g.changes, shelf = append(g.changes, part.changes...), shelf+part.next-part.here
		}
		g.beginAt(part.first)
		l.groups[part.id] = g
	}
	clear(l.values)
	l.segments = append(l.segments, segment{start: start, ended: endedAt(info), slotsAt: slotsAt})
	l.end, l.chain = end, s.chain
	return true
}

// endedAt returns when a file was last written. If that is not known, it counts as ended when the next begins.
func endedAt(info fs.FileInfo) time.Time {
	if info.ModTime().Before(time.Now()) {
		return info.ModTime()
	}
	return time.Time{}
}

// readShelved goes on with a reading in a shelved file, of whose slots it wants so many from one place.
func (l *Log) readShelved(r *reading, start, shelf, count uint64) (err error) {
	path := l.files.PathJoin(l.dir, indexName(start))
	defer func() {
		if err != nil { // the node stops. Its next start must read the file, or it would meet the same damage again and again
			err = errors.Join(err, l.files.Remove(path))
		}
	}()
	index, err := l.files.Open(path)
	if err != nil {
		return err
	}
	defer index.Close()
	file, err := l.files.Open(l.files.PathJoin(l.dir, segmentName(start)))
	if err != nil {
		return err
	}
	defer file.Close()
	encoded := make([]byte, slotBytes*min(count, uint64(max(r.room, 0)/entryOverhead+1)))
	if n, err := index.ReadAt(encoded, l.segmentAt(start).slotsAt+int64(shelf)*slotBytes); n < len(encoded) {
		return fmt.Errorf("%s: %w", indexName(start), err)
	}
	slots := make([]slot, 0, len(encoded)/slotBytes)
	for b := range slices.Chunk(encoded, slotBytes) {
		if crc32.Checksum(b[:16], castagnoli) != binary.BigEndian.Uint32(b[16:]) {
			return fmt.Errorf("%w: %s has changed", ErrDamaged, indexName(start))
		}
		slots = append(slots, slot{binary.BigEndian.Uint64(b), binary.BigEndian.Uint32(b[8:]), binary.BigEndian.Uint32(b[12:])})
	}
	return r.take(file, start, slots)
}

// removeStrayIndexes deletes those that are not in use, as after a crash. One of a file that is written again would be wrong.
func (l *Log) removeStrayIndexes() error {
	names, err := l.files.List(l.dir)
	slices.Sort(names)
	used := map[string]bool{}
	for _, s := range l.segments {
		used[indexName(s.start)] = s.isShelved()
	}
	for _, name := range names {
		if err == nil && strings.Contains(name, indexSuffix) && !used[name] {
			err = l.files.Remove(l.files.PathJoin(l.dir, name))
		}
	}
	return err
}
