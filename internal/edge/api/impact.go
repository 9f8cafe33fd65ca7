package api

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/presence"
	"github.com/shapeshift-sync/shapeshift/internal/services/check"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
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
	if answered && check.HasWrongLenses(t, version) {
		answered = survey(c.ctx, s, check.Unrepaired, check.Inquiry{Version: version}, func(page check.Listed) {
			impact.Unrepaired, impact.MoreUnrepaired = append(impact.Unrepaired, page.Records...), impact.MoreUnrepaired || page.Next != nil
		})
	}
	impact.Complete = counting.Wait() == nil && answered
	for i := range impact.Versions {
		impact.Versions[i].Devices = census.Of(impact.Versions[i].Version).Devices
	}
	return c.reply(impact)
}

// unrepaired answers with a page of the records that an amendment of a version cannot repair.
func (s *Server) unrepaired(c *call) (err error) {
	page := model.UnrepairedRecords{Unrepaired: []model.Unrepaired{}}
	page.Next, err = inquire(c, s, check.Unrepaired, func(part check.Listed) (*check.Place, int) {
		page.Unrepaired = append(page.Unrepaired, part.Records...)
		return part.Next, len(part.Records)
	})
	if err != nil {
		return err
	}
	return c.reply(page)
}

func (s *Server) review(c *call) (err error) {
	page := model.Review{Edits: []model.Suspect{}}
	page.Next, err = inquire(c, s, check.Review, func(part check.Reviewed) (*check.Place, int) {
		page.Edits, page.Trimmed = append(page.Edits, part.Edits...), append(page.Trimmed, part.Trimmed...)
		return part.Next, len(part.Edits)
	})
	if err != nil {
		return err
	}
	return c.reply(page)
}

// inquire asks the shards about a request's version, from the place that it gives, until take has found something in an answer.
// It returns where the next page starts.
func inquire[A any](c *call, s *Server, read query.Read[check.Inquiry, A], take func(A) (within *check.Place, found int)) (next *string, err error) {
	var q check.Inquiry
	if q.Version, err = s.published(c); err != nil {
		return nil, err
	}
	next = new(c.after())
	for began := time.Now(); ; {
		if q.After, err = s.place(*next); err != nil {
			return nil, err
		}
		part, err := ask(c.ctx, s, q.After.Shard, read, q)
		if err != nil {
			return nil, err
		}
		within, found := take(part)
		if next = s.nextPlace(q.After, within); next == nil || found > 0 || time.Since(began) > s.Wait/surveyShare {
			return next, nil
		}
	}
}
