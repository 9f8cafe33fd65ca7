package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/gateway"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestADeviceThatHasLongWaitedIsToldToBeQuiet(t *testing.T) {
	t.Parallel()
	servers := startNodes(t, 3, func(*node.Config) {})
	d := servers[0].dial(t, hello("ana:north", 5))
	await[*wire.Welcome](d)
	for _, s := range servers[1:] {
		must.Do(t, s.Cluster.Close())
	}
	d.send(&wire.Push{Runs: []wire.Run{run(crew, 1, 5, create("a", "Valve"))}})
	// It counts its wait from when it has read the push, which may be late.
	for d.send(&wire.Ping{}); ; {
		switch frame := d.nextWhole().(type) {
		case *wire.Pong:
			time.Sleep(100 * time.Millisecond)
			d.send(&wire.Ping{})
		case *wire.Pace:
			if frame.Spread != 0 {
				t.Fatal("a node with one device asks it to stay away")
			} else if frame.Quiet > 0 {
				return
			}
		}
	}
}

func TestACrowdIsSpreadButNotWhenItIsOnlySteered(t *testing.T) {
	t.Parallel()
	servers := startNodes(t, 3, func(config *node.Config) { config.Steer = gateway.SteerAll })
	awaitSettled(t, servers[0])
	s := servers[slices.IndexFunc(servers, func(s server) bool { return !s.Cluster.Leads(s.Shards.Of(crew)) })]
	early := s.dial(t, hello("ana:north", 5))
	await[*wire.Welcome](early)
	s.Gateway.FeignCrowd()
	greeting := hello("bo:north", 5)
	greeting.Home = crew
	late := s.dial(t, greeting)
	for _, d := range []*device{early, late} {
		d.awaitPace(func(pace *wire.Pace) bool { return pace.Spread > 0 })
	}
	late.awaitPace(func(pace *wire.Pace) bool { return pace.Spread == 0 })
	late.awaitClose(wire.Moved)
}

func TestADeviceIsToldWhoWouldLeadItsShardNext(t *testing.T) {
	t.Parallel()
	servers := startNodes(t, 3, func(config *node.Config) { config.Steer = gateway.SteerAll })
	for isTold := false; !isTold; { // a busy machine may move the leader meanwhile
		awaitSettled(t, servers[0])
		shard := must.Get(servers[0].Cluster.Status(t.Context())).Placement[servers[0].Shards.Of(crew)]
		at := func(address string) int {
			return slices.IndexFunc(servers, func(s server) bool { return s.Cluster.Self().Address == address })
		}
		if at(shard.Leader) < 0 {
			continue
		}
		greeting := hello("ana:north", 5)
		greeting.Home = crew
		d := servers[at(shard.Leader)].dial(t, greeting)
		isTold = d.awaitPace(func(pace *wire.Pace) bool { return pace.Spare != "" }).Spare == servers[at(shard.Deputy)].Cluster.Self().URL
	}
}

func (d *device) awaitPace(isWanted func(*wire.Pace) bool) *wire.Pace {
	d.t.Helper()
	for {
		if pace, ok := d.nextWhole().(*wire.Pace); ok && isWanted(pace) {
			return pace
		}
	}
}
