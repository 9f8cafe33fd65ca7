// Package warm prepares a node for the shards that it may lead next, so that it does not have to read them when it is busiest.
//
// For each of their spaces that has been edited since the node started, it keeps the pages in the scratch file, and the tail in standby marks.
// It does the first for the shards that the node leads too, which come first if the file is short. All of that is only a head start: a leader reads for itself whatever it lacks.
// journal/warm-leaders.md has the measurements.
package warm

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

const (
	// passEvery is the pause between two passes over the spaces that have been edited, and coldPassEvery replaces it while some shard is cold.
	passEvery, coldPassEvery = 500 * time.Millisecond, 20 * time.Millisecond
	// A deputy that has fallen behind still looks for erasures, every erasurePasses passes.
	erasurePasses = 10
	// It writes at most bytesPerSecond to the scratch file, whose disk also has the log that every edit waits for.
	bytesPerSecond, burstBytes = 512 << 20, 16 << 20
	// maxColdTime is the longest that a node puts off being ready, or leading a shard, in order to warm up.
	maxColdTime = time.Minute
)

// Cluster is what a warmer needs of its node. A [cluster.Node] has it.
type Cluster interface {
	// Duties returns the shards that the node leads, and those that it may lead next.
	Duties() (led, next []uint32)
	Current(shard uint32) bool
	Ready() error
}

// A Warmer warms the replicas of one node. It is safe for concurrent use.
type Warmer struct {
	replica  func(shard uint32) *space.Replica
	standbys *marks.Standbys
	began    time.Time
	writes   *rate.Limiter
	led      []uint32 // in the last pass
	// IsFull, if it is set before the first pass, says that returning devices wait for the node's cores. A deputy that has once been warm
	// then falls behind, and catches up in a lull. A full node could not carry another's shards promptly anyway.
	IsFull func() bool

	passing sync.Mutex // is held throughout a pass

	mu     sync.Mutex
	shards map[uint32]*shard
	looked time.Time // when it last asked which those are
	isDone bool      // all the shards that the node may lead next have once been warm together
}

// A shard is one that the node leads or may lead next.
type shard struct {
	// The warmer's lock guards these.
	since  time.Time // when its replica could first be read
	isWarm bool

	// The rest is for the goroutine that warms it.
	facts   *space.Facts // under which it has been warmed, or nil
	wasLed  bool
	isKept  bool // a whole pass has ended under those facts
	passes  int
	applied uint64            // the Raft entry through which it has been looked at
	layouts map[string]string // of each space, when that was last warmed
}

// New returns a warmer, for which every shard is cold until it runs.
func New(replica func(shard uint32) *space.Replica, standbys *marks.Standbys) *Warmer {
	return &Warmer{
		replica: replica, standbys: standbys, began: time.Now(), writes: rate.NewLimiter(bytesPerSecond, burstBytes),
		looked: time.Now(), shards: map[uint32]*shard{},
	}
}

// IsCold reports whether the node had better not be handed a shard yet.
func (w *Warmer) IsCold(id uint32) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s := w.shards[id]; s != nil {
		return s.isCold()
	}
	return time.Since(w.looked) < maxColdTime // it may be among the duties of the next pass
}

func (s *shard) isCold() bool { return !s.isWarm && time.Since(s.since) < maxColdTime }

// Ready returns nil once the node could take over from any other, so that the next may be restarted.
func (w *Warmer) Ready() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.isDone && time.Since(w.began) < maxColdTime {
		return errors.New("the node is reading the spaces that it may have to lead")
	}
	return nil
}

// Run keeps the node warm until ctx ends.
func (w *Warmer) Run(ctx context.Context, cluster Cluster) {
	for rest := time.Duration(0); pause.For(ctx, rest); {
		rest = coldPassEvery
		if w.Pass(ctx, cluster) {
			rest = passEvery
		}
	}
}

// Due returns the shards that have a space which has changed since it was last warmed.
func (w *Warmer) Due(cluster Cluster) []uint32 {
	w.passing.Lock()
	defer w.passing.Unlock()
	led, next := cluster.Duties()
	return slices.DeleteFunc(slices.Concat(led, next), func(id uint32) bool {
		s, replica := w.shards[id], w.replica(id)
		if s == nil || replica == nil || s.facts != replica.Facts() {
			return false
		}
		names, _ := replica.SpacesSince(0)
		return !slices.ContainsFunc(names, func(name string) bool { _, isStale := s.layoutOf(replica, name); return isStale })
	})
}

// layoutOf returns a space's layout, which changes with each fold and with every 32 KB of the log, and whether that is yet to be warmed.
func (s *shard) layoutOf(replica *space.Replica, name string) (_ string, isStale bool) {
	header, err := replica.Shard.Header(name)
	last, isKnown := s.layouts[name]
	return header.Layout, err == nil && (!isKnown || last != header.Layout)
}

