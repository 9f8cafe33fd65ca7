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
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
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
	// minSharesAtOnce is the fewest shares that are staged at once. That saves little with fewer, and a rival then costs as a failure does.
	minSharesAtOnce = 3
	// slowPause is for how long a submission sends no span after it has met a slow space.
	slowPause = time.Second
	// probesPerStep is how many waits for a shard that does not answer would use up all the time that a step has left.
	probesPerStep = 10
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
	// These are empty until it has been sent.
	reply decide.ShareReply
	err   error
}

// spans is what a carrier has learnt from those of its spans that have failed.
type spans struct {
	failed int
	// obstacle is the run that stopped the last. It must go in a stretch.
	obstacle numbers
	// hasMetRival says that another sender had staged one of its spaces.
	hasMetRival bool
	// pausedUntil is zero unless one of its spaces has been slow.
	pausedUntil time.Time
}

func (s *spans) areWorthTrying() bool {
	return s.failed < maxFailedSpans && time.Until(s.pausedUntil) <= 0
}

// sendFront has the first few of some runs decided, as a span if that pays and takes effect, and otherwise as a stretch.
func (k *carrier) sendFront(ctx context.Context, runs []Run) (decide.Reply, error) {
	for s := k.spanOf(runs); s != nil; s = k.spanOf(runs) {
		if outcomes, err := k.sendSpan(ctx, s); space.Is(err, space.ErrSlow) {
			k.spans.pausedUntil = time.Now().Add(slowPause)
			break
		} else if err != nil || outcomes != nil {
			return decide.Reply{Outcomes: outcomes}, err
		}
	}
	return k.send(ctx, runs[0].Seat(), k.stretchOf(runs), nil)
}

