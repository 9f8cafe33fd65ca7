package space

import (
	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Marks never expire, and one large edit that is retried leaves thousands. So if a move has no room for its records'
// marks, the carrier first copies them to the new space, a page at a time. They cannot change, since the records are frozen.
// If the move is then refused they do no harm: each says only that a write of one edit has been applied.
//
// A few must go with the records all the same: those that are about no one edit, and those of an HTTP writer's edit whose
// position the arrival will renumber.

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
			if !wanted(k) {
				continue
			} else if marks, room = append(marks, k), room-movedMarkBytes-len(k.record.ID); room < 0 {
				return nil, false
			}
		}
	}
	return marks, true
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
