package space

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"strings"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A touch is one op from the log, with what it takes to apply it.
type touch struct {
	op    lens.Op
	index int // of the op in its edit
	from  *lens.Origin
}

// touchBytes is about what a touch takes in memory, besides the bytes of its edit.
const touchBytes = int(unsafe.Sizeof(touch{}) + unsafe.Sizeof(lens.Origin{}) + unsafe.Sizeof(lens.Set{}))

func recordOf(op *lens.Op) wire.Key { return wire.Key{Table: op.Table, ID: op.ID} }

func (t *touch) record() wire.Key { return recordOf(&t.op) }

// touches are the ops of a stretch of a log. Once sorted, they are in order of record, and then of the log.
type touches []*touch

// appendTouches appends the ops of an entry.
func (v *View) appendTouches(ts touches, frame []byte) touches {
	return v.appendChanges(ts, v.changesIn(frame))
}

func (v *View) appendChanges(ts touches, changes []*wire.Change) touches {
	edits, bytes := 0, 0
	for _, change := range changes {
		edits, bytes = edits+change.Edits.Count, bytes+change.Edits.Size()
	}
	// When one of these grows, what was in it stays where earlier touches point.
	all, sets, origins := make([]touch, 0, edits), make([]lens.Set, 0, 2*edits), make([]lens.Origin, 0, edits)
	for _, change := range changes {
		for i, edit := range v.edits(change) {
			origins = append(origins, *change.Origin(i, edit))
			from := &origins[len(origins)-1]
			for index, op := range edit.Ops {
				if op.Kind == lens.Erase {
					continue // it is for devices, and may name no record
				}
				sets = append(sets, op.Sets...)
				op.Sets = sets[len(sets)-len(op.Sets):]
				all = append(all, touch{op, index, from})
				ts = append(ts, &all[len(all)-1])
			}
		}
	}
	return ts
}

func (ts touches) sort() touches {
	slices.SortFunc(ts, func(a, b *touch) int {
		if order := a.record().Compare(b.record()); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(a.from.Position, b.from.Position), cmp.Compare(a.index, b.index))
	})
	return ts
}

// cut splits sorted touches after those of a record.
func (ts touches) cut(through wire.Key) (front, rest touches) {
	n, _ := slices.BinarySearchFunc(ts, through, func(t *touch, through wire.Key) int {
		return cmp.Or(t.record().Compare(through), -1)
	})
	return ts[:n], ts[n:]
}

// of returns the touches of one record, from sorted ones.
func (ts touches) of(record wire.Key) touches {
	front, _ := ts.cut(record)
	first := len(front)
	for first > 0 && front[first-1].record() == record {
		first--
	}
	return front[first:]
}

// A filter is the fingerprints of the records that an entry touches, sorted, in four bytes each. Two
// records with one fingerprint only make a reader open an entry that it does not need.
type filter []byte

// namesFiles is in the filter of an entry that may hold a reference, so that a space with no files can trim the others unopened.
const namesFiles = 0

func fingerprint(record wire.Key) uint32 {
	return uint32(xxh3.HashStringSeed(record.ID, uint64(record.Table)))
}

func makeFilter(fingerprints []uint32) (f filter) {
	slices.Sort(fingerprints)
	for _, n := range slices.Compact(fingerprints) {
		f = binary.BigEndian.AppendUint32(f, n)
	}
	return f
}

func (f filter) mayHave(fingerprint uint32) bool {
	_, found := sort.Find(len(f)/4, func(i int) int { return cmp.Compare(fingerprint, binary.BigEndian.Uint32(f[4*i:])) })
	return found
}

// A stretch is one sealed entry of a log, or all its loose ones, as a reader sees it.
type stretch struct {
	last    uint64
	filter  filter  // nil for the loose entries
	touches touches // sorted, once opened
	opened  bool
	peeked  bool // it has been searched for one record, without being opened
}

// stretches returns the tail, unopened.
func (v *View) stretches() []stretch {
	if v.tail == nil {
		sealed := cached(v, cacheKey{after: v.folded, position: v.sealed, filters: true}, func() (all []stretch, bytes int) {
			all = v.sealedStretches(v.folded, v.sealed)
			for i := range all {
				bytes += int(unsafe.Sizeof(all[i])) + len(all[i].filter)
			}
			return all, bytes
		})
		v.tail = append(slices.Clip(sealed), stretch{last: v.head}) // a copy, since the view will open some
	}
	return v.tail
}

// sealedStretches returns the sealed entries between two positions, unopened.
func (v *View) sealedStretches(after, through uint64) (all []stretch) {
	if after == through {
		return nil
	}
	prefix := v.key(kindFilter)
	for k, stored := range v.reader.scan(prefix, prefix.clone().number(after+1)) {
		if all = append(all, stretch{last: k.lastNumber(), filter: append(filter{}, stored...)}); k.lastNumber() >= through {
			break
		}
	}
	return all
}

