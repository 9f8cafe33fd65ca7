// Package repair decides again the records whose writes were merged with a lens that has since been amended.
//
// Plain cells read correctly as soon as an amendment is published. A merged cell is the leader's own work, and stays wrong until the
// record's history is replayed. An edit or a move does that for the records that it touches, and this package finds the others.
// Each space notes the last amendment that it has been swept for. So a sweep goes on after a change of leader, and is made again
// after the restore of a backup that was taken before it had ended.
package repair

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/notice"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// poll is how often a node looks for shards that need a sweep, and a caller asks whether one has ended.
	poll = 50 * time.Millisecond
	// retryPause is the pause after a sweep that has left something undone.
	retryPause = 2 * time.Second
	// stepRecords is how many records one transaction repairs. The space's writers wait for it.
	stepRecords = 64
	// stint is how long a sweep works between two rests, which it takes only if the node is short of CPU.
	stint = 10 * time.Millisecond
	// maxRest bounds a rest, during which the sweep may hold a snapshot.
	maxRest = 2 * time.Second
	// shardsAtOnce is how many shards a node sweeps at a time.
	shardsAtOnce = 2
)

var (
	// isSwept asks whether every space of a shard has been swept for the amendments up to a revision.
	isSwept   = lead.Method[uint64, bool]{Name: "repaired"}
	errFrozen = errors.New("a record that needs a repair is being moved")
)

// A Sweeper repairs the shards that its node leads.
type Sweeper struct {
	leader *lead.Leader
	shards func() int
	// slowdown says how many times slower than usual background work should go.
	slowdown func() float64
	logger   *slog.Logger
	swept    sync.Map // shard -> sweep, the last that this node has finished
}

// A sweep is of one amendment, on one replica's content.
type sweep struct{ loading, amendment uint64 }

// New returns a sweeper. It needs [Sweeper.Run].
func New(leader *lead.Leader, shards func() int, slowdown func() float64, logger *slog.Logger) *Sweeper {
	s := &Sweeper{leader: leader, shards: shards, slowdown: slowdown, logger: logger}
	isSwept.Handle(leader, func(_ context.Context, shard uint32, revision uint64) (bool, error) {
		facts := leader.Replica(shard).Facts()
		return facts != nil && facts.Revision() >= revision && !s.isDue(shard, facts), nil
	})
	return s
}

func sweepOf(facts *space.Facts) sweep { return sweep{facts.Loading, facts.Resolver.LastAmendment()} }

func (s *Sweeper) isDue(shard uint32, facts *space.Facts) bool {
	last, _ := s.swept.Load(shard)
	return facts.Resolver.LastAmendment() != 0 && last != sweepOf(facts)
}

