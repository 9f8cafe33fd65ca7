package api

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A request is cut into proposals that are no larger than a device's push.
const (
	proposalEdits = 2048
	proposalRuns  = 128
	proposalBytes = wire.MaxEditBytes // of JSON; the last edit may take it over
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
	if !c.grant.CanWrite(space) {
		s.audit(signedIn, c, model.Forbidden.With("the token does not allow writing to %s", space))
	} else if err := s.forgetLostCursors(c, space, in.Edits); err != nil {
		return err
	}
	verdicts := make([]model.Verdict, 0, len(in.Edits))
	in.created, in.earlier.writer = map[string]bool{}, fmt.Sprintf("%q %q %q", space, c.grant.Subject, in.Writer)
	for len(verdicts) < len(in.Edits) {
		proposal := routing.Submission{
			Subject: c.grant.Subject, Author: in.Writer, Caller: in.Version, Account: c.tab.Account,
			Claims: c.grant.Claims, Admin: c.grant.Exempt(), OnlyNew: in.OnlyNew,
		}
		edits, weight := nextEdits(in.Edits[len(verdicts):])
		if c.grant.CanWrite(space) {
			if edits, err = s.lowerFirst(c, space, &in, edits, weight); err == nil {
				err = s.sight(c, space, &in, edits, weight)
			}
			if problem, ok := errors.AsType[*model.Problem](err); ok && problem.Next != 0 {
				problem.Verdicts = verdicts
			}
			if err != nil {
				return err
			}
		}
		err := c.compute(weight, func() error {
			proposal.Runs = s.runsOf(space, !c.grant.CanWrite(space), edits, &in.earlier)
			return nil
		})
		decided := len(verdicts)
		if err == nil {
			verdicts, err = s.propose(c, proposal, verdicts)
		}
		if err != nil {
			return err
		}
		in.earlier.rejected = in.earlier.rejected || slices.ContainsFunc(verdicts[decided:], func(v model.Verdict) bool { return v.Status != model.Applied })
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

// forgetLostCursors makes an edit say that its author had seen nothing, if what it had seen was a history
// that the cluster has since lost. The same positions now hold other edits, which it must not overwrite quietly.
// Its bases may show that history too, and after a restore so may those of an edit with no cursor.
func (s *Server) forgetLostCursors(c *call, space string, edits []unreadEdit) error {
	identity := s.Cluster.Identity()
	trusted, shared := map[model.Cursor]bool{}, map[model.Cursor]*uint64{}
	for i := range edits {
		if seen := edits[i].Seen; seen.Position > 0 {
			trusted[seen] = true
		}
	}
	for some := range slices.Chunk(slices.Collect(maps.Keys(trusted)), proposalEdits) {
		question := reads.CursorQuestion{Space: space, Cursors: some, Epoch: identity.Epoch, OnlyCopy: identity.Replicas == 1}
		done, err := c.tab.Account.Turn(c.ctx, budget.Reads(s.Shards.Of(space)), time.Duration(len(some))*budget.Query)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
		lost, err := routing.AskAbout(ctx, s.Shards, space, reads.LostCursors, question)
		cancel()
		done()
		if err != nil {
			return err
		}
		for _, each := range lost {
			delete(trusted, each.Cursor)
			shared[each.Cursor] = each.Shared
		}
	}
	restored := identity.Epoch != s.Shards.Translator().Catalog().FirstEpoch()
	for i := range edits {
		if !trusted[edits[i].Seen] {
			edits[i].shared, edits[i].before = shared[edits[i].Seen], edits[i].Seen.Position
			edits[i].Seen, edits[i].adrift = model.Cursor{}, restored || edits[i].Seen.Position > 0
		}
	}
	return nil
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

// runsOf encodes edits for a shard.
func (s *Server) runsOf(space string, forbidden bool, edits []unreadEdit, earlier *earlierEdits) (runs []routing.Run) {
	t := s.Shards.Translator()
	var bodies [][]string
	for i := range edits {
		edit := &edits[i]
		if startsRun(edits, i) {
			runs = append(runs, routing.Run{
				Run: wire.Run{Space: space, Seq: edit.Seq, Version: edit.Version}, Forbidden: forbidden,
			})
			bodies = append(bodies, nil)
		}
		e, last := edit.encode(t, earlier), len(runs)-1
		bodies[last], runs[last].Digests = append(bodies[last], e.body), append(runs[last].Digests, e.digest)
		if e.refused != nil {
			runs[last].Refused = append(runs[last].Refused,
				wire.Rejection{Seq: edit.Seq, Count: 1, Code: e.refused.Code, Reason: e.refused.Reason})
		}
		if e.refused != nil || edit.private {
			runs[last].Drafts = append(runs[last].Drafts, edit.draft())
		}
	}
	for i := range runs {
		runs[i].Edits = wire.MakeEdits(bodies[i]...)
	}
	return runs
}

// propose appends the verdicts on all of a proposal's edits, or returns an error.
func (s *Server) propose(c *call, proposal routing.Submission, verdicts []model.Verdict) ([]model.Verdict, error) {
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
		if outcome.Status != wire.Decided {
			return nil, outOfSequence(model.Gap.With(
				"edit %d leaves a gap: this writer's next number is %d", run.Seq, outcome.Next), outcome.Next)
		}
		size := run.Edits.Count * verdictBytes
		for _, j := range outcome.Rejections {
			size += 2 * int(j.Count) * len(j.Reason)
		}
		if err := c.tab.Add(size); err != nil {
			return nil, err
		}
		verdicts = s.appendVerdicts(verdicts, &run.Run, outcome.Rejections)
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

func (s *Server) appendVerdicts(verdicts []model.Verdict, run *wire.Run, rejections wire.Rejections) []model.Verdict {
	verdicts = slices.Grow(verdicts, run.Edits.Count)
	for seq := run.Seq; seq < run.Seq+uint64(run.Edits.Count); seq++ {
		verdict := model.Verdict{Seq: seq, Status: model.Applied}
		if j := rejections.Seek(seq); j != nil {
			verdict.Status, verdict.Code, verdict.Reason = model.Rejected, j.Code, j.Reason
			verdict.Rule = rules.Named(j.Code, j.Reason)
			for _, part := range j.Parts {
				named := s.Shards.Translator().Describe(run.Version, &lens.Op{Kind: lens.Update, Table: part.Table, ID: part.ID})
				verdict.Rejected = append(verdict.Rejected, model.RejectedPart{Collection: named.Collection, ID: part.ID, Code: part.Code})
			}
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts
}