func (v *View) open(s *stretch) touches {
	switch {
	case s.opened:
	case s.filter == nil:
		s.touches = v.looseTouches()
	default:
		s.touches = cached(v, cacheKey{position: s.last}, func() (ts touches, bytes int) {
			v.withEntry(s.last, func(frame []byte) {
				ts = v.appendTouches(nil, frame).sort()
				bytes = v.unpackedSize(frame) + len(ts)*touchBytes
			})
			return ts, bytes
		})
	}
	s.opened = true
	return s.touches
}

// withEntry gives f the entry that ends at a position.
func (v *View) withEntry(last uint64, f func(frame []byte)) {
	for _, frame := range v.entries(last - 1) {
		f(frame)
		return
	}
	v.reader.fail(unreadable(wire.ErrMalformed))
}

// peek returns a sealed entry's ops on one record. It copies and decodes only the edits that have its id in them.
func (v *View) peek(last uint64, record wire.Key) touches {
	var found []*wire.Change
	arena := wire.NewArena()
	defer arena.Release()
	v.withEntry(last, func(frame []byte) {
		for _, change := range v.changesInto(arena, frame) {
			for i, body := range v.bodiesOf(change.Edits, arena).All {
				if strings.Contains(body, record.ID) {
					found = append(found, &wire.Change{
						Position: change.Position + uint64(i), Seq: change.Seq + uint64(i), Edits: wire.MakeEdits(body),
						Subject: strings.Clone(change.Subject), Author: strings.Clone(change.Author), Launch: change.Launch,
						Revision: change.Revision, Version: change.Version, Time: change.Time,
					})
				}
			}
		}
	})
	return v.appendChanges(nil, found).sort().of(record)
}

// loose is the sorted touches of a space's loose entries, at some moment.
type loose struct {
	sealed, head uint64
	touches      touches
}

// looseTouches keeps only the latest in the cache, since every edit makes the last out of date.
func (v *View) looseTouches() touches {
	if v.head == v.sealed {
		return nil
	}
	cache, name := v.reader.machine.store.unpacked, v.cacheKey(cacheKey{})
	if last, ok := cache.get(name).(loose); ok && last.sealed == v.sealed && last.head == v.head {
		return last.touches
	}
	var frames []byte
	size := 0
	for _, frame := range v.entries(v.sealed) {
		frames, size = append(frames, frame...), size+v.unpackedSize(frame)
	}
	ts := v.appendTouches(nil, frames).sort()
	v.keep(name, loose{v.sealed, v.head, ts}, size+len(ts)*touchBytes)
	return ts
}

// touchesOf returns the ops on one record in the tail, in log order.
func (v *View) touchesOf(record wire.Key) (own touches) {
	mark, tail := fingerprint(record), v.stretches()
	for i := range tail {
		own = append(own, v.touchesIn(&tail[i], record, mark)...)
	}
	return own
}

// touchesIn returns a stretch's ops on a record, which has this fingerprint.
func (v *View) touchesIn(s *stretch, record wire.Key, fingerprint uint32) touches {
	if s.filter != nil && !s.filter.mayHave(fingerprint) {
		return nil
	}
	if s.filter != nil && !s.opened && !s.peeked && v.isFirstUse(cacheKey{position: s.last}) {
		s.peeked = true
		return v.peek(s.last, record)
	}
	return v.open(s).of(record)
}

// wholeTail returns every op in the tail, sorted.
func (v *View) wholeTail() (all touches) {
	tail := v.stretches()
	for i := range tail {
		all = append(all, v.open(&tail[i])...)
	}
	return all.sort()
}

// merge replaces record with a stored body, which may be empty, and applies those of its touches
// that are after asOf. It gives found, unless that is nil, each conflict that they cause, which found must not keep.
func (v *View) merge(record *lens.Record, body string, asOf uint64, own touches, found func(*lens.Conflict)) {
	*record = lens.Record{Cells: record.Cells[:0]}
	if body != "" {
		if err := wire.DecodeRecord(body, record); err != nil {
			v.reader.fail(unreadable(err))
		}
	}
	chains := lens.Chains{}
	for _, t := range own {
		if t.from.Position <= asOf || v.reader.err != nil {
			continue
		}
		if found == nil {
			v.reader.translator.Update(record, &t.op, t.index, t.from)
			continue
		}
		if v.found = v.reader.translator.ApplyInSequence(record, &t.op, t.index, t.from, chains, v.found[:0]); t.op.Kind == lens.Arrive {
			v.found = append(v.found, t.op.Carried.Conflicts...)
		}
		for i := range v.found {
			found(&v.found[i])
		}
	}
}
