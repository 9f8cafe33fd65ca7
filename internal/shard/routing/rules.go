package routing

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// prepaidWork is the price of the extra steps that a run gets for its rules: about what they take on three replicas.
const prepaidWork = 30 * time.Millisecond

// noClaims is an empty object.
const noClaims = value.Raw(rune(value.TagObject)) + "\x00"

func (c *Client) hasRules() bool {
	rules := c.Translator().Catalog().Rules()
	return rules != nil && len(rules.List) > 0
}

// caller returns who the rules should take the author of s to be.
func (s *Submission) caller() space.Caller {
	if s.Claims == "" {
		return space.Caller{Claims: noClaims, Admin: s.Admin}
	}
	return space.Caller{Claims: s.Claims, Admin: s.Admin}
}

// supply gives a batch what its first run was refused for lacking. The caller calls done once the shard has answered.
func (c *Client) supply(ctx context.Context, shard uint32, batch *space.Batch, s *Submission, lack space.Result) (done func(), err error) {
	name, payer := batch.Runs[0].Space, space.PaidFor{Payer: s.Account.Subject()}
	switch lack.Refusal {
	case space.Unmeasured:
		release, err := s.Account.TurnToMeasure(ctx, shard)
		if err != nil {
			return nil, err
		}
		defer release()
		measured, err := Ask(ctx, c, shard, space.Measure, space.MeasureQuestion{Space: name, Quotas: batch.Quotas, PaidFor: payer})
		batch.Measured = &measured
		return func() {}, err
	case space.Unsearched:
		if err := c.Learn(ctx, shard); err != nil { // which drafts are large depends on the catalog
			return nil, err
		}
		answer, err := Ask(ctx, c, shard, space.SearchDrafts, batch.SearchQuestion(c.Translator().Catalog(), payer))
		if err != nil {
			return nil, err
		}
		batch.TakeSearch(answer)
	case space.Unclaimed:
		batch.Writer = s.caller()
	case space.Unread:
		question := space.ExcerptQuestion{Space: name, Revision: lack.Revision, Records: lack.Unread, PaidFor: payer}
		answer, err := Ask(ctx, c, shard, space.ReadExcerpts, question)
		if err == nil {
			err = batch.TakeExcerpts(answer)
		}
		if s.Account.Spend(budget.Ops(len(batch.Excerpts))); err != nil {
			return nil, err
		}
	case space.Untraced:
		err := batch.Trace(lack, func(q space.WrittenQuestion) (space.Verbatim, error) {
			if err := s.Account.Pace(ctx, prepaidWork); err != nil {
				return space.Verbatim{}, err
			}
			q.PaidFor = payer
			return AskAbout(ctx, c, q.Space, space.ReadWritten, q)
		})
		if err != nil {
			return nil, err
		}
	case space.Leaving, space.Forwarding:
		if lack.Refusal == space.Leaving {
			_, _, err = c.deliver(ctx, space.DeliveryOf(name, space.Writer{}), s.Account)
		} else {
			batch.Finish, err = c.forward(ctx, space.DeliveryOf(name, batch.WriterOf(&batch.Runs[0])), s.Account)
		}
		if err != nil {
			return nil, err
		}
		// A run that goes to and fro between spaces is proposed, and unpacked, once for each turn.
		if err := s.Account.Pace(ctx, budget.Edits(1, 0, batch.Runs[0].Edits.Size()/4)); err != nil {
			return nil, err
		}
	case space.Costly:
		batch.Prepaid, batch.Heavy = true, true
	}
	if batch.Prepaid {
		return s.Account.Turn(ctx, budget.Rules(shard), prepaidWork)
	}
	return func() {}, nil
}

