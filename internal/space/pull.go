package space

import (
	"github.com/shapeshift-sync/shapeshift/lens"
	"github.com/shapeshift-sync/shapeshift/schema"
	"github.com/shapeshift-sync/shapeshift/wire"
)

const (
	// pageBytes is about how much one pull returns.
	pageBytes = 512 << 10
	// conflictScanBytes is what looking at a conflict counts toward a page, so that a page is
	// bounded in work even when few conflicts are the device's.
	conflictScanBytes = 16
)

// A Pull asks for the next page of what a device has missed in a space.
type Pull struct {
	Space           string
	Subject, Author string
	Cursor          uint64
	Resume          string // continues a snapshot
	Snapshot        bool   // start a snapshot, even if the log would do
	Tail            bool   // send nothing, and move the cursor to the head
}

// Query encodes p for a shard. The answer is a [Page].
func (p *Pull) Query() []byte {
	b := wire.AppendString(append(make([]byte, 0, 128), queryPull), p.Space)
	b = wire.AppendUint(wire.AppendString(wire.AppendString(b, p.Subject), p.Author), p.Cursor)
	return wire.AppendBool(wire.AppendBool(wire.AppendString(b, p.Resume), p.Snapshot), p.Tail)
}

func (p *Pull) read(r *wire.Reader) {
	p.Space, p.Subject, p.Author, p.Cursor = r.Text(), r.Text(), r.Text(), r.Uint()
	p.Resume, p.Snapshot, p.Tail = r.Text(), r.Bool(), r.Bool()
}

// A Page answers a [Pull].
type Page struct {
	Frames   string // changes, or one page of a snapshot, ready for the device
	Revision uint64 // of the catalog that the frames need
	Head     uint64
	// Cursor and Resume are where the device stands once it has the frames.
	Cursor uint64
	Resume string
}

// DecodePage decodes the answer to a pull, which it keeps.
func DecodePage(encoded []byte) (Page, error) {
	r := wire.NewReader(wire.Freeze(encoded))
	p := Page{Revision: r.Uint(), Head: r.Uint(), Cursor: r.Uint(), Resume: r.Text(), Frames: r.Rest()}
	return p, r.Err()
}

func (v *View) page(p *Pull) []byte {
	start := func(cursor uint64, resume string, frameBytes int) []byte {
		b := wire.AppendUint(make([]byte, 0, 32+len(resume)+frameBytes), v.reader.translator.Catalog().Revision())
		return wire.AppendString(wire.AppendUint(wire.AppendUint(b, v.head), cursor), resume)
	}
	switch {
	case p.Tail:
		return start(v.head, "", 0)
	case p.Snapshot || p.Resume != "" || !v.logSuits(p.Cursor):
		page := v.snapshotPage(p)
		if page.Resume != "" {
			return wire.AppendFrame(start(p.Cursor, page.Resume, pageBytes+pageBytes/4), page)
		}
		return wire.AppendFrame(start(page.Cursor, "", 0), page)
	case p.Cursor == v.head:
		return start(v.head, "", 0)
	}
	var frames []byte
	cursor := p.Cursor
	for k, frame := range v.frames(p.Cursor) {
		if frames, cursor = append(frames, frame...), k.lastNumber(); len(frames) >= pageBytes {
			break
		}
	}
	return append(start(cursor, "", len(frames)), frames...)
}

// logSuits reports whether the log reaches back to cursor, and is not much larger than a snapshot.
func (v *View) logSuits(cursor uint64) bool {
	if cursor < v.floor || cursor > v.head {
		return false
	}
	return cursor >= v.folded || (v.folded-cursor)*(v.logBytes/(v.folded-v.floor)) <= v.recordBytes+pageBytes
}

// A snapshot holds nothing open on the server, so any replica can continue it, however much later.
// Its pages are therefore read at different moments, and it goes through three phases to end up
// exact all the same:
//
//  1. Every record, in order, each as it is when its page is read.
//  2. The device's conflicts, up to the position at which phase 1 began.
//  3. Every record that the log has touched since then, again, and the conflicts that came of it,
//     until one page reaches the head.
//
// A record's last copy is thus never older than its last change before that head, and no page was
// read after it.
type resume struct {
	phase     uint64
	exact     uint64   // the pages so far hold every change through this position
	after     recordID // the last record of what a page ended within: phase 1, a stretch, an edit's conflicts
	until     uint64   // the end of the stretch of the log that phase 3 is part way through, or 0
	conflicts uint64   // conflicts through this position have been sent
}

