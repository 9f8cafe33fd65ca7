package gateway_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/gateway"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// steered returns a device that has caught up at a node which does not lead its shard, and has then gone
// where it was sent, and the node there.
func steered(t *testing.T, servers []server) (*device, server) {
	catchUp := func(at server, home string) *device {
		greeting := hello("ana:north", 5)
		greeting.Home = home
		d := at.dial(t, greeting)
		d.send(&wire.Follow{Space: crew})
		await[*wire.CaughtUp](d)
		return d
	}
	first := servers[slices.IndexFunc(servers, func(s server) bool { return !s.Cluster.Leads(s.Shards.Of(crew)) })]
	moved := await[*wire.Close](catchUp(first, crew))
	if moved.Cause != wire.Moved {
		t.Fatalf("closed with %v", moved)
	}
	at := servers[slices.IndexFunc(servers, func(s server) bool { return s.URL == moved.URL })]
	if !at.Cluster.Leads(at.Shards.Of(crew)) {
		t.Fatalf("the device was sent to %s, which does not lead its shard", at.URL)
	}
	return catchUp(at, ""), at
}

func TestADeviceFollowsTheLeaderOfItsShard(t *testing.T) {
	t.Parallel()
	servers := startNodes(t, 3, func(config *node.Config) { config.Steer = gateway.SteerDirect })
	awaitSettled(t, servers[0])
	d, first := steered(t, servers)

	must.Do(t, first.Cluster.Drain(t.Context())) // its gateway stays open
	moved := d.awaitClose(wire.Moved)
	if !slices.ContainsFunc(servers, func(s server) bool { return s.URL == moved.URL }) {
		t.Errorf("the device was sent to %q, which is no node's URL", moved.URL)
	}
	if _, second := steered(t, servers); second.URL == first.URL || moved.URL == first.URL {
		t.Error("the device was sent back to a node that does not lead")
	}
}

func TestADeviceThatCameDuringAnElectionGoesToTheWinner(t *testing.T) {
	t.Parallel()
	servers := startNodes(t, 3, func(config *node.Config) { config.Steer = gateway.SteerAll })
	awaitSettled(t, servers[0])
	_, leader := steered(t, servers)
	deputy := must.Get(leader.Cluster.Status(t.Context())).Placement[leader.Shards.Of(crew)].Deputy
	must.Do(t, leader.Cluster.Close())
	survivors := slices.DeleteFunc(servers, func(s server) bool { return s.URL == leader.URL })

	// Whoever wins the election, the deputy leads in the end, and the other survivor must send its device there.
	greeting := hello("ana:north", 5)
	greeting.Home = crew
	var devices []*device
	for _, s := range survivors {
		for at, _ := s.Cluster.Route(s.Shards.Of(crew)); at == leader.Cluster.Self().Address; {
			time.Sleep(time.Millisecond)
			at, _ = s.Cluster.Route(s.Shards.Of(crew))
		}
		devices = append(devices, s.dial(t, greeting))
	}
	winner := slices.IndexFunc(survivors, func(s server) bool { return s.Cluster.Self().Address == deputy })
	if closed := await[*wire.Close](devices[1-winner]); closed.URL != survivors[winner].URL || !survivors[winner].Cluster.Leads(leader.Shards.Of(crew)) {
		t.Errorf("closed with %v", closed)
	}
}

func TestASlowNodeSendsADeviceToItsLeaderBeforeItTakesAPush(t *testing.T) {
	t.Parallel()
	var hasSlow atomic.Bool
	servers := startNodes(t, 3, func(config *node.Config) {
		var times cluster.CoreTimes
		isSlow := !hasSlow.Swap(true)
		config.Steer, config.Cluster.Cores = gateway.SteerAll, func() cluster.CoreTimes {
			if times.Busy, times.Idle = times.Busy+1, times.Idle+4; isSlow {
				times.Stolen += 20
			}
			return times
		}
	})
	shard, slow := servers[0].Shards.Of(crew), -1
	for ; slow < 0; time.Sleep(10 * time.Millisecond) {
		slow = slices.IndexFunc(servers, func(s server) bool {
			leader, _ := s.Cluster.Route(shard)
			return s.Cluster.IsRidOf(shard) && leader != "" && leader != s.Cluster.Self().Address
		})
	}
	greeting := hello("ana:north", 1)
	greeting.Home = crew
	closed := await[*wire.Close](servers[slow].dial(t, greeting, pushOf(backlogRun(crew, 1, 50))))
	if closed.Cause != wire.Moved || closed.URL == "" || closed.URL == servers[slow].URL || servers[slow].head(t, crew) != 0 {
		t.Errorf("closed with %v, and the space's log is at %d", closed, servers[slow].head(t, crew))
	}

	// It could not reach that node, and is back. If it were sent on each time, it would never have a verdict (P14).
	await[*wire.Verdicts](servers[slow].dial(t, greeting, pushOf(backlogRun(crew, 1, 50))))
}

func awaitSettled(t *testing.T, s server) {
	for !must.Get(s.Cluster.Status(t.Context())).Settled {
		time.Sleep(10 * time.Millisecond)
	}
}
