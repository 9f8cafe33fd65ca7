package cluster

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

func TestTrafficIsWhatLastsAndLeavesOutOutages(t *testing.T) {
	var m meter
	applied := []uint64{1, 1}
	run := func(span time.Duration, perSecond ...uint64) (measured int) {
		for range span / planInterval {
			for i, rate := range perSecond {
				applied[i] += rate / uint64(time.Second/planInterval)
			}
			if m.step(slices.Clone(applied)) {
				measured++
			}
		}
		return measured
	}
	expect := func(when string, measured, wantMeasured int, want ...int) {
		t.Helper()
		if measured != wantMeasured || !slices.Equal(m.traffic, want) {
			t.Errorf("%s: measured %d times, as %v; want %d times, as %v", when, measured, m.traffic, wantMeasured, want)
		}
	}
	expect("at first", run(41*time.Second, 10, 500), 0)
	expect("after five windows", run(10*time.Second, 10, 500), 1, 10, 500)
	expect("after a burst", run(10*time.Second, 9000, 500)+run(20*time.Second, 10, 500), 3, 10, 500)
	expect("after a lasting change", run(50*time.Second, 700, 20), 5, 700, 20)
	for range 10 {
		m.step([]uint64{applied[0], 0})
		expect("between outages", run(9*time.Second, 5, 5), 0, 700, 20)
	}
}

func TestHeartbeatsGiveThePlannerTrafficOnlyWhereDevicesAreSteered(t *testing.T) {
	m := placement.Found(1, 1, 1, map[string]placement.NodeView{"a": {Health: placement.Live}})
	for steered, want := range map[bool][]int{false: nil, true: {0, 500}} {
		var c coordinator
		var view placement.View
		for step := range uint64(trafficWindows*trafficWindow/planInterval + 1) {
			c.enter(1)
			c.nodes["a"] = &contact{state: &state{Replicas: []replicaState{
				{Group: 0, Term: 1, Leads: true, Applied: 1}, {Group: 1, Term: 1, Leads: true, Applied: 1 + 100*step},
			}}}
			c.mu.Unlock()
			view = c.survey(m, 1, &Config{Steered: steered})
		}
		if view.Measured != steered || !slices.Equal(view.Traffic, want) {
			t.Errorf("steered is %v, and the view is %+v", steered, view)
		}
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
