// Package upkeep is a leader's background work on its spaces: folding their tails into their pages, and trimming their history.
// It computes that from a snapshot, while the space goes on taking edits, and ships the result as transactions. Followers only
// install those. What is due follows from the spaces' sizes alone, so it reads no clock, and a test can do it step by step.
//
// Folds yield to edits in four ways:
//
//   - In a storm, a fold waits for a longer tail. So a short storm pays for its folds afterwards, and a long one
//     needs a third fewer, or far fewer for small spaces.
//   - While live edits are arriving, a worker pauses after each fold. The pause is longer if the node is short of
//     CPU, and shorter if the tail was long. So as edits come faster, tails grow, each edit costs less to fold, and
//     folds get more of the CPU, up to half.
//   - While a crowd waits for one space, that space's fold waits for a few seconds.
//   - If folds still fall behind, [Load.FoldLag] has the gateway slow backlogs down.
//
// They yield less while the leader is short of memory: see shortage.go.
//
// journal/overload.md has the measurements.
package upkeep

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
)

// Defaults for [Config].
const (
	DefaultLogBytes     = 16 << 20
	DefaultHistoryBytes = 2 << 30
)

const (
	// reviewEvery is how often idle workers look for spaces that are due.
	reviewEvery = 250 * time.Millisecond
	// A space whose work has been put off, as by an election, waits for delayRetry. One whose work has failed waits for faultRetry.
	delayRetry, faultRetry = time.Second, time.Minute
	// maxPutOff is how many times in a row a fold gives way to a rush on its space.
	maxPutOff = 5
	// maxRest bounds the pause after a fold, which may have been slow because the disk stalled.
	maxRest = 2 * time.Second
)

// Config describes a node's upkeep.
type Config struct {
	// LogBytes is how much of each space's log is kept once it is folded, unpacked. HistoryBytes is how
	// much of the disk all logs may take together. A device that has missed more is sent pages.
	LogBytes, HistoryBytes int64
	// RewriteBytes and LedgerBytes are the constants of those names, unless a test sets them.
	RewriteBytes, LedgerBytes int
	Logger                    *slog.Logger
}

// Upkeep knows the sizes of all the spaces on a node, and works on those that the node leads. It is safe for concurrent use.
type Upkeep struct {
	config Config
	gauge  gauge
	load   atomic.Pointer[Load]

	mu           sync.Mutex
	spaces       map[spaceID]*spaceState
	watched      []*spaceState // see watch.go
	measures     int           // how often the load has been measured
	unsurveyed   int           // the spaces of the last survey, less those that later reviews have made up for
	leads        func(shard uint32) bool
	sweep        []*spaceState // those that are due, in order of key
	passing      passing
	reviewed     time.Time
	memory       func() (used, bound int) // of the leader's busy spaces, whose tails are in it
	shortage     shortage
	history      uint64 // the stored bytes of all logs
	allowance    allowance
	edits, small tally // all that are applied, and the changes that are too small to be backlogs
}

type spaceID struct {
	shard uint32
	name  string
}

// A spaceState tracks when a space next needs work.
type spaceState struct {
	spaceID
	header store.Header
	layout space.Layout
	busy   bool      // it is in the sweep, or a worker has it
	rested time.Time // until which it is left alone after a failure
	putOff int       // how often, since it was last found without a rush
	// trimmed is the layout that its last trim left, and could do no more for.
	trimmed   space.Layout
	gains     gains
	isWatched bool
	changed   int // the value of Upkeep.measures at its last change
}

// New returns upkeep that knows of no space yet.
func New(config Config) *Upkeep {
	config.LogBytes, config.HistoryBytes = cmp.Or(config.LogBytes, DefaultLogBytes), cmp.Or(config.HistoryBytes, DefaultHistoryBytes)
	config.RewriteBytes, config.Logger = cmp.Or(config.RewriteBytes, rewriteBytes), cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.LedgerBytes = cmp.Or(config.LedgerBytes, ledgerBytes)
	u := &Upkeep{config: config, spaces: map[spaceID]*spaceState{}, allowance: unlimited, leads: func(uint32) bool { return false }}
	u.memory = func() (int, int) { return 0, 0 }
	u.load.Store(new(Load))
	return u
}

// Note takes in a space's header, when its replica is loaded and after each transaction. Of the entries that this has appended,
// so many were loose.
func (u *Upkeep) Note(shard uint32, name string, h store.Header, appended, loose int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	s := u.spaces[spaceID{shard, name}]
	if s == nil {
		if h.Head == 0 {
			return
		}
		s = &spaceState{spaceID: spaceID{shard, strings.Clone(name)}}
		u.spaces[s.spaceID] = s
	}
	if appended > 0 { // a log that jumps has more positions than bytes
		u.edits.count, u.small.count = u.edits.count+min(h.Head-s.header.Head, h.End-s.header.End), u.small.count+uint64(loose)
	}
	if h.Layout != s.header.Layout {
		layout, _ := space.DecodeLayout(h.Layout) // whoever reads the space will report that
		if appended > 0 && layout.LogBytes > s.layout.LogBytes {
			u.noteGain(s, layout.LogBytes-s.layout.LogBytes)
		}
		u.history, s.layout = u.history+layout.LogBytes-s.layout.LogBytes, layout
	}
	s.header = h
	u.watch(s)
	u.passing.note(s)
}

// Forget drops the spaces of a replica that is being closed or replaced.
func (u *Upkeep) Forget(shard uint32) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for id, s := range u.spaces {
		if id.shard == shard {
			u.history -= s.layout.LogBytes
			delete(u.spaces, id)
		}
	}
	u.unwatch(func(s *spaceState) bool { return s.shard == shard })
}

