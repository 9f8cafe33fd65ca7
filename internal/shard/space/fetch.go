package space

import (
	"cmp"
	"math"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/scratch"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// mayUseUnpacked reports whether the view's pages are committed, and large enough to be worth it.
func (v *View) mayUseUnpacked() bool {
	isLarge := v.layout.RecordBytes >= uint64(cmp.Or(v.replica.PageBytes, pageBytes))/sliverShare
	return v.replica.Cache.Unpacked != nil && isLarge && v.layout.version == v.committed.version
}

// knownSpace returns what is known of the view's pages, or nil.
func (v *View) knownSpace() *unpackedSpace {
	if !v.mayUseUnpacked() {
		return nil
	} else if v.unpacked == nil {
		u := v.replica.Cache.Unpacked
		u.mu.RLock()
		s := u.spaces[unpackedName{v.replica, v.name}]
		u.mu.RUnlock()
		if s != nil && s.loading == v.facts.Loading && s.past == v.layout.past {
			v.unpacked = s
		}
	}
	return v.unpacked
}

// addSpace is knownSpace, but begins a new entry if there is room for one.
func (v *View) addSpace() *unpackedSpace {
	u := v.replica.Cache.Unpacked
	if s := v.knownSpace(); s != nil || !v.mayUseUnpacked() || !u.hasMemory() {
		return s
	}
	if key, err := scratch.NewKey(); err == nil {
		v.unpacked = &unpackedSpace{all: u, loading: v.facts.Loading, past: v.layout.past, key: key}
		v.unpacked.lastRead.Store(math.MinInt64)
		u.replace(unpackedName{v.replica, v.name}, v.unpacked)
	}
	return v.unpacked
}

// fill writes a page to the scratch file, if that has room.
func (p *unpackedPage) fill(from *Page) {
	file := p.space.all.file
	if room, _ := file.Room(); int64(p.size) > room || p.size > maxUnpackedPageBytes {
		return
	}
	arena := wire.NewArena()
	defer arena.Release()
	records := from.unpackRecords(arena)
	ledgers, _ := from.unpackLedgers(arena)
	if from.view.Err() != nil {
		return
	}
	c, long := &unpackedContent{hashes: make([]uint16, len(records))}, []string(nil)
	places := make([]int, len(records)) // of the ledgers that are kept apart
	for i := range records {
		c.hashes[i] = shortHash(records[i].Key)
		if len(ledgers[i]) > maxInlineLedgerBytes {
			places[i], long, ledgers[i] = len(records)+len(long), append(long, ledgers[i]), ""
		}
	}
	var err error
	c.strings, err = file.Write(p.space.key, len(records)+len(long), func(b []byte, i int) []byte {
		if i >= len(records) {
			return append(b, long[i-len(records)]...)
		}
		b = wire.AppendString(wire.AppendKey(b, records[i].Key), records[i].Body)
		return append(wire.AppendUint(b, places[i]), ledgers[i]...)
	})
	if err == nil {
		p.keep(c)
	}
}

// A fetchedRecord is a record from the scratch file. Its body is empty if it is missing.
type fetchedRecord struct {
	storedRecord
	from *unpackedContent
	// ledgerPlace is the index of its ledger among the strings, if that has yet to be read.
	ledgerPlace int
}

func (c *unpackedContent) fetch(k lens.Key) (fetchedRecord, error) {
	hash := shortHash(k)
	for i, other := range c.hashes {
		if other != hash {
			continue
		}
		stored, err := c.strings.Read(i)
		if err != nil {
			return fetchedRecord{}, err
		}
		if r := wire.NewReader(wire.Freeze(stored)); wire.ReadKey(&r) == k {
			body, place := r.Text(), int(r.Uint())
			return fetchedRecord{storedRecord{wire.KeyedRecord{Key: k, Body: body}, r.Rest()}, c, place}, r.Err()
		}
	}
	return fetchedRecord{storedRecord: storedRecord{KeyedRecord: wire.KeyedRecord{Key: k}}, from: c}, nil
}

// fetch reads a record from the scratch file, and reports whether it could.
func (p *Page) fetch(k lens.Key, withLedger bool) (_ storedRecord, ok bool) {
	if p.unpacked == nil || p.records != nil {
		return storedRecord{}, false
	}
	var err error
	last, c := &p.fetched, p.fetched.from
	if c == nil || last.Key != k {
		if c = p.content(); c == nil {
			return storedRecord{}, false
		}
		*last, err = c.fetch(k)
	}
	if err == nil && withLedger && last.ledgerPlace != 0 {
		var ledger []byte
		ledger, err = c.strings.Read(last.ledgerPlace)
		last.ledger, last.ledgerPlace = wire.Freeze(ledger), 0
	}
	if err != nil {
		p.unpacked.discard(c)
		*last = fetchedRecord{}
	}
	return last.storedRecord, err == nil
}

// content returns the page's part of the scratch file, for one read. It is nil if there is none.
func (p *Page) content() *unpackedContent {
	s := p.unpacked.space
	s.lastRead.Store(s.all.now.Load())
	if p.unpacked.content.Load() == nil {
		s.all.misses.Add(1)
		p.unpacked.fill(p)
	}
	return p.unpacked.content.Load()
}

// PageToKeep is [View.Page] for a leader, which will come back for more of the space's records. The page goes to the scratch file when
// one of them is first read.
func (v *View) PageToKeep(k lens.Key) *Page {
	s := v.addSpace()
	if p := v.knownPage(k); p != nil {
		return p
	}
	p := v.pageWithBytes(k, s != nil)
	if s != nil && p.Count > 0 {
		p.unpacked = s.note(v.layout.version, p.pageHead)
	}
	if p.unpacked == nil && p.Count > 0 && v.mayUseUnpacked() {
		v.replica.Cache.Unpacked.misses.Add(1)
	}
	return p
}

// pageWithBytes is [View.Page]. If the page is about to be unpacked, it keeps the bytes that the search has read.
func (v *View) pageWithBytes(k lens.Key, isWanted bool) *Page {
	if isWanted && k.Compare(wire.LastKey) <= 0 {
		for p := range v.Pages(k) {
			return &Page{pageHead: p.pageHead, view: v, lent: strings.Clone(p.lent)}
		}
	}
	return v.Page(k)
}

// knownPage returns the page that covers a key, or nil if that would take a search of the store, which reads whole pages.
func (v *View) knownPage(k lens.Key) *Page {
	if s := v.knownSpace(); s != nil {
		if known := s.page(v.layout.version, k); known != nil {
			return &Page{pageHead: known.pageHead, view: v, unpacked: known}
		}
	}
	return nil
}

// SpareScratch returns the node's scratch file, for what would otherwise take memory. It is nil unless that has room to spare.
func (v *View) SpareScratch() *scratch.File {
	if u := v.replica.Cache.Unpacked; u != nil && u.displaceDeputies() {
		return u.file
	}
	return nil
}

// UnpackAhead writes the pages to the scratch file, as far as that has room to spare. It first asks goOn about each, with its size.
func (v *View) UnpackAhead(goOn func(bytes int) bool) {
	u := v.replica.Cache.Unpacked
	if !v.mayUseUnpacked() || !u.mayReadAhead(v.replica) {
		return
	}
	s := v.addSpace()
	if s == nil {
		return
	}
	first, lacksAny := s.firstLacking(v.layout.version)
	if !lacksAny {
		return
	}
	for p := range v.Pages(first) {
		known := s.note(v.layout.version, p.pageHead)
		if known == nil || known.content.Load() != nil {
			continue
		} else if !u.mayReadAhead(v.replica) || !goOn(p.size) {
			return
		}
		known.fill(p)
	}
}

// firstLacking returns the first key whose page, in a version of the layout, is not known to be in the file.
func (s *unpackedSpace) firstLacking(version uint64) (_ lens.Key, ok bool) {
	for next := Successor(lens.Key{}); ; {
		known := s.page(version, next)
		if known == nil || known.content.Load() == nil && known.size <= maxUnpackedPageBytes {
			return next, true
		} else if known.Through == wire.LastKey {
			return lens.Key{}, false
		}
		next = Successor(known.Through)
	}
}
