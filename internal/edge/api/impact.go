package api

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/presence"
	"github.com/shapeshift-sync/shapeshift/internal/ops/check"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// published returns the version that a request asks about, which must be in the node's catalog.
func (s *Server) published(c *call) (uint32, error) {
	version, err := c.version()
	if err != nil {
		return 0, err
	}
	catalog, err := s.freshCatalog(c.ctx)
	if err == nil && catalog.Version(version) == nil {
		return 0, reads.Unpublished(catalog, version)
	}
	return version, err
}

// impact says what amending or rolling back a version touches. It is a request of its own so that
// neither has to wait for it.
func (s *Server) impact(c *call) error {
	version, err := s.published(c)
	if err != nil {
		return err
	}
	t := s.Shards.Translator()
	impact := model.Impact{Only: []model.Held{}}
	for _, number := range t.Catalog().Descendants(version) {
		impact.Versions = append(impact.Versions, model.Usage{Version: number})
	}
	var slots []schema.Slot
	for _, field := range check.Only(t, version) {
		impact.Only, slots = append(impact.Only, model.Held{Field: field.Path}), append(slots, field.Slot)
	}
	for _, field := range check.Partly(t, version) {
		impact.Only, slots = append(impact.Only, model.Held{Field: field.Path, Partly: true}), append(slots, field.Slot)
	}

	var census model.Census
	var counting errgroup.Group
	counting.Go(func() (err error) {
		ctx, cancel := s.surveyContext(c.ctx)
		defer cancel()
		census, err = presence.Census(ctx, s.Shards)
		return err
	})
	answered := survey(c.ctx, s, check.Impact, slots, func(counts check.Counts) {
		for i := range impact.Versions {
			impact.Versions[i].Edits += counts.Edits[impact.Versions[i].Version]
		}
		for i, values := range counts.Values {
			impact.Only[i].Values += values
		}
		impact.Records, impact.Sampled = impact.Records+counts.Records, impact.Sampled || counts.Next != nil
	})
	if answered && check.MayHaveOutlived(t, version, s.Retention) {
		answered = survey(c.ctx, s, check.Unrepaired, version, func(records []model.Unrepaired) {
			impact.Unrepaired = append(impact.Unrepaired, records...)
		})
	}
	impact.Complete = counting.Wait() == nil && answered
	for i := range impact.Versions {
		impact.Versions[i].Devices = census.Of(impact.Versions[i].Version).Devices
	}
	return c.reply(impact)
}

// review answers with the first shard, from the place given, that has anything to say.
func (s *Server) review(c *call) (err error) {
	var q check.Inquiry
	if q.Version, err = s.published(c); err != nil {
		return err
	}
	page := model.Review{Edits: []model.Suspect{}, Next: new(c.after())}
	for began := time.Now(); ; {
		if q.After, err = s.place(*page.Next); err != nil {
			return err
		}
		part, err := ask(c.ctx, s, q.After.Shard, check.Review, q)
		if err != nil {
			return err
		}
		page.Edits, page.Trimmed = append(page.Edits, part.Edits...), append(page.Trimmed, part.Trimmed...)
		page.Next = s.nextPlace(q.After, part.Next)
		if page.Next == nil || len(page.Edits) > 0 || time.Since(began) > s.Wait/surveyShare {
			return c.reply(page)
		}
	}
}
