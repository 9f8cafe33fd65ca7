package gateway

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shapeshift-sync/shapeshift/internal/shard/upkeep"
)

// A feed has caught up as soon as its last page is queued, however long the link takes to carry that.
func TestADeviceIsNotMovedWhileAPageIsOnItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &conn{gateway: &Gateway{metrics: newMetrics(prometheus.NewRegistry())}}
		c.ctx, c.cancel = context.WithCancel(t.Context())
		c.steering = steering{hasHome: true, offered: true}
		c.follows, c.writing = map[string]*follow{"north:a": {caughtUp: true}}, true
		elsewhere := func(uint32) string { return "http://leader" }
		c.steer(time.Now(), elsewhere, &allowance{usual: 1, relieving: 1})
		if c.steer(time.Now().Add(steerSpread), elsewhere, &allowance{usual: 1, relieving: 1}); c.closing {
			t.Error("it was sent away, and has only closeTimeout to take the page")
		}
	})
}

// When pressure dipped for one sweep, all the devices that were overdue once left together, and their leader stalled.
func TestANodeSendsFewDevicesAwayAtATimeAndFewerIfItIsPressed(t *testing.T) {
	most := movesAfforded(upkeep.Load{Pressure: 0.1})
	for _, load := range []upkeep.Load{{Pressure: 1}, {Storm: true}} {
		if moves := movesAfforded(load); moves == 0 || moves >= most || most > 100*runtime.GOMAXPROCS(0) {
			t.Errorf("with %+v it moves %d, and with time to spare %d", load, moves, most)
		}
	}
	c := &conn{steering: steering{hasHome: true, leaveAt: time.Now()}}
	if c.steer(time.Now(), func(uint32) string { return "http://leader" }, &allowance{}); c.closing {
		t.Error("a device was sent away when no move was left")
	}
}

func TestAPressedNodeDoesNotHoldBackTheDevicesOfAShardThatItHasHadToGiveUp(t *testing.T) {
	const givenUp, other = 1, 2
	pressed := upkeep.Load{Pressure: 1, Storm: true}
	for shard, want := range map[uint32]int{givenUp: movesAfforded(upkeep.Load{}), other: movesAfforded(pressed)} {
		moves, moved := newAllowance(pressed, func(shard uint32) bool { return shard == givenUp }), 0
		for moved <= want && moves.take(shard) {
			moved++
		}
		if moved != want {
			t.Errorf("one sweep moves %d devices of shard %d, and not %d", moved, shard, want)
		}
	}
}

func TestAStoppingNodeKeepsADeviceUntilItsPushIsDecided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &conn{gateway: &Gateway{metrics: newMetrics(prometheus.NewRegistry())}}
		c.ctx, c.cancel = context.WithCancel(t.Context())
		c.gateway.conns, c.pushes, c.writing = map[*conn]struct{}{c: {}}, []*push{{}}, true
		decided := false
		time.AfterFunc(handOverTimeout/2, func() { c.locked(func() { c.pushes, decided = nil, !c.closing }) })
		if c.gateway.HandOver(t.Context()); !decided || !c.closing {
			t.Errorf("decided first: %v; closed: %v", decided, c.closing)
		}
	})
}

func TestByDefaultADeviceBehindALoadBalancerIsNotSteered(t *testing.T) {
	const own = "https://n1.example.com:7400"
	for steer, want := range map[Steer][2]bool{SteerNone: {false, false}, SteerDirect: {true, false}, SteerAll: {true, true}} {
		if got := [2]bool{steer.allows("WSS://N1.example.com:7400/", own), steer.allows("https://sync.example.com", own)}; got != want {
			t.Errorf("with %s, a direct device and a balanced one are steered: %v", steer, got)
		}
	}
}

// A proxy may end TLS, and put the node's own address in the Host header.
func TestByDefaultADeviceMustSayThatItDialledTheNodeItself(t *testing.T) {
	for _, dialled := range []string{"", "https://n1:7400", "http://n1"} {
		if SteerDirect.allows(dialled, "http://n1:7400") {
			t.Errorf("a device that dialled %q is steered", dialled)
		}
	}
}
