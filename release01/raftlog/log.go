// Package raftlog reads the write-ahead log of a node of release 0.1, and the map and the directory that it holds.
//
// The log is a run of frames, cut into files that are named for the offsets at which they begin. A frame is
//
//	CRC-32C u32 | length u32 | the CRC of the frame before u32 | named values | records
//
// where the checksum covers all that follows it and the frame's offset. A torn last frame was never written. A record is
//
//	group | id | term | vote | commit | flags | base, if flagged | index of the first entry | entries
//
// and an entry is its term, and then a string of its type and its data.
package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

const (
	frameHeaderBytes = 12
	entryCommand     = 16
)

const (
	flagOverruled = 1 << iota
	flagBase
	flagReset
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Log is that of one node. It is safe for concurrent use.
type Log struct {
	// Groups has the node's replicas. Group 0 is the directory, and shard s is group s+1.
	Groups map[int]*Group

	files  []*os.File
	values map[string][]byte
	end    uint64
	chain  uint32 // the checksum of the last frame
}

// A Position is a place in a group's log.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// A Group is one replica's log.
type Group struct {
	commit uint64
	// overruled says that the replica's state is wrong, although it may read well.
	overruled bool
	// base is the last entry that the log no longer holds, and needs is the least index that a state must have applied.
	base  Position
	needs uint64
	// entries are those from the index first on.
	first   uint64
	entries []entry
}

type entry struct {
	term      uint64
	file      *os.File
	at, size  int
	isCommand bool
}

func (g *Group) next() uint64 { return g.first + uint64(len(g.entries)) }

// End returns the last position. Of a group's replicas, the one with the highest term, and then index, could have won an election.
// So it has every entry that was acknowledged.
func (g *Group) End() Position {
	if len(g.entries) == 0 {
		return g.base
	}
	return Position{g.entries[len(g.entries)-1].term, g.next() - 1}
}

// Replay calls apply with each command, committed or not, that a state lacks which has applied an index.
func (g *Group) Replay(applied uint64, apply func(index uint64, command []byte) error) error {
	if applied < g.needs || g.overruled {
		return errors.New("its state has been lost, and has yet to be refilled from another node")
	}
	for index := max(applied+1, g.first); index < g.next(); index++ {
		if e := g.entries[index-g.first]; e.isCommand {
			command := make([]byte, e.size)
			if _, err := e.file.ReadAt(command, int64(e.at)); err != nil {
				return err
			} else if err := apply(index, command); err != nil {
				return err
			}
		}
	}
	return nil
}

// Open reads and checks the log in a folder, and writes nothing.
func Open(dir string) (*Log, error) {
	l := &Log{Groups: map[int]*Group{}, values: map[string][]byte{}}
	if err := l.load(dir); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", dir, err), l.Close())
	}
	return l, nil
}

