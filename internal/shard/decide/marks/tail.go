package marks

import (
	"slices"
	"sort"
	"strings"
	"unsafe"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A tail has the steps that the pages may lack. Each names the step before it on the same record, so reading a record costs nothing
// for the edits of others. The bytes never change once they are written.
type tail struct {
	// links are in the order of the log. A step's place is 1 more than its index here.
	links []link
	// chunks has the bytes, so that they need not be copied as the tail grows. A step that is longer than a chunk has one to itself.
	chunks  [][]byte
	bytes   int // of the chunks
	sources []source
	numbers map[source]int
	last    int // the source of the last step

	op, step []byte // scratch
	edit     wire.Edit
	found    []uint32
	passed   int // how many steps on other fields the search for those has passed over
}

// A link is what a search needs of a step. The links of a busy record's steps lie far closer together than their bytes.
type link struct {
	position uint64
	previous uint32      // the place of the step before it on its record
	filed    schema.Slot // see [Layout.fieldOf]
	source   uint32
	start    uint32 // the index of its chunk times chunkBytes, plus its offset
}

// A source is what the steps of one writer's run have in common.
type source struct {
	epoch, revision, writer uint64
	version                 uint32
	subject, author         string
}

func (t *tail) sourceOf(stamp *lens.Stamp, revision uint64) int {
	return t.numberOf(source{stamp.Epoch, revision, stamp.Op.Writer, stamp.Version, stamp.Subject, stamp.Author})
}

func (t *tail) numberOf(from source) int {
	if t.last < len(t.sources) && t.sources[t.last] == from {
		return t.last
	}
	var ok bool
	if t.last, ok = t.numbers[from]; !ok {
		if t.numbers == nil {
			t.numbers = map[source]int{}
		}
		from.subject, from.author = strings.Clone(from.subject), strings.Clone(from.author)
		t.last = len(t.sources)
		t.sources, t.numbers[from] = append(t.sources, from), t.last
	}
	return t.last
}

// A step is filed under the field that it writes, or else under one of these.
const (
	severalFields schema.Slot = 2
	// anyField is for a step that is not ordinary: see [resolve.IsOrdinary].
	anyField schema.Slot = 3
	// wholeRecord is for a step that replaces its record, so that no earlier one matters.
	wholeRecord schema.Slot = 4
)

// fieldOf returns what a step is filed under.
func (l *Layout) fieldOf(step *lens.Step, note string) schema.Slot {
	if step.Effect != nil && step.Effect.Kind == lens.Put {
		return wholeRecord
	} else if !resolve.IsOrdinary(step.Op, note) {
		return anyField
	} else if len(step.Op.Writes) != 1 {
		return severalFields
	}
	return l.slot(step.Op.Writes[0].Slot).Field
}

// add appends a step that follows another, and returns its place. body is an edit that has only the step's op, or "".
func (t *tail) add(previous uint32, step *lens.Step, field schema.Slot, revision uint64, body, note string) uint32 {
	stamp := &step.Stamp
	b := wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(t.step[:0], stamp.Op.Seq), stamp.Op.Index), step.Index), stamp.Time)
	if step.Op != nil && body == "" {
		t.op = wire.AppendOp(step.Op, t.op[:0])
		body = wire.Freeze(t.op)
	}
	if b = wire.AppendBool(wire.AppendString(wire.AppendWithoutKey(b, body), note), step.Effect != nil); step.Effect != nil {
		b = appendEffect(b, step.Effect)
	}
	t.step = b
	last := len(t.chunks) - 1
	if last < 0 || len(t.chunks[last])+len(b) > chunkBytes {
		last, t.chunks = last+1, append(t.chunks, make([]byte, 0, max(len(b), chunkBytes*min(len(t.chunks), 1)))) // most tails are short
		t.bytes += cap(t.chunks[last])
	}
	start, room := uint32(last*chunkBytes+len(t.chunks[last])), cap(t.chunks[last])
	t.chunks[last] = append(t.chunks[last], b...)
	t.bytes += cap(t.chunks[last]) - room
	t.links = append(t.links, link{stamp.Position, previous, field, uint32(t.sourceOf(stamp, revision)), start})
	return uint32(len(t.links))
}

// appendEffect appends an effect, and then the conflicts of its whole record if it has one. Those may be thousands, and no head needs them.
func appendEffect(b []byte, effect *lens.Effect) []byte {
	if effect.Whole == nil {
		return wire.AppendEffect(effect, b)
	}
	bare, whole := *effect, *effect.Whole
	bare.Whole, whole.Conflicts = &whole, nil
	return wire.AppendList(wire.AppendEffect(&bare, b), effect.Whole.Conflicts, wire.AppendConflict)
}

// chunkBytes leaves room for a seal in two blocks of the scratch file.
const chunkBytes = 32<<10 - 64

