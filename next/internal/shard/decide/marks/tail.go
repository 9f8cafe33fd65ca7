package marks

import (
	"iter"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/next/model/lens"
	"github.com/shapeshift-sync/shapeshift/next/model/resolve"
	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

// A tail has the steps that the pages may lack. Each names the step before it on the same record, so reading a record costs nothing
// for the edits of others. The bytes never change once they are written.
type tail struct {
	steps   []byte
	sources []source
	numbers map[source]int
	last    int // the source of the last step

	scratch []byte
	edit    wire.Edit
	found   []uint32
}

// A source is what the steps of one writer's run have in common.
type source struct {
	epoch, revision, writer uint64
	version                 uint32
	subject, author         string
}

func (t *tail) sourceOf(stamp *lens.Stamp, revision uint64) int {
	from := source{stamp.Epoch, revision, stamp.Op.Writer, stamp.Version, stamp.Subject, stamp.Author}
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

// add appends a step that follows another, and returns its place. body is an edit that has only the step's op, or "".
func (t *tail) add(previous uint32, step *lens.Step, revision uint64, body, note string) uint32 {
	stamp := &step.Stamp
	b, place := t.begin(previous, stamp.Position, t.sourceOf(stamp, revision))
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, stamp.Op.Seq), stamp.Op.Index), step.Index), stamp.Time)
	if step.Op != nil && body == "" {
		t.scratch = wire.AppendOp(step.Op, t.scratch[:0])
		body = wire.Freeze(t.scratch)
	}
	if b = wire.AppendBool(wire.AppendString(wire.AppendString(b, body), note), step.Effect != nil); step.Effect != nil {
		b = wire.AppendEffect(step.Effect, b)
	}
	t.steps = b
	return place
}

func (t *tail) begin(previous uint32, position uint64, source int) (_ []byte, place uint32) {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(t.steps, previous), position), source), uint32(len(t.steps) + 1)
}

// after returns the places of the steps after a position, oldest first, in a list that ends at a place. They are valid until the next call.
func (t *tail) after(position uint64, last uint32) []uint32 {
	for t.found = t.found[:0]; last != 0; {
		r := wire.NewReader(wire.Freeze(t.steps[last-1:]))
		previous := r.Uint32()
		if r.Uint() <= position {
			break
		}
		t.found, last = append(t.found, last), previous
	}
	slices.Reverse(t.found)
	return t.found
}

// read decodes the step at a place. Its op is valid until the next call.
func (t *tail) read(place uint32, step *lens.Step) (revision uint64, note string) {
	r := wire.NewReader(wire.Freeze(t.steps[place-1:]))
	_, position, from := r.Uint(), r.Uint(), &t.sources[r.Uint()]
	key := lens.OpKey{Writer: from.writer, Seq: r.Uint(), Index: r.Uint32()}
	step.Index, step.Op, step.Effect = int(r.Uint()), nil, nil
	step.Stamp = lens.Stamp{Epoch: from.epoch, Position: position, Version: from.version, Subject: from.subject, Author: from.author, Op: key, Time: r.Uint()}
	if body := r.Text(); body != "" {
		_ = t.edit.Decode(body) // it has been decoded before
		step.Op = &t.edit.Ops[0]
	}
	if note = r.Text(); r.Bool() {
		step.Effect = new(lens.Effect)
		wire.ReadEffect(step.Effect, &r)
	}
	return from.revision, note
}

// dropFolded drops the steps that every page holds.
func (s *Space) dropFolded() {
	old := s.tail
	s.tail, s.folded = tail{}, s.tx.Folded()
	var step lens.Step
	for i := range s.records {
		r := &s.records[i]
		last := r.lastStep
		r.lastStep = 0
		for _, place := range old.after(s.folded, last) {
			revision, note := old.read(place, &step)
			r.lastStep = s.tail.add(r.lastStep, &step, revision, "", note)
		}
	}
	s.decoded = decodedRecords{} // a fold may have let histories expire
}

