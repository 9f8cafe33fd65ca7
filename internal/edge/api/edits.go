package api

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A request is cut into proposals that are no larger than a device's push.
const (
	proposalEdits = 2048
	proposalRuns  = 128
	proposalBytes = 512 << 10 // of JSON; the last edit may take it over
)

// verdictBytes is about how much memory a verdict takes on its way to the caller, besides its reason.
const verdictBytes = 192

// edits decides a writer's edits, in order.
func (s *Server) edits(c *call) error {
	space, err := c.space()
	if err != nil {
		return err
	}
	if err := c.grant.FitsEdits(); err != nil {
		return model.NeedsAuth.With("%v", err)
	}
	var in submission
	if err := c.decode(&in); err != nil {
		return err
	}
	if err := in.check(); err != nil {
		return err
	}
	if err := s.checkVersions(c.ctx, space, &in); err != nil {
		return err
	}
	in.readMarks(s.Shards.Translator().Catalog(), s.Cluster.Identity().Epoch)
	if !c.grant.CanWrite(space) {
		s.audit(signedIn, c, model.Forbidden.With("the token does not allow writing to %s", space))
	} else if err := s.forgetLostCursors(c, space, in.Edits); err != nil {
		return err
	}
	in.doubtEarlierUpserts()
	verdicts := make([]model.Verdict, 0, len(in.Edits))
	drafter := drafter{writer: program.Writer(c.grant.Subject, in.Writer, space), space: space, forbidden: !c.grant.CanWrite(space)}
	for len(verdicts) < len(in.Edits) {
		proposal := routing.Submission{
			Subject: c.grant.Subject, Author: in.Writer, Caller: in.Version, Account: c.tab.Account,
			Claims: c.grant.Claims, Admin: c.grant.Exempt(), OnlyNew: in.OnlyNew, CanWrite: c.grant.CanWrite,
		}
		edits, weight := nextEdits(in.Edits[len(verdicts):])
		err := c.compute(weight, func() error {
			proposal.Runs = drafter.runs(edits)
			return nil
		})
		decided := len(verdicts)
		if err == nil {
			verdicts, err = s.propose(c, proposal, verdicts, in.Places)
		}
		if err != nil {
			return err
		}
		drafter.afterRejection = drafter.afterRejection || slices.ContainsFunc(verdicts[decided:], func(v model.Verdict) bool { return v.Status != model.Applied })
	}
	for _, verdict := range verdicts {
		s.verdicts.WithLabelValues(verdict.Status).Inc()
	}
	return c.reply(model.Verdicts{Verdicts: verdicts})
}

// checkVersions refuses the whole request if it names a version that is not published. That is
// never a verdict, since the same edit is good once the version is.
func (s *Server) checkVersions(ctx context.Context, space string, in *submission) error {
	check := func() error {
		catalog := s.Shards.Translator().Catalog()
		if catalog.Version(in.Version) == nil {
			return reads.Unpublished(catalog, in.Version)
		}
		if catalog.Retired(in.Version) {
			return reads.Retired(catalog, in.Version)
		}
		if in.Fingerprint != "" && in.Fingerprint != catalog.Version(in.Version).Fingerprint {
			return reads.Republished(in.Version)
		}
		for _, edit := range in.Edits {
			if catalog.Version(edit.Version) == nil {
				return reads.Unpublished(catalog, edit.Version)
			}
		}
		return nil
	}
	// This node's catalog may be behind. A proposal finds that out for itself, if there is one.
	if check() == nil && len(in.Edits) > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.Wait)
	defer cancel()
	if err := s.Shards.Learn(ctx, s.Shards.Of(space)); err != nil {
		return err
	}
	return check()
}

// forgetLostCursors makes an edit say that its author had seen nothing, if the cluster has since been put back to an older copy
// of its disks. The same positions now hold other edits, which it must neither overwrite quietly nor be compared with. A cursor that
// is only too old to be checked still says when the values were likely read. One of another epoch covers no edit of this one.
func (s *Server) forgetLostCursors(c *call, space string, edits []unreadEdit) error {
	identity, given := s.Cluster.Identity(), map[model.Cursor]bool{}
	firstEpoch := s.Shards.Translator().Catalog().FirstEpoch()
	for i := range edits {
		if seen := edits[i].Seen.Cursor; seen.Position > 0 && cmp.Or(seen.Epoch, firstEpoch) == identity.Epoch {
			given[seen] = true
		}
	}
	doubted, err := s.lostCursors(c, reads.CursorQuestion{Space: space, OnlyCopy: identity.Replicas == 1}, given)
	if err != nil {
		return err
	}
	lost, err := s.lostCursors(c, reads.CursorQuestion{Space: space}, doubted)
	if err != nil {
		return err
	}
	for i := range edits {
		if claimed := edits[i].Seen; lost[claimed.Cursor] {
			edits[i].Seen = seen{}
		} else if doubted[claimed.Cursor] {
			edits[i].Seen = claimed.doubted()
		}
	}
	return nil
}

