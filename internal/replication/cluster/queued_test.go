package cluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

func TestAPageUsesARoundOnlyIfThatBeganAfterItWasAskedFor(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1, DeadAfter: time.Hour})
	leader, follower, _ := f.roles(0)
	download := func(ctx context.Context, req string) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return f.node(follower).Download(ctx, 0, []byte(req), false)
	}
	f.eventually(func() error { // a follower that is slow leaves a round to the leader
		f.wires.isolate(address(follower), false)
		queued := cluster.AskedNow(f.context())
		must.Get(f.node(follower).Query(f.context(), 0, nil))
		f.wires.isolate(address(follower), true)
		_, err := download(queued, "")
		return err
	})
	word := must.Get(f.put(f.context(), f.node(leader), 0, 0))
	if answer, err := download(cluster.AskedNow(f.context()), "?"+word); err == nil {
		t.Errorf("a replica that is cut off answers %q for %s", answer, word)
	}
}
