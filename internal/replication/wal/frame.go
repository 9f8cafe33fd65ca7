package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A frame is
//
//	CRC-32C u32 | length u32 | the CRC of the frame before u32 | values | records
//
// where the checksum covers all that follows it and the frame's offset in the log, and the length is of the whole
// frame. The chain of checksums shows up a file from some other log. A record is
//
//	group | id | term | vote | commit | flags | base, if flagged | index of the first entry | entries
//
// and an entry is its term, and then a string of its type and its data. In a record with no entries the index is
// that of the next, so that a file can be read without those before it.
const (
	frameHeaderBytes = 12
	maxFrameBytes    = 1 << 30
)

const (
	flagOverruled = 1 << iota
	flagBase
	flagReset
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendFrame makes the next frame. b must be empty.
func (l *Log) appendFrame(b []byte, records []replica.Record, values []Value) []byte {
	b = append(b, make([]byte, frameHeaderBytes)...)
	b = wire.AppendList(b, values, func(v *Value, b []byte) []byte {
		return append(wire.AppendUint(wire.AppendString(b, v.Name), len(v.Bytes)), v.Bytes...)
	})
	for i := range records {
		b = appendRecord(b, &records[i], l.nextIndex(records[:i+1]))
	}
	seal(b, l.end, l.chain)
	return b
}

// seal fills in the header of a frame that is to be at an offset, after one with the given checksum.
func seal(frame []byte, offset uint64, chain uint32) {
	binary.BigEndian.PutUint32(frame[4:], uint32(len(frame)))
	binary.BigEndian.PutUint32(frame[8:], chain)
	binary.BigEndian.PutUint32(frame, frameSum(frame, offset))
}

func frameSum(frame []byte, offset uint64) uint32 {
	return crc32.Update(uint32(offset), castagnoli, frame[4:])
}

// nextIndex returns the index of the first entry in the last of some records or, if it has none, of the next.
func (l *Log) nextIndex(records []replica.Record) uint64 {
	last := &records[len(records)-1]
	if len(last.Entries) > 0 {
		return last.Entries[0].Index
	}
	for i := len(records) - 1; i >= 0; i-- {
		if r := &records[i]; r.Group == last.Group && len(r.Entries) > 0 {
			return r.Entries[len(r.Entries)-1].Index + 1
		} else if r.Group == last.Group && r.Reset {
			return r.Base.Index + 1
		}
	}
	if g := l.groups[last.Group]; g != nil {
		return g.next
	}
	return 1
}

func appendRecord(b []byte, r *replica.Record, next uint64) []byte {
	var flags uint64
	if r.Head.Overruled {
		flags |= flagOverruled
	}
	if r.Base != nil {
		flags |= flagBase
	}
	if r.Reset {
		flags |= flagReset
	}
	for _, n := range [...]uint64{r.Group, r.Head.ID, r.Head.Term, r.Head.Vote, r.Head.Commit, flags} {
		b = wire.AppendUint(b, n)
	}
	if r.Base != nil {
		b = r.Base.Append(b)
	}
	return wire.AppendList(wire.AppendUint(b, next), r.Entries, func(e *replica.Entry, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(b, e.Term), 1+len(e.Data))
		return append(append(b, byte(e.Type)), e.Data...)
	})
}

func entryOf(term, index uint64, stored []byte) replica.Entry {
	return replica.Entry{Term: term, Index: index, Type: raftpb.EntryType(stored[0]), Data: bytes.Clone(stored[1:])}
}

// index takes in a frame that follows the end of the log, whether it has just been made or has been read.
func (l *Log) index(frame []byte) error {
	r := wire.NewReader(wire.Freeze(frame[frameHeaderBytes:]))
	for range r.Count() {
		name := string([]byte(r.Text()))
		if l.values[name] = []byte(r.Text()); len(l.values[name]) == 0 {
			delete(l.values, name)
		}
	}
	for r.More() {
		l.indexRecord(&r, frame)
	}
	if r.Err() != nil {
		return fmt.Errorf("%w: the frame at offset %d makes no sense", ErrDamaged, l.end)
	}
	l.end, l.chain = l.end+uint64(len(frame)), binary.BigEndian.Uint32(frame)
	return nil
}

func (l *Log) indexRecord(r *wire.Reader, frame []byte) {
	id, head, flags := r.Uint(), replica.Head{ID: r.Uint(), Term: r.Uint(), Vote: r.Uint(), Commit: r.Uint()}, r.Uint()
	g := l.groups[id]
	unknown := g == nil || flags&flagReset != 0
	if unknown {
		g = &group{}
		l.groups[id] = g
	}
	g.head = head
	g.head.Overruled = flags&flagOverruled != 0
	if flags&flagBase != 0 {
		g.base = replica.ReadBase(r)
	}
	if next := r.Uint(); next == 0 || next > g.next && !unknown {
		r.Fail()
	} else {
		g.continueAt(next) // if the group is unknown, any before that were in a file that has been deleted
	}
	last := &l.segments[len(l.segments)-1]
	for range r.Count() {
		term, size := r.Uint(), len(r.Text())
		rest := *r
		at := len(frame) - len(rest.Rest()) - size
		if size == 0 {
			r.Fail()
			return
		}
		stored := frame[at : at+size]
		if raftpb.EntryType(stored[0]) == replica.EntryMembers {
			if g.changes = append(g.changes, entryOf(term, g.next, stored)); !replica.Valid(&g.changes[len(g.changes)-1]) {
				r.Fail()
			}
		}
		g.append(last.start, term, slot{l.end + uint64(at), uint32(size), crc32.Checksum(stored, castagnoli)})
		last.entries++
	}
	if flags&flagBase != 0 {
		g.beginAt(g.base.Index + 1)
	}
	if head.ID == 0 {
		delete(l.groups, id)
	}
}
