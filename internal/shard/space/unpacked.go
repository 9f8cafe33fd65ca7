package space

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/scratch"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// To read one record from its page takes about 200 µs, and a node leads more pages than its memory holds. So it unpacks a page once, into
// its scratch file, and keeps six bytes of each record in memory. Whatever goes wrong with that, the page itself is read instead.
// journal/cold-records.md has the measurements.

const (
	// A ledger of more than maxInlineLedgerBytes is kept apart from its record's body, which rules read far more often.
	maxInlineLedgerBytes = 1 << 10
	// A page of more than maxUnpackedPageBytes is mostly one record, which costs no less to read from the scratch file.
	maxUnpackedPageBytes = 4 << 20
	// These are about how much memory it takes to know of a space, of a page, and of a record.
	unpackedSpaceBytes, unpackedPageBytes, unpackedRecordBytes = 1200, 300, 6
	// That memory may be one part in indexShare of the scratch file's bound.
	indexShare = 64
	// So many parts of the room are left free by pages that are read ahead for a deputy, and for a leader. Those that edits ask for
	// may take it all, and idle spaces then give way until tidySpare is free. A deputy's give way to a leader's until madeSpare is.
	deputySpare, madeSpare, leaderSpare, tidySpare = 1.0 / 6, 1.0 / 7, 1.0 / 8, 1.0 / 16
	// A space gives way to others only once no record of it has been read for idleTime. Otherwise each miss would cost more than it saves.
	// If the node does not lead it, as far as it has lately heard, unledIdleTime is enough.
	idleTime, unledIdleTime = time.Minute, 5 * time.Second
)

// hashSeed is secret, since writers choose the ids.
var hashSeed = maphash.MakeSeed()

func shortHash(k lens.Key) uint16 { return uint16(maphash.String(hashSeed, k.ID)) }

// Unpacked is the pages that a node has unpacked into its scratch file. It is safe for concurrent use.
type Unpacked struct {
	file     *scratch.File
	maxBytes int64
	// indexBytes is the memory of all that it knows, and now is how much time Tidy has been told of.
	indexBytes, now atomic.Int64
	misses          atomic.Uint64

	mu     sync.RWMutex
	spaces map[unpackedName]*unpackedSpace
}

type unpackedName struct {
	replica *Replica
	space   string
}

// An unpackedSpace is the known pages of one space, for as long as its past is not rewritten.
type unpackedSpace struct {
	all           *Unpacked
	loading, past uint64
	key           *scratch.Key
	lastRead      atomic.Int64 // see Unpacked.now

	mu        sync.Mutex
	pages     []*unpackedPage // in order, and no two overlap
	isDropped bool
}

// An unpackedPage is one page. Its space's lock guards version and isDropped, and any change to content.
type unpackedPage struct {
	pageHead
	space     *unpackedSpace
	version   uint64 // of the last layout that was seen to have it
	isDropped bool
	content   atomic.Pointer[unpackedContent] // nil unless it is in the file
}

// The strings of an unpackedContent are its records, in order, and then their long ledgers.
type unpackedContent struct {
	hashes  []uint16
	strings *scratch.List
}

// NewUnpacked returns an empty set, whose file is in a directory and has at most so many bytes.
func NewUnpacked(dir string, maxBytes int64) *Unpacked {
	u := &Unpacked{file: scratch.New(dir), maxBytes: maxBytes, spaces: map[unpackedName]*unpackedSpace{}}
	u.Tidy(0)
	return u
}

// FileBytes returns the size of the scratch file.
func (u *Unpacked) FileBytes() int64 { return u.file.Bytes() }

// WrittenBytes returns how many have been written to it.
func (u *Unpacked) WrittenBytes() int64 { return u.file.Written() }

// Misses returns how many times a record has been asked for whose page the file lacked.
func (u *Unpacked) Misses() uint64 { return u.misses.Load() }

// Close drops everything.
func (u *Unpacked) Close() {
	u.drop(func(unpackedName, *unpackedSpace) bool { return true })
	u.file.Close()
}

// Tidy drops the spaces that the node no longer has, and makes room if that is short. Call it every second or so, with the time
// since the last call.
func (u *Unpacked) Tidy(elapsed time.Duration) {
	u.now.Add(int64(elapsed))
	isEmptied := u.file.Fit(u.maxBytes)
	u.drop(func(name unpackedName, s *unpackedSpace) bool {
		facts := name.replica.Facts()
		return isEmptied || facts == nil || facts.Loading != s.loading || facts.Bounds.Reached(command.Closed, name.space)
	})
	u.makeRoom(tidySpare, false)
	u.makeRoom(tidySpare, true)
}

// makeRoom drops idle spaces, of those that the node leads or of the others, until a share of the room is free.
func (u *Unpacked) makeRoom(share float64, areLed bool) {
	if u.hasSpare(share) {
		return
	}
	for _, name := range u.idle(areLed) {
		if u.replace(name, nil); u.hasSpare(share) {
			return
		}
	}
}

// mayReadAhead reports whether there is room for a page of a replica that no edit has asked for. A file that is too small for all
// of a node's spaces must have those that it leads, or it would unpack each for a deputy's sake, and then miss it.
func (u *Unpacked) mayReadAhead(r *Replica) bool {
	if !r.IsLed.Load() {
		return u.hasSpare(deputySpare)
	}
	return u.displaceDeputies()
}