func (t *tail) bytesOf(l *link) []byte { return t.chunks[l.start/chunkBytes][l.start%chunkBytes:] }

// after returns the places of the steps after a position, oldest first, in a list that ends at a place. They begin with the last that replaces
// the record, if any does, and are valid until the next call.
func (t *tail) after(position uint64, last uint32) []uint32 {
	places, _ := t.onField(position, last, anyField)
	return places
}

// onField is after, but leaves out the latest steps on other fields, back to any that is not ordinary. It reports whether none is.
func (t *tail) onField(position uint64, last uint32, field schema.Slot) (_ []uint32, areOrdinary bool) {
	areOrdinary = field != anyField
	for t.found, t.passed = t.found[:0], 0; last != 0; {
		l := &t.links[last-1]
		if l.position <= position {
			break
		}
		areOrdinary = areOrdinary && isOrdinary(l.filed)
		if !areOrdinary || l.filed == field || l.filed == severalFields {
			t.found = append(t.found, last)
		} else {
			t.passed++
		}
		if last = l.previous; l.filed == wholeRecord {
			break
		}
	}
	slices.Reverse(t.found)
	return t.found, areOrdinary
}

// read decodes the step at a place, into one that has its record's key. Its op is valid until the next call.
func (t *tail) read(place uint32, step *lens.Step) (revision uint64, note string) {
	revision, note, rest := t.readWithoutConflicts(place, step)
	if step.Effect != nil && step.Effect.Whole != nil {
		step.Effect.Whole.Conflicts = wire.ReadList(&rest, wire.ReadConflict)
	}
	return revision, note
}

// readWithoutConflicts is read, but leaves out the conflicts of a whole record. They are the rest.
func (t *tail) readWithoutConflicts(place uint32, step *lens.Step) (revision uint64, note string, rest wire.Reader) {
	l := &t.links[place-1]
	r, from := wire.NewReader(wire.Freeze(t.bytesOf(l))), &t.sources[l.source]
	key := lens.OpKey{Writer: from.writer, Seq: r.Uint(), Index: r.Uint32()}
	step.Index, step.Op, step.Effect = int(r.Uint()), nil, nil
	step.Stamp = lens.Stamp{Epoch: from.epoch, Position: l.position, Version: from.version, Subject: from.subject, Author: from.author, Op: key, Time: r.Uint()}
	if body := r.Text(); body != "" {
		_ = t.edit.Decode(body) // it has been decoded before
		step.Op, t.edit.Ops[0].Key = &t.edit.Ops[0], step.Key
	}
	if note = r.Text(); r.Bool() {
		step.Effect = new(lens.Effect)
		wire.ReadEffect(step.Effect, &r)
	}
	return from.revision, note, r
}

// filedUnder returns what the step at a place is filed under.
func (t *tail) filedUnder(place uint32) schema.Slot { return t.links[place-1].filed }

func isOrdinary(filed schema.Slot) bool { return filed != anyField && filed != wholeRecord }

// size returns about how much memory the tail holds.
func (t *tail) size() int {
	return t.bytes + cap(t.links)*int(unsafe.Sizeof(link{})) + perWriter*len(t.sources)
}

// dropThrough drops the steps through a position, and returns by how much the places of the others have fallen. It copies none of
// their bytes, since a fold may take only the front of a long tail, and the space's writers wait meanwhile.
func (t *tail) dropThrough(position uint64) (dropped uint32) {
	count := sort.Search(len(t.links), func(i int) bool { return t.links[i].position > position })
	kept, firstChunk := tail{links: append([]link(nil), t.links[count:]...)}, len(t.chunks)
	if len(kept.links) > 0 {
		firstChunk = int(kept.links[0].start / chunkBytes)
	}
	kept.chunks = append([][]byte(nil), t.chunks[firstChunk:]...)
	for _, chunk := range kept.chunks {
		kept.bytes += cap(chunk)
	}
	for i := range kept.links {
		l := &kept.links[i]
		l.previous, l.start = placeAfter(l.previous, uint32(count)), l.start-uint32(firstChunk*chunkBytes)
		l.source = uint32(kept.numberOf(t.sources[l.source]))
	}
	*t = kept
	return uint32(count)
}

// placeAfter returns what a place becomes once so many steps have been dropped.
func placeAfter(place, dropped uint32) uint32 { return place - min(place, dropped) }

// dropFolded drops the steps that every page holds.
func (s *Space) dropFolded() {
	s.updateHeads(s.source.Folded())
	s.folded = s.source.Folded()
	dropped := s.tail.dropThrough(s.folded)
	for i := range s.records {
		s.records[i].lastStep = placeAfter(s.records[i].lastStep, dropped)
	}
	s.decoded = decodedRecords{} // they may lack some of those
}
