package space

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

const (
	// chunkBytes is about how many conflicts are packed together, unpacked.
	chunkBytes = 64 << 10

	// A conflict is kept until both of these have passed since it: the count is there so that no
	// wrong clock can drop one early.
	conflictRetention      = 90 * 24 * time.Hour
	conflictRetentionEdits = 1_000_000
)

// A place is what one edit does to one record. Conflicts are in order of place.
type place struct {
	position uint64
	record   wire.Key
}

func placeOf(c *lens.Conflict) place { return place{c.Position(), wire.Key{Table: c.Table, ID: c.ID}} }

func (a place) compare(b place) int {
	return cmp.Or(cmp.Compare(a.position, b.position), a.record.Compare(b.record))
}

// A chunk is consecutive conflicts as they are stored. It says whose they are on the outside, so a
// device that has been away is sent its own without every chunk being unpacked.
type chunk struct {
	time    uint64
	authors []string
	common  wire.Packed // a copy of those that may concern any device
	all     wire.Packed
}

func (c *chunk) append(b []byte) []byte {
	b = appendAuthors(wire.AppendUint(b, c.time), c.authors)
	return c.all.Append(c.common.Append(b))
}

func (c *chunk) read(r *wire.Reader) {
	c.time, c.authors = r.Uint(), readAuthors(r)
	c.common.Read(r)
	c.all.Read(r)
}

func appendAuthors(b []byte, authors []string) []byte {
	return wire.AppendList(b, authors, func(a *string, b []byte) []byte { return wire.AppendString(b, *a) })
}

func readAuthors(r *wire.Reader) []string {
	return wire.ReadList(r, func(a *string, r *wire.Reader) { *a = r.Text() })
}

// unpackConflicts decodes what each conflict has on its outside, and no more.
func unpackConflicts(packed wire.Packed, arena *wire.Arena) (conflicts []foundConflict, err error) {
	if packed.Codec == wire.Plain { // which would be left in the store's memory
		packed.Data = strings.Clone(packed.Data)
	}
	data, err := packed.UnpackIn(arena, wire.MaxUnpackedBytes)
	r := wire.NewReader(data)
	for r.More() {
		conflicts = append(conflicts, foundConflict{})
		conflicts[len(conflicts)-1].read(&r)
	}
	return conflicts, cmp.Or(err, r.Err())
}

func (v *View) decodeConflict(found *foundConflict) (c lens.Conflict) {
	v.reader.fail(decode(found.encoded, func(r *wire.Reader) { wire.ReadConflict(&c, r) }))
	return c
}

// Conflicts ranges over the conflicts that edits after a position caused, in log order.
func (v *View) Conflicts(after uint64) iter.Seq[lens.Conflict] {
	return v.ConflictsAbout(after, func(schema.Slot, string) bool { return true })
}

// ConflictsAbout is [View.Conflicts] for some records only. The first chained conflict of each record is whole.
func (v *View) ConflictsAbout(after uint64, wanted func(table schema.Slot, id string) bool) iter.Seq[lens.Conflict] {
	return func(yield func(lens.Conflict) bool) {
		begun := map[wire.Key]bool{}
		for c := range v.conflictsAsKept(after, wanted) {
			if record := placeOf(&c).record; c.Kind == lens.Chained && !begun[record] {
				chain := new(lens.Chain)
				if begun[record] = v.readChain(chain, &c); !begun[record] {
					continue
				}
				c = chain.Whole(c)
			}
			if !yield(c) {
				return
			}
		}
	}
}

// readChain reads the first chained conflict of its record at some position. If that leaves out cells, it first reads the
// earlier ones that have them, which the same fold found. It returns false if those have expired.
func (v *View) readChain(chain *lens.Chain, c *lens.Conflict) bool {
	if c.Kept > 0 && c.Since < c.Position() {
		isIts := func(table schema.Slot, id string) bool { return table == c.Table && id == c.ID }
		for earlier := range v.conflictsAsKept(max(c.Since, 1)-1, isIts) {
			if earlier.Position() >= c.Position() {
				break
			} else if earlier.Kind == lens.Chained {
				chain.Read(&earlier)
			}
		}
	}
	return chain.Read(c)
}

// conflictsAsKept is [View.ConflictsAbout], except that a chained conflict may leave out the cells of one before the first.
func (v *View) conflictsAsKept(after uint64, wanted func(table schema.Slot, id string) bool) iter.Seq[lens.Conflict] {
	return func(yield func(lens.Conflict) bool) {
		for found := range v.encodedConflicts(place{position: min(after, v.head) + 1}, "") {
			if !wanted(found.record.Table, found.record.ID) {
				continue
			} else if c := v.decodeConflict(&found); v.reader.err != nil || !yield(c) {
				return
			}
		}
		after = max(after, v.conflicted())
		for found := range v.conflictsOf(v.touchedAfter(after, wanted), after) {
			if !yield(v.decodeConflict(&found)) {
				return
			}
		}
	}
}

// touchedAfter returns, sorted, all the tail's touches of the wanted records that have one after a position.
func (v *View) touchedAfter(position uint64, wanted func(schema.Slot, string) bool) (ts touches) {
	if position >= v.head {
		return nil
	}
	for rest := v.wholeTail(); len(rest) > 0; {
		var own touches
		own, rest = rest.cut(rest[0].record())
		if last := own[len(own)-1]; last.from.Position > position && wanted(last.op.Table, last.op.ID) {
			ts = append(ts, own...)
		}
	}
	return ts
}