const (
	phaseRecords = iota + 1
	phaseConflicts
	phaseChanged
)

func (s *resume) String() string {
	b := wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, s.phase), s.exact), s.conflicts)
	return wire.Freeze(wire.AppendString(wire.AppendUint(wire.AppendUint(b, s.until), s.after.table), s.after.id))
}

func parseResume(token string) (s resume, ok bool) {
	r := wire.NewReader(token)
	s.phase, s.exact, s.conflicts, s.until = r.Uint(), r.Uint(), r.Uint(), r.Uint()
	s.after = recordID{schema.Slot(r.Uint32()), r.Text()}
	return s, r.Done() == nil && phaseRecords <= s.phase && s.phase <= phaseChanged
}

// A pager fills one page of a snapshot.
type pager struct {
	*View
	resume
	pull   *Pull
	page   wire.Snapshot
	room   int // bytes
	record lens.Record
}

func (v *View) snapshotPage(pull *Pull) *wire.Snapshot {
	p := &pager{View: v, pull: pull, room: pageBytes, page: wire.Snapshot{Space: v.name, Total: v.records}}
	var ok bool
	if p.resume, ok = parseResume(pull.Resume); !ok || p.exact < v.floor || max(p.exact, p.until) > v.head {
		p.resume, p.page.First = resume{phase: phaseRecords, exact: v.head, conflicts: pull.Cursor}, true
	}
	if p.phase == phaseRecords && p.addRecords() {
		p.phase, p.after = phaseConflicts, recordID{}
	}
	if p.phase == phaseConflicts && p.addConflicts() {
		p.phase = phaseChanged
	}
	if p.phase == phaseChanged && p.addChanged() {
		p.finish()
	} else {
		p.page.Resume = p.resume.String()
	}
	return &p.page
}

// Each phase reports whether it has finished.

func (p *pager) addRecords() bool {
	for found := range p.walk(p.after) {
		if p.room <= 0 {
			return false
		}
		p.add(found)
		p.after = found.recordID
	}
	return true
}

func (p *pager) add(found unmerged) {
	record := p.keyed(found, &p.record)
	p.page.Records = append(p.page.Records, *record)
	p.room -= len(record.ID) + len(record.Body)
}

func (p *pager) addConflicts() bool {
	if !p.authorHasWritten() {
		p.conflicts = p.exact
	}
	if p.conflicts >= p.exact {
		return true
	}
	sent := place{p.conflicts + 1, p.after}
	for c := range p.conflictsAfter(sent) {
		if c.Won.Position > p.exact {
			break
		}
		if p.room <= 0 && placeOf(&c) != sent {
			p.conflicts, p.after = sent.position-1, sent.recordID
			return false
		}
		sent, p.room = placeOf(&c), p.room-conflictScanBytes
		if c.Won.Author == p.pull.Author || c.Lost.Author == p.pull.Author {
			p.page.Conflicts = append(p.page.Conflicts, c)
			p.room -= len(c.ID) + len(c.Won.Value) + len(c.Lost.Value)
		}
	}
	p.conflicts, p.after = p.exact, recordID{}
	return true
}

func (p *pager) authorHasWritten() bool {
	for range p.writers(p.pull.Author) {
		return true
	}
	return false
}

func (p *pager) addChanged() bool {
	for p.addConflicts() && p.reader.err == nil {
		if p.exact == p.head {
			return true
		}
		if p.room <= 0 {
			break
		}
		// An edit is much smaller than the record that it makes this page repeat.
		changed := p.touched(p.exact, pageBytes/8)
		if p.until <= p.exact || p.until > changed.through {
			p.until, p.after = changed.through, recordID{}
		}
		for id := range changed.records {
			if id.compare(p.after) <= 0 {
				continue
			}
			if p.room <= 0 {
				return false
			}
			stored, _ := p.reader.get(p.key(kindRecord).record(id))
			p.add(unmerged{id, stored, p.touchedByTail().of(id)})
			p.after = id
		}
		p.exact, p.until, p.after = p.until, 0, recordID{}
	}
	return false
}

func (p *pager) finish() {
	p.page.Cursor = p.head
	for w, progress := range p.writers(p.pull.Author) {
		if w.Subject == p.pull.Subject && w.Launch != 0 && progress.through > p.pull.Cursor {
			p.page.Marks = append(p.page.Marks, wire.Mark{Launch: w.Launch, Next: progress.decided + 1})
		}
	}
}
