// Package presence remembers which version of the app each device was last seen with, so that an
// operator knows whom a retirement would shut out.
//
// A sighting can be made again: the device will say Hello again. So no device ever waits for one.
// A node gathers them in memory and proposes them in batches, and drops them if it must. They are
// read for reports to an operator, and to keep the files that an absent device may name (absence.go).
package presence

import (
	"context"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
)

const (
	flushEvery     = 250 * time.Millisecond
	flushTimeout   = 5 * time.Second
	stopTimeout    = time.Second
	batchSightings = 2000   // in one proposal
	maxWaiting     = 50_000 // sightings for one home, past which those of other devices are dropped
)

// Cluster is what a recorder needs of its node.
type Cluster interface{ Identity() cluster.Identity }

// Store stores some sightings in their home, as [census.Record] does.
type Store func(ctx context.Context, home uint32, sightings []census.Sighting) error

// A Recorder takes one node's sightings to the shards.
type Recorder struct {
	cluster Cluster
	store   Store

	mu      sync.Mutex
	waiting [census.MaxHomes]map[device]census.Sighting
}

type device struct{ author, subject string }

// New returns a recorder. It needs [Recorder.Run].
func New(cluster Cluster, store Store) *Recorder {
	r := &Recorder{cluster: cluster, store: store}
	for home := range r.waiting {
		r.waiting[home] = map[device]census.Sighting{}
	}
	return r
}

// Saw queues a sighting. It does not wait. The cluster must have formed.
func (r *Recorder) Saw(s census.Sighting) {
	home := s.Home(r.cluster.Identity().FirstShards)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keep(home, s)
}

// keep queues a sighting, unless a later one of its device is waiting. The caller holds r.mu.
func (r *Recorder) keep(home uint32, s census.Sighting) {
	waiting, d := r.waiting[home], device{s.Author, s.Subject}
	if other, ok := waiting[d]; ok && !other.Time.After(s.Time) || !ok && len(waiting) < maxWaiting {
		s.Inherit(&other)
		waiting[d] = s
	}
}

// Run proposes sightings until ctx ends, and then those that are left. A home that is down holds up no other.
func (r *Recorder) Run(ctx context.Context) {
	var flushers sync.WaitGroup
	for home := range census.Homes(r.cluster.Identity().FirstShards) {
		flushers.Go(func() {
			for tick := time.Tick(flushEvery); ctx.Err() == nil; {
				select {
				case <-ctx.Done():
				case <-tick:
					for r.flush(ctx, home) {
					}
				}
			}
			stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
			defer cancel()
			for r.flush(stopping, home) {
			}
		})
	}
	flushers.Wait()
}

// flush proposes one batch, and reports whether another should follow at once.
func (r *Recorder) flush(ctx context.Context, home uint32) (again bool) {
	batch := r.take(home)
	if len(batch) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	if err := r.store(ctx, home, batch); err == nil {
		return len(batch) == batchSightings
	}
	r.mu.Lock()
	defer r.mu.Unlock()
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
		if batch = append(batch, s); len(batch) == batchSightings {
			break
		}
	}
	return batch
}
