package api

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

func (s *Server) spaces(c *call) error {
	limit, err := c.number("limit", math.MaxInt)
	if err != nil {
		return err
	}
	page, err := s.spacesAfter(c.ctx, c.after(), min(cmp.Or(limit, reads.DefaultPageItems), reads.MaxPageItems))
	if err != nil {
		return err
	}
	return c.reply(page)
}

// spacesAfter lists spaces by the shard that they would have if none had been split, and then by name. So the last
// name says where to go on, whatever has been split since.
func (s *Server) spacesAfter(ctx context.Context, after string, limit int) (model.Spaces, error) {
	page, first, count := model.Spaces{Spaces: []model.Space{}}, uint32(0), s.Shards.FirstCount()
	if after != "" {
		first = routing.Of(after, count)
	}
	for ; first < uint32(count); first, after = first+1, "" {
		spaces, more, err := s.spacesFrom(ctx, first, reads.Question{AfterKey: after, Limit: limit - len(page.Spaces)})
		if err != nil {
			return page, err
		}
		if page.Spaces = append(page.Spaces, spaces...); more || len(page.Spaces) == limit {
			page.Next = &page.Spaces[len(page.Spaces)-1].Name
			break
		}
	}
	return page, nil
}

// spacesFrom merges a page from each of the shards that one of the first has become.
func (s *Server) spacesFrom(ctx context.Context, first uint32, q reads.Question) (spaces []model.Space, more bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, s.Wait)
	defer cancel()
	var ends []string // of the pages that more follows
	for _, r := range s.Cluster.Ranges() {
		if q.End = r.End; placement.FirstShard(r.Start, s.Shards.FirstCount()) != first {
			continue
		}
		part, err := routing.Ask(ctx, s.Shards, r.Shard, reads.Spaces, q)
		if space.Is(err, space.ErrMoved) && s.Shards.AwaitMove(ctx, r) == nil {
			return s.spacesFrom(ctx, first, q)
		} else if err != nil {
			return nil, false, err
		}
		for _, listed := range part.Spaces {
			listed.Shard = r.Shard
			spaces = append(spaces, listed)
		}
		if part.Next != nil {
			ends = append(ends, *part.Next)
		}
	}
	if len(ends) > 0 {
		end := slices.Min(ends)
		spaces = slices.DeleteFunc(spaces, func(listed model.Space) bool { return listed.Name > end })
	}
	slices.SortFunc(spaces, func(a, b model.Space) int { return cmp.Compare(a.Name, b.Name) })
	return spaces[:min(len(spaces), q.Limit)], len(ends) > 0, nil
}
