package cluster

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

func TestHeartbeatsTellThePlannerWhetherTheClusterIsBusy(t *testing.T) {
	m := placement.Found(1, 1, 1, map[string]placement.NodeView{"a": {Health: placement.Live}})
	replicas := []replicaState{{Group: 1, ID: 1, Term: 1, Leads: true}}
	for busy, want := range map[float64]bool{0.1: false, 0.5: true} {
		var c coordinator
		var view placement.View
		usage := &placement.Usage{Busy: busy, Shards: []placement.ShardUsage{{Group: 1, Asked: 500, Done: 500, Led: 1}}}
		for range placement.BalanceInterval/planInterval + 1 {
			c.enter(1)
			c.nodes["a"] = &contact{state: &state{Usage: usage, Replicas: replicas}}
			c.mu.Unlock()
			view = c.survey(m, 1, &Config{})
		}
		if view.IsBusy != want {
			t.Errorf("a node uses %v of its CPU, and the view is %+v", busy, view)
		}
	}
}

func TestASlowMarkOutlastsItsCause(t *testing.T) {
	live := placement.NodeView{Health: placement.Live}
	m := placement.Found(1, 1, 1, map[string]placement.NodeView{"a": live})
	var c coordinator
	isSlowAfter := func(span time.Duration, stolen float64) bool {
		for range span / planInterval {
			c.enter(1)
			c.nodes["a"] = &contact{state: &state{Strain: placement.Strain{Stolen: stolen}}}
			c.mu.Unlock()
			m = cmp.Or(placement.Step(m, c.survey(m, 1, &Config{})), m)
		}
		return m.Node("a").Slow
	}
	got := []bool{isSlowAfter(reviewInterval, 0.9), isSlowAfter(placement.RelapseTime, 0), isSlowAfter(reviewInterval, 0)}
	if !slices.Equal(got, []bool{true, true, false}) {
		t.Errorf("it is slow: %v", got)
	}
}

func TestRepairWaitsLongerWhileTheOtherNodesAreUnderPressure(t *testing.T) {
	live := placement.NodeView{Health: placement.Live}
	m := placement.Found(1, 1, 1, map[string]placement.NodeView{"a": live, "b": live})
	for _, test := range []struct {
		pressure  float64
		set, want time.Duration
	}{{0, 0, defaultDeadAfter}, {1, 0, pressedDeadAfter}, {1, 10 * time.Second, 10 * time.Second}} {
		var c coordinator
		step := func(pressure float64) placement.Health {
			c.enter(1)
			c.nodes["a"] = &contact{state: &state{Pressure: pressure}}
			c.mu.Unlock()
			return c.survey(m, 1, &Config{DeadAfter: test.set}).Nodes["b"].Health
		}
		var waited time.Duration
		for ; step(test.pressure) != placement.Dead; waited += planInterval {
		}
		if waited != test.want || step(1) != placement.Dead {
			t.Errorf("with %+v, the node was given up after %v, and is now %v", test, waited, step(1))
		}
	}
}
