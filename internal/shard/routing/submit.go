package routing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// maxReasonBytes bounds the reason of a rejection, which is stored and may quote the edit.
const maxReasonBytes = 400

// A shard applies one proposal at a time, so everybody's edits wait behind a long one. A proposal therefore ends once
// it has any of these, and one with more than a quarter of any is heavy.
const (
	proposalRuns  = 128
	proposalOps   = 8192
	proposalBytes = 512 << 10 // unpacked
)

// Reasons for a shard to decide nothing more of a submission.
var (
	ErrRetired     = errors.New("the caller's version is retired")
	ErrWriterTaken = errors.New("another subject uses this writer id")
	ErrNotKept     = errors.New("the edit has been applied again already, or is no longer kept")
	ErrSpent       = errors.New("the shard has no room for more of this subject's rejected edits, so this one must wait")
)

// A MismatchError says that an HTTP writer has used one number for two edits that are not known to be the same.
type MismatchError struct{ Next uint64 }

func (e *MismatchError) Error() string {
	return fmt.Sprintf("a number was used before, for a different edit or for one too old to compare; the next is %d", e.Next)
}

// A Submission is edits of one author, in the order that it made them.
type Submission struct {
	Subject, Author string
	Caller          uint32 // the version of the app that sends them
	Runs            []Run
	Skip            bool // see [wire.Rewind]
	Trimmed         bool // see [wire.Push]
	OnlyNew         bool // see [space.Batch]
	// Account is charged for the work. If it is nil or has no limits, the subject has no daily quota either.
	Account *budget.Account
	// Claims are those of the token, for the rules. An Admin is bound only by the rules about values.
	Claims value.Raw
	Admin  bool

	// Backlog says that the edits may be old enough to follow their records to other spaces. They then need the claims,
	// which are sent at once and not only when a shard asks for them.
	Backlog bool

	retry uint64 // see [space.Batch]
}

// Size returns how many edits the submission has, and their bytes once they are unpacked.
func (s *Submission) Size() (edits, bytes int) {
	for i := range s.Runs {
		edits, bytes = edits+s.Runs[i].Edits.Count, bytes+s.Runs[i].Edits.Size()
		for _, draft := range s.Runs[i].Drafts {
			bytes += len(draft.JSON) + len(draft.Items)
		}
	}
	return edits, bytes
}

// Price returns the work of deciding the submission.
func (s *Submission) Price() time.Duration {
	edits, bytes := s.Size()
	return budget.Edits(len(s.Runs), edits, bytes)
}

// A Run is consecutive edits of one writer to one space, as they arrived, with what the receiving node has found out
// about them.
type Run struct {
	wire.Run
	Forbidden bool             // the subject may not write to the space
	Refused   []wire.Rejection // in order: edits already found wanting, whatever their bodies
	Drafts    []space.Draft    // what each of those held, if not its body; and see [space.Run]
	Again     uint64           // see [space.Run]
	Overtaken space.Overtaken  // likewise
	Digests   []uint64         // for an HTTP writer, one for each edit
}

// Submit gets verdicts on runs, in order, and returns the outcomes of the first few: of all, unless
// the last outcome is not Decided or there is an error. Runs that it leaves without an outcome may
// have been decided all the same.
func (c *Client) Submit(ctx context.Context, s Submission) ([]wire.Outcome, error) {
	if !slices.ContainsFunc(s.Runs, func(run Run) bool { return !run.Edits.Bounded() }) {
		return c.submit(ctx, s)
	}
	runs, counts := s.Runs, make([]int, len(s.Runs))
	s.Runs = nil
	for i := range runs {
		pieces, err := runs[i].pieces()
		if err != nil {
			return nil, err
		}
		s.Runs, counts[i] = append(s.Runs, pieces...), len(pieces)
	}
	outcomes, err := c.submit(ctx, s)
	return joinOutcomes(outcomes, counts), err
}

// Repeated returns the outcomes of those runs at the front of a device's submission that have been decided before.
// It asks each shard once, where Submit would make a proposal each time that the runs change shard.
func (c *Client) Repeated(ctx context.Context, s Submission) (outcomes []wire.Outcome, _ error) {
	if i := slices.IndexFunc(s.Runs, func(run Run) bool { return run.Forbidden }); i >= 0 {
		s.Runs = s.Runs[:i]
	}
	homes, asked := make([]uint32, len(s.Runs)), map[uint32][]space.Numbers{}
	for i, run := range s.Runs {
		homes[i] = c.Of(run.Space)
		asked[homes[i]] = append(asked[homes[i]], space.Numbers{Space: run.Space, Launch: run.Launch, Seq: run.Seq, Count: uint64(run.Edits.Count)})
	}
	answers := map[uint32][]wire.Outcome{}
	for _, shard := range homes {
		found, ok := answers[shard]
		if !ok {
			done, err := s.Account.Turn(ctx, budget.Reads(shard), budget.Query)
			if err != nil {
				return outcomes, err
			}
			question := space.RepeatQuestion{Subject: s.Subject, Author: s.Author, Runs: asked[shard], PaidFor: space.PaidFor{Payer: s.Account.Subject()}}
			found, err = Ask(ctx, c, shard, space.ReadRepeats, question)
			if done(); err != nil {
				return outcomes, err
			}
		}
		if len(found) == 0 {
			break
		}
		outcomes, answers[shard] = append(outcomes, found[0]), found[1:]
	}
	return outcomes, nil
}

