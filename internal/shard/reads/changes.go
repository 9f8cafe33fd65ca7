package reads

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Stretch is the applied edits of a log up to a position.
type Stretch struct {
	Cursors []model.Cursor // of the answer's lines, each a model.Change
	Through uint64
}

// Changes reads the applied edits after After, as the reader's version sees them.
var Changes = define("changes", func(s *scene) (Stretch, *model.Problem) {
	stretch := Stretch{Through: s.After}
	// A cursor at the floor cannot be checked against its change.
	if s.After < s.Floor() || s.After == s.Floor() && s.AfterTime != 0 {
		problem := model.Trimmed.With("the log of %s is trimmed through position %d: "+
			"read the records again, and follow from the cursor of the first page", s.Space, s.Floor())
		problem.Oldest = s.cursor(s.Floor())
		return stretch, problem
	}
	began := time.Now()
	edits, records := s.pastsFor(s.nextEdits())
	if s.stopped == errReplaying { // a stream asks again by itself
		s.stopped = nil
		return stretch, nil
	}
	late := s.timer(changesShare, time.Since(began))
	room, dependencies := s.budget(), s.t.Dependencies(s.Version)
	for _, edit := range edits {
		if room.spent() || room.took && late() {
			break // a small edit can be a large change
		}
		stretch.Through = edit.position()
		if wire.Rejected(edit.body) || edit.changesNothing() {
			continue
		}
		cursor := model.Cursor{Position: edit.position(), Epoch: s.Epoch, Time: edit.change.Time, Reused: min(s.Reused(), edit.position())}
		change, stale := model.Change{Cursor: cursor, Origin: edit.origin(), Ops: []model.Translated{}}, s.newStaleness(dependencies)
		for i := range edit.ops {
			op := &edit.ops[i]
			switch {
			case op.Kind == lens.Erase && wire.SparedBy(op).InUse(): // a follower dropped that record when it gave up its id
			case op.Kind == lens.Erase && op.ID != "":
				// The edits that made the record are gone from the log, so nothing says what it was, or where it showed.
				gone := lens.Op{Kind: lens.Purge, Table: op.Table, ID: op.ID}
				seen := translation{changes: s.omit(&gone), exact: true}
				change.Ops, change.Erased = append(change.Ops, seen.ops()...), true
				stale.note(&gone, i, edit.position(), seen)
			case edit.change.IsPurge(): // its records were deleted long ago
				stale.note(op, i, edit.position(), translation{exact: true})
			default:
				seen := s.translate(records[keyOf(op)], op, i, edit.place)
				change.Ops = append(change.Ops, seen.ops()...)
				stale.note(op, i, edit.position(), seen)
			}
		}
		if change.Stale = stale.places(); edit.change.IsPurge() && len(change.Ops)+len(change.Stale) == 0 {
			continue
		}
		room.take(s.writeChange(&change))
		stretch.Cursors = append(stretch.Cursors, cursor)
	}
	if stretch.Through == s.Head() && !s.Following {
		s.noteMove()
	}
	return stretch, nil
})

type decoded struct {
	place
	ops []lens.Op
}

// changesNothing reports whether the edit only holds a place for a move, or has been forwarded whole.
func (e *decoded) changesNothing() bool {
	if len(e.ops) == 0 {
		return e.change.IsMove()
	}
	return e.ops[len(e.ops)-1].Kind == lens.Forward
}

// nextEdits returns a page of the log after After.
func (s *scene) nextEdits() (edits []decoded) {
	room := s.budget()
	for at := range s.places(s.After) {
		if room.spent() {
			break
		}
		room.take(len(at.body))
		edits = append(edits, decoded{at, at.decode(new(wire.Edit)).Ops})
	}
	return edits
}

// pastsFor returns the records that the edits touch, as they were before them. It replays only
// those that need it. It leaves the later
// edits for another page once the records are large, and leaves out the last records of a very costly edit.
func (s *scene) pastsFor(edits []decoded) ([]decoded, map[recordKey]*past) {
	records, replayed := map[recordKey]*past{}, map[recordKey]*past{}
	for n, edit := range edits {
		if s.worked > pageWork {
			edits = edits[:n]
			break
		}
		for i := range edit.ops {
			op := &edit.ops[i]
			p, again := records[keyOf(op)]
			if !again && s.omitting() {
				continue
			} else if !again {
				if p = s.pastOf(s.Record(op.Table, op.ID).Clone()); s.leftAfter(op, p.now, edit.position()) {
					p = &past{now: new(lens.Record), left: true}
					replayed[keyOf(op)] = p
				}
				p.rewind(s.After)
				records[keyOf(op)] = p
			}
			if p.lastWrite == edit.position() {
				p.lastOps++
			}
			overwritten := again || p.lastWrite > edit.position()
			p.needed = p.needed || s.needsPast(op)
			if p.then.Born != 0 && (s.t.Computes(s.Version, op.Table) || overwritten && (p.needed || p.lostLink(s.t))) {
				replayed[keyOf(op)] = p
			}
		}
	}
	s.replay(replayed, s.After)
	return edits, records
}

// leftAfter reports whether an op's record, which is now as given, has moved away since a position.
func (s *scene) leftAfter(op *lens.Op, now *lens.Record, position uint64) bool {
	return (now.Born == 0 || bornAt(now) > position) && s.Departure(wire.Key{Table: op.Table, ID: op.ID}).Left >= position
}

// lostLink reports whether the record has been given another parent since then.
func (p *past) lostLink(t *lens.Translator) bool {
	for _, c := range p.now.Cells {
		if t.IsLink(c.Slot) && p.then.Text(c.Slot) == "" {
			return true
		}
	}
	return false
}