// displaceDeputies reports whether there is room for what is worth more than a deputy's pages, which it drops if it must.
func (u *Unpacked) displaceDeputies() bool {
	if !u.hasSpare(leaderSpare) {
		u.makeRoom(madeSpare, false)
	}
	return u.hasSpare(leaderSpare)
}

// hasSpare reports whether a share of the file is free, and of the memory.
func (u *Unpacked) hasSpare(share float64) bool {
	room, bound := u.file.Room()
	return float64(room) > share*float64(bound) && float64(u.indexBytes.Load()) < (1-share)*float64(u.maxBytes/indexShare)
}

func (u *Unpacked) hasMemory() bool { return u.indexBytes.Load() < u.maxBytes/indexShare }

// idle returns the idle spaces that the node leads, or else the others, the longest idle first. Those that were never read come first.
func (u *Unpacked) idle(areLed bool) (names []unpackedName) {
	since := u.now.Load() - int64(unledIdleTime)
	if areLed {
		since = u.now.Load() - int64(idleTime)
	}
	lastReads := map[unpackedName]int64{}
	u.mu.RLock()
	for name, s := range u.spaces {
		if last := s.lastRead.Load(); last <= since && name.replica.IsLed.Load() == areLed {
			names, lastReads[name] = append(names, name), last
		}
	}
	u.mu.RUnlock()
	slices.SortFunc(names, func(a, b unpackedName) int { return cmp.Compare(lastReads[a], lastReads[b]) })
	return names
}

// forget drops a space with its key, after which nobody can read what the file had of it.
func (u *Unpacked) forget(space string) {
	u.drop(func(name unpackedName, _ *unpackedSpace) bool { return name.space == space })
}

func (u *Unpacked) drop(isUnwanted func(unpackedName, *unpackedSpace) bool) {
	var unwanted []unpackedName
	u.mu.RLock()
	for name, s := range u.spaces {
		if isUnwanted(name, s) {
			unwanted = append(unwanted, name)
		}
	}
	u.mu.RUnlock()
	for _, name := range unwanted {
		u.replace(name, nil)
	}
}

// replace drops what is known of a space, and files another entry unless that is nil.
func (u *Unpacked) replace(name unpackedName, next *unpackedSpace) {
	u.mu.Lock()
	old := u.spaces[name]
	delete(u.spaces, name)
	if next != nil {
		u.spaces[unpackedName{name.replica, strings.Clone(name.space)}] = next
		u.indexBytes.Add(unpackedSpaceBytes)
	}
	u.mu.Unlock()
	if old != nil {
		old.mu.Lock()
		defer old.mu.Unlock()
		old.dropPages(0, len(old.pages))
		old.isDropped = true
		u.indexBytes.Add(-unpackedSpaceBytes)
	}
}

// search returns the index of the first page that ends at a key or after it. The caller holds s.mu.
func (s *unpackedSpace) search(k lens.Key) int {
	i, _ := slices.BinarySearchFunc(s.pages, k, func(p *unpackedPage, k lens.Key) int { return p.Through.Compare(k) })
	return i
}

// page returns the page that covers a key in a version of the layout, or nil if that is not known.
func (s *unpackedSpace) page(version uint64, k lens.Key) *unpackedPage {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := s.search(k); i < len(s.pages) && s.pages[i].version == version && s.pages[i].Covers(k) {
		return s.pages[i]
	}
	return nil
}

// note takes in that a version of the layout has a page, and drops those that this has replaced. It returns nil if there is no room.
func (s *unpackedSpace) note(version uint64, head pageHead) *unpackedPage {
	s.mu.Lock()
	defer s.mu.Unlock()
	from := s.search(Successor(head.After))
	if from < len(s.pages) && s.pages[from].pageHead == head { // the folds since have left it alone
		s.pages[from].version = version
		return s.pages[from]
	}
	to := from
	for to < len(s.pages) && s.pages[to].After.Compare(head.Through) < 0 {
		to++
	}
	s.dropPages(from, to)
	if s.isDropped || !s.all.hasMemory() {
		return nil
	}
	p := &unpackedPage{pageHead: head, space: s, version: version}
	s.pages = slices.Insert(s.pages, from, p)
	s.all.indexBytes.Add(p.indexBytes())
	return p
}

// dropPages drops those from one index up to another. The caller holds s.mu.
func (s *unpackedSpace) dropPages(from, to int) {
	for _, p := range s.pages[from:to] {
		p.isDropped = true
		p.discard(p.content.Load())
		s.all.indexBytes.Add(-p.indexBytes())
	}
	s.pages = slices.Delete(s.pages, from, to)
}

func (p *unpackedPage) indexBytes() int64 {
	return int64(unpackedPageBytes + len(p.After.ID) + len(p.Through.ID) + unpackedRecordBytes*p.Count)
}

// discard frees some content, unless it is nil or no longer the page's.
func (p *unpackedPage) discard(c *unpackedContent) {
	if c != nil && p.content.CompareAndSwap(c, nil) {
		c.strings.Free()
	}
}

// keep makes some content the page's, unless the page has been dropped or filled meanwhile.
func (p *unpackedPage) keep(c *unpackedContent) {
	p.space.mu.Lock()
	defer p.space.mu.Unlock()
	if p.isDropped || !p.content.CompareAndSwap(nil, c) {
		c.strings.Free()
	}
}