// submit is Submit for runs that are bounded.
func (c *Client) submit(ctx context.Context, s Submission) (outcomes []wire.Outcome, err error) {
	for rest := s.Runs; len(rest) > 0; rest = s.Runs[len(outcomes):] {
		ranges := c.node.Ranges()
		home := ranges.Of(uint64(space.Hash(rest[0].Space)))
		shard := home.Shard
		if !c.knows(rest[0].Version) {
			if err := c.Learn(ctx, shard); err != nil {
				return outcomes, err
			}
		}
		batch := space.Batch{
			Subject: s.Subject, Author: s.Author, Caller: s.Caller, Time: now(),
			Skip: s.Skip && len(outcomes) == 0, Quotas: c.quotasOf(s.Account), Retry: s.retry, Trimmed: s.Trimmed, OnlyNew: s.OnlyNew,
		}
		if c.hasRules() || s.Backlog {
			batch.Writer = s.caller()
		}
		var work load
		for i := 0; i < len(rest) && c.knows(rest[i].Version) && !work.reaches(1); i++ {
			if ranges.Of(uint64(space.Hash(rest[i].Space))) != home {
				break
			}
			run, err := validate(c.Translator(), &rest[i], &work)
			if err != nil {
				return outcomes, err
			}
			batch.Runs = append(batch.Runs, run)
		}
		if batch.Heavy = work.reaches(4); len(batch.Runs) == 0 {
			return append(outcomes, wire.Outcome{Status: wire.Unpublished}), nil
		}
		done, err := work.turn(ctx, s.Account, shard)
		if err != nil {
			return outcomes, err
		}
		decided, err := c.decide(ctx, shard, &batch, &s)
		done()
		if outcomes = append(outcomes, decided...); space.Is(err, space.ErrMoved) {
			if err = c.AwaitMove(ctx, home); err == nil {
				continue
			}
		}
		if err != nil || outcomes[len(outcomes)-1].Status != wire.Decided {
			return outcomes, err
		}
	}
	return outcomes, nil
}

// A load is what a proposal holds.
type load struct{ runs, edits, ops, chained, bytes, mergeSlack int }

// reaches reports whether it has one part in share of what a proposal may hold.
func (l *load) reaches(share int) bool {
	return l.runs*share >= proposalRuns || l.ops*share >= proposalOps || l.bytes*share >= proposalBytes
}

// turn charges for the ops and merges that nobody could count while the edits were packed.
func (l *load) turn(ctx context.Context, account *budget.Account, shard uint32) (done func(), err error) {
	if l.price() == 0 {
		return func() {}, nil
	}
	return account.Turn(ctx, budget.Applies(shard), l.price())
}

func (l *load) price() time.Duration {
	return budget.Ops(l.ops-l.edits) + budget.Chains(l.chained) + budget.Merges(l.mergeSlack)
}

func (c *Client) knows(version uint32) bool { return c.Translator().Catalog().Version(version) != nil }

// decide returns at least one outcome, or an error.
func (c *Client) decide(ctx context.Context, shard uint32, batch *space.Batch, s *Submission) (outcomes []wire.Outcome, err error) {
	defer c.vetted.Lend(batch.Runs)()
	for done := func() {}; ; {
		result, err := c.proposeInformed(ctx, shard, batch.Command())
		if done(); err != nil {
			return outcomes, err
		}
		switch result.Refusal {
		case space.Unmeasured, space.Unsearched, space.Unclaimed, space.Unread, space.Untraced, space.Costly, space.Leaving, space.Forwarding:
		default:
			decided, err := outcomesOf(shard, result)
			return append(outcomes, decided...), err
		}
		// The last run lacks something. It and those after it are proposed again, with that.
		if last := len(result.Outcomes) - 1; last > 0 {
			outcomes, batch.Runs = append(outcomes, result.Outcomes[:last]...), batch.Runs[last:]
			batch.Skip, batch.Measured, batch.Search, batch.Brought, batch.Prepaid = false, nil, nil, nil, false
		}
		batch.Excerpts, batch.Finish = nil, ""
		if done, err = c.supply(ctx, shard, batch, s, result); err != nil {
			return outcomes, err
		}
	}
}

// proposeInformed proposes a command, and again if the shard first needs this node's catalog.
func (c *Client) proposeInformed(ctx context.Context, shard uint32, command []byte) (space.Result, error) {
	result, err := c.propose(ctx, shard, command)
	if err == nil && result.Refusal == space.Behind {
		if err = c.inform(ctx, shard, c.Revision()); err == nil {
			result, err = c.propose(ctx, shard, command)
		}
	}
	return result, err
}

