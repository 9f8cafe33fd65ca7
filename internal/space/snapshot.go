package space

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/lens"
	"github.com/shapeshift-sync/shapeshift/schema"
	"github.com/shapeshift-sync/shapeshift/wire"
)

const (
	// conflictScanBytes is what looking at a conflict counts toward a page, so that a page is bounded
	// in work even when few conflicts are the device's.
	conflictScanBytes = 16

	// A record of more than wholeRecordPieces times recordPieceBytes would not fit in a message, and
	// goes in pieces. A smaller one goes whole, since that ends however often it changes.
	recordPieceBytes  = 8 << 20
	wholeRecordPieces = 7
	// cellBytes is about what a cell takes besides its author and its value.
	cellBytes = 16
)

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
// read after it. That holds for a record in pieces too: if it changes between them, it is sent again.
type resume struct {
	phase     uint64
	exact     uint64   // the pages so far hold every change through this position
	after     recordID // the last record of what a page ended within: phase 1, a stretch, an edit's conflicts
	until     uint64   // the end of the stretch of the log that phase 3 is part way through, or 0
	conflicts uint64   // conflicts through this position have been sent
	opening   uint64   // of a lone replica's store, which may be an older copy when it is next opened
	split     place    // a record whose cells after this position are yet to be sent, or zero
}

const (
	phaseRecords = iota + 1
	phaseConflicts
	phaseChanged
)

// numbers lists what a token holds, before its two records.
func (s *resume) numbers() []*uint64 {
	return []*uint64{&s.phase, &s.exact, &s.conflicts, &s.until, &s.opening, &s.split.position}
}

func (s *resume) String() string {
	var b []byte
	for _, n := range s.numbers() {
		b = wire.AppendUint(b, *n)
	}
	for _, id := range []recordID{s.after, s.split.recordID} {
		b = wire.AppendString(wire.AppendUint(b, id.table), id.id)
	}
	return wire.Freeze(b)
}

func parseResume(token string) (s resume, ok bool) {
	r := wire.NewReader(token)
	for _, n := range s.numbers() {
		*n = r.Uint()
	}
	for _, id := range []*recordID{&s.after, &s.split.recordID} {
		*id = recordID{schema.Slot(r.Uint32()), r.Text()}
	}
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
	if p.split.position > 0 {
		p.addPiece(p.find(p.split.recordID))
	}
	if p.phase == phaseRecords && p.addRecords() {
		p.phase, p.after = phaseConflicts, recordID{}
	}
	if p.phase == phaseConflicts && p.addConflicts() {
		p.phase = phaseChanged
	}
	if p.phase == phaseChanged && p.addChanged() && p.split.position == 0 {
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
	if p.pull.Pieces && len(record.Body) > wholeRecordPieces*p.reader.machine.store.config.pieceBytes {
		p.addPiece(found)
		return
	}
	p.page.Records = append(p.page.Records, *record)
	p.room -= len(record.ID) + len(record.Body)
}

// addPiece adds the next cells of a record. It takes all the room, so one record is split at a time.
func (p *pager) addPiece(found unmerged) {
	piece := &p.record
	p.merge(found.stored, found.touches, piece, nil)
	if p.split.position > 0 {
		piece.Born = 0 // see [wire.KeyedRecord.Continues]
		piece.Cells = slices.DeleteFunc(piece.Cells, func(c lens.Cell) bool { return c.Position <= p.split.position })
	}
	p.split, p.room = place{}, 0
	room := p.reader.machine.store.config.pieceBytes
	for i, cell := range piece.Cells {
		if room <= 0 && cell.Position != piece.Cells[i-1].Position {
			p.split, piece.Cells = place{piece.Cells[i-1].Position, found.recordID}, piece.Cells[:i]
			break
		}
		room -= cellBytes + len(cell.Author) + len(cell.Value)
	}
	body := wire.Freeze(wire.AppendRecord(nil, piece))
	p.page.Records = append(p.page.Records, wire.KeyedRecord{Table: found.table, ID: found.id, Body: body})
}

func (p *pager) find(id recordID) unmerged {
	stored, _ := p.reader.get(p.key(kindRecord).record(id))
	return unmerged{id, stored, p.touchedByTail().of(id)}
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
			p.add(p.find(id))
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