// encodedConflicts is [View.storedConflicts] without the decoding, which is most of the work.
func (v *View) encodedConflicts(from place, author string) iter.Seq[foundConflict] {
	return func(yield func(foundConflict) bool) {
		if from.position > v.conflicted() {
			return
		}
		prefix := v.key(kindConflicts)
		for _, stored := range v.reader.scan(prefix, prefix.clone().place(from)) {
			var kept chunk
			v.reader.fail(decode(wire.Freeze(stored), kept.read))
			if author != "" && !slices.Contains(kept.authors, author) {
				kept.all = kept.common
			}
			conflicts, err := unpackConflicts(kept.all, v.arena)
			if err != nil {
				v.reader.fail(unreadable(err))
				return
			}
			for _, c := range conflicts {
				if c.position > v.conflicted() {
					return // a large fold has begun to write these
				}
				if c.compare(from) >= 0 && (author == "" || c.common || slices.Contains(c.authors, author)) && !yield(c) {
					return
				}
			}
		}
	}
}

// A foundConflict is a conflict that has been encoded, so that it no longer pins the page it came from.
// It is stored like this too, so a device is sent its own without any being decoded.
type foundConflict struct {
	place
	encoded string
	authors []string
	common  bool // it does not say whom it concerns
}

// foundConflictBytes is about what a foundConflict takes in memory, besides its encoding.
const foundConflictBytes = 192

func (c *foundConflict) append(b []byte) []byte {
	b = appendAuthors(c.record.Append(wire.AppendUint(b, c.position)), c.authors)
	return wire.AppendString(wire.AppendBool(b, c.common), c.encoded)
}

func (c *foundConflict) read(r *wire.Reader) {
	c.place, c.authors = place{r.Uint(), wire.ReadKey(r)}, readAuthors(r)
	c.common, c.encoded = r.Bool(), r.Text()
}

// A sorter puts conflicts, which are found record by record, in log order. If they are more than it
// may hold it keeps the earliest, and the rest must be found again.
type sorter struct {
	from     place
	until    *place // if set, those from here on were let go
	maxBytes int
	found    []foundConflict
	bytes    int
	scratch  []byte
}

func (s *sorter) add(c *lens.Conflict) {
	if at := placeOf(c); at.compare(s.from) < 0 || s.until != nil && at.compare(*s.until) >= 0 {
		return
	}
	s.scratch = wire.AppendConflict(c, s.scratch[:0])
	encoded, own := string(s.scratch), lens.Conflict{}
	r := wire.NewReader(encoded)
	wire.ReadConflict(&own, &r)
	s.found = append(s.found, foundConflict{placeOf(&own), encoded, own.Authors(), c.Kind == lens.Chained || c.Concerns("")})
	if s.bytes += len(encoded) + foundConflictBytes; s.bytes > 2*s.maxBytes {
		s.shed()
	}
}

func (s *sorter) shed() {
	s.bytes = 0
	for i, c := range s.sorted() {
		if s.bytes >= s.maxBytes && c.place != s.found[i-1].place {
			s.until, s.found = &c.place, slices.Delete(s.found, i, len(s.found))
			break
		}
		s.bytes += len(c.encoded) + foundConflictBytes
	}
	s.maxBytes = max(s.maxBytes, s.bytes) // one place is never cut
}

func (s *sorter) sorted() []foundConflict {
	slices.SortStableFunc(s.found, func(a, b foundConflict) int { return a.compare(b.place) })
	return s.found
}

// conflictsOf ranges, in log order, over the conflicts that some sorted touches cause after a position.
// Small edits can overwrite large values, so it may take several passes to stay within its memory.
func (v *View) conflictsOf(ts touches, after uint64) iter.Seq[foundConflict] {
	return func(yield func(foundConflict) bool) {
		for from := (&place{position: after + 1}); from != nil && v.reader.err == nil; {
			s := sorter{from: *from, maxBytes: rewriteBytes}
			for page, own := range v.touchedPages(ts) {
				v.mergePage(page, own, s.add)
			}
			for _, c := range s.sorted() {
				if !yield(c) {
					return
				}
			}
			from = s.until
		}
	}
}

// keepConflicts stores conflicts, which are in log order. It calls between after each chunk but the last.
func (w *rewrite) keepConflicts(conflicts iter.Seq[foundConflict], between func()) {
	var authors []string
	var common, all []byte
	var last place
	var within uint64 // how many came before at the last place
	write := func() {
		kept := chunk{w.sealedTime, authors, wire.PackToKeep(wire.Freeze(common)), wire.PackToKeep(wire.Freeze(all))}
		w.set(w.key(kindConflicts).place(last).number(within), kept.append(nil))
		w.next.conflictBytes += uint64(len(all))
		authors, common, all = authors[:0], common[:0], all[:0]
	}
	for c := range conflicts {
		if len(all) >= chunkBytes {
			write()
			between()
		}
		if within++; c.place != last {
			last, within = c.place, 0
		}
		if all = c.append(all); c.common {
			common = c.append(common)
			continue
		}
		for _, author := range c.authors {
			if !slices.Contains(authors, author) {
				authors = append(authors, author)
			}
		}
	}
	if len(all) > 0 {
		write()
	}
}

func (w *rewrite) expireConflicts() {
	later := uint64(conflictRetentionEdits)
	if w.next.folded <= later {
		return
	}
	prefix := w.key(kindConflicts)
	for k, stored := range w.reader.scan(prefix, nil) {
		var kept chunk
		w.reader.fail(decode(wire.Freeze(stored), kept.read))
		position := k[:len(prefix)+8].lastNumber()
		if position > w.next.folded-later || kept.time+uint64(conflictRetention.Milliseconds()) > w.sealedTime {
			return
		}
		w.delete(k)
		w.next.conflictBytes -= uint64(kept.all.Size)
	}
}