// Due returns the shards that this node leads and has yet to sweep.
func (s *Sweeper) Due() (shards []uint32) {
	for shard := range uint32(s.shards()) {
		if facts := s.leader.Replica(shard).Facts(); facts != nil && !facts.Importing && s.isDue(shard, facts) && s.leader.Leads(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// Await reports whether every shard has been swept for the amendments up to a revision by the time that ctx ends.
func (s *Sweeper) Await(ctx context.Context, revision uint64) bool {
	for shard := uint32(0); shard < uint32(s.shards()); {
		if swept, _ := isSwept.Call(ctx, s.leader, shard, revision); swept {
			shard++
		} else if !pause.For(ctx, poll) {
			return false
		}
	}
	return true
}

// Run sweeps until ctx ends.
func (s *Sweeper) Run(ctx context.Context) {
	for wait := poll; pause.For(ctx, wait); {
		var group errgroup.Group
		group.SetLimit(shardsAtOnce)
		for _, shard := range s.Due() {
			group.Go(func() error { return s.sweepShard(ctx, shard) })
		}
		wait = poll
		if err := group.Wait(); err != nil && ctx.Err() == nil {
			s.logger.Warn("some records are not yet repaired after an amendment", "error", err)
			wait = retryPause
		}
	}
}

func (s *Sweeper) sweepShard(ctx context.Context, shard uint32) error {
	var due sweep
	// Once this is committed, the replica shows every edit that was decided before the amendment.
	err := s.leader.Do(ctx, shard, space.Own, func(tx *lead.Tx) error {
		due = sweepOf(tx.Facts())
		return nil
	})
	if err != nil {
		return err
	}
	var names []string
	err = s.leader.Replica(shard).Read(func(r *space.Reader) error {
		for name := range r.Spaces("") {
			if v := r.Space(name); v.SweptFor() < due.amendment || decide.NeedsMark(v) { // release 0.4 swept without marking
				names = append(names, name)
			}
		}
		return nil
	})
	pace := &pacer{slowdown: s.slowdown}
	for _, name := range names {
		if !s.leader.Leads(shard) {
			return nil
		}
		if failure := s.sweepSpace(ctx, shard, name, due.amendment, pace); !errors.Is(failure, space.ErrMoved) {
			err = cmp.Or(err, failure) // one space's trouble must not hold up the others
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if err == nil {
		s.swept.Store(shard, due)
	}
	return err
}

// sweepSpace finds the records in a snapshot, while the space goes on taking edits, and looks again at each in the transaction that repairs it.
func (s *Sweeper) sweepSpace(ctx context.Context, shard uint32, name string, amendment uint64, pace *pacer) error {
	var keys []lens.Key
	err := s.leader.Replica(shard).ReadSpace(name, func(r *space.Reader) error {
		v, resolver := r.Space(name), r.Facts().Resolver
		rest := func() {
			pace.end()
			pace.rest(ctx)
			pace.begin()
		}
		pace.begin()
		defer pace.end()
		for _, k := range v.MayNeedRepair(resolver, rest) {
			rest()
			if record := v.Whole(k); resolver.NeedsRepair(k.Table, record) && resolver.Repair(k, record, v.Head()+1, v.Whole).Visible {
				keys = append(keys, k)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var undone error
	for some := range slices.Chunk(keys, stepRecords) {
		pace.rest(ctx)
		err := s.leader.Do(ctx, shard, name, func(tx *lead.Tx) error {
			pace.begin()
			defer pace.end()
			undone = cmp.Or(undone, repairAll(tx, some))
			return nil
		})
		if err != nil {
			return err
		}
	}
	if undone != nil {
		return undone
	}
	return s.leader.Do(ctx, shard, name, func(tx *lead.Tx) error {
		if decide.NeedsMark(tx.View) {
			tx.Append(new(wire.OwnChange()))
		}
		tx.NoteSweep(amendment)
		return nil
	})
}

// A pacer keeps a sweep from taking the CPU from returning devices, whose edits repair their own records.
type pacer struct {
	slowdown func() float64
	yielder  pause.Yielder
	worked   time.Duration   // since the last rest
	watch    pause.Stopwatch // of the present piece of work
}

func (p *pacer) begin() { p.watch = pause.StartStopwatch() }
func (p *pacer) end()   { p.worked += p.watch.Work(0) }

// rest comes between two pieces of work. It is in proportion to those, since one may take many stints, as to read a long tail does.
func (p *pacer) rest(ctx context.Context) {
	if p.yielder.Yield(); p.worked >= stint {
		pause.For(ctx, min(time.Duration(float64(p.worked)*(p.slowdown()-1)), maxRest))
		p.worked = 0
	}
}

// repairAll passes over a frozen record, which its destination repairs unless the move is refused.
func repairAll(tx *lead.Tx, keys []lens.Key) (undone error) {
	resolver := tx.Facts().Resolver
	for _, k := range keys {
		switch record := tx.Whole(k); {
		case !resolver.NeedsRepair(k.Table, record):
		case record.Frozen != 0:
			undone = errFrozen
		default:
			notice.Repair(tx, k)
		}
	}
	return undone
}