// spanOf returns nil unless the first of some runs would take fewer steps as a span than one stretch at a time.
func (k *carrier) spanOf(runs []Run) *span {
	if len(runs) < stepsOfSpan(2) || k.mayStopSoon() || !k.spans.areWorthTrying() || !k.leader.MayBatch() {
		return nil
	}
	var s span
	ranges, stretches, last, bytes := k.node.Ranges(), 0, -1, 0
	for i, run := range runs {
		// A forbidden run must keep no other group's space waiting (P17).
		isPlain := run.Redo == nil && len(run.Drafts) == 0 && !run.IsUnwelcome() && k.knows(run.Version)
		if !isPlain || bytes >= stretchBytes || numbersOf(&run) == k.spans.obstacle {
			break
		}
		home := ranges.Of(uint64(space.Hash(run.Seat())))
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

// readIsSlow stands in for [lead.PromptMethod] beside release 0.4. It cannot tell whether a shard that answers could also commit.
var readIsSlow = query.Read[string, bool]{
	Name: "is slow", AtLeader: true, Only: func(string) string { return space.Own },
	Run: func(r *space.Reader, name string) (bool, error) {
		return r.IsSlow(name) || r.Facts().Bounds.Reached(command.Frozen, name), nil
	},
}

// isPrompt reports whether every shard of a span can commit, and is not slow. The sender holds a place among the backlogs of the first
// run's shard, and staged spaces keep their users waiting, so it must not go on to wait for any other shard. A shard that has not answered is
// remembered for a moment, so that the submissions in line behind this one need not each find that out.
func (k *carrier) isPrompt(ctx context.Context, s *span) bool {
	if slices.ContainsFunc(s.shares, func(own share) bool { return k.wasSilent(own.home.Shard) }) {
		return false
	}
	ctx, stop := withPartOfTime(ctx, probesPerStep)
	defer stop()
	areSlow := make([]bool, len(s.shares))
	k.eachAtOnce(len(s.shares), func(i int) {
		shard := s.shares[i].home.Shard
		isPrompt, err := k.probe(ctx, shard, s.shares[i].runs[0].Seat())
		if areSlow[i] = !isPrompt || err != nil; errors.Is(err, context.DeadlineExceeded) {
			k.silentAt.Store(shard, time.Now())
		}
	})
	return !slices.Contains(areSlow, true)
}

func (c *Client) probe(ctx context.Context, shard uint32, name string) (isPrompt bool, _ error) {
	if c.MayProbe == nil || c.MayProbe() {
		return lead.PromptMethod.Call(ctx, c.leader, shard, name)
	}
	isSlow, err := Ask(ctx, c, shard, readIsSlow, name)
	return !isSlow, err
}

func (c *Client) wasSilent(shard uint32) bool {
	at, ok := c.silentAt.Load(shard)
	return ok && time.Since(at.(time.Time)) < slowPause
}

// sendSpan returns the outcomes of all of a span's runs, or of none.
func (k *carrier) sendSpan(ctx context.Context, s *span) ([]wire.Outcome, error) {
	earlier, last := s.shares[:len(s.shares)-1], &s.shares[len(s.shares)-1]
	arbiter := last.runs[0].Seat()
	if !k.isPrompt(ctx, s) {
		return nil, space.ErrSlow
	}
	fate, err := lead.Withdrawn, k.stage(ctx, s, arbiter)
	if err == nil && !slices.ContainsFunc(earlier, share.isUndecided) {
		fate = lead.Unknown // even if this call says no, an earlier try of it may yet arrive
		if k.sendShare(ctx, last, decide.Share{Staged: partsOf(earlier)}); !last.isUndecided() {
			fate = lead.Affirmed
		}
	}
	// A backup or a new epoch keeps only what has been released, so nobody is told before that.
	err = cmp.Or(err, k.release(ctx, partsOf(earlier), fate))
	if i := slices.IndexFunc(s.shares, share.isUndecided); i >= 0 {
		failed := &s.shares[i]
		k.spans.failed, k.spans.obstacle = k.spans.failed+1, numbersOf(&failed.runs[min(failed.reply.Clear, len(failed.runs)-1)])
		return nil, cmp.Or(err, failed.err)
	}
	outcomes := make([]wire.Outcome, s.count)
	for _, share := range s.shares {
		for i, place := range share.places {
			outcomes[place] = share.reply.Outcomes[i]
		}
	}
	return outcomes, err
}

// stage has all shares but the last staged, in effect one after another until one is left undecided. If they are many it tries them all at once, and
// goes on in order from the first that would have had to wait for another sender.
func (k *carrier) stage(ctx context.Context, s *span, arbiter string) error {
	shares, first := s.shares[:len(s.shares)-1], 0
	if len(shares) >= minSharesAtOnce && !k.spans.hasMetRival {
		k.eachAtOnce(len(shares), func(i int) {
			k.sendShare(ctx, &shares[i], decide.Share{Staging: lead.Staging{Arbiter: arbiter, IsOutOfOrder: true}})
		})
		first = slices.IndexFunc(shares, share.isUndecided)
		if first < 0 || !space.Is(shares[first].err, space.ErrStaged) {
			return nil
		}
		k.spans.hasMetRival = true
		if err := k.release(ctx, partsOf(shares[first:]), lead.Withdrawn); err != nil {
			shares[first].err = err
			return err
		}
		for i := first; i < len(shares); i++ {
			shares[i].reply, shares[i].err = decide.ShareReply{}, nil
		}
	}
	for i := first; i < len(shares); i++ {
		q := decide.Share{Staging: lead.Staging{Arbiter: arbiter}, Staged: partsOf(shares[:i])}
		if i == 0 {
			q.Least = s.leastOfFirst()
		}
		k.sendShare(ctx, &shares[i], q)
		if n := len(shares[i].reply.Outcomes); q.Least > 0 && q.Least <= n && n < len(shares[i].runs) {
			s.cut(shares[i].places[n])
		}
		if shares[i].isUndecided() {
			break
		}
	}
	return nil
}

// leastOfFirst returns after how many of its runs the first share may end, if every other is to keep a run.
func (s *span) leastOfFirst() int {
	latest := slices.MaxFunc(s.shares, func(a, b share) int { return cmp.Compare(a.places[0], b.places[0]) }).places[0]
	least, _ := slices.BinarySearch(s.shares[0].places, latest+1)
	return least
}

// cut shortens a span to its first so many runs. So the slower its first share is, the less the others have to do.
func (s *span) cut(count int) {
	s.count = count
	for i := range s.shares {
		share := &s.shares[i]
		n, _ := slices.BinarySearch(share.places, count)
		share.runs, share.places = share.runs[:n], share.places[:n]
	}
}

// sendShare gives a share its reply, or its error.
func (k *carrier) sendShare(ctx context.Context, s *share, q decide.Share) {
	q.Request = k.request(s.runs, nil)
	var encoded []byte
	if encoded, s.err = k.leader.Call(ctx, s.home.Shard, decide.ShareMethod, q.Encode()); s.err == nil {
		s.reply, s.err = decide.DecodeShareReply(encoded)
		k.Account.Spend(s.reply.Work)
	}
}

func (s share) isUndecided() bool { return s.err != nil || len(s.reply.Outcomes) != len(s.runs) }

func partsOf(shares []share) (parts []lead.Part) {
	for i := range shares {
		parts = append(parts, shares[i].reply.Staged...)
	}
	return parts
}

// eachAtOnce calls f with each number below a count, for several at a time.
func (c *Client) eachAtOnce(count int, f func(i int)) {
	var group errgroup.Group
	group.SetLimit(c.CallsAtOnce)
	for i := range count {
		group.Go(func() error { f(i); return nil })
	}
	_ = group.Wait() // none fails
}

// release has some parts released, on all their shards at once, and follows their spaces through splits.
func (c *Client) release(ctx context.Context, parts []lead.Part, fate lead.Fate) error {
	var homes []placement.Range
	byHome := map[placement.Range][]lead.Part{}
	for _, p := range parts {
		home := c.home(p.Space)
		if byHome[home] == nil {
			homes = append(homes, home)
		}
		byHome[home] = append(byHome[home], p)
	}
	errs := make([]error, len(homes))
	c.eachAtOnce(len(homes), func(i int) {
		own := byHome[homes[i]]
		if _, errs[i] = lead.ReleaseMethod.Call(ctx, c.leader, homes[i].Shard, lead.Release{Parts: own, Fate: fate}); !space.Is(errs[i], space.ErrMoved) {
			return
		} else if errs[i] = c.AwaitMove(ctx, homes[i]); errs[i] == nil {
			errs[i] = c.release(ctx, own, fate)
		}
	})
	return cmp.Or(errs...)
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
