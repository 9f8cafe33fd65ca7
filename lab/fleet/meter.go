package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A meter gathers what the devices measure into the report. It takes no lock of theirs.
type meter struct {
	progress io.Writer

	received                         atomic.Int64 // edits, in this second
	connected, catchingUp, undecided atomic.Int64

	mu      sync.Mutex
	origin  time.Time // zero until the fleet is ready
	report  *report.Report
	second  report.Second
	lastErr error // why a connection ended since the last line of progress
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func (m *meter) update(change func(*report.Report)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(m.report)
}

func (m *meter) begin(origin time.Time) {
	m.update(func(*report.Report) { m.origin, m.lastErr = origin, nil })
}

// fail counts a violation.
func (m *meter) fail(promise, format string, args ...any) {
	m.update(func(p *report.Report) {
		if p.Raw.Violations++; len(p.Examples) < report.MaxExamples {
			p.Examples = append(p.Examples, promise+": "+fmt.Sprintf(format, args...))
			fmt.Fprintln(m.progress, "violation of", p.Examples[len(p.Examples)-1])
		}
	})
}

// dropped notes why a connection ended. Being sent to another node is part of connecting.
func (m *meter) dropped(err error) {
	if closed, ok := errors.AsType[*wire.Close](err); ok && closed.Cause == wire.Moved {
		return
	}
	m.update(func(p *report.Report) {
		if m.lastErr = err; !m.origin.IsZero() && time.Now().After(m.origin) {
			p.Reconnects++
		}
	})
}

// started takes note of how late the generator is with something that was due.
func (m *meter) started(due time.Duration) {
	if due >= 0 {
		m.update(func(p *report.Report) { p.Raw.Lag.Record(time.Since(m.origin)-due, 1) })
	}
}

// decided counts the verdicts on a run, whose first few edits may be of a backlog. An edit belongs to
// the timed phase if it was due in it.
func (m *meter) decided(g *group, edits []queued, backlog int, outcome *wire.Outcome) {
	defer m.undecided.Add(-int64(len(edits)))
	waiting := g.waitingSince.Swap(0)
	m.update(func(p *report.Report) {
		if edits[0].due == beforehand {
			p.EditsMissed += int64(len(edits))
			return
		}
		now, since := time.Now(), time.Unix(0, waiting)
		if stall := millis(now.Sub(since)); waiting != 0 && now.After(m.origin) && stall > p.LongestStall.Millis {
			p.LongestStall = report.Stall{Group: g.name, At: since.Sub(m.origin).Seconds(), Millis: stall}
		}
		m.timeAcks(edits, backlog)
		for v := range outcome.Each {
			if len(edits) == 0 {
				break
			}
			q := edits[0]
			edits = edits[1:]
			second, total := &m.second.Applied, &p.EditsApplied
			if v.Code != "" {
				second, total = &m.second.Rejected, &p.EditsRejected
			}
			if *second++; q.due >= 0 {
				*total++
				p.BytesSent += int64(q.size)
			}
		}
	})
}

// waited counts edits that never got a verdict as if they had got it now.
func (m *meter) waited(edits []queued, backlog int) {
	m.update(func(*report.Report) { m.timeAcks(edits, backlog) })
}

func (m *meter) timeAcks(edits []queued, backlog int) {
	now := time.Since(m.origin)
	if backlog > 0 {
		m.report.Raw.BacklogAcks.Record(now-edits[0].due, backlog)
	}
	for _, q := range edits[backlog:] {
		if m.second.Acks.Record(now-q.due, 1); q.due >= 0 {
			m.report.Raw.LiveAcks.Record(now-q.due, 1)
		}
	}
}

func (m *meter) synced(wave int, device report.Slowest) {
	m.update(func(p *report.Report) {
		if p.DrainedSeconds = time.Since(m.origin).Seconds(); device.Millis == report.Never {
			p.Unfinished++
			p.Waves[wave].Unfinished++
		} else {
			p.Raw.Synced = append(p.Raw.Synced, float32(device.Millis))
			p.Waves[wave].Synced.Record(time.Duration(device.Millis*float64(time.Millisecond)), 1)
		}
		if device.Millis > p.Slowest.Millis {
			p.Slowest = device
		}
	})
	m.catchingUp.Add(-1)
}

// sample closes each second of the series, from a time before the timed phase until ctx ends.
func (m *meter) sample(ctx context.Context, from time.Duration, servers *monitor) {
	t := int((from - time.Second + 1) / time.Second)
	endOf := func(t int) time.Duration { return time.Until(m.origin.Add(time.Duration(t+1) * time.Second)) }
	pause.For(ctx, endOf(t-1))
	m.received.Store(0)
	cpu := cpuSeconds()
	for going := true; going; t++ {
		going = pause.For(ctx, endOf(t))
		used := cpuSeconds() - cpu
		cpu += used
		usage, debt := servers.usage()
		m.update(func(p *report.Report) {
			s := m.second
			s.T, s.Received, s.Connected, s.CatchingUp = t, m.received.Swap(0), m.connected.Load(), m.catchingUp.Load()
			s.Generators, s.Servers, s.FoldDebt = report.UsageOf(used, memoryBytes()), usage, debt
			m.second, p.Series = report.Second{}, append(p.Series, s)
			if t >= 0 {
				p.EditsReceived += s.Received
			}
			if (t+1)%int(progressEvery.Seconds()) == 0 {
				m.show(s)
			}
		})
	}
}

func (m *meter) show(s report.Second) {
	line := fmt.Sprintf("%4d s: %d edits/s, ack p99 %.1f ms, %d connected, %d catching up; "+
		"cores: servers %.1f, generator %.1f",
		s.T+1, s.Applied, s.Acks.Millis(0.99), s.Connected, s.CatchingUp, s.Servers.Cores, s.Generators.Cores)
	if m.lastErr != nil {
		line, m.lastErr = fmt.Sprintf("%s; a connection ended with %q", line, m.lastErr), nil
	}
	fmt.Fprintln(m.progress, line)
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

func memoryBytes() float64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
}

// delivered notes the arrival of a change that a node took at a time.
func (m *meter) delivered(taken time.Time) {
	m.update(func(p *report.Report) {
		if !m.origin.IsZero() && taken.After(m.origin) {
			p.Raw.Delivery.Record(max(time.Since(taken), 0), 1)
		}
	})
}
