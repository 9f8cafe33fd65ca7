package space

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// A live edit passes through a dozen goroutines, and waits for a core at each. So we measure that wait directly, as
// the lateness of a timer. Unlike the machine's idle time, it also shows a container's quota and a host that
// takes cores away. pressure.md has the measurements.
const (
	// The gauge wakes every gaugeInterval, and takes the mean of gaugeSamples wake-ups.
	gaugeInterval = 20 * time.Millisecond
	gaugeSamples  = 50
	// A timer can be late by timerSlack on an idle machine.
	timerSlack = 2 * time.Millisecond
	// fullLateness is the mean lateness, beyond that slack, at which pressure is 1. Acks then take about 250 ms at p99.
	fullLateness = 1200 * time.Microsecond
	// maxSlowdown is how many times slower background work goes at full pressure.
	maxSlowdown = 4
)

// A gauge measures how short of CPU the process is.
type gauge struct {
	recent [3]time.Duration // the last few means, newest first
	bits   atomic.Uint64
}

func (g *gauge) run(ctx context.Context) {
	for ctx.Err() == nil {
		var late time.Duration
		for range gaugeSamples {
			began := time.Now()
			pause.For(ctx, gaugeInterval)
			late += max(time.Since(began)-gaugeInterval-timerSlack, 0)
		}
		g.note(late / gaugeSamples)
	}
}

// note takes in one mean. Pressure follows the median of the last three, so one garbage collection does not raise it.
func (g *gauge) note(late time.Duration) {
	g.recent = [3]time.Duration{late, g.recent[0], g.recent[1]}
	median := slices.Sorted(slices.Values(g.recent[:]))[1]
	g.bits.Store(math.Float64bits(min(float64(median)/float64(fullLateness), 1)))
}

func (g *gauge) pressure() float64 { return math.Float64frombits(g.bits.Load()) }

// slowdown returns how many times slower than usual background work should go.
func (l Load) slowdown() float64 { return 1 + (maxSlowdown-1)*l.Pressure }
