package space

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"
	"strings"
	"unsafe"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A space's records rest in pages, whose ranges together cover every key. Each is stored under the
// last key of its range, so one seek finds the page for a record. A space that has never been folded
// has no pages.
//
// Each page records the position in the log at which it was written. A fold leaves alone the pages that its edits do
// not touch, so a page is correct at every position from its own through that of the last fold. An op still has to be
// applied to a record exactly when the op's position is later than that of the record's page.

// pageBytes is about how much a page holds, unpacked. Larger pages pack smaller, but reading one
// record unpacks a whole page. pages.md has the measurements.
const pageBytes = 128 << 10

// A storedPage is a page whose checksum is right, in the store's own memory.
type storedPage struct {
	wire.Page
	encoded string
}

func (p *storedPage) checksum() uint32 {
	return binary.LittleEndian.Uint32([]byte(p.encoded[len(p.encoded)-crc32.Size:]))
}

// pagesFrom ranges over the pages, from the one that covers a key. Each is valid until the next. For a
// space with no pages it gives an empty one that covers everything.
func (v *View) pagesFrom(first wire.Key) iter.Seq[storedPage] {
	return func(yield func(storedPage) bool) {
		if v.pageBytes == 0 {
			yield(storedPage{Page: wire.Page{Through: wire.LastKey}})
			return
		}
		prefix := v.key(kindPage)
		for _, stored := range v.reader.scan(prefix, prefix.clone().record(first)) {
			page, err := wire.DecodePage(wire.Freeze(stored))
			if err != nil || !page.Covers(first) {
				break
			}
			if !yield(storedPage{page, wire.Freeze(stored)}) || page.Through == wire.LastKey {
				return
			}
			first = successor(page.Through)
		}
		v.reader.fail(unreadable(wire.ErrDamaged))
	}
}

// successor returns the first key after k.
func successor(k wire.Key) wire.Key { return wire.Key{Table: k.Table, ID: k.ID + "\x00"} }

// An openPage is a page with its records unpacked. It shares nothing with the store, and never changes.
type openPage struct {
	wire.Page // without its packed records
	stored    int
	records   []wire.KeyedRecord
	borrowed  bool // its records are in an arena
}

func (v *View) unpack(p storedPage) *openPage { return v.unpackInto(v.arena, p) }

func (v *View) unpackInto(arena *wire.Arena, p storedPage) *openPage {
	open := &openPage{Page: p.Page, stored: len(p.encoded), borrowed: arena != nil}
	open.After.ID, open.Through.ID = strings.Clone(p.After.ID), strings.Clone(p.Through.ID)
	if p.Records.Codec == wire.Plain {
		p.Records.Data = strings.Clone(p.Records.Data)
	}
	var err error
	if open.records, err = p.UnpackIn(arena); err != nil {
		v.reader.fail(unreadable(err))
	}
	open.Records.Data = ""
	return open
}

// pageOf returns the page that covers a record, from the cache if it is there.
func (v *View) pageOf(record wire.Key) *openPage {
	for _, page := range v.pages {
		if page != nil && page.Covers(record) {
			return page
		}
	}
	page := new(openPage)
	for p := range v.pagesFrom(record) {
		if p.Count == 0 {
			page = v.unpack(p)
		} else if name := (cacheKey{position: p.AsOf, record: p.Through, checksum: p.checksum()}); v.isFirstUse(name) {
			if v.sweeping {
				page = v.unpack(p)
			} else {
				page = v.unpackInto(v.reader.memory(), p)
			}
		} else {
			page = cached(v, name, func() (*openPage, int) {
				return v.unpack(p), p.Records.Size + p.Count*int(unsafe.Sizeof(wire.KeyedRecord{}))
			})
		}
		break
	}
	copy(v.pages[1:], v.pages[:])
	v.pages[0] = page
	return page
}

// body returns a record's body, or "" if the page has no such record.
func (p *openPage) body(record wire.Key) string {
	i, found := slices.BinarySearchFunc(p.records, record, func(r wire.KeyedRecord, k wire.Key) int { return r.Compare(k) })
	if !found {
		return ""
	} else if p.borrowed {
		return strings.Clone(p.records[i].Body)
	}
	return p.records[i].Body
}

