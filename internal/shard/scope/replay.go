package scope

import (
	"container/heap"
	"slices"
	"strings"
	"sync"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// maxOpen is how many records a replay holds decoded.
const maxOpen = 16 << 10

// A replayer brings an index through a stretch of the log.
type replayer struct {
	*Index
	view     *space.View
	position uint64
	open     map[lens.Key]*openRecord
	names    []rules.Label // scratch
}

// An openRecord is as of asOf or the replay's position, whichever is later.
type openRecord struct {
	lens.Record
	asOf uint64
}

// spareRecords keeps the memory of cells between replays. A record is large, and most replays are of one device's backlog.
var spareRecords = sync.Pool{New: func() any { return new(openRecord) }}

// release lets go of a record, and of the parts of the log that its cells refer to.
func (r *openRecord) release() {
	clear(r.Cells[:cap(r.Cells)])
	*r = openRecord{Record: lens.Record{Cells: r.Cells[:0]}}
	spareRecords.Put(r)
}

// catchUp brings the index to the head of a view which it can follow. If the view fails meanwhile, the index is useless.
func (x *Index) catchUp(v *space.View) {
	if x.through < v.Head() {
		x.replay(v, v.Head())
	}
}

func (x *Index) replay(v *space.View, newsAt uint64) {
	p := replayer{Index: x, view: v, open: map[lens.Key]*openRecord{}}
	x.news.end = newsAt
	var entry wire.Entry
	for change := range v.Log(x.through) {
		if !change.IsOwn() { // its device must hear that the log has passed its verdicts
			x.news.stir(&x.authorNamed(change.Author).interest)
		}
		x.written, x.now = change.Time, max(x.now, int64(change.Time))
		v.Unreadable(change.Each(nil, &entry, p.entry))
	}
	p.close()
	x.through = v.Head()
}

func (p *replayer) entry(e *wire.Entry) error {
	if p.position = e.Stamp.Position; p.position <= p.through {
		return nil
	}
	for len(p.due) > 0 && p.due[0].at <= p.now {
		due := heap.Pop(&p.due).(expiry)
		if p.otherBytes -= memberBytes; due.root.until == due.at {
			p.place(due.root.key, p.load(due.root.key)) // another of its scopes may keep it
		}
	}
	if len(e.Ops) > 0 && e.Ops[0].Again != nil {
		p.authorNamed(e.Stamp.Author).released = release{p.position, strings.Clone(e.Stamp.Subject), cloneKey(e.Ops[0].Key)}
	}
	for step := range e.Steps() {
		if step.Effect != nil {
			p.noteEffect(step.Effect)
		}
		if e.Code == "" && step.Key.Table != 0 && step.Key.ID != "" { // a field or a file may be erased
			p.step(step)
		}
	}
	if len(p.open) > maxOpen {
		p.close()
	}
	return nil
}

func (p *replayer) noteEffect(e *lens.Effect) {
	if e.Kind == lens.Erase {
		p.erased = max(p.erased, p.position)
	}
	if len(e.Closed) > 0 { // it may have left endings
		p.noticed = p.position
	}
	for i := range e.Notices {
		p.noticed = p.position
		p.stirSides(&e.Notices[i])
	}
}

func (p *replayer) stirSides(c *lens.Conflict) {
	p.news.stir(&p.authorNamed(c.Lost.Author).interest)
	p.news.stir(&p.authorNamed(c.Won.Author).interest)
}

// step reads a record only if the index has it at hand, or the step may change who holds it or may open a conflict.
func (p *replayer) step(step *lens.Step) {
	key, e := step.Key, step.Effect
	r := p.rows[key]
	isCovered := r != nil || p.scopes.Covers(key.Table)
	mayPlace := isCovered && p.mayPlace(step)
	mayConflict := e != nil && (len(e.Opened)+len(e.Overwrote) > 0 || e.Whole != nil && len(e.Whole.Conflicts) > 0)
	mayClose := e != nil && len(e.Closed) > 0
	if mayPlace || mayConflict || mayClose || r != nil && r.body != "" || p.open[key] != nil {
		record := p.load(key)
		for i := 0; mayClose && i < len(record.Conflicts); i++ {
			if c := &record.Conflicts[i]; slices.Contains(e.Closed, c.ID()) {
				p.stirSides(c)
			}
		}
		if p.position > record.asOf {
			lens.Install(&record.Record, step)
		}
		for i := 0; mayConflict && i < len(record.Conflicts); i++ {
			p.noteConflict(key, &record.Conflicts[i])
		}
		if mayPlace {
			r = p.place(key, record)
		}
	}
	if isCovered && (r == nil || !r.isInLog) {
		had := len(p.keys)
		p.keys[uint32(hashOf(key))] = true
		if p.otherBytes += keyBytes * (len(p.keys) - had); r != nil {
			r.isInLog = true
		}
	}
	for i := 0; r != nil && i < len(r.labels); i++ {
		p.record(r.labels[i], r, changed, p.position)
	}
}

func (p *replayer) mayPlace(step *lens.Step) bool {
	table := step.Key.Table
	if op := step.Op; op != nil && (op.Create || slices.ContainsFunc(op.Writes, func(w lens.Write) bool { return p.scopes.Places(table, w.Slot) })) {
		return true
	}
	e := step.Effect
	return e != nil && (e.Kind != lens.Resolve || slices.ContainsFunc(e.Cells, func(c lens.Cell) bool { return p.scopes.Places(table, c.Slot) }))
}

// load returns a record, which may be missing, from the nearest place that has it.
func (p *replayer) load(key lens.Key) *openRecord {
	record := p.open[key]
	if record != nil {
		return record
	}
	record = spareRecords.Get().(*openRecord)
	p.open[key] = record
	if r := p.rows[key]; r != nil && r.body != "" {
		p.view.Unreadable(decode(r.body, r.conflicts, &record.Record))
		record.asOf = r.asOf
	} else if isInLog, exists := p.keys[uint32(hashOf(key))]; isInLog || !p.scopes.Covers(key.Table) {
		record.asOf = p.view.ReadThrough(key, p.position, &record.Record)
	} else if exists {
		record.asOf = p.view.ReadThrough(key, 0, &record.Record)
	}
	return record
}

// place gives a record the labels that it now has, and returns its row, or nil if they are none.
func (p *replayer) place(key lens.Key, record *openRecord) *row {
	labels, parent, until := p.placeOf(key, &record.Record)
	r := p.rows[key]
	isNew := r == nil
	if isNew && len(labels) == 0 {
		return nil
	} else if isNew {
		r = &row{key: cloneKey(key)}
		p.add(r)
	}
	r.setParent(parent)
	if p.relabel(r, labels, p.position); len(labels) == 0 {
		return nil
	}
	if p.setUntil(r, until); isNew && p.scopes.HasChildren(key.Table) {
		for _, child := range p.sleepers.take(hashOf(key)) {
			p.place(child, p.load(child))
		}
	}
	return r
}

func (p *replayer) placeOf(key lens.Key, record *lens.Record) (labels []*label, parent *row, until int64) {
	link, hasParent := p.scopes.Parent(key.Table)
	if !record.Exists() {
		return nil, nil, 0
	} else if !hasParent {
		p.names, until = p.scopes.Place(p.names[:0], key, record, p.now)
		return p.labelsNamed(p.names), nil, until
	}
	above := lens.Key{Table: link.Table, ID: record.Text(link.Slot)}
	if parent = p.rows[above]; parent != nil {
		return parent.labels, parent, 0
	} else if above.ID != "" {
		p.otherBytes += p.sleepers.add(hashOf(above), key)
	}
	return nil, nil, 0
}

// close gives the rows of the open records their bodies.
func (p *replayer) close() {
	var b []byte
	for key, record := range p.open {
		r := p.rows[key]
		if r == nil {
			continue
		}
		record.Cells = p.view.Translator().Prune(key.Table, record.Cells)
		b = wire.AppendRecord(b[:0], &record.Record)
		if r.size, r.asOf = len(b), record.asOf; p.keepsBodies {
			for i := range record.Conflicts {
				b = wire.AppendConflict(&record.Conflicts[i], b)
			}
			both := string(b)
			p.setBody(r, both[:r.size], both[r.size:])
		}
	}
	for _, record := range p.open {
		record.release()
	}
	clear(p.open)
}

// decode replaces record with that of a row, and reuses its memory.
func decode(body, conflicts string, record *lens.Record) error {
	if err := wire.DecodeRecord(body, record); err != nil {
		return err
	}
	r := wire.NewReader(conflicts)
	for r.More() {
		record.Conflicts = append(record.Conflicts, lens.Conflict{})
		wire.ReadConflict(&record.Conflicts[len(record.Conflicts)-1], &r)
	}
	return r.Err()
}
