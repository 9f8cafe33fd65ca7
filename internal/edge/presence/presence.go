// Package presence remembers how each device stood when it was last seen, so that an operator knows why one
// is not syncing, and whom a retirement would shut out.
//
// A sighting can be made again: the device will say Hello again. So only a first download waits for one, and not for long.
// A node gathers them in memory and sends them to their homes in batches, and drops them if it must. They are
// read for reports to an operator, and to keep the files that an absent device may name (absence.go).
package presence

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
)

const (
	flushEvery   = 250 * time.Millisecond
	flushTimeout = 5 * time.Second
	stopTimeout  = time.Second
	maxWaiting   = 200_000 // sightings for all homes, each of which drops those of other devices once it has its share

	// Each batch costs a call and a commit, however few it has. Where nodes and homes are many, nearly every sighting would be a batch.
	// So after a burst a node sends only so many a second, to the homes in turn. journal/beats.md has the figures.
	batchesPerSecond, batchBurst = 64, 2 * census.MaxHomes

	// A node takes only so many sightings of tokens that failed their check, since anybody can send those. A real device tries again.
	unverifiedPerSecond = 50
	unverifiedBurst     = 500
)

// Cluster is what a recorder needs of its node.
type Cluster interface{ Identity() cluster.Identity }

// Store stores some sightings in their home, as [census.Record] does.
type Store func(ctx context.Context, home uint32, sightings []census.Sighting) error

// A Recorder takes one node's sightings to the shards.
type Recorder struct {
	// StoreNow, unless it is nil, does as [census.RecordNow].
	StoreNow func(ctx context.Context, home uint32, s census.Sighting) error

	cluster Cluster
	store   Store

	unverified, batches, hurried *rate.Limiter

	sending [census.MaxHomes]sync.Mutex // held while a batch is on its way

	mu      sync.Mutex
	waiting [census.MaxHomes]map[device]census.Sighting
	next    uint32 // the home whose turn it is
}

type device struct {
	author, subject string
	unverified      bool
}

// New returns a recorder. It needs [Recorder.Run].
func New(cluster Cluster, store Store) *Recorder {
	r := &Recorder{cluster: cluster, store: store, unverified: rate.NewLimiter(unverifiedPerSecond, unverifiedBurst)}
	r.batches, r.hurried = rate.NewLimiter(batchesPerSecond, batchBurst), rate.NewLimiter(batchesPerSecond, batchBurst)
	for home := range r.waiting {
		r.waiting[home] = map[device]census.Sighting{}
	}
	return r
}

func (r *Recorder) homes() uint32 { return census.Homes(r.cluster.Identity().FirstShards) }

// Saw queues a sighting. It does not wait. The cluster must have formed.
func (r *Recorder) Saw(s census.Sighting) {
	if !s.Unverified || r.unverified.Allow() {
		r.keep(s.Home(r.cluster.Identity().FirstShards), s)
	}
}

// HurryWait is how long a download waits for its device's sighting.
const HurryWait = time.Second

// Hurry stores at once a sighting that has been queued. The channel closes when it has, or after [HurryWait], or at once in a storm.
func (r *Recorder) Hurry(s census.Sighting) <-chan struct{} {
	ctx, done := context.WithTimeout(context.Background(), HurryWait)
	go func() {
		defer done()
		if r.StoreNow != nil && r.hurried.Allow() {
			_ = r.StoreNow(ctx, s.Home(r.cluster.Identity().FirstShards), s) // the queue still has it
		}
	}()
	return ctx.Done()
}

// keep queues a sighting, or joins it with the one of its device that is waiting.
func (r *Recorder) keep(home uint32, s census.Sighting) {
	room := maxWaiting / int(r.homes())
	if s.Unverified {
		room /= 4 // so that they cannot crowd out the others while a home is down
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting, d := r.waiting[home], device{s.Author, s.Subject, s.Unverified}
	if other, ok := waiting[d]; ok || len(waiting) < room {
		if other.Time.After(s.Time) {
			s, other = other, s
		}
		s.Inherit(&other)
		waiting[d] = s
	}
}

// Run sends sightings to their homes until ctx ends, and then those that are left. A home that is down holds up no other.
func (r *Recorder) Run(ctx context.Context) {
	var flushers sync.WaitGroup
	var flushing [census.MaxHomes]atomic.Bool
	homes := r.homes()
	flushAll := func(ctx context.Context, mayGo func() bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		for range homes {
			home := r.next
			if len(r.waiting[home]) > 0 && !flushing[home].Load() {
				if !mayGo() {
					return
				}
				flushing[home].Store(true)
				flushers.Go(func() {
					defer flushing[home].Store(false)
					for r.flush(ctx, home) {
					}
				})
			}
			r.next = (home + 1) % homes
		}
	}
	for pause.For(ctx, flushEvery) {
		flushAll(ctx, r.batches.Allow)
	}
	flushers.Wait()
	stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	flushAll(stopping, func() bool { return true })
	flushers.Wait()
}

// flush proposes one batch, and reports whether another should follow at once.
func (r *Recorder) flush(ctx context.Context, home uint32) (again bool) {
	r.sending[home].Lock()
	defer r.sending[home].Unlock()
	batch := r.take(home)
	if len(batch) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	if err := r.store(ctx, home, batch); err == nil {
		return len(batch) == census.BatchSightings
	}
	for _, s := range batch {
		r.keep(home, s)
	}
	return false
}

func (r *Recorder) take(home uint32) (batch []census.Sighting) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for d, s := range r.waiting[home] {
		delete(r.waiting[home], d)
		if batch = append(batch, s); len(batch) == census.BatchSightings {
			break
		}
	}
	return batch
}
