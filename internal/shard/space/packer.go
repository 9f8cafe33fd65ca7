package space

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// A byte of a ledger counts as one part in LedgerDiscount toward the size of a page. So a record with a long history gets a
	// page to itself, and ordinary histories leave the public pages large enough to pack well.
	LedgerDiscount = 4
	// A page is joined to the next once it has shrunk to one part in sliverShare of the usual size.
	sliverShare = 8
	// New records and conflicts share allocations of bodiesBytes.
	bodiesBytes = 32 << 10
)

// A packer replaces pages. It keeps a page's range unless the page has grown or shrunk by much, since its conflicts can then stay.
type packer struct {
	shorten   Reviser // see [Folding]
	isHurried bool
	loans     func() map[lens.Key][]resolve.Loan
	view      *View
	tail      *tail // nil in a revision
	target    int   // the size of a page
	maxBytes  int   // of a rewrite
	yield     func(*Rewrite) bool
	next      *Rewrite
	rest      func() // lets other work go first

	// These are in hand, from one page or from several neighbours.
	after, through lens.Key
	asOf           uint64
	records        []storedRecord
	conflicts      []encodedConflict
	unlifted       []*Page // whose layers are still stored, and not among those conflicts
	inHand         bool
	arena          *wire.Arena
	bodies         []byte // the part of an allocation that no record has yet

	unpacked []storedRecord // those of the last page that was unpacked

	// Each record that is folded passes through this memory.
	whole   resolve.Record
	cells   []lens.Cell
	history []byte
}

func newPacker(v *View, t *tail, maxBytes int, yield func(*Rewrite) bool) *packer {
	p := &packer{view: v, tail: t, target: cmp.Or(v.replica.PageBytes, pageBytes), maxBytes: maxBytes, yield: yield, arena: wire.NewArena()}
	p.rest = new(pause.Yielder).Yield
	p.next = &Rewrite{from: v.layout.version, to: randomNumber(), sizes: v.layout.Sizes, isRevision: t == nil}
	if t != nil {
		p.asOf, p.next.asOf = t.through, t.through
	}
	return p
}

func (p *packer) release() { p.arena.Release() }

func (p *packer) write(row command.Row) {
	p.next.rows, p.next.bytes = append(p.next.rows, row), p.next.bytes+len(row.Key)+len(row.Value)
}

// emit gives out the rewrite so far, and reports whether to go on.
func (p *packer) emit() bool {
	w := p.next
	p.next = &Rewrite{from: w.to, to: randomNumber(), sizes: w.sizes, asOf: w.asOf, isRevision: w.isRevision}
	return p.view.Err() == nil && p.yield(w)
}

// unpack returns the records of a page that is to be replaced, and deletes it.
func (p *packer) unpack(page *Page) []storedRecord {
	if page.storedBytes == 0 {
		return nil
	}
	records := slices.Grow(p.unpacked[:0], page.Count)
	p.unpacked = records
	ledgers, ledgerBytes := page.unpackLedgers(p.arena)
	for i, r := range page.unpackRecords(p.arena) {
		records = append(records, storedRecord{r, ledgers[i]})
	}
	s := &p.next.sizes
	s.Records, s.RecordBytes = s.Records-uint64(page.Count), s.RecordBytes-uint64(page.size)
	s.LedgerBytes, s.PageBytes = s.LedgerBytes-uint64(ledgerBytes), s.PageBytes-uint64(page.storedBytes)
	if p.write(command.Row{Key: rowOf(pageRows, page.Through), Deleted: true}); ledgerBytes > 0 {
		p.write(command.Row{Key: rowOf(ledgerRows, page.Through), Deleted: true})
	}
	return records
}

// liftConflicts returns the conflicts of a page, and deletes its layers.
func (p *packer) liftConflicts(page *Page) []encodedConflict {
	all, size := page.unpackConflicts()
	for l := range page.layers {
		p.write(command.Row{Key: strings.Clone(l.key), Deleted: true})
	}
	p.next.sizes.ConflictBytes -= uint64(size)
	p.unlifted = slices.DeleteFunc(p.unlifted, func(other *Page) bool { return other == page })
	return all
}

// appendRecord encodes a record, unless it is missing, and takes its conflicts in hand.
func (p *packer) appendRecord(records []storedRecord, k lens.Key, whole *resolve.Record) []storedRecord {
	if p.rest(); !whole.Exists() {
		return records
	}
	ledger := p.view.facts.Resolver.PackIn(p.arena, k.Table, whole)
	for i := range whole.Conflicts {
		c := &whole.Conflicts[i]
		p.conflicts = append(p.conflicts, fileConflict(k, c, p.keep(wire.AppendConflict(c, wire.AppendKey(p.room(), k)))))
	}
	return append(records, storedRecord{wire.KeyedRecord{Key: k, Body: p.keep(wire.AppendRecord(p.room(), &whole.Record))}, ledger})
}

// room returns memory to append to, and keep takes what has been appended. That lasts until the pages in hand are written.
func (p *packer) room() []byte {
	if cap(p.bodies) < bodiesBytes/8 {
		p.bodies = p.arena.Room(bodiesBytes)
	}
	return p.bodies
}

