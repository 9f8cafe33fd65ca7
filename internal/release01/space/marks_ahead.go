package space

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

// Marks never expire, and one large edit that is retried leaves thousands. So if a move has no room for its records'
// marks, the carrier first copies them to the new space, a page at a time. They cannot change, since the records are frozen.
// If the move is then refused they do no harm: each says only that a write of one edit has been applied.
//
// A few must go with the records all the same: those that are about no one edit, and those of an HTTP writer's edit whose
// position the arrival will renumber.

// A page has at most so many marks, of so many records.
const pageMarks, pageMarkedRecords = 2048, 256

// maxAheadBytes bounds the marks that go ahead, and so the time for which any writer can have records frozen.
const maxAheadBytes = 64 << 20

// cargoMarks returns the marks that go with some records, if those fit in so many bytes, and whether others must go ahead.
func (v *View) cargoMarks(arrivals []lens.Op, room int) (marks []mark, othersAhead, fit bool) {
	if marks, fit = v.marksWithin(arrivals, room, func(mark) bool { return true }); fit {
		return marks, false, true
	}
	stays := map[uint64]bool{0: true} // by ticket
	for _, op := range arrivals {
		for i := range op.Carried.Conflicts {
			stays[op.Carried.Conflicts[i].Position()] = true
		}
	}
	bytes := 0
	marks, fit = v.marksWithin(arrivals, room, func(k mark) bool {
		bytes += movedMarkBytes + len(k.record.ID)
		return stays[k.ticket] || bytes > maxAheadBytes // which soon ends the search
	})
	fit = fit && bytes <= maxAheadBytes
	return marks, fit, fit
}

func (v *View) marksWithin(arrivals []lens.Op, room int, wanted func(mark) bool) (marks []mark, fit bool) {
	for i := range arrivals {
		for k := range v.marks(mark{record: recordOf(&arrivals[i])}) {
			if v.reader.fail(v.reader.Use(movedMarkBytes)); !wanted(k) {
				continue
			} else if marks, room = append(marks, k), room-movedMarkBytes-len(k.record.ID); room < 0 {
				return nil, false
			}
		}
	}
	return marks, true
}

// A MarksQuestion asks for a page of the marks of some records, from one of the first record's on.
type MarksQuestion struct {
	Space        string
	Records      []wire.Key
	What, Ticket uint64
}

// A MarksPage is the answer to a [MarksQuestion].
type MarksPage struct {
	Marks        []byte
	Finished     int    // how many of the records have no more
	What, Ticket uint64 // the next mark of the record after those
}

// ReadMarks reads it.
var ReadMarks = Read[MarksQuestion, MarksPage]{Name: "marks", Run: func(r *Reader, q MarksQuestion) (page MarksPage, _ error) {
	v, from, count := r.Space(q.Space), mark{what: q.What, ticket: q.Ticket}, 0
	for _, from.record = range q.Records {
		for k := range v.marks(from) {
			if count++; count > pageMarks {
				page.What, page.Ticket = k.what, k.ticket
				return page, nil
			} else if k.ticket != 0 {
				page.Marks = k.append(page.Marks)
			}
		}
		page.Finished, from = page.Finished+1, mark{}
	}
	return page, nil
}}

// SendMarks copies to a move's new space the marks that must go ahead, if there are any. It returns [OverQuota] if the
// subject may write no more.
func (d *Delivery) SendMarks(ask func(MarksQuestion) (MarksPage, error), propose func(command []byte) (Result, error), unixMilli uint64) (Obstacle, error) {
	if !d.marksAhead {
		return NoObstacle, nil
	}
	var cargo wire.Edit
	if err := cargo.Decode(d.cargo); err != nil {
		return NoObstacle, err
	}
	var records []wire.Key
	for i := range cargo.Ops {
		records = append(records, recordOf(&cargo.Ops[i]))
	}
	for q := (MarksQuestion{Space: d.Move.From}); len(records) > 0; {
		q.Records = records[:min(len(records), pageMarkedRecords)]
		page, err := ask(q)
		var result Result
		if err == nil && len(page.Marks) > 0 {
			result, err = propose(slices.Concat(wire.AppendUint(d.Move.append([]byte{commandMarks}), unixMilli), page.Marks))
		}
		if err != nil {
			return NoObstacle, err
		} else if result.Refusal != NotRefused {
			return OverQuota, nil
		}
		records, q.What, q.Ticket = records[page.Finished:], page.What, page.Ticket
	}
	d.marksAhead = false
	return NoObstacle, nil
}

func (m *machine) takeMarksAhead(r *wire.Reader) (Result, error) {
	var mv Move
	var marks []mark
	mv.read(r)
	now := r.Uint()
	for r.More() && r.Err() == nil {
		marks = append(marks, mark{})
		marks[len(marks)-1].read(r)
	}
	if refusal := m.unavailable(mv.To); r.Done() != nil || refusal != NotRefused {
		return Result{Refusal: refusal}, r.Done()
	}
	standing, err := m.standingOf(mv.Subject, now)
	if err != nil {
		return Result{}, err
	} else if mv.Quotas.Subject != 0 && standing.written >= mv.Quotas.Subject {
		return Result{Refusal: Spent}, nil
	}
	s, err := m.state(mv.To, 0)
	if err != nil {
		return Result{}, err
	}
	s.takeMarks(marks, mv.From, &departure{to: mv.To})
	standing.written += uint64(len(marks) * movedMarkBytes)
	m.setStanding(mv.Subject, &standing)
	return Result{}, s.err
}
