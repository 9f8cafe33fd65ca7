package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// outage returns a node of a cluster in which north's shard has no quorum, and a group whose shard has.
func outage(t *testing.T) (survivor server, healthy string) {
	servers := startNodes(t, 5, nil)
	replicasOf := func(group string) []string {
		_, replicas := servers[0].Cluster.Route(servers[0].Shards.Of(group + ":x"))
		return slices.Sorted(slices.Values(replicas))
	}
	healthy = "a"
	for slices.Equal(replicasOf(healthy), replicasOf("north")) {
		healthy += "a"
	}
	// Of north's replicas, those that the healthy group can spare come first.
	doomed, needed := replicasOf("north"), replicasOf(healthy)
	slices.SortFunc(doomed, func(a, b string) int { return slices.Index(needed, a) - slices.Index(needed, b) })
	for _, s := range servers {
		if !slices.Contains(doomed[:2], s.Cluster.Self().Address) {
			survivor = s
		} else if err := s.Cluster.Close(); err != nil {
			t.Fatal(err)
		}
	}
	return survivor, healthy
}

func TestAShardWithNoQuorumDoesNotStopADevicesOtherFeeds(t *testing.T) {
	t.Parallel()
	survivor, healthy := outage(t)
	d := survivor.dial(t, hello("ana:*", 5))
	for i := range 6 {
		d.send(&wire.Follow{Space: fmt.Sprint("north:crew-", i)}, &wire.Ping{})
		await[*wire.Pong](d)
	}
	d.send(&wire.Follow{Space: healthy + ":crew"})
	await[*wire.CaughtUp](d)
}

// A device would take an answer to mean that nothing has been erased, and would call itself synced.
func TestAQuestionAboutErasuresHasNoAnswerWhileItsShardHasNoQuorum(t *testing.T) {
	t.Parallel()
	survivor, _ := outage(t)
	d := survivor.dial(t, hello("ana:*", 5), &wire.Erased{ID: 1, Space: crew})
	for end := time.Now().Add(7 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) { // which outlasts a first try
		d.send(&wire.Ping{})
		for isPong := false; !isPong; {
			frame := d.next()
			if _, isAnswer := frame.(*wire.Erased); isAnswer {
				t.Fatalf("the node answers %+v", frame)
			}
			_, isPong = frame.(*wire.Pong)
		}
	}
}

func TestAQuestionAboutErasuresDoesNotWaitForAQuarantine(t *testing.T) {
	s := startNodes(t, 1, nil)[0]
	must.Do(t, s.Shards.Quarantine(t.Context(), crew, true))
	await[*wire.Erased](s.dial(t, hello("ana:north", 5), &wire.Erased{ID: 1, Space: crew}))
}

func TestBacklogsThatGoOnToAShardWithNoQuorumHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	const devices, edits = 16, 40
	survivor, healthy := outage(t)
	space := healthy + ":crew"
	watcher := survivor.dial(t, hello("ana:*", 5))
	watcher.send(&wire.Follow{Space: space})
	await[*wire.CaughtUp](watcher)

	for i := range devices {
		var bodies []string
		for j := range edits {
			bodies = append(bodies, create(fmt.Sprint(i, "-", j), "made offline"))
		}
		runs := []wire.Run{run(space, 1, 5, bodies...), run(crew, 1, 5, bodies...)}
		survivor.dial(t, hello(fmt.Sprint("d", i, ":*"), 5)).send(&wire.Push{Runs: runs})
	}
	// None of them sends its push again, so one that is turned out of the queue is never seen.
	for watcher.cursors[space] < devices*edits {
		watcher.next()
	}
}