func outcomesOf(shard uint32, result space.Result) ([]wire.Outcome, error) {
	last := len(result.Outcomes) - 1
	switch result.Refusal {
	case space.NotRefused:
		return result.Outcomes, nil
	case space.Restoring:
		return nil, space.ErrRestoring
	case space.Retired:
		return nil, ErrRetired
	case space.WriterTaken:
		return result.Outcomes[:last], ErrWriterTaken
	case space.Quarantined:
		return result.Outcomes[:last], space.ErrQuarantined
	case space.Moved:
		return result.Outcomes[:last], space.ErrMoved
	case space.Spent:
		return result.Outcomes[:last], ErrSpent
	case space.NotKept:
		return result.Outcomes[:last], ErrNotKept
	case space.OtherContent:
		return result.Outcomes[:last], &MismatchError{result.Outcomes[last].Next}
	}
	return nil, fmt.Errorf("shard %d gave refusal %d", shard, result.Refusal)
}

// validate checks each edit against its own version, and empties those that fail. This depends on
// nothing that changes, so it is done once, here, rather than by every replica. That also keeps
// replicas in step when a new release judges more strictly.
func validate(t *lens.Translator, in *Run, work *load) (space.Run, error) {
	work.runs, work.bytes = work.runs+1, work.bytes+in.Edits.Size()
	out := space.Run{
		Space: in.Space, Launch: in.Launch, Seq: in.Seq, Version: in.Version,
		Edits: in.Edits, Forbidden: in.Forbidden, Digests: in.Digests, Again: in.Again, Overtaken: in.Overtaken,
	}
	if in.Forbidden {
		out.Edits = wire.MakeEdits(make([]string, in.Edits.Count)...)
		return out, nil
	}
	bodies, err := in.Edits.Vet()
	if err != nil {
		return out, err
	}
	var edit wire.Edit
	refused := wire.Rejections(in.Refused)
	foreign := in.Launch != 0 && in.Fingerprint != t.Catalog().Version(in.Version).Fingerprint
	for i, body := range bodies.All {
		j := wire.Rejection{Seq: in.Seq + uint64(i), Count: 1}
		draft := space.Draft{Body: body}
		if len(in.Drafts) > len(in.Refused) {
			draft = in.Drafts[0]
		}
		switch known := refused.Seek(j.Seq); {
		case known != nil:
			j.Code, j.Reason = known.Code, known.Reason
			if i := len(in.Refused) - len(refused); i < len(in.Drafts) {
				draft = in.Drafts[i]
			}
		case foreign:
			j.Code = lens.Invalid
			j.Reason = fmt.Sprintf("the edit was written under a version %d that is not the published one", in.Version)
		default:
			j.Code, j.Reason = check(t, in.Version, body, &edit)
		}
		if work.edits, work.ops = work.edits+1, work.ops+1; j.Code == "" {
			work.ops += len(edit.Ops) - 1
			for index := range edit.Ops {
				work.mergeSlack += t.MergeSlack(&edit.Ops[index], index)
				if t.MayChain(in.Version, edit.Ops[index].Table) {
					work.chained++
				}
			}
		} else {
			work.ops += min(strings.Count(draft.JSON, "{"), proposalOps) // a shard may have to search each for erased values
			j.Reason = strings.ToValidUTF8(j.Reason[:min(len(j.Reason), maxReasonBytes)], "")
			out.Refused, out.Drafts = append(out.Refused, j), append(out.Drafts, draft)
		}
	}
	if len(out.Refused) > 0 {
		out.Edits = withoutRefused(&out).Pack()
	} else {
		out.Bodies, out.Drafts = bodies, in.Drafts
	}
	return out, nil
}

func check(t *lens.Translator, version uint32, body string, edit *wire.Edit) (lens.Code, string) {
	if body == "" || len(body) > wire.MaxEditBytes {
		return lens.TooLarge, fmt.Sprintf("an edit may take at most %d bytes", wire.MaxEditBytes)
	}
	if err := edit.Decode(body); err != nil {
		return lens.Invalid, "the edit is malformed"
	}
	err := t.Validate(version, edit.Ops)
	if err == nil {
		return "", ""
	}
	if rejection, ok := errors.AsType[*lens.Error](err); ok {
		return rejection.Code, rejection.Reason
	}
	return lens.Invalid, err.Error()
}

func withoutRefused(run *space.Run) wire.Edits {
	bodies, refused := make([]string, run.Edits.Count), wire.Rejections(run.Refused)
	for i, body := range run.Edits.All {
		if refused.Seek(run.Seq+uint64(i)) == nil {
			bodies[i] = body
		}
	}
	return wire.MakeEdits(bodies...)
}

// Quarantine sets a space aside, or releases it.
func (c *Client) Quarantine(ctx context.Context, name string, quarantined bool) error {
	_, err := c.proposeAbout(ctx, name, space.QuarantineCommand(name, quarantined))
	return err
}

// ChangeFiles changes the rows of a space's files. A refusal that is only a delay is returned as an error.
func (c *Client) ChangeFiles(ctx context.Context, command *space.FileCommand) (space.Refusal, error) {
	result, err := c.proposeAbout(ctx, command.Space, command.Command())
	if result.Refusal == space.Quarantined {
		err = space.ErrQuarantined
	}
	return result.Refusal, err
}