// lostCursors puts a question about some cursors, and returns those that are not places in the space's present history.
func (s *Server) lostCursors(c *call, question reads.CursorQuestion, cursors map[model.Cursor]bool) (map[model.Cursor]bool, error) {
	isLost := map[model.Cursor]bool{}
	for question.Cursors = range slices.Chunk(slices.Collect(maps.Keys(cursors)), proposalEdits) {
		done, err := c.tab.Account.Turn(c.ctx, budget.Reads(s.Shards.Of(question.Space)), time.Duration(len(question.Cursors))*budget.Query)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
		lost, err := routing.AskAbout(ctx, s.Shards, question.Space, reads.LostCursors, question)
		cancel()
		done()
		if err != nil {
			return nil, err
		}
		for _, cursor := range lost {
			isLost[cursor] = true
		}
	}
	return isLost, nil
}

// startsRun reports whether edit i begins a run, which ends where the version changes or the numbers jump.
func startsRun(edits []unreadEdit, i int) bool {
	return i == 0 || edits[i].Version != edits[i-1].Version || edits[i].Seq != edits[i-1].Seq+1
}

// nextEdits returns as many of the edits as one proposal takes, and the memory needed to decode them in turn.
func nextEdits(edits []unreadEdit) (_ []unreadEdit, weight int) {
	n, runs, size := 0, 0, 0
	for ; n < min(len(edits), proposalEdits) && runs < proposalRuns && size < proposalBytes; n++ {
		if startsRun(edits, n) {
			runs++
		}
		size += len(edits[n].Ops)
		if edits[n].weight = weighJSON(edits[n].Ops); !edits[n].tooLarge() {
			weight = max(weight, edits[n].weight)
		}
	}
	return edits[:n], weight
}

// propose appends the verdicts on all of a proposal's edits, or returns an error.
func (s *Server) propose(c *call, proposal routing.Submission, verdicts []model.Verdict, withPlaces bool) ([]model.Verdict, error) {
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	done, err := c.tab.Account.Turn(ctx, budget.Writes(s.Shards.Of(proposal.Runs[0].Space)), proposal.Price())
	if err != nil {
		return nil, err
	}
	defer done()
	if err := c.stillAllowed(); err != nil {
		return nil, err
	}
	outcomes, err := s.Shards.Submit(ctx, proposal)
	outOfSequence := func(problem *model.Problem, next uint64) error {
		problem.Next, problem.Verdicts = next, verdicts
		return problem
	}
	for i, outcome := range outcomes {
		run := &proposal.Runs[i]
		size := run.Count() * verdictBytes
		for _, v := range outcome.Verdicts {
			size += 2 * int(v.Count) * len(v.Reason)
		}
		if err := c.tab.Add(size); err != nil {
			return nil, err
		}
		for v := range outcome.Each {
			verdict := verdictOf(v)
			if withPlaces && v.At.Position != 0 {
				verdict.At, verdict.Space = &model.Cursor{Position: v.At.Position, Epoch: v.At.Epoch}, v.Space
			}
			verdicts = append(verdicts, verdict)
		}
		if outcome.Status != wire.Decided {
			return nil, outOfSequence(model.Gap.With(
				"edit %d leaves a gap: this writer's next number is %d", run.Seq, outcome.Next), outcome.Next)
		}
	}
	if mismatch, ok := errors.AsType[*routing.MismatchError](err); ok {
		return nil, outOfSequence(model.NumberUsed.With("%v", mismatch), mismatch.Next)
	}
	switch {
	case errors.Is(err, routing.ErrRetired):
		return nil, reads.Retired(s.Shards.Translator().Catalog(), proposal.Caller)
	case errors.Is(err, routing.ErrWriterTaken):
		return nil, model.WriterTaken.With("another subject writes to this space as %q: choose another name",
			proposal.Author)
	}
	return verdicts, err
}

func verdictOf(v wire.Verdict) model.Verdict {
	if v.Code == "" {
		return model.Verdict{Seq: v.Seq, Status: model.Applied}
	}
	return model.Verdict{Seq: v.Seq, Status: model.Rejected, Code: model.Code(v.Code), Reason: v.Reason, Rule: rules.Named(v.Code, v.Reason)}
}
