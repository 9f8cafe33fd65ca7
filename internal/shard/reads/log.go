package reads

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A place is one position of a log.
type place struct {
	change *wire.Change
	index  int
	body   string
}

// places ranges over the log after a position, or over what is left of it.
func (s *scene) places(after uint64) iter.Seq[place] { return s.placesIn(s.Log(after), after) }

func (s *scene) placesIn(changes iter.Seq[*wire.Change], after uint64) iter.Seq[place] {
	return func(yield func(place) bool) {
		for change := range changes {
			if s.use(0); s.stopped != nil {
				return
			}
			for i, body := range change.Edits.All {
				if p := (place{change, i, body}); p.position() > after && !yield(p) {
					return
				}
			}
		}
	}
}

func (p place) position() uint64 { return p.change.Position + uint64(p.index) }

// made returns what applying the edit needs to know of it.
func (p place) made() *lens.Origin {
	var edit wire.Edit
	edit.DecodeHead(p.body)
	return p.change.Origin(p.index, &edit)
}

// decode fills edit, and returns it. It has no ops if it was rejected, or if all were dropped.
func (p place) decode(edit *wire.Edit) *wire.Edit {
	if wire.Rejected(p.body) {
		edit.Seen, edit.Time, edit.Ops = 0, 0, edit.Ops[:0]
	} else if err := edit.Decode(p.body); err != nil {
		// The shard decoded these same bytes to apply them, and the store has checksummed them since.
		panic(fmt.Sprintf("applied edit %d of %s: %v", p.position(), p.change.Space, err))
	}
	return edit
}

func (p place) origin() model.Origin {
	c := p.change
	var edit wire.Edit
	edit.DecodeHead(p.body)
	origin := model.Origin{
		Position: p.position(), Time: timeOf(c.Time), Revision: c.Revision, Version: c.Version,
		Subject: c.Subject, Author: c.Author, Launch: c.Launch, Seq: c.Seq + uint64(p.index),
		DeviceTime: (&lens.Stamp{Time: edit.Time}).When(),
	}
	switch {
	case c.Via == "":
	case !c.IsMove():
		origin.Via, origin.Seq = c.Via, lens.Untag(c.Launch, origin.Seq)
	case c.Edits.Count > 1:
		origin.Seq, origin.MovedFrom = 0, c.Via
	default:
		origin.MovedTo = c.Via
	}
	return origin
}

func timeOf(unixMilli uint64) time.Time { return time.UnixMilli(int64(unixMilli)).UTC() }

// Log reads the log after After as it was written. Where that is trimmed it starts at the floor.
var Log = define("log", func(s *scene) (model.Log, *model.Problem) {
	page := model.Log{Edits: []model.Logged{}, Head: s.Head(), Floor: s.Floor()}
	room := s.budget()
	var edit wire.Edit
	for p := range s.places(s.After) {
		if room.spent() {
			page.Next = s.cursor(p.position() - 1)
			break
		}
		logged := Logged(s.t, p.change, p.index, p.decode(&edit))
		for i := 0; s.Bases && i < len(edit.Ops); i++ {
			logged.Ops[i].Base = s.t.Bases(p.change.Version, &edit.Ops[i])
			room.take(weigh(logged.Ops[i].Base))
		}
		room.take(weighOps(logged.Ops))
		if wire.Rejected(p.body) {
			logged.Status = model.Rejected
			if kept := s.KeptAt(p.position()); kept != nil {
				logged.Rejection = new(s.describeKept(kept, &room))
			}
		}
		page.Edits = append(page.Edits, logged)
	}
	return page, nil
})

// Logged describes the edit with this index in a change, as an applied one.
func Logged(t *lens.Translator, change *wire.Change, index int, edit *wire.Edit) model.Logged {
	origin := place{change: change, index: index}.origin()
	origin.DeviceTime = (&lens.Stamp{Time: edit.Time}).When()
	logged := model.Logged{Origin: origin, Status: model.Applied, Seen: edit.Seen, Ops: []lens.NamedOp{}}
	for i := range edit.Ops {
		logged.Ops = append(logged.Ops, t.Describe(logged.Version, &edit.Ops[i]))
	}
	return logged
}