// Close closes the log's files.
func (l *Log) Close() (err error) {
	for _, file := range l.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

func fileName(start uint64) string { return fmt.Sprintf("%016x.log", start) }

func (l *Log) load(dir string) error {
	listed, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	var starts []uint64
	for _, file := range listed {
		if start, err := strconv.ParseUint(strings.TrimSuffix(file.Name(), ".log"), 16, 64); err == nil && file.Name() == fileName(start) {
			starts = append(starts, start)
		}
	}
	for i, start := range starts {
		if err := l.loadFile(filepath.Join(dir, fileName(start)), start, starts[i+1:]); err != nil {
			return err
		}
	}
	for id, g := range l.Groups {
		if g.first != g.base.Index+1 || g.commit >= g.next() {
			return fmt.Errorf("group %d lacks entry %d", id, g.base.Index+1)
		}
	}
	// Nothing in a file tells a torn frame from a lost end, so END says how far the log was synced.
	end, err := os.ReadFile(filepath.Join(dir, "END"))
	if err == nil && (len(end) < 12 || crc32.Checksum(end[:8], castagnoli) != binary.BigEndian.Uint32(end[8:]) || binary.BigEndian.Uint64(end) > l.end) {
		err = errors.New("the log may have lost its end")
	}
	return err
}

// loadFile reads one file, up to where the next begins or to its first frame that is not whole.
func (l *Log) loadFile(path string, start uint64, later []uint64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	l.files = append(l.files, file)
	content, err := os.ReadFile(path)
	if len(later) > 0 {
		content = content[:min(uint64(len(content)), later[0]-start)]
	}
	frame := frameAt(content, start)
	switch {
	case err != nil:
		return err
	case frame == nil && len(later) == 0 && start != l.end:
		return fmt.Errorf("%s is unreadable, and does not follow on from another file", fileName(start))
	case frame == nil: // it was being begun
		return nil
	case start != l.end: // only the newest unbroken run of files is used
		clear(l.Groups)
		clear(l.values)
		l.end, l.chain = start, binary.BigEndian.Uint32(frame[8:])
	case binary.BigEndian.Uint32(frame[8:]) != l.chain:
		return fmt.Errorf("%s is of another log", fileName(start))
	}
	for ; frame != nil && binary.BigEndian.Uint32(frame[8:]) == l.chain; frame = frameAt(content[l.end-start:], l.end) {
		r := wire.NewReader(wire.Freeze(frame[frameHeaderBytes:]))
		for range r.Count() {
			name := strings.Clone(r.Text())
			l.values[name] = []byte(r.Text())
		}
		for r.More() {
			l.loadRecord(&r, file, int(l.end-start)+len(frame))
		}
		if r.Err() != nil {
			return fmt.Errorf("the frame at offset %d makes no sense", l.end)
		}
		l.end, l.chain = l.end+uint64(len(frame)), binary.BigEndian.Uint32(frame)
	}
	return nil
}

// frameAt returns the frame with which the bytes at an offset begin, or nil if there is no whole one.
func frameAt(rest []byte, offset uint64) []byte {
	if len(rest) < frameHeaderBytes {
		return nil
	}
	size := int(binary.BigEndian.Uint32(rest[4:]))
	if size < frameHeaderBytes || size > len(rest) || crc32.Update(uint32(offset), castagnoli, rest[4:size]) != binary.BigEndian.Uint32(rest) {
		return nil
	}
	return rest[:size]
}

// loadRecord reads one record, of a frame that ends at some offset in its file.
func (l *Log) loadRecord(r *wire.Reader, file *os.File, frameEnd int) {
	id, member, _, _, commit, flags := int(r.Uint()), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()
	isNew := l.Groups[id] == nil || flags&flagReset != 0
	if isNew {
		l.Groups[id] = new(Group)
	}
	g := l.Groups[id]
	if g.commit, g.overruled = commit, flags&flagOverruled != 0; flags&flagBase != 0 {
		g.base, g.needs = Position{r.Uint(), r.Uint()}, r.Uint()
		_, _, _ = r.Uint(), r.Uint(), r.Uint() // these and the list describe the members
		for range r.Count() {
			_, _, _ = r.Uint(), r.Uint(), r.Text()
		}
	}
	switch next := r.Uint(); {
	case next == 0 || next > g.next() && !isNew:
		r.Fail()
	case next <= g.first || isNew: // any before that were in a file that has been deleted
		g.first, g.entries = next, nil
	case next < g.next():
		g.entries = g.entries[:next-g.first]
	}
	for range r.Count() {
		term, stored := r.Uint(), r.Text()
		if stored == "" {
			r.Fail()
			return
		}
		rest, size := *r, len(stored)-1
		g.entries = append(g.entries, entry{term, file, frameEnd - len(rest.Rest()) - size, size, stored[0] == entryCommand})
	}
	if flags&flagBase != 0 && g.base.Index >= g.first {
		trimmed := min(g.base.Index+1-g.first, uint64(len(g.entries)))
		g.first, g.entries = g.first+trimmed, g.entries[trimmed:]
	}
	if member == 0 {
		delete(l.Groups, id)
	}
}
