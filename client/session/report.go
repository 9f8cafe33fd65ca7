package session

import (
	"context"
	"math"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// recountEvery is the least time between two counts of the device's work, unless it has just become synced.
	recountEvery = 10 * time.Second
	// lastReportTimeout is how long a session that is stopped may spend on a last report.
	lastReportTimeout = 50 * time.Millisecond
)

// A Reporter is a [Device] that tells operators what work it holds.
type Reporter interface {
	// Report fills in the tallies.
	Report(*wire.Report)
}

// reports is what a connection has told the server of the device's work.
type reports struct {
	last      *wire.Report
	counted   time.Time
	dialled   time.Time
	hasSynced bool
}

// owesReport reports whether the device is to say so when it is next synced. The caller holds c.mu.
func (c *connection) owesReport() bool {
	_, reports := c.device.(Reporter)
	return reports && (c.reports.last == nil || !c.reports.last.Synced)
}

// dueReport returns a report if the device stands otherwise than it last said. The caller holds c.mu.
func (c *connection) dueReport(now time.Time, recountAfter time.Duration) []wire.Frame {
	device, ok := c.device.(Reporter)
	if !ok {
		return nil
	}
	r, synced := &c.reports, !c.waiting() && c.refusal == "" && !now.Before(c.pushAt)
	if justSynced := synced && c.owesReport(); !justSynced && now.Sub(r.counted) < recountAfter {
		return nil
	}
	report := new(wire.Report)
	device.Report(report)
	r.counted, report.Synced = now, synced && report.Pending.Count == 0
	if r.last != nil && sameStanding(r.last, report) {
		return nil
	}
	if r.last = report; report.Synced && !r.hasSynced {
		r.hasSynced, report.Took = true, uint32(min(now.Sub(r.dialled).Milliseconds()+1, math.MaxUint32))
	}
	return []wire.Frame{report}
}

func sameStanding(a, b *wire.Report) bool {
	for i, tally := range a.Tallies() {
		if tally.Count != b.Tallies()[i].Count {
			return false
		}
	}
	return a.Synced == b.Synced
}

// freshReport is dueReport, however lately the work was counted.
func (c *connection) freshReport() []wire.Frame {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.dueReport(time.Now(), 0)
}

// sendLastReport keeps a program that syncs and stops at once from seeming to hold the edits that it has delivered.
func (c *connection) sendLastReport() {
	for _, report := range c.freshReport() {
		_ = c.socket.Write(context.Background(), websocket.MessageBinary, wire.AppendFrame(nil, report)) // the next connection reports again
	}
}
