package api

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/services/check"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// vet refuses entries for the catalog if an example in their files is false, or if one has a lens that
// is a plain mistake. If loss is allowed, it logs each such lens instead.
func (s *Server) vet(allowLoss bool, catalog *schema.Catalog, entries []schema.Entry, files []migration.File) error {
	if err := check.TryExamples(catalog, entries, files); err != nil {
		return err
	}
	report, err := check.Proposal{Present: catalog.Entries(), Proposed: entries}.Report()
	if err != nil {
		return err
	} else if !allowLoss {
		return check.Refusal(report)
	}
	for _, mistake := range check.Mistakes(report) {
		s.Logger.Warn("accepting a lens that loses data; if that is not intended, run `shapeshift migrate amend`",
			"lens", mistake)
	}
	return nil
}

// vetted returns a command that vets what another makes from a file, which may be nil.
func (s *Server) vetted(allowLoss bool, file *migration.File, unvetted command) command {
	return func(catalog *schema.Catalog) (schema.Entry, bool, error) {
		entry, changed, err := unvetted(catalog)
		if err == nil && changed && file != nil {
			err = s.vet(allowLoss, catalog, []schema.Entry{entry}, []migration.File{*file})
		}
		return entry, changed, err
	}
}

// checkBytes is what a check is charged for in memory. That also makes those of one subject run in turn.
const checkBytes = 64 << 20

// check tries files on generated values, and on a sample or a page of the real records.
func (s *Server) check(c *call) error {
	var in model.Check
	if err := c.decode(&in); err != nil {
		return err
	}
	return c.compute(checkBytes, func() error { return s.runCheck(c, in) })
}

func (s *Server) runCheck(c *call, in model.Check) error {
	files, err := parseAll(in.Files)
	if err != nil {
		return err
	}
	catalog, err := s.freshCatalog(c.ctx)
	if err != nil {
		return err
	}
	run := check.DryRun{Sweep: check.Sweep{Sample: !in.All, Within: s.SweepWithin}}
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
		err = sample(&report, s.Shards.Count(), s.Wait, func(shards []int, patience time.Duration) []int {
			ctx, cancel := context.WithTimeout(c.ctx, patience)
			defer cancel()
			return askEach(ctx, s, shards, check.Real, run, func(tried check.Tried) {
				addSample(&report, tried, c.tab.Account)
			})
		})
		report.LimitFailures(in)
	}
	if err != nil {
		return err
	}
	if last := len(report.Versions) - 1; last >= 0 {
		report.Versions[last].Warnings = slices.Concat(report.Versions[last].Warnings,
			misfits(catalog, run.Proposed...), newScopeNotes(catalog, run.Proposed), s.outgrownSDKs(c.ctx, catalog, run.Proposed))
	}
	if !c.grant.Admin {
		report.Redact()
	}
	return c.reply(report)
}

// addSample adds one shard's part to a report. Many shards work at once, so the time that the request takes does not pay for them.
func addSample(report *model.Checked, tried check.Tried, payer *budget.Account) {
	payer.Spend(tried.Took)
	report.Complete = report.Add(tried.Checked) && tried.Next == nil && report.Complete
}

// sample has ask add the records of the shards that answer soon to a report. If that leaves a lens with no real value, its
// values may all be on the other shards. So it waits longer for those, and fails if it still cannot tell.
func sample(report *model.Checked, shards int, wait time.Duration, ask func([]int, time.Duration) (silent []int)) error {
	silent := rand.Perm(shards)
	for _, patience := range []time.Duration{wait / surveyShare, operatorWaits * wait} {
		if silent = ask(silent, patience); len(silent) == 0 || report.TriedEveryLens() {
			report.Complete = report.Complete && len(silent) == 0
			return nil
		}
	}
	return model.Unavailable.With("a lens could not be tried on any real value, since %d of %d shards did not answer", len(silent), shards)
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