// Run does the work for the shards that a leader leads, and measures the node's load, until ctx ends.
func (u *Upkeep) Run(ctx context.Context, leader *lead.Leader) {
	var workers sync.WaitGroup
	defer workers.Wait()
	u.follow(leader)
	for range max(runtime.GOMAXPROCS(0)/2, 1) {
		workers.Go(func() { u.work(ctx, leader) })
	}
	workers.Go(func() { u.gauge.run(ctx) })
	for pause.For(ctx, measureEvery) {
		u.measureLoad(measureEvery)
		leader.Tidy()
	}
}

func (u *Upkeep) follow(leader *lead.Leader) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.leads, u.memory = leader.Leads, leader.BusyMemoBytes
}

func (u *Upkeep) work(ctx context.Context, leader *lead.Leader) {
	for ctx.Err() == nil {
		s, tail := u.take(reviewEvery)
		if s == nil {
			pause.For(ctx, reviewEvery)
			continue
		} else if u.putsOff(s, leader.IsAwaited(s.shard, s.name)) {
			continue
		}
		began := time.Now()
		if err := u.tend(ctx, leader, s); err != nil && !isDelay(err) && ctx.Err() == nil {
			u.config.Logger.Error("background work on a space failed", "shard", s.shard, "space", s.name, "error", err)
		} else if load := u.Load(); load.Busy && load.FoldLag == 0 { // or backlogs would be slowed for a worker that rests
			pause.For(ctx, restAfter(time.Duration(float64(time.Since(began))*load.Slowdown()), tail))
		}
	}
}

// putsOff reports whether a space that take has returned is to wait for delayRetry, because a crowd is waiting for the space.
// Nothing is decided there while a piece of a fold commits. It waits neither for a rush that lasts, nor while memory is short.
func (u *Upkeep) putsOff(s *spaceState, isAwaited bool) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !isAwaited {
		s.putOff = 0
	}
	if !isAwaited || s.putOff == maxPutOff || u.shortage.excess > 0 {
		return false
	}
	u.passing.end(s, time.Now())
	s.putOff, s.busy, s.rested = s.putOff+1, false, time.Now().Add(delayRetry)
	return true
}

// restAfter returns how long a worker rests after folding a tail of so many intervals. Half of the cores have
// a worker, so folds take a fourteenth of the CPU while tails are short, and half once they lag.
func restAfter(took time.Duration, tail float64) time.Duration {
	return min(time.Duration(float64(took)*4*max(easyTail-tail, 0)), maxRest)
}

// Step does one piece of the work that is due, in place of [Upkeep.Run], and reports whether there was any.
func (u *Upkeep) Step(ctx context.Context, leader *lead.Leader) (worked bool, _ error) {
	u.follow(leader)
	s, _ := u.take(0)
	if s == nil {
		return false, nil
	}
	return true, u.tend(ctx, leader, s)
}

// take returns the next space that is due, and how many intervals long its tail is. It takes them in sweeps, in order of key, so
// that the tables that a sweep writes lie side by side, and no space is passed over. journal/sweeps.md has the measurements.
func (u *Upkeep) take(reviewAfter time.Duration) (_ *spaceState, tail float64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if now := time.Now(); len(u.sweep) == 0 && now.Sub(u.reviewed) >= reviewAfter {
		u.reviewed = now
		u.shareHistory()
		for _, s := range u.watched {
			if !s.busy && (u.foldIsDue(s) || u.trimIsDue(s)) && u.mayWorkOn(s) && (reviewAfter == 0 || now.After(s.rested)) {
				s.busy, u.sweep = true, append(u.sweep, s)
			}
		}
		slices.SortFunc(u.sweep, func(a, b *spaceState) int {
			return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(space.Hash(a.name), space.Hash(b.name)), cmp.Compare(a.name, b.name))
		})
	}
	if len(u.sweep) == 0 {
		return nil, 0
	}
	s := u.takePassing(time.Now())
	if s == nil {
		s, u.sweep = u.sweep[0], u.sweep[1:]
	}
	return s, u.tailIntervals(s, stormFoldBytes) + u.shortage.lag
}

// Due returns the spaces that the node leads, and is working on or has yet to.
func (u *Upkeep) Due() (names []string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range u.watched {
		if s.busy || u.mayWorkOn(s) && (u.hasDebt(s) || u.trimIsDue(s)) {
			names = append(names, s.name)
		}
	}
	return names
}

func (u *Upkeep) mayWorkOn(s *spaceState) bool { return !s.layout.Quarantined && u.leads(s.shard) }

// tend does what is due for a space that take has returned.
func (u *Upkeep) tend(ctx context.Context, leader *lead.Leader, s *spaceState) (err error) {
	u.mu.Lock()
	folds, trims := u.foldIsDue(s), u.trimIsDue(s)
	u.mu.Unlock()
	if folds {
		if err = u.Fold(ctx, leader, s.shard, s.name); err == nil {
			err = u.shortenHistories(ctx, leader, s.shard, s.name)
		}
	} else if trims {
		err = leader.Do(ctx, s.shard, s.name, func(tx *lead.Tx) error { u.trim(tx, s.shard); return nil })
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.passing.end(s, time.Now())
	switch s.busy = false; {
	case isDelay(err):
		s.rested = time.Now().Add(delayRetry)
	case err != nil:
		s.rested = time.Now().Add(faultRetry)
	case !folds:
		s.trimmed = s.layout
	}
	return err
}

func isDelay(err error) bool {
	delays := []error{cluster.ErrNotLeader, cluster.ErrBusy, space.ErrMoved, space.ErrRestoring, space.ErrQuarantined, ErrOvertaken}
	return slices.ContainsFunc(delays, func(delay error) bool { return errors.Is(err, delay) })
}
