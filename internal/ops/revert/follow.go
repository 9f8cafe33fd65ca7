package revert

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// To read every space is not to read every record. One that moves meanwhile may be absent from each space when its turn comes. And one
// that has left the job's spaces, however long ago, can still be spoiled by an edit that follows it. So each pass ends by following
// such records to wherever they are, and planning them there.

// maxHops is how many times in a row a record may have moved on before the revert gives up.
const maxHops = 256

// A trail names a record by a space that it has been in, and its key there.
type trail struct{ space, key string }

// leftAfter returns the position after which the departures from a space may matter.
func (s *spaceRun) leftAfter() *uint64 {
	if len(s.Spaces) > 0 {
		return new(uint64)
	}
	return &s.began
}

// noteDepartures has the run follow those records that its passes may miss.
func (s *spaceRun) noteDepartures(departed []model.Departure) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range departed {
		if d.Position > s.began || !s.covers(d.To) {
			s.trails[trail{d.To, d.Key}] = true
		}
	}
}

// followTrails plans each such record where it now is. The trails then lead straight there.
func (r *run) followTrails(ctx context.Context) error {
	for _, s := range r.visited {
		s.left = nil
	}
	due, found := r.trails, map[trail]bool{}
	for hops := 0; len(due) > 0; hops++ {
		if hops == maxHops {
			return fmt.Errorf("%d records keep moving between spaces, so the revert cannot read them: run it again", len(due))
		}
		bySpace, onward := map[string][]string{}, map[trail]bool{}
		for t := range due {
			if !found[t] {
				bySpace[t.space], found[t] = append(bySpace[t.space], t.key), true
			}
		}
		for _, name := range slices.Sorted(maps.Keys(bySpace)) {
			departed, err := r.visit(name).planOnly(ctx, bySpace[name])
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			for _, d := range departed {
				delete(found, trail{name, d.Key})
				onward[trail{d.To, d.Key}] = true
			}
		}
		due = onward
	}
	r.trails = found
	return nil
}

// visit returns what the run knows of the records that it has followed to a space.
func (r *run) visit(name string) *spaceRun {
	if r.visited[name] == nil {
		r.visited[name] = &spaceRun{run: r, name: name, sending: r.sendingTo(name)}
	}
	return r.visited[name]
}

// planOnly deals with some records of the space, and returns those that have left it.
func (s *spaceRun) planOnly(ctx context.Context, keys []string) (departed []model.Departure, _ error) {
	for request := s.Revert; len(keys) > 0; {
		count := min(len(keys), model.MaxOnly)
		request.Only = keys[:count]
		page, err := s.Client.PlanRevert(ctx, s.name, request)
		if err != nil {
			return nil, err
		} else if !s.covers(s.name) {
			s.leaveElsewhere(page.Records)
		} else if err := s.carryOut(ctx, &page); err != nil {
			return nil, err
		}
		departed, keys = append(departed, page.Departed...), keys[count-len(page.Unplanned):]
	}
	return departed, nil
}

// leaveElsewhere lists those of some records, in a space that the job does not cover, in which the subject's work may show.
func (s *spaceRun) leaveElsewhere(records []model.Reversal) {
	for _, record := range records {
		if len(record.Edits) > 0 || slices.ContainsFunc(record.Left, func(left model.LeftAlone) bool { return !left.Harmless }) {
			s.leave(record, model.LeftAlone{Why: model.LeftElsewhere, Detail: s.name})
		}
	}
}

// leftAlone returns what the last pass has left, by space. It leaves out what a trail has only found again.
func (r *run) leftAlone() map[string][]model.Reversal {
	type finding struct{ space, collection, id, field, why string }
	findingOf := func(space string, record model.Reversal, left model.LeftAlone) finding {
		if left.Why == model.LeftElsewhere { // the space that it has left lists it too
			space = left.Detail
		}
		return finding{space, record.Collection, record.ID, left.Field, left.Why}
	}
	all, isListed := map[string][]model.Reversal{}, map[finding]bool{}
	for name, s := range r.spaces {
		all[name] = s.left
		for _, record := range s.left {
			for _, left := range record.Left {
				isListed[findingOf(name, record, left)] = true
			}
		}
	}
	for name, s := range r.visited {
		for _, record := range s.left {
			record.Left = slices.DeleteFunc(record.Left, func(left model.LeftAlone) bool { return isListed[findingOf(name, record, left)] })
			if len(record.Left) > 0 {
				all[name] = append(all[name], record)
			}
		}
	}
	return all
}
