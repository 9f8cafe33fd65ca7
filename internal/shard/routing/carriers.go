package routing

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

const (
	deliveriesAtOnce = 8
	// A delivery waits for its subject's budget, so one subject's must not take all the places.
	subjectDeliveriesAtOnce = 2
)

// carriers carry the deliveries that have been left, a few at a time.
type carriers struct {
	carry   func(space.Listed)
	places  *semaphore.Weighted
	running sync.WaitGroup

	mu       sync.Mutex
	subjects map[string]*subjectCarriers
}

type subjectCarriers struct {
	places *semaphore.Weighted
	taken  map[space.Listed]bool // those that are being carried, or wait to be
}

func newCarriers(carry func(space.Listed)) *carriers {
	return &carriers{carry: carry, places: semaphore.NewWeighted(deliveriesAtOnce), subjects: map[string]*subjectCarriers{}}
}

// offer has a delivery carried in its turn, unless it is already, or too many of its subject's wait. It does not block.
func (c *carriers) offer(ctx context.Context, d space.Listed) {
	c.mu.Lock()
	defer c.mu.Unlock()
	own := c.subjects[d.Subject]
	if own == nil {
		own = &subjectCarriers{semaphore.NewWeighted(subjectDeliveriesAtOnce), map[space.Listed]bool{}}
		c.subjects[d.Subject] = own
	} else if own.taken[d] || len(own.taken) == deliveriesListed {
		return
	}
	own.taken[d] = true
	c.running.Go(func() {
		defer c.forget(d)
		for _, places := range []*semaphore.Weighted{own.places, c.places} {
			if places.Acquire(ctx, 1) != nil {
				return
			}
			defer places.Release(1)
		}
		c.carry(d)
	})
}

func (c *carriers) forget(d space.Listed) {
	c.mu.Lock()
	defer c.mu.Unlock()
	own := c.subjects[d.Subject]
	if delete(own.taken, d); len(own.taken) == 0 {
		delete(c.subjects, d.Subject)
	}
}
