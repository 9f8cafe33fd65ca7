package api

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/check"
	"github.com/shapeshift-sync/shapeshift/internal/presence"
	"github.com/shapeshift-sync/shapeshift/internal/pulse"
	"github.com/shapeshift-sync/shapeshift/internal/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shards"
	"github.com/shapeshift-sync/shapeshift/internal/space"
	"github.com/shapeshift-sync/shapeshift/schema"
)

const (
	// A survey of the shards waits for this part of [Options.Wait], and reports what it has by then.
	surveyShare = 5
	// surveyAtOnce is how many shards it asks at a time.
	surveyAtOnce = 16
)

// survey asks every shard one question, in random order, and reports whether all answered in time.
// It gives take one answer at a time.
func survey[Q, A any](ctx context.Context, s *Server, read space.Read[Q, A], question Q, take func(A)) (complete bool) {
	ctx, cancel := s.surveyContext(ctx)
	defer cancel()
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(surveyAtOnce)
	for _, shard := range rand.Perm(s.Shards.Count()) {
		asking.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			answer, err := shards.Ask(ctx, s.Shards, uint32(shard), read, question)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				take(answer)
			}
			return err
		})
	}
	return asking.Wait() == nil
}

func (s *Server) surveyContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, s.Wait/surveyShare)
}

// vet refuses entries for the catalog if one has a lens that is a plain mistake.
func vet(catalog *schema.Catalog, entries ...schema.Entry) error {
	trial, err := check.NewTrial(check.Proposal{Present: catalog.Entries(), Proposed: entries})
	if err != nil {
		return err
	}
	return check.Refusal(trial.Report())
}

// vetted returns a command that vets what another makes, unless loss is allowed.
func vetted(allowLoss bool, unvetted command) command {
	return func(catalog *schema.Catalog) (schema.Entry, bool, error) {
		entry, changed, err := unvetted(catalog)
		if err == nil && changed && !allowLoss {
			err = vet(catalog, entry)
		}
		return entry, changed, err
	}
}

// check tries files on generated values, and on a sample or a page of the real records.
func (s *Server) check(c *call) error {
	var in model.Check
	if err := c.decode(&in); err != nil {
		return err
	}
	files, err := parseAll(in.Files)
	if err != nil {
		return err
	}
	catalog, err := s.freshCatalog(c.ctx)
	if err != nil {
		return err
	}
	run := check.DryRun{Sweep: check.Sweep{Sample: !in.All}}
	if run.Proposal, err = check.Propose(catalog, files, in.Amend); err != nil {
		return refused(err)
	}
	trial, err := check.NewTrial(run.Proposal)
	if err != nil {
		return refused(err)
	}
	report := trial.Report()
	report.Complete, report.Progress = true, 1
	switch {
	case len(report.Versions) == 0 || catalog.Revision() == 0: // there is nothing to try, or to try it on
	case in.All:
		err = s.checkPage(c.ctx, run, in.After, &report)
	default:
		answered := survey(c.ctx, s, check.Real, run, func(tried check.Tried) {
			report.Complete = report.Add(tried.Checked) && tried.Next == nil && report.Complete
		})
		report.Complete = report.Complete && answered
	}
	if err != nil {
		return err
	}
	return c.reply(report)
}

func (s *Server) checkPage(ctx context.Context, run check.DryRun, after string, report *model.Checked) (err error) {
	if run.After, err = s.place(after); err != nil {
		return err
	}
	tried, err := ask(ctx, s, run.After.Shard, check.Real, run)
	if err != nil {
		return err
	}
	report.Add(tried.Checked)
	report.Progress = (float64(run.After.Shard) + tried.Progress) / float64(s.Shards.Count())
	report.Next = s.nextPlace(run.After, tried.Next)
	report.Complete = report.Next == nil
	return nil
}

func (s *Server) place(text string) (check.Place, error) {
	place, err := check.ParsePlace(text, s.Shards.Count())
	if err != nil {
		return place, model.BadRequest.With("%v", err)
	}
	return place, nil
}

// nextPlace returns where the page after one from a shard starts: within it, or at the next shard.
func (s *Server) nextPlace(from check.Place, within *check.Place) *string {
	switch {
	case within != nil:
		return new(within.String())
	case int(from.Shard)+1 < s.Shards.Count():
		return new(check.Place{Shard: from.Shard + 1}.String())
	}
	return nil
}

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

func (s *Server) untranslated(c *call) error {
	return relay(s, c, reads.Untranslated, atVersion|afterKey)
}

func (s *Server) census(c *call) error {
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	census, err := presence.Census(ctx, s.Shards)
	if err != nil {
		return err
	}
	return c.reply(census)
}

func (s *Server) devices(c *call) error {
	version, err := c.version()
	if err != nil {
		return err
	}
	limit, err := c.number("limit", reads.MaxPageItems)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	page, err := presence.Devices(ctx, s.Shards, version, c.after(), cmp.Or(limit, reads.DefaultPageItems))
	if err != nil {
		return err
	}
	return c.reply(page)
}

func (s *Server) live(c *call) error { return c.reply(pulse.Take(c.ctx, s.Cluster, s.Metrics)) }
