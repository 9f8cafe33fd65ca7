package gateway

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/upkeep"
)

func calm() upkeep.Load { return upkeep.Load{} }

// crowd has some new connections join a pacer, and returns those that its next round leaves waiting.
func crowd(p *pacer, count int) (joined []*conn) {
	for range count {
		joined = append(joined, new(conn))
		p.join(joined[len(joined)-1])
	}
	return joined[len(turns(p)):]
}

// turns returns the connections whose turns have come.
func turns(p *pacer) (served []*conn) {
	for c, _ := p.next(time.Now()); c != nil; c, _ = p.next(time.Now()) {
		served = append(served, c)
	}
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
		waiting := crowd(p, 15)
		if len(waiting) != 5 || len(turns(p)) != 0 {
			t.Fatalf("%d of 15 wait, want all but a tenth of a second's worth", len(waiting))
		}
		time.Sleep(35 * time.Millisecond)
		newcomer := []*conn{new(conn)}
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
		p := newPacer(10, calm)
		go p.run(t.Context())
		for round := range 3 {
			time.Sleep(time.Minute)
			c := &conn{gateway: new(Gateway), outbox: outbox{lingering: true}}
			p.join(&conn{gateway: c.gateway})
			p.join(c)
			time.Sleep(time.Second/10 + 2*paceTick)
			if synctest.Wait(); c.lingering {
				t.Fatalf("round %d: the turn did not come", round)
			}
		}
	})
}

func TestInAStormOrUnderPressureChangesGatherBeforeTheyAreWritten(t *testing.T) {
	for load, wait := range map[upkeep.Load]time.Duration{
		{Storm: true}: stormLinger, {Pressure: 0.5}: pressedLinger / 4, {Storm: true, Pressure: 1}: pressedLinger,
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPacer(100, func() upkeep.Load { return load })
			waiting := crowd(p, 3)
			time.Sleep(wait - time.Nanosecond)
			early := turns(p)
			time.Sleep(time.Nanosecond)
			if served := turns(p); len(waiting) != 3 || len(early) > 0 || !slices.Equal(served, waiting) {
				t.Errorf("with %+v, %d of 3 waited, %d went early and %d on time", load, len(waiting), len(early), len(served))
			}
		})
	}
}

func TestChangesGatherWhileANodeMakesManyWritesAndNoLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer(1e9, calm)
		crowd(p, busyWrites*p.cores)
		time.Sleep(time.Second)
		waiting := crowd(p, 3)
		if time.Sleep(busyLinger); len(waiting) != 3 || !slices.Equal(turns(p), waiting) {
			t.Errorf("%d of 3 waited, and all should have, for %v", len(waiting), busyLinger)
		}
		if time.Sleep(time.Second); len(crowd(p, 3)) > 0 {
			t.Error("changes still wait once the node is calm")
		}
	})
}