// Conflicts reads the conflicts that edits after After won.
var Conflicts = define("conflicts", func(s *scene) (page model.Conflicts, _ *model.Problem) {
	var through uint64
	page.Conflicts, through = s.conflicts(s.After, s.Head(), func(recordKey) bool { return true })
	if through < s.Head() {
		page.Next = s.cursor(through)
	}
	return page, nil
})

// conflicts returns a page of those about wanted records that edits after one position, and up to another,
// won. The page has all of them through the position returned, and so never ends within an edit.
func (s *scene) conflicts(after, end uint64, wanted func(recordKey) bool) (page []lens.NamedConflict, through uint64) {
	page, room := []lens.NamedConflict{}, s.budget()
	about := func(table schema.Slot, id string) bool { return wanted(recordKey{table, id}) }
	records := map[recordKey]*lens.Record{} // to load one replays its part of the tail, which may be long
	returns := map[recordKey]uint64{}
	type listing struct {
		index int
		lens.Conflict
	}
	reader, chained, listed := s.t.NewConflictReader(), 0, map[lens.Clash]*listing{}
	for c := range s.ConflictsAbout(after, about) {
		switch {
		case c.Position() > end:
			return page, end
		case (room.spent() || s.worked+chained > pageWork) && through > 0 && c.Position() > through:
			return page, through
		}
		if c.Kind == lens.Chained {
			weight := (&lens.Record{Cells: append(slices.Clip(c.Before), c.Won)}).Weight()
			if s.use(weight); s.stopped != nil {
				return page, through
			}
			chained += weight
		}
		losses := reader.Losses(c)
		if through = c.Position(); s.cameBackWith(&c, returns) {
			continue
		}
		for _, loss := range losses {
			for c := range s.t.Expand(loss, s) {
				if named, shown := s.translateConflict(c, records); shown {
					room.take(weigh(named.Lost.Set) + weigh(named.Won.Set) + len(c.Lost.Value) + len(c.Won.Value) + 2*weighOps(named.Work))
					named = s.t.ComposeConflict(named, s.Version, s)
					if earlier := listed[c.Clash()]; earlier != nil && c.Repeats(&earlier.Conflict) {
						continue
					} else if earlier != nil && c.SaysAllOf(&earlier.Conflict) {
						page[earlier.index], earlier.Conflict = named, c // an edit has written one field twice
					} else {
						listed[c.Clash()], page = &listing{len(page), c}, append(page, named)
					}
				}
			}
		}
	}
	return page, end
}

// cameBackWith reports whether a conflict's record has left and come back since. It has brought a copy of the conflict.
// returns remembers the position at which each record last left, or 0 if it has not both left and come back.
func (s *scene) cameBackWith(c *lens.Conflict, returns map[recordKey]uint64) bool {
	key := recordKey{c.Table, c.ID}
	left, known := returns[key]
	if !known {
		if left = s.Departure(wire.Key{Table: c.Table, ID: c.ID}).Left; left > 0 && s.View.Record(c.Table, c.ID) == nil {
			left = 0
		}
		returns[key] = left
	}
	return left > c.Position()
}

// translateConflict leaves the sides of a conflict as they were written, once its edit has cost too much.
func (s *scene) translateConflict(c lens.Conflict, records map[recordKey]*lens.Record) (lens.NamedConflict, bool) {
	if s.work((&lens.Record{Cells: c.Before}).Weight()); !s.omitting() {
		key := recordKey{c.Table, c.ID}
		if record, loaded := records[key]; loaded {
			s.work(record.Weight())
		} else {
			records[key] = s.t.Summarized(s.Record(c.Table, c.ID))
		}
		return s.t.TranslateConflict(records[key], c, s.Version)
	}
	named, shown := s.t.TranslateConflict(nil, c, s.Version)
	clear(named.Lost.Set)
	clear(named.Won.Set)
	return named, shown
}
