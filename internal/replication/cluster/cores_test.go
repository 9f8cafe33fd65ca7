package cluster

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStolenTimeIsAShareOfWhatWasAskedFor(t *testing.T) {
	for to, want := range map[CoreTimes]coreUse{
		{Busy: 3, Idle: 4, Stolen: 1}:   {Stolen: 0.25, Idle: 0.5},
		{Busy: 1, Idle: 398, Stolen: 1}: {Stolen: 0.01, Idle: 0.995},
		{}:                              {},
	} {
		if got := useBetween(CoreTimes{}, to); got != want {
			t.Errorf("%+v gives %+v, want %+v", to, got, want)
		}
	}
}

func TestANodeThatFillsTheCoresThatItMayUseIsNotIdle(t *testing.T) {
	for to, want := range map[CoreTimes]float64{
		{Busy: 2, Idle: 6, Own: 2, Share: 0.25}: 0,
		{Busy: 2, Idle: 6, Own: 1, Share: 0.25}: 0.5,
		{Busy: 6, Idle: 2, Own: 1, Share: 0.5}:  0.25,
	} {
		if got := useBetween(CoreTimes{}, to).Idle; got != want {
			t.Errorf("%+v leaves %v idle, want %v", to, got, want)
		}
	}
}

func TestABurstOfStolenTimeDoesNotCountAsCPUSteal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		n := &Node{config: Config{Cores: func() CoreTimes {
			seconds := time.Since(began).Seconds()
			stolen := max(seconds-60, 0) / 2 // after a calm minute, its host takes half
			return CoreTimes{Busy: seconds - stolen, Stolen: stolen}
		}}}
		n.ctx = t.Context()
		go n.watchCores()
		if time.Sleep(75 * time.Second); n.coreUse().Stolen >= 0.3 {
			t.Errorf("after 15 s of that, its use is %+v", n.coreUse())
		}
		if time.Sleep(10 * time.Second); n.coreUse().Stolen < 0.3 {
			t.Errorf("after 25 s of that, its use is %+v", n.coreUse())
		}
	})
}
