package reads

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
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
	late, room := s.timer(changesShare), s.budget()
	isOutdated := s.isOutdated(s.AfterRevision)
	stretch.Through = s.eachChange(&room, late, s.t.Dependencies(s.Version), func(change *model.Change) int {
		if isOutdated {
			change.Stale, isOutdated = s.everyCollection(), false
		}
		stretch.Cursors = append(stretch.Cursors, change.Cursor)
		return s.writeChange(change)
	})
	if isOutdated && stretch.Through == s.Head() { // no edit has told the reader
		change := s.allStale(*s.cursor(stretch.Through))
		stretch.Cursors = append(stretch.Cursors, change.Cursor)
		s.writeChange(change)
	}
	if stretch.Through == s.Head() && !s.Following {
		s.noteMove()
	}
	return stretch, nil
})

// isOutdated reports whether a copy that was made at a revision of the catalog, or at 0 for none, was made through other lenses.
// An edit's cursor has the present ones, so the reader must be told before it takes that cursor for the copy's.
func (s *scene) isOutdated(revision uint64) bool {
	return revision != 0 && !ShowAlike(s.t.Catalog(), revision, s.t.Catalog().Revision())
}

// allStale returns a change that is no edit, and only names every collection as stale. Its time is later than that of its cursor's edit.
func (s *scene) allStale(at model.Cursor) *model.Change {
	at.Catalog = s.t.Catalog().Revision()
	now := max(uint64(time.Now().UnixMilli()), at.Time+1)
	origin := model.Origin{Position: at.Position, Time: timeOf(now), Revision: at.Catalog, Version: s.Version}
	return &model.Change{Cursor: at, Origin: origin, Ops: []model.Translated{}, Stale: s.everyCollection()}
}

func (s *scene) everyCollection() (places []lens.Place) {
	for _, collection := range s.t.Catalog().Version(s.Version).Collections() {
		places = append(places, lens.Place{Collection: collection})
	}
	return places
}

// eachChange passes the applied edits after After to write, which returns their sizes, until the page is full or late.
// It returns the last position that it has read.
func (s *scene) eachChange(room *pageRoom, late func() bool, dependencies *lens.Dependencies, write func(*model.Change) int) uint64 {
	through, records := s.After, s.newPasts()
	for at := range s.entries(s.After) {
		if room.spent() || room.took && late() {
			break // a small edit can be a large change
		}
		if through = at.position(); at.Code != "" {
			continue
		}
		change := records.change(at, dependencies)
		if !at.change.IsOwn() || len(change.Ops)+len(change.Stale) > 0 || change.MovedTo+change.MovedFrom != "" {
			room.take(write(change))
		}
	}
	return through
}

// change installs an entry, and returns what the reader sees of it.
func (p *pasts) change(at entry, dependencies *lens.Dependencies) *model.Change {
	change := &model.Change{
		Cursor: model.Cursor{Position: at.position(), Epoch: p.Epoch, Time: at.change.Time, Catalog: p.t.Catalog().Revision()},
		Origin: at.origin(), Ops: []model.Translated{},
	}
	stale := p.newStaleness(dependencies)
	for logged := range at.Steps() {
		step, seen := asDrop(logged), translation{exact: true}
		switch {
		case !writes(step):
			continue
		case step != logged:
			if owner, _ := seat.Read(p.View, step.Key).Owner(); owner.Home != step.Effect.Record.Home {
				continue // the id is another record's here
			}
			// The record's edits have been blanked, so nothing says what it was, or where it showed.
			seen.changes, change.Erased = p.omit(step), true
			delete(p.records, step.Key)
		case step.Effect != nil && step.Effect.Kind == lens.Drop && step.Effect.Space == "": // it was deleted long ago
			delete(p.records, step.Key)
		case isRepair(step.Effect):
			seen.exact = false
			delete(p.records, step.Key)
		default:
			seen = p.translate(step)
		}
		change.Ops = append(change.Ops, seen.ops()...)
		stale.note(step, seen)
	}
	change.Stale = stale.places()
	return change
}