// decodedRecords are the records that have lately been read. Those that would be slow to read again outlast the work that read them.
type decodedRecords struct {
	all   map[uint32]*decodedRecord
	fresh []uint32 // those that the present work has added
	bytes int
}

type decodedRecord struct {
	*resolve.Record
	through uint64 // the position up to which it has had its steps
	steps   int    // how many of those it would take to read it again
	bytes   int
}

const (
	// A record stays decoded if it has had keptSteps since its page, while all of a space's take less than maxDecodedBytes.
	keptSteps       = 4
	maxDecodedBytes = 64 << 20
	// A decoded record takes about decodedBytes, and expansion times the size of its values.
	decodedBytes, expansion = 8 << 10, 4
)

func (d *decodedRecords) put(n uint32, record *decodedRecord) {
	if d.all == nil {
		d.all = map[uint32]*decodedRecord{}
	}
	d.all[n], d.fresh, d.bytes = record, append(d.fresh, n), d.bytes+record.bytes
}

func (d *decodedRecords) trim() {
	for _, n := range d.fresh {
		if record := d.all[n]; record != nil && record.steps < keptSteps {
			d.drop(n)
		}
	}
	for n := range d.all { // in no order
		if d.bytes <= maxDecodedBytes {
			break
		}
		d.drop(n)
	}
	if d.fresh = d.fresh[:0]; len(d.all) == 0 {
		*d = decodedRecords{}
	}
}

func (d *decodedRecords) drop(n uint32) {
	d.bytes -= d.all[n].bytes
	delete(d.all, n)
}

// Record implements [resolve.Space]. It returns nil if there is none.
func (s *Space) Record(table schema.Slot, id string) *resolve.Record {
	return s.whole(s.find(lens.Key{Table: table, ID: id}))
}

func (s *Space) whole(n uint32) *resolve.Record {
	if s.records[n].state == missing {
		return nil
	}
	d, step := s.decoded.all[n], lens.Step{Key: s.keyOf(n)}
	if d == nil {
		d = s.open(n, step.Key)
		s.decoded.put(n, d)
	}
	for _, place := range s.tail.after(d.through, s.records[n].lastStep) {
		revision, note := s.tail.read(place, &step)
		resolve.Install(d.Record, &step, revision, note)
		d.steps++
	}
	d.through = s.head
	return d.Record
}

// open returns a record as its page has it.
func (s *Space) open(n uint32, key lens.Key) *decodedRecord {
	p := s.tx.Page(key)
	return &decodedRecord{Record: p.Whole(key), through: p.AsOf, bytes: decodedBytes + expansion*int(s.records[n].size)}
}

// Children implements [resolve.Space].
func (s *Space) Children(table, link schema.Slot, parent string) iter.Seq2[string, *resolve.Record] {
	return func(yield func(string, *resolve.Record) bool) {
		for _, n := range s.children(table, link, parent) {
			if record := s.whole(n); record.Public().Text(link) == parent && !yield(s.keyOf(n).ID, record) {
				return
			}
		}
	}
}

// children returns, in order of id, some records of a table among which are all whose link holds parent.
func (s *Space) children(table, link schema.Slot, parent string) (found []uint32) {
	s.indexTable(table)
	if s.layout.slot(link).isLink && parent != "" {
		for e := s.records[s.number(lens.Key{Table: link, ID: parent})].firstEdge; e != 0; e = s.edges[e].next {
			found = append(found, s.edges[e].child)
		}
	} else {
		for n := range s.records {
			if r := &s.records[n]; r.table == table && r.state >= live {
				found = append(found, uint32(n))
			}
		}
	}
	slices.SortFunc(found, func(a, b uint32) int { return strings.Compare(s.keyOf(a).ID, s.keyOf(b).ID) })
	return slices.Compact(found)
}
