package replica

import (
	"cmp"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// An Entry is one place in a log. Its Type is one of those below, or zero for the empty entry with which
// a leader begins its term.
type Entry = raftpb.Entry

// The types of entry. Raft gives no meaning to these numbers.
const (
	EntryCommand raftpb.EntryType = 16 // Data is for the state machine
	EntryMembers raftpb.EntryType = 17 // Data is the group's new Members
)

// maxCachedBytes bounds the entries that one replica keeps in memory when they are also on its disk.
const maxCachedBytes = 32 << 20

// entryOverhead is added to the size of each entry, so that a limit in bytes also limits their number.
const entryOverhead = 64

func sizeOf(e *Entry) int { return len(e.Data) + entryOverhead }

// A Position is a place in a log.
type Position struct{ Term, Index uint64 }

// genesis is the position at which every group's log begins.
var genesis = Position{Term: 1, Index: 1}

// Less orders positions as Raft orders logs in an election.
func (p Position) Less(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

func (p Position) compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

func higher(p, q Position) Position {
	if p.Less(q) {
		return q
	}
	return p
}

// A Head is what a replica must remember beside its log.
type Head struct {
	ID, Term, Vote uint64
	// Commit may lag, since it is stored only along with something else.
	Commit uint64
	// Overruled says that the state is wrong, although it may read well.
	Overruled bool
}

// A Base stands for all the entries that a log no longer holds. They are committed.
type Base struct {
	// Position is that of the last of them. It is zero in an empty log.
	Position
	// Applied is the least index that a state must have applied to follow on from here. It can be lower
	// than Index, since a state machine sees only the entries that are commands.
	Applied uint64
	Members Members
}

// A Record is one change to a replica's log.
type Record struct {
	Group uint64
	// Head replaces the log's head. If its ID is zero, the log is dropped.
	Head Head
	// Base, if set, drops the entries up to it. With Reset, it drops those after it too.
	Base  *Base
	Reset bool
	// Entries replace any that the log has from their first index on.
	Entries []Entry
}

// Stored is what a replica's log holds when the node starts, apart from the commands themselves.
type Stored struct {
	Head Head
	Base Base
	Last uint64
	// Terms has the first entry of each term after the base, and Changes has the entries of type EntryMembers.
	Terms   []Position
	Changes []Entry
}

// A LogReader reads entries back from the node's disk.
type LogReader interface {
	// Entries returns the first, and as many more as fit maxBytes, of a group's entries from low up to
	// but not including high. If it fails it returns none, and the host must stop.
	Entries(group, low, high uint64, maxBytes int) []Entry
}

// A log is one replica's log as it will be once all its records are synced. It implements [raft.Storage].
type log struct {
	group   uint64
	reader  LogReader
	mayRead func() bool // see [Config.MayRead]

	base    Base
	last    Position
	terms   []Position
	changes []Members // those after the base, oldest first
	// durable is the index up to which the disk agrees with this.
	durable uint64

	// cache has the newest entries, and always those after durable. Others share its array, so an
	// element is never written twice.
	cache       []Entry
	cachedBytes int

	// These are what Raft reads when it starts.
	hardState raftpb.HardState
	confState raftpb.ConfState
}

func newLog(group uint64, reader LogReader, s Stored) log {
	l := log{group: group, reader: reader, base: s.Base, terms: s.Terms, durable: s.Last}
	l.last = l.at(s.Last)
	for i := range s.Changes {
		l.changes = append(l.changes, membersIn(&s.Changes[i]))
	}
	return l
}

func (l *log) empty() bool { return l.last.Index == 0 }

// at returns the position of an index, which must be from the base to the end.
func (l *log) at(index uint64) Position {
	for _, first := range slices.Backward(l.terms) {
		if first.Index <= index {
			return Position{first.Term, index}
		}
	}
	return Position{l.base.Term, index}
}

// holds reports whether the log has the entry at p, or begins right after it.
func (l *log) holds(p Position) bool {
	return p.Index >= l.base.Index && p.Index <= l.last.Index && l.at(p.Index) == p
}

// membersAt returns the members as of an index.
func (l *log) membersAt(index uint64) *Members {
	for i := len(l.changes) - 1; i >= 0; i-- {
		if l.changes[i].At.Index <= index {
			return &l.changes[i]
		}
	}
	return &l.base.Members
}

func (l *log) append(entries []Entry) {
	if first := entries[0].Index; first <= l.last.Index {
		l.truncate(first - 1)
	}
	assert(entries[0].Index == l.last.Index+1, "a log has no gaps")
	for i := range entries {
		e := &entries[i]
		if e.Term != l.last.Term {
			l.terms = append(l.terms, Position{e.Term, e.Index})
		}
		if e.Type == EntryMembers {
			l.changes = append(l.changes, membersIn(e))
		}
		l.last = Position{e.Term, e.Index}
		l.cachedBytes += sizeOf(e)
	}
	l.cache = append(l.cache, entries...)
}

// truncate drops the entries after an index.
func (l *log) truncate(index uint64) {
	l.terms = slices.DeleteFunc(l.terms, func(p Position) bool { return p.Index > index })
	l.changes = slices.DeleteFunc(slices.Clone(l.changes), func(m Members) bool { return m.At.Index > index })
	kept := sort.Search(len(l.cache), func(i int) bool { return l.cache[i].Index > index })
	for i := kept; i < len(l.cache); i++ {
		l.cachedBytes -= sizeOf(&l.cache[i])
	}
	l.cache = slices.Clip(l.cache[:kept])
	l.last, l.durable = l.at(index), min(l.durable, index)
}

// trim drops the entries up to a base that the log holds.
func (l *log) trim(base Base) {
	l.base = base
	l.terms = slices.DeleteFunc(l.terms, func(p Position) bool { return p.Index <= base.Index })
	l.changes = slices.DeleteFunc(slices.Clone(l.changes), func(m Members) bool { return m.At.Index <= base.Index })
}

// reset drops every entry, and begins again after base.
func (l *log) reset(base Base) {
	*l = log{group: l.group, reader: l.reader, mayRead: l.mayRead, base: base, last: base.Position}
}

// evict drops from memory the durable entries up to an index, and more if there are too many.
func (l *log) evict(index uint64) {
	for len(l.cache) > 0 && l.cache[0].Index <= l.durable && (l.cache[0].Index <= index || l.cachedBytes > maxCachedBytes) {
		l.cachedBytes -= sizeOf(&l.cache[0])
		l.cache = l.cache[1:]
	}
	if len(l.cache) == 0 {
		l.cache = nil
	}
}

// read returns the first, and as many more as fit maxBytes, of the entries from low up to but not including high.
func (l *log) read(low, high uint64, maxBytes int) []Entry {
	cached := l.last.Index + 1 - uint64(len(l.cache))
	if low < cached {
		return l.reader.Entries(l.group, low, min(high, cached), maxBytes)
	}
	entries := l.cache[low-cached : high-cached]
	for i := range entries {
		if maxBytes -= sizeOf(&entries[i]); maxBytes < 0 && i > 0 {
			return entries[:i:i]
		}
	}
	return slices.Clip(entries)
}

func (l *log) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	return l.hardState, l.confState, nil
}

func (l *log) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }
func (l *log) LastIndex() (uint64, error)  { return l.last.Index, nil }

func (l *log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index > l.last.Index:
		return 0, raft.ErrUnavailable
	}
	return l.at(index).Term, nil
}

func (l *log) Entries(low, high, maxBytes uint64) ([]Entry, error) {
	if low+uint64(len(l.cache)) <= l.last.Index && l.mayRead != nil && !l.mayRead() {
		return nil, raft.ErrCompacted // Raft then sends nothing, and tries again at the follower's next word
	} else if low > l.base.Index {
		if entries := l.read(low, high, int(min(maxBytes, maxAppendBytes))); len(entries) > 0 {
			return entries, nil
		}
	}
	return nil, raft.ErrCompacted
}

// Snapshot never has one for Raft to send. A follower that needs one is told so in a Pulse, and fetches it.
func (l *log) Snapshot() (raftpb.Snapshot, error) {
	return raftpb.Snapshot{}, raft.ErrSnapshotTemporarilyUnavailable
}

// assert stops the node, which is always safe, if an invariant does not hold.
func assert(holds bool, invariant string) {
	if !holds {
		panic("replica: it should be that " + invariant)
	}
}