// Pass warms what has changed since the last pass, and reports whether the node is then warm.
func (w *Warmer) Pass(ctx context.Context, cluster Cluster) (isWarm bool) {
	w.passing.Lock()
	defer w.passing.Unlock()
	hadCaughtUp := cluster.Ready() == nil
	led, next := cluster.Duties()
	shards := w.keepOnly(slices.Concat(led, next), cluster)
	w.rank(led)
	warmAll := func(ids []uint32, areLed bool) {
		var passes errgroup.Group
		passes.SetLimit(runtime.GOMAXPROCS(0))
		for _, id := range ids {
			if replica := w.replica(id); replica != nil && cluster.Current(id) {
				passes.Go(func() error { w.warmShard(ctx, shards[id], replica, areLed); return nil })
			}
		}
		_ = passes.Wait()
	}
	// A node that is starting is waited for as a deputy. Later its own shards go first, since their pages would displace the others'.
	hadStarted := w.hasStarted()
	if hadStarted {
		warmAll(led, true)
	}
	warmAll(next, false)
	w.mu.Lock()
	isWarm = hadCaughtUp
	for _, id := range next {
		isWarm = isWarm && (!shards[id].isCold() || !cluster.Current(id)) // a replica that is being copied has yet to vote
	}
	isWarm = isWarm || time.Since(w.began) > maxColdTime
	w.isDone = w.isDone || isWarm
	w.mu.Unlock()
	if isWarm && !hadStarted {
		warmAll(led, true)
	}
	return isWarm
}

func (w *Warmer) hasStarted() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.isDone
}

// rank tells the scratch file which replicas come first.
func (w *Warmer) rank(led []uint32) {
	for _, id := range slices.Concat(w.led, led) {
		if replica := w.replica(id); replica != nil {
			replica.IsLed.Store(slices.Contains(led, id))
		}
	}
	w.led = led
}

// keepOnly forgets all but some shards, and returns those.
func (w *Warmer) keepOnly(ids []uint32, cluster Cluster) map[uint32]*shard {
	w.mu.Lock()
	old, kept := w.shards, map[uint32]*shard{}
	for _, id := range ids {
		if kept[id] = old[id]; kept[id] == nil {
			kept[id] = &shard{since: time.Now()}
		} else if !cluster.Current(id) {
			kept[id].since, kept[id].isWarm = time.Now(), false
		}
	}
	w.shards, w.looked = kept, time.Now()
	w.mu.Unlock()
	for id, s := range old {
		if kept[id] == nil {
			w.restart(s, nil)
		}
	}
	return kept
}

// restart forgets what has been done for a shard.
func (w *Warmer) restart(s *shard, facts *space.Facts) {
	if s.facts != nil {
		w.standbys.ForgetReplica(s.facts.Loading)
	}
	s.facts, s.isKept, s.applied, s.layouts = facts, false, 0, map[string]string{}
}

func (s *shard) hasHistoryOf(facts *space.Facts) bool {
	return s.facts != nil && s.facts.Loading == facts.Loading && slices.Equal(s.facts.Epochs, facts.Epochs)
}

func (w *Warmer) warmShard(ctx context.Context, s *shard, replica *space.Replica, isLed bool) {
	facts := replica.Facts()
	if facts == nil {
		return
	} else if !s.hasHistoryOf(facts) || s.wasLed && !isLed { // a leader uses up its standbys
		w.restart(s, facts)
	} else if facts != s.facts || isLed && !s.wasLed { // standbys follow a new catalog, and a deputy's pages may have found no room
		s.facts, s.applied, s.layouts = facts, 0, map[string]string{}
	}
	var yielder pause.Yielder
	goOn := func(bytes int) bool {
		yielder.Yield()
		return w.writes.WaitN(ctx, min(bytes, burstBytes)) == nil
	}
	applied := replica.Shard.Applied()
	s.passes++
	names := replica.ChangedSince(s.applied)
	for _, name := range names {
		layout, isStale := s.layoutOf(replica, name)
		if !isStale {
			continue
		} else if replica.IsStaged(name) {
			applied = s.applied // the next pass comes back to it
			continue
		} else if !isLed && w.mayFallBehind(s) {
			if s.passes%erasurePasses == 0 {
				w.forgetErased(replica, names)
			}
			return
		} else if !goOn(0) {
			return
		}
		s.layouts[name] = layout
		_ = replica.ReadSpace(name, func(r *space.Reader) error { // whoever needs the space will report that it cannot be read
			v := r.Space(name)
			switch {
			case !isLed:
				w.standbys.Follow(v)
			case s.wasLed: // this leader has changed the space, and so has marks of its own
				w.standbys.Forget(facts.Loading, name)
			}
			v.UnpackAhead(goOn)
			return nil
		})
	}
	s.applied, s.wasLed, s.isKept = applied, isLed, true
	w.mu.Lock()
	defer w.mu.Unlock()
	s.isWarm = true
}

// forgetErased drops the standbys that may hold erased values, since that cannot wait for a lull (P18).
func (w *Warmer) forgetErased(replica *space.Replica, names []string) {
	for _, name := range names {
		_ = replica.ReadSpace(name, func(r *space.Reader) error { // whoever needs the space will report that it cannot be read
			w.standbys.ForgetRewritten(r.Space(name))
			return nil
		})
	}
}

func (w *Warmer) mayFallBehind(s *shard) bool {
	w.mu.Lock()
	isWarm := s.isWarm
	w.mu.Unlock()
	return isWarm && s.isKept && w.IsFull != nil && w.IsFull()
}
