package gateway

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/upkeep"
)

func calm() upkeep.Load { return upkeep.Load{} }

// busyConn returns a connection that has just had a turn.
func busyConn() *conn { return &conn{outbox: outbox{lastTurn: time.Now()}} }

// crowd has some new connections join a pacer, and returns those that its next round leaves waiting.
func crowd(p *pacer, count int) (joined []*conn) {
	for range count {
		joined = append(joined, busyConn())
		p.join(joined[len(joined)-1])
	}
	return joined[len(turns(p)):]
}

// turns returns the connections whose turns have come.
func turns(p *pacer) (served []*conn) {
	served, _ = p.round(nil, time.Now())
	return served
}

func TestChangesBelowThePacersRateDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer(100, calm)
		for i := range 1000 {
			if len(crowd(p, 1)) > 0 {
				t.Fatalf("change %d waited", i)
			}
			time.Sleep(time.Second / 99)
		}
	})
}

func TestAboveThePacersRateDevicesTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer(100, calm)
		waiting := crowd(p, 55)
		if len(waiting) != 5 || len(turns(p)) != 0 {
			t.Fatalf("%d of 55 wait, want all but half a second's worth", len(waiting))
		}
		time.Sleep(35 * time.Millisecond)
		newcomer := []*conn{busyConn()}
		p.join(newcomer[0])
		if served := turns(p); !slices.Equal(served, waiting[:3]) {
			t.Fatalf("%d had their turns in 35 ms, want the first 3", len(served))
		}
		time.Sleep(100 * time.Millisecond)
		if served := turns(p); !slices.Equal(served, slices.Concat(waiting[3:], newcomer)) {
			t.Fatalf("%d had their turns, want the last 3 in order", len(served))
		}
	})
}

func TestNoChangeWaitsLongerThanMaxLinger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer(1, calm)
		waiting := crowd(p, 50)
		time.Sleep(maxLinger / 2)
		if served := turns(p); len(served) != 0 {
			t.Fatalf("%d went early", len(served))
		}
		time.Sleep(maxLinger / 2)
		if served := turns(p); len(waiting) != 49 || !slices.Equal(served, waiting) {
			t.Fatalf("%d of %d had their turns", len(served), len(waiting))
		}
	})
}

func TestAnIdlePacerWakesForTheFirstThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer(2, calm)
		go p.run(t.Context())
		for round := range 3 {
			time.Sleep(time.Minute)
			c := &conn{gateway: new(Gateway), outbox: outbox{lingering: true}}
			p.join(&conn{gateway: c.gateway})
			p.join(c)
			time.Sleep(time.Second/2 + 2*heldTick)
			if synctest.Wait(); c.lingering {
				t.Fatalf("round %d: the turn did not come", round)
			}
		}
	})
}

func TestInAStormOrUnderPressureChangesGatherForLonger(t *testing.T) {
	for load, factor := range map[upkeep.Load]float64{{}: 1, {Pressure: 0.5}: 1.25, {Pressure: 1}: 2, {Storm: true, Pressure: 0.5}: 2} {
		synctest.Test(t, func(t *testing.T) {
			p := newPacer(100, func() upkeep.Load { return load })
			waiting, wait := crowd(p, 1000), time.Duration(factor*float64(maxLinger))
			time.Sleep(wait / 4)
			inTurn := len(turns(p))
			time.Sleep(wait - wait/4 - time.Nanosecond)
			early := inTurn + len(turns(p))
			time.Sleep(time.Nanosecond)
			if late := turns(p); inTurn != int(25/factor) || early > inTurn+50 || !slices.Equal(late, waiting[early:]) {
				t.Errorf("with %+v, %d had turns in a quarter of %v, %d in all of it, and %d at its end", load, inTurn, wait, early, len(late))
			}
		})
	}
}

func TestADeviceInAQuietSpaceDoesNotWaitBehindThoseOfBusyOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, quiet := newPacer(100, calm), busyConn()
		time.Sleep(quietTime)
		waiting := crowd(p, 500)
		p.join(quiet)
		time.Sleep(heldTick)
		if served := turns(p); !slices.Equal(served, []*conn{quiet, waiting[0]}) {
			t.Errorf("%d had their turns, want the quiet one and then the oldest", len(served))
		}
	})
}