func (p *packer) keep(b []byte) string {
	p.bodies = b[len(b):]
	return wire.Freeze(b)
}

// take folds the steps on some keys into their page, and reports whether to go on. Pages come in order.
func (p *packer) take(page *Page, keys []lens.Key) bool {
	p.unlifted = append(p.unlifted, page)
	records, changed := p.merge(page, keys)
	if !changed {
		p.unlifted = nil
		return p.view.Err() == nil
	} else if !p.inHand {
		p.after = page.After
	}
	p.through, p.records, p.inHand = page.Through, append(p.records, records...), true
	return p.view.Err() == nil && (p.wantsNeighbour() || p.finishPages())
}

// wantsNeighbour reports whether what is in hand is too little for a page of its own.
func (p *packer) wantsNeighbour() bool {
	return p.inHand && p.through != wire.LastKey && weigh(p.records) < p.target/sliverShare
}

func weigh(records []storedRecord) (size int) {
	for i := range records {
		size += len(records[i].ID) + len(records[i].Body) + len(records[i].ledger)/LedgerDiscount
	}
	return size
}

// cut returns the records in hand as pages of about one size. They stay one page until that is half as large again as it should be.
func (p *packer) cut() (pieces [][]storedRecord) {
	rest, left := p.records, weigh(p.records)
	for left >= p.target+p.target/2 && len(rest) > 1 {
		share := left / max(left/p.target, 2)
		n, size := 1, weigh(rest[:1])
		for ; n < len(rest)-1 && size+weigh(rest[n:n+1]) <= share; n++ {
			size += weigh(rest[n : n+1])
		}
		pieces, rest, left = append(pieces, rest[:n]), rest[n:], left-size
	}
	return append(pieces, rest)
}

// finishPages writes what is in hand, and reports whether to go on.
func (p *packer) finishPages() bool {
	pieces, layer := p.cut(), uint64(0)
	for _, page := range slices.Clone(p.unlifted) {
		if len(pieces) == 1 && page.Through == p.through && len(p.conflicts) > 0 {
			for l := range page.layers {
				layer = binary.BigEndian.Uint64([]byte(l.key[len(l.key)-8:])) + 1
			}
		}
		if len(pieces) > 1 || page.Through != p.through || layer >= maxLayers {
			p.conflicts = append(p.liftConflicts(page), p.conflicts...)
		}
	}
	if layer >= maxLayers {
		layer = 0
	}
	slices.SortStableFunc(p.conflicts, byRecord)
	for i, records := range pieces {
		through := p.through
		if i < len(pieces)-1 {
			through = cloneKey(records[len(records)-1].Key)
		}
		n, _ := slices.BinarySearchFunc(p.conflicts, Successor(through), func(c encodedConflict, k lens.Key) int { return c.record.Compare(k) })
		if p.writePage(through, records); n > 0 {
			value, size := packLayer(p.conflicts[:n])
			p.write(command.Row{Key: layersOf(through) + Number(layer), Value: value})
			p.next.sizes.ConflictBytes += uint64(size)
		}
		p.after, p.conflicts = through, p.conflicts[n:]
	}
	p.arena.Release()
	p.records, p.conflicts, p.unlifted, p.inHand, p.arena, p.bodies = nil, nil, nil, false, wire.NewArena(), nil
	return p.next.bytes < p.maxBytes || p.emit()
}

func (p *packer) writePage(through lens.Key, records []storedRecord) {
	public, ledgerBytes := make([]wire.KeyedRecord, len(records)), 0
	for i := range records {
		public[i], ledgerBytes = records[i].KeyedRecord, ledgerBytes+len(records[i].ledger)
	}
	page := wire.Packer{IsQuick: p.isHurried, Arena: p.arena}.Page(p.after, through, p.asOf, public)
	const head = 64
	encoded := page.Append(make([]byte, 0, head+len(p.after.ID)+len(through.ID)+len(page.Records.Data)))
	p.write(command.Row{Key: rowOf(pageRows, through), Value: wire.Freeze(encoded)})
	s := &p.next.sizes
	s.Records, s.RecordBytes, s.PageBytes = s.Records+uint64(page.Count), s.RecordBytes+uint64(page.Records.Size), s.PageBytes+uint64(len(encoded))
	if max(page.Records.Size, ledgerBytes+binary.MaxVarintLen32*len(records)) > wire.MaxUnpackedBytes {
		p.view.Fail(fmt.Errorf("the page through %q would be too large to read, so the log is kept instead", through.ID))
	}
	if ledgerBytes == 0 || p.view.Err() != nil {
		return
	}
	ledgers := p.arena.Room(ledgerBytes + 3*len(records))
	for i := range records {
		ledgers = wire.AppendLong(wire.AppendUint(ledgers, len(records[i].ledger)), records[i].ledger)
	}
	packed := wire.Packer{IsQuick: true, Arena: p.arena, Rest: p.rest}.Pack(wire.Freeze(ledgers))
	p.write(command.Row{Key: rowOf(ledgerRows, through), Value: wire.Freeze(packed.Append(nil))})
	s.LedgerBytes += uint64(len(ledgers))
}
