package reads

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/notice"
	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Conflicts reads the open conflicts that entries after After have opened or brought, and the notices that they have for Writer.
var Conflicts = define("conflicts", func(s *scene) (page model.Conflicts, _ *model.Problem) {
	openings := s.Openings(s.After)
	for key, seats := range seat.All(s.View) {
		if owner, _ := seats.Owner(); owner.Stay > s.After && owner.IsHere() {
			openings = append(openings, space.Opening{Record: key, Position: owner.Stay})
		}
	}
	through := s.Head()
	if some, last := notice.Between(s.View, s.Writer, s.After, through); s.Writer != "" && len(some) >= notice.Enough {
		through = last
	}
	if page.Conflicts, through = s.conflicts(openings, through); through < s.Head() {
		page.Next = s.cursor(through)
	}
	if s.Writer != "" {
		page.Conflicts = append(page.Conflicts, s.notices(through)...)
	}
	return page, nil
})

// notices returns the writer's last notice of each conflict that it lost, up to a position. It leaves out those that are open here again.
func (s *scene) notices(through uint64) (page []model.Conflict) {
	effects, _ := notice.Between(s.View, s.Writer, s.After, through)
	for _, effect := range effects {
		key, c := effect.Record.Key, &effect.Notices[0]
		if at := seat.Read(s.View, key).Of(effect.Record.Home); c.Lost.Author != s.Writer || at.Erased || at.IsHere() && !c.Settled {
			continue
		}
		if named, shown := s.t.TranslateConflict(key, nil, c, s.Version, nil); shown {
			name := program.ConflictKey(key, c.ID(), c.Digest)
			page = slices.DeleteFunc(page, func(earlier model.Conflict) bool { return earlier.Key == name })
			page = append(page, model.Conflict{Key: name, NamedConflict: named, Settled: c.Settled, Moved: !c.Settled})
		}
	}
	return page
}

// listedAt returns the position by which a conflict is listed: that at which it was opened, or that of its record's arrival if that is later.
func listedAt(c *lens.Conflict, record *lens.Record) uint64 {
	return max(c.Since(), record.Arrived)
}

// A conflicted record has its open conflicts by the positions at which they are listed.
type conflicted struct {
	*lens.Record
	listed map[uint64][]lens.Conflict
}

func (s *scene) conflicted(key lens.Key) conflicted {
	found := conflicted{Record: s.withoutErased(s.WithConflicts(key)).Clone(), listed: map[uint64][]lens.Conflict{}}
	for _, c := range found.Conflicts {
		at := listedAt(&c, found.Record)
		found.listed[at] = append(found.listed[at], c)
	}
	s.use(found.Weight() + len(found.Conflicts)*conflictBytes)
	found.Conflicts = nil
	return found
}

// conflictBytes is about how much memory a decoded conflict takes.
const conflictBytes = 512

// conflicts returns a page of those that are listed at some openings, up to a position. The page has all of them through the
// position returned, and so never ends within an edit.
func (s *scene) conflicts(openings []space.Opening, end uint64) (page []model.Conflict, through uint64) {
	slices.SortFunc(openings, func(a, b space.Opening) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), a.Record.Compare(b.Record))
	})
	page, room, records := []model.Conflict{}, s.budget(), map[lens.Key]conflicted{}
	for _, at := range slices.Compact(openings) {
		if at.Position > end {
			break
		} else if (room.spent() || s.worked > pageWork) && through > 0 && at.Position > through {
			return page, through
		}
		record, isLoaded := records[at.Record]
		if through = at.Position; !isLoaded {
			record = s.conflicted(at.Record)
			records[at.Record] = record
		}
		for _, c := range record.listed[at.Position] {
			if named, shown := s.translateConflict(at.Record, record.Record, &c); shown {
				room.take(weigh(named.Lost.Set) + weigh(named.Won.Set) + weigh(named.Current) + weigh(named.Lost.Value) + weigh(named.Won.Value) + 2*weighOps(named.Work))
				page = append(page, model.Conflict{Key: program.ConflictKey(at.Record, c.ID(), c.Digest), NamedConflict: named})
			}
		}
	}
	return page, end
}

// translateConflict leaves the sides of a conflict as they were written, once its edit has cost too much.
func (s *scene) translateConflict(key lens.Key, record *lens.Record, c *lens.Conflict) (lens.NamedConflict, bool) {
	if s.work(record.Weight()); !s.omitting() {
		return s.t.TranslateConflict(key, record, c, s.Version, s)
	}
	named, shown := s.t.TranslateConflict(key, nil, c, s.Version, nil)
	clear(named.Lost.Set)
	clear(named.Won.Set)
	return named, shown
}
