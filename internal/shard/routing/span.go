package routing

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Runs that go to and fro between shards would take a commit for each change of shard. So they are sent as a span: each shard is given
// its share of them, and all shares take effect together, by the protocol in lead/stage.go. That takes two commits on each shard but
// the last, and one there. A span that does not take effect has changed nothing, and its runs can still go one stretch at a time.

const (
	// maxFailedSpans is how many spans of one submission may fail. Each failure costs its spaces their memos.
	maxFailedSpans = 3
	// overduePoll is how often a node looks for staged spaces that their senders have left.
	overduePoll = 250 * time.Millisecond
)

// A span is the next runs of a submission, by shard.
type span struct {
	count  int
	shares []share // in order of hash
}

type share struct {
	home placement.Range
	runs []Run
	// places are those of the runs in the span.
	places []int
}

// spans is what a carrier has learnt from those of its spans that have failed.
type spans struct {
	failed int
	// obstacle is the run that stopped the last. It must go in a stretch.
	obstacle numbers
}

// sendFront has the first few of some runs decided, as a span if that pays and takes effect, and otherwise as a stretch.
func (k *carrier) sendFront(ctx context.Context, runs []Run) (decide.Reply, error) {
	for s := k.spanOf(runs); s != nil; s = k.spanOf(runs) {
		if outcomes, err := k.sendSpan(ctx, s); err != nil || outcomes != nil {
			return decide.Reply{Outcomes: outcomes}, err
		}
	}
	return k.send(ctx, runs[0].Space, k.stretchOf(runs), nil)
}

// spanOf returns nil unless the first of some runs would take fewer steps as a span than one stretch at a time.
func (k *carrier) spanOf(runs []Run) *span {
	if len(runs) < stepsOfSpan(2) || k.hasMetMove || k.spans.failed == maxFailedSpans || !k.leader.MayBatch() {
		return nil
	}
	var s span
	ranges, stretches, last, bytes := k.node.Ranges(), 0, -1, 0
	for i, run := range runs {
		// A forbidden run must keep no other group's space waiting (P17).
		isPlain := run.Redo == nil && len(run.Drafts) == 0 && !run.Forbidden && k.knows(run.Version)
		if !isPlain || bytes >= stretchBytes || numbersOf(&run) == k.spans.obstacle {
			break
		}
		home := ranges.Of(uint64(space.Hash(run.Space)))
		at := slices.IndexFunc(s.shares, func(other share) bool { return other.home == home })
		if at < 0 {
			at, s.shares = len(s.shares), append(s.shares, share{home: home})
		}
		if at != last {
			stretches, last = stretches+1, at
		}
		s.shares[at].runs, s.shares[at].places = append(s.shares[at].runs, run), append(s.shares[at].places, i)
		s.count, bytes = s.count+1, bytes+run.Bytes()
	}
	if stretches < stepsOfSpan(len(s.shares)) {
		return nil
	}
	slices.SortFunc(s.shares, func(a, b share) int { return cmp.Compare(a.home.Start, b.home.Start) })
	return &s
}

// stepsOfSpan returns how many stretches cost as much as a span on so many shards, with one to spare for keeping their readers waiting.
func stepsOfSpan(shards int) int { return 2*shards + 2 }

// isServing is answered by a shard that has a quorum.
var isServing = query.Read[struct{}, struct{}]{
	Name: "is serving", Only: func(struct{}) string { return space.Own },
	Run: func(*space.Reader, struct{}) (struct{}, error) { return struct{}{}, nil },
}

// sendSpan returns the outcomes of all of a span's runs, or of none.
func (k *carrier) sendSpan(ctx context.Context, s *span) ([]wire.Outcome, error) {
	last := &s.shares[len(s.shares)-1]
	// Only the arbiter can free a staged space, so none is staged for one that is known to be down.
	if _, err := Ask(ctx, k.Client, last.home.Shard, isServing, struct{}{}); err != nil {
		return nil, err
	}
	outcomes := make([]wire.Outcome, s.count)
	var staged []lead.Part
	for i := range s.shares {
		next := &s.shares[i]
		q := decide.Share{Request: k.request(next.runs, nil), Arbiter: last.runs[0].Space}
		if next == last {
			q.Arbiter, q.Staged = "", staged
		}
		reply, err := k.sendShare(ctx, next.home.Shard, &q)
		if err != nil || len(reply.Outcomes) != len(next.runs) {
			k.spans = spans{k.spans.failed + 1, numbersOf(&next.runs[min(reply.Clear, len(next.runs)-1)])}
			return nil, cmp.Or(err, k.release(ctx, staged, false))
		}
		for j, place := range next.places {
			outcomes[place] = reply.Outcomes[j]
		}
		staged = append(staged, reply.Staged...)
	}
	// A backup or a new epoch keeps only what has been released, so nobody is told before that.
	return outcomes, k.release(ctx, staged, true)
}

func (k *carrier) sendShare(ctx context.Context, shard uint32, q *decide.Share) (reply decide.ShareReply, err error) {
	encoded, err := k.leader.Call(ctx, shard, decide.ShareMethod, q.Encode())
	if err == nil {
		reply, err = decide.DecodeShareReply(encoded)
		k.Account.Spend(reply.Work)
	}
	return reply, err
}

// release has some parts released, on all their shards at once, and follows their spaces through splits.
func (c *Client) release(ctx context.Context, parts []lead.Part, isAffirmed bool) error {
	var homes []placement.Range
	byHome := map[placement.Range][]lead.Part{}
	for _, p := range parts {
		home := c.home(p.Space)
		if byHome[home] == nil {
			homes = append(homes, home)
		}
		byHome[home] = append(byHome[home], p)
	}
	var group errgroup.Group
	group.SetLimit(c.ReleasesAtOnce)
	for _, home := range homes {
		group.Go(func() error {
			_, err := lead.ReleaseMethod.Call(ctx, c.leader, home.Shard, lead.Release{Parts: byHome[home], IsAffirmed: isAffirmed})
			if !space.Is(err, space.ErrMoved) {
				return err
			} else if err := c.AwaitMove(ctx, home); err != nil {
				return err
			}
			return c.release(ctx, byHome[home], isAffirmed)
		})
	}
	return group.Wait()
}

// RunReleases releases the staged spaces whose senders have gone, on the shards that this node leads, until ctx ends. The next
// transaction on such a space would do that too, but its readers cannot.
func (c *Client) RunReleases(ctx context.Context, logger *slog.Logger) {
	for pause.For(ctx, overduePoll) {
		var group errgroup.Group
		group.SetLimit(shardsAtOnce)
		for shard := range uint32(c.Count()) {
			for _, name := range c.leader.Overdue(shard) {
				if c.Of(name) == shard {
					group.Go(func() error { return c.leader.ReleaseOverdue(ctx, shard, name) })
				}
			}
		}
		if err := group.Wait(); err != nil && !errors.Is(err, context.Canceled) {
			logger.Debug("a staged space has yet to be released", "error", err)
		}
	}
}
