package census

import (
	"context"
	"sync"
	"time"
)

const (
	// commitEvery is the least time between two proposals of one home, unless the second is full or urgent.
	commitEvery   = 500 * time.Millisecond
	commitTimeout = 5 * time.Second
	// BatchSightings is how many sightings make a proposal full.
	BatchSightings = 2000
)

// A gatherer joins what all nodes send to one home, so that the number of proposals does not grow with the number of nodes.
type gatherer struct {
	mu    sync.Mutex
	open  *batch
	began time.Time // the last proposal
}

type batch struct {
	sightings  []Sighting
	full, done chan struct{}
	err        error // set before done is closed
}

// add returns once the sightings are committed. A batch is committed even if those who sent it have gone.
func (g *gatherer) add(ctx context.Context, sightings []Sighting, isUrgent bool, commit func(context.Context, []Sighting) error) error {
	g.mu.Lock()
	if g.open == nil {
		g.open = &batch{full: make(chan struct{}), done: make(chan struct{})}
		go g.propose(g.open, commitEvery-time.Since(g.began), commit)
	}
	b := g.open
	if b.sightings = append(b.sightings, sightings...); len(b.sightings) >= BatchSightings || isUrgent {
		g.open = nil
		close(b.full)
	}
	g.mu.Unlock()
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *gatherer) propose(b *batch, wait time.Duration, commit func(context.Context, []Sighting) error) {
	defer close(b.done)
	select {
	case <-b.full:
	case <-time.After(wait):
	}
	g.mu.Lock()
	if g.began = time.Now(); g.open == b {
		g.open = nil
	}
	g.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), commitTimeout)
	defer cancel()
	b.err = commit(ctx, b.sightings)
}