// PrepareRules has the shards that this node leads store the excerpts that new rules need, until ctx ends. It takes
// one step at a time for the whole node, rests for as long as each took, and waits out a storm.
func (c *Client) PrepareRules(ctx context.Context, load func() space.Load, logger *slog.Logger) {
	passes, prepared := map[shardInEpoch]space.Preparation{}, map[shardInEpoch]uint64{}
	for pause.For(ctx, catalogPoll) {
		for shard := range uint32(c.Count()) {
			for now := c.now(shard); c.hasRules() && prepared[now] < c.Revision() && c.node.Leads(shard) && !load().Storm; {
				began := time.Now()
				step, err := c.prepare(ctx, shard, passes[now])
				if err != nil {
					logger.Debug("the rules' excerpts will be prepared later", "shard", shard, "error", err)
					break
				}
				if passes[now] = step.Next; step.Finished {
					prepared[now] = step.Next.Revision
					break
				}
				pause.For(ctx, time.Since(began))
			}
		}
	}
}

func (c *Client) prepare(ctx context.Context, shard uint32, at space.Preparation) (space.PreparationStep, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	step, err := Ask(ctx, c, shard, space.Prepare, at)
	if err == nil && step.Command != nil {
		_, err = c.proposeAbout(ctx, step.Space, step.Command)
	}
	return step, err
}

// RetryHeld has the shards that this node leads try their held edits whenever those are due, until ctx ends.
func (c *Client) RetryHeld(ctx context.Context, store *space.Store, logger *slog.Logger) {
	settled := map[shardInEpoch]uint64{} // the revision at which a shard had none left to try
	for pause.For(ctx, catalogPoll) {
		if c.Translator().Catalog().Rules() == nil {
			continue
		}
		for shard := range uint32(c.Count()) {
			if now := c.now(shard); !c.node.Leads(shard) {
				delete(settled, now)
			} else if store.TakeUnblocked(shard) || settled[now] < c.Revision() {
				revision, err := c.retryShard(ctx, shard)
				if settled[now] = revision; err != nil && ctx.Err() == nil {
					logger.Debug("held edits will be tried again", "shard", shard, "error", err)
				}
			}
		}
	}
}

// retryShard goes once through a shard's held edits. If none was due, it returns the revision at which that was so.
func (c *Client) retryShard(ctx context.Context, shard uint32) (settled uint64, trouble error) {
	var question space.HeldQuestion
	failed := map[string]bool{} // a space's edits must not pass each other
	var revision uint64
	for first := true; first || question.After != nil; first = false {
		step, cancel := context.WithTimeout(ctx, stepTimeout)
		held, err := Ask(step, c, shard, space.ReadHeld, question)
		if cancel(); err != nil {
			return 0, err
		}
		if question.After = held.Next; first {
			settled, revision = held.Revision, held.Revision
		} else if held.Revision != revision {
			return 0, trouble // the edits that this pass has gone by are due again, and come first
		}
		for edits, n := held.Edits, 0; len(edits) > 0; edits = edits[n:] {
			e := edits[0]
			for n = 1; n < len(edits) && edits[n].Space == e.Space && edits[n].Subject == e.Subject && edits[n].Author == e.Author; {
				n++
			}
			if settled = 0; failed[e.Space] {
				continue
			}
			if err := c.retry(ctx, edits[:n], revision); err != nil {
				failed[e.Space], trouble = true, err
			}
		}
	}
	return settled, trouble
}

// retry proposes held edits of one device to one space.
func (c *Client) retry(ctx context.Context, edits []space.Retry, revision uint64) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if c.Revision() < revision {
		if err := c.Learn(ctx, c.Of(edits[0].Space)); err != nil {
			return err
		}
	}
	catalog := c.Translator().Catalog()
	s := Submission{Subject: edits[0].Subject, Author: edits[0].Author, Caller: catalog.Head(), retry: revision}
	for _, e := range edits {
		version := catalog.Version(e.Version)
		if version == nil {
			return fmt.Errorf("version %d is not known yet", e.Version)
		}
		s.Runs = append(s.Runs, Run{Again: e.Position, Overtaken: e.Overtaken, Run: wire.Run{
			Space: e.Space, Launch: space.RetryLaunch, Seq: 1, Version: e.Version, Fingerprint: version.Fingerprint,
			Edits: wire.MakeEdits(string(e.Body)),
		}})
	}
	outcomes, err := c.Submit(ctx, s)
	if err == nil && (len(outcomes) < len(edits) || outcomes[len(outcomes)-1].Status != wire.Decided) {
		return errors.New("some were not tried")
	}
	return err
}
