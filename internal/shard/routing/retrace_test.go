package routing_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A watchedNode calls a function before each of its reads, which fails if that does.
type watchedNode struct {
	routing.Node
	before func(context.Context) error
}

func (w *watchedNode) Query(ctx context.Context, shard uint32, query []byte) ([]byte, error) {
	if err := w.before(ctx); err != nil {
		return nil, err
	}
	return w.Node.Query(ctx, shard, query)
}

func TestASearchAsksAtOnceAllThatTheLastHadTimeForAndGoesOnFromThere(t *testing.T) {
	const moves, reached = 30, 20
	n, _ := withJobs(t)
	way := func(hop int) string { return fmt.Sprint("crew", hop, ":jobs") }
	for hop, from := 0, a; hop < moves; hop, from = hop+1, way(hop) {
		n.move(routing.Move{From: from, To: way(hop), CutOff: hop == reached/2}, "j")
	}
	job := lens.Address{Key: n.key("j"), Home: a}
	member := &watchedNode{Node: n.member}
	client := routing.New(member, n.Catalog, n.leader)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	var asked atomic.Int32
	member.before = func(context.Context) error {
		if asked.Add(1) > reached {
			return context.DeadlineExceeded
		}
		return nil
	}
	_, err := client.Locate(ctx, nil, a, job)
	n.expect(err, context.DeadlineExceeded)

	asked.Store(0)
	together := make(chan struct{})
	member.before = func(ctx context.Context) error {
		if count := asked.Add(1); count == reached {
			close(together)
		} else if count > 1 {
			select {
			case <-together:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	}
	expectAsAfresh := func(space string) {
		t.Helper()
		places := must.Get(client.Locate(ctx, nil, a, job))
		afresh := must.Get(routing.New(n.member, n.Catalog, n.leader).Locate(ctx, nil, a, job))
		n.expect([]any{places, places[0].Space}, []any{afresh, space})
	}
	expectAsAfresh(way(moves - 1))
	n.expect(asked.Load(), int32(moves+1))

	// The job goes back to before the move that had cut its writers off, so most of the known route leads nowhere.
	n.moveJob("j", way(moves-1), way(3))
	expectAsAfresh(way(3))
	n.moveJob("j", way(3), b)
	expectAsAfresh(b)
}
