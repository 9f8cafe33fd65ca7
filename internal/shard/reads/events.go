package reads

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Events is [Changes] for many spaces of a shard, as far as one page goes. Each line of its bytes is a [model.FeedEvent].
var Events = query.Read[FeedQuestion, Fed]{Name: "events", AtLeader: true, Run: func(r *space.Reader, q FeedQuestion) (a Fed, _ error) {
	if a.Problem = q.problem(r); a.Problem != nil {
		return a, nil
	}
	s := &scene{Question: q.Question, t: r.Translator(), reader: r}
	page := eventPage{scene: s, room: s.budget(), late: s.timer(changesShare), dependencies: s.t.Dependencies(q.Version), heads: q.Heads}
	for i, place := range q.Places {
		if i > 0 && (page.room.spent() || page.late()) {
			break
		}
		s.Space, s.View = place.Space, r.Space(place.Space)
		written := len(s.lines)
		if to := page.advance(place); s.stopped == nil {
			place.Position, place.Time, place.Epoch, place.Revision = to.Position, to.Time, to.Epoch, to.Catalog
			place.Checked, place.AtHead = true, q.Heads || to.Position == s.Head()
		} else if s.lines, a.Long = s.lines[:written], i == 0 && s.stopped == errLong; i > 0 || a.Long {
			break // it may fit in a page of its own
		} else if s.stopped.Code == model.RateLimited.Code {
			return a, errors.New(s.stopped.Detail) // a delay, and no fault of the space
		} else {
			place.Problem, s.stopped = s.stopped, nil
			s.writeChange(model.FeedEvent[any]{Type: model.EventProblem, Space: s.Space, Data: place.Problem})
		}
		a.Places = append(a.Places, place)
		page.room.take(len(place.Space))
	}
	a.Bytes = s.lines
	return a, s.err
}}

// An eventPage is one answer of [Events], as it is made.
type eventPage struct {
	*scene
	room         pageRoom
	late         func() bool
	dependencies *lens.Dependencies
	heads        bool
	edit         model.FeedEvent[quickChange] // the one being written
}

// A quickChange is a change for the quicker encoder, which leaves out an unset time only if that is a pointer.
type quickChange struct {
	model.Change
	DeviceTime *time.Time `json:"deviceTime,omitempty"`
}

// advance writes the next events of the scene's space, and returns the cursor after them.
func (p *eventPage) advance(place Place) model.Cursor {
	from := model.Cursor{Position: place.Position, Epoch: place.Epoch, Time: place.Time, Catalog: place.Revision}
	if from.Epoch == 0 { // the reader has no cursor
		from.Epoch = p.Epoch
	}
	switch {
	case p.heads && place.Checked:
		return from
	case p.heads:
		return p.moveTo(*p.cursor(p.Head()))
	case p.Quarantined():
		p.stopped = model.Quarantined.With("%v", space.ErrQuarantined)
		return from
	case from.Epoch != p.Epoch || from.Position > p.Head() || replaced(p.View, from.Position, from.Time):
		return p.gap(from, p.lastShared(from), model.Restored, "the cluster has been put back to an older copy of its data, and may have lost edits")
	// A cursor at the floor cannot be checked against its change.
	case from.Position < p.Floor() || from.Position == p.Floor() && from.Time != 0 && !place.Checked:
		return p.gap(from, p.Floor(), model.Trimmed, "the log no longer reaches back to the cursor")
	}
	p.After = from.Position
	if p.isOutdated(cmp.Or(from.Catalog, p.RevisionAt(lens.Cursor{Epoch: from.Epoch, Position: from.Position}, p.Epoch))) {
		from = p.outdate(from)
	}
	through := p.eachChange(&p.room, p.late, p.dependencies, func(change *model.Change) int {
		from = change.Cursor
		id := p.eventID(model.EventEdit, model.Cursor{Position: from.Position, Time: from.Time}.String())
		p.edit = model.FeedEvent[quickChange]{
			Type: model.EventEdit, ID: id, Timestamp: change.Time, Space: p.Space, Cursor: from.String(), Data: quickChange{Change: *change},
		}
		if !change.DeviceTime.IsZero() {
			p.edit.Data.DeviceTime = &change.DeviceTime
		}
		if len(p.lines) > cap(p.lines)*7/8 { // append would grow a large page by only a quarter
			p.lines = slices.Grow(p.lines, 2*len(p.lines))
		}
		return p.write(&p.edit)
	})
	if through <= from.Position {
		return from
	}
	return p.moveTo(*p.cursor(through))
}

// outdate tells the reader that its whole copy was made through other lenses, and returns its cursor with the present ones.
// That is an event of its own: the space may have no further edit, and a receiver ignores an edit whose id it has had.
func (p *eventPage) outdate(cursor model.Cursor) model.Cursor {
	change := p.allStale(cursor)
	id := p.eventID(model.EventEdit, model.Cursor{Position: cursor.Position, Time: cursor.Time, Catalog: change.Revision}.String())
	p.room.take(p.writeChange(model.FeedEvent[any]{
		Type: model.EventEdit, ID: id, Timestamp: change.Time, Space: p.Space, Cursor: change.Cursor.String(), Data: change,
	}))
	return change.Cursor
}

func (p *eventPage) moveTo(to model.Cursor) model.Cursor {
	p.room.take(p.writeChange(model.FeedEvent[any]{Type: model.EventCursor, Space: p.Space, Cursor: to.String()}))
	return to
}

// gap tells the reader that the space goes on from another position than its cursor's.
func (p *eventPage) gap(from model.Cursor, position uint64, kind model.Kind, why string) model.Cursor {
	to := *p.cursor(position)
	p.room.take(p.writeChange(model.FeedEvent[any]{
		Type: model.EventGap, ID: p.eventID(model.EventGap, from.String()+" "+to.Place().String()), Timestamp: time.Now().UTC(), Space: p.Space, Cursor: to.String(),
		Data: kind.With("%s: read the records of %s again; its feed was at position %d, and goes on after %d", why, p.Space, from.Position, position),
	}))
	return to
}

// lastShared returns a position through which the log is surely the one that a reader with a cursor of another history was sent,
// or else the floor. A position that is too low only repeats edits, under the ids that they had.
func (p *eventPage) lastShared(cursor model.Cursor) uint64 {
	if cursor.Time != 0 && p.TimeAt(cursor.Position) == cursor.Time {
		return cursor.Position
	}
	shared, lineage := p.Floor(), p.reader.Epochs()
	if cursor.Epoch == p.Epoch { // old copies of disks leave no sign of where the histories part
		return shared
	}
	lineage = lineage[:slices.Index(lineage, cursor.Epoch)+1]
	for change := range p.Log(shared) {
		if !slices.Contains(lineage, change.Epoch) || change.Last() >= cursor.Position || change.Time > cursor.Time {
			break
		}
		shared = change.Last()
	}
	return shared
}

// eventID has no dot, which separates the parts of what a webhook's signature covers.
func (p *eventPage) eventID(kind, where string) string {
	hash := sha256.Sum256([]byte(p.Space + " " + where))
	return kind + "_" + hex.EncodeToString(hash[:16])
}