// touchedPages ranges over the pages that lack any of some sorted touches, each with those in its range.
func (v *View) touchedPages(ts touches) iter.Seq2[*openPage, touches] {
	return func(yield func(*openPage, touches) bool) {
		for len(ts) > 0 && v.reader.err == nil {
			for p := range v.pagesFrom(ts[0].record()) {
				var own touches
				own, ts = ts.cut(p.Through)
				lacks := func(t *touch) bool { return t.from.Position > p.AsOf }
				if slices.ContainsFunc(own, lacks) && !yield(v.unpack(p), own) {
					return
				}
				break
			}
		}
	}
}

// Merged records share allocations of up to bodiesBytes. Few grow by more than recordGrowth.
const bodiesBytes, recordGrowth = 16 << 10, 512

// mergePage returns a page's records with some sorted touches applied, and gives found each conflict.
func (v *View) mergePage(p *openPage, ts touches, found func(*lens.Conflict)) []wire.KeyedRecord {
	merged, rest := make([]wire.KeyedRecord, 0, len(p.records)+len(ts)/4), p.records
	var bodies []byte // the part of an allocation that no record has yet
	for len(ts) > 0 {
		record := wire.KeyedRecord{Key: ts[0].record()}
		for ; len(rest) > 0 && rest[0].Compare(record.Key) < 0; rest = rest[1:] {
			merged = append(merged, rest[0])
		}
		if len(rest) > 0 && rest[0].Key == record.Key {
			record, rest = rest[0], rest[1:]
		}
		var own touches
		own, ts = ts.cut(record.Key)
		if v.merge(&v.scratch, record.Body, p.AsOf, own, found); v.scratch.Born != 0 {
			if room := len(record.Body) + recordGrowth; cap(bodies) < room {
				bodies = v.arena.Room(max(room, min(room*(1+len(ts)), bodiesBytes)))
			}
			bodies = wire.AppendRecord(bodies, &v.scratch)
			merged, bodies = append(merged, wire.KeyedRecord{Key: record.Key, Body: wire.Freeze(bodies)}), bodies[len(bodies):]
		}
	}
	return append(merged, rest...)
}

// A packer replaces pages. It pools the records of neighbours and cuts them afresh, so pages that have
// grown are split, and those that have shrunk are joined.
type packer struct {
	*rewrite
	asOf           uint64
	after, through wire.Key // the range of the records in hand
	records        []wire.KeyedRecord
	size           int
}

func sizeOf(r *wire.KeyedRecord) int { return len(r.ID) + len(r.Body) }

// replace takes the records that are to stand in place of a page. Pages come in order.
func (p *packer) replace(old *openPage, records []wire.KeyedRecord) {
	if old.After != p.through {
		p.finish()
		p.after = old.After
	}
	p.through = old.Through
	p.delete(p.key(kindPage).record(old.Through))
	p.next.pageBytes -= uint64(old.stored)
	p.next.recordBytes -= uint64(old.Records.Size)

	p.records = append(p.records, records...)
	for i := range records {
		p.size += sizeOf(&records[i])
	}
	// Half a page stays in hand, so that the last one is not a sliver.
	for target := pageBytes; p.size >= target+target/2 && len(p.records) > 1; {
		n, size := 1, sizeOf(&p.records[0])
		for ; n < len(p.records)-1 && size+sizeOf(&p.records[n]) <= target; n++ {
			size += sizeOf(&p.records[n])
		}
		p.write(p.records[n-1].Key, p.records[:n])
		p.records, p.size = p.records[n:], p.size-size
	}
}

// finish writes the records in hand.
func (p *packer) finish() {
	if p.after != p.through {
		p.write(p.through, p.records)
	}
	p.records, p.size = nil, 0
}

func (p *packer) write(through wire.Key, records []wire.KeyedRecord) {
	page := wire.PackPage(p.after, through, p.asOf, records)
	p.buffer = page.Append(p.buffer[:0])
	p.set(p.key(kindPage).record(through), p.buffer)
	p.next.pageBytes += uint64(len(p.buffer))
	p.next.recordBytes += uint64(page.Records.Size)
	p.after = through
}
