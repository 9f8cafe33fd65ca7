package cli

import (
	"math"
	"testing"
	"time"
)

const mib = 1 << 20

// A madeUpHeap gives a pace the readings of a heap whose collections each take a tenth of a second.
type madeUpHeap struct {
	collectorPace
	now              heapReading
	percent, garbage float64
}

func newHeap(live, limit float64) *madeUpHeap {
	return &madeUpHeap{collectorPace: collectorPace{cores: 2, limit: limit}, now: heapReading{live: live}, percent: 100}
}

// run allocates so many bytes a second, and returns the size at which the heap is then collected.
func (h *madeUpHeap) run(d time.Duration, rate float64) (goal float64) {
	for range d / paceCollectorEvery {
		bytes := rate * paceCollectorEvery.Seconds()
		h.now.allocated += bytes
		if h.garbage += bytes; h.garbage > h.now.live*h.percent/100 {
			h.garbage, h.now.collections, h.now.collectorSeconds = 0, h.now.collections+1, h.now.collectorSeconds+0.1
		}
		h.percent = float64(h.step(h.now))
	}
	return h.now.live * (1 + h.percent/100)
}

func TestGarbageGetsMoreRoomOnlyWhileCollectingIsDear(t *testing.T) {
	h := newHeap(200*mib, math.MaxInt64)
	for _, phase := range []struct{ rate, least, most float64 }{{20 * mib, 400, 400}, {100 * mib, 660, 700}, {1000 * mib, 1000, 1000}, {0, 400, 400}} {
		if goal := h.run(time.Minute, phase.rate) / mib; goal < phase.least || goal > phase.most {
			t.Errorf("at %v MiB a second the heap grows to %v MiB, want %v to %v", phase.rate/mib, goal, phase.least, phase.most)
		}
	}
}

// The kernel must clear all new memory, while other groups' acks wait.
func TestAFloodOfGarbageTakesNewMemorySlowlyAndOnlySoMuch(t *testing.T) {
	const live = 1000 * mib
	h := newHeap(live, math.MaxInt64)
	for seconds := 1.0; seconds <= 60; seconds++ {
		if extra := h.run(time.Second, 5000*mib) - 2*live; extra > h.cores*min(seconds*growthPerCore, maxExtraPerCore) {
			t.Fatalf("after %v s the heap has %v MiB more than Go would give it", seconds, extra/mib)
		}
	}
}

func TestExtraRoomIsGivenUpBeforeTheMemoryLimitIsNear(t *testing.T) {
	const limit = 1500 * mib
	h := newHeap(300*mib, limit)
	if goal := h.run(time.Minute, 1000*mib); goal <= 900*mib || goal > roomyPartOfLimit*limit {
		t.Errorf("the heap grows to %v MiB", goal/mib)
	}
	h.now.live = 600 * mib
	if h.run(paceCollectorEvery, 1000*mib); h.percent != 100 {
		t.Errorf("with more live, garbage still gets %v%% of that", h.percent)
	}
}
