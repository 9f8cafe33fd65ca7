package space

import (
	"github.com/shapeshift-sync/shapeshift/lens"
	"github.com/shapeshift-sync/shapeshift/schema"
	"github.com/shapeshift-sync/shapeshift/wire"
)

// conflictScanBytes is what looking at a conflict counts toward a page, so that a page is bounded in
// work even when few conflicts are the device's.
const conflictScanBytes = 16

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
	opening   uint64   // of a lone replica's store, which may be an older copy when it is next opened
}

const (
	phaseRecords = iota + 1
	phaseConflicts
	phaseChanged
)

func (s *resume) String() string {
	b := wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, s.phase), s.exact), s.conflicts)
	b = wire.AppendUint(b, s.opening)
	return wire.Freeze(wire.AppendString(wire.AppendUint(wire.AppendUint(b, s.until), s.after.table), s.after.id))
}

func parseResume(token string) (s resume, ok bool) {
	r := wire.NewReader(token)
	s.phase, s.exact, s.conflicts, s.opening, s.until = r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()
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
	fresh := resume{phase: phaseRecords, exact: v.head, conflicts: pull.Cursor}
	if pull.Lone {
		fresh.opening = v.reader.machine.store.opening
	}
	var ok bool
	p.resume, ok = parseResume(pull.Resume)
	if !ok || p.opening != fresh.opening || p.exact < v.floor || max(p.exact, p.until) > v.head {
		p.resume, p.page.First = fresh, true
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
	if p.page.Cursor = p.head; p.pull.Lone {
		p.page.Time = p.timeAt(p.head)
	}
	for w, progress := range p.writers(p.pull.Author) {
		if w.Subject == p.pull.Subject && w.Launch != 0 && progress.through > p.pull.Cursor {
			p.page.Marks = append(p.page.Marks, wire.Mark{Launch: w.Launch, Next: progress.decided + 1})
		}
	}
}
