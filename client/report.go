package client

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Report counts no files, since this client keeps no queue of them.
func (d *device) Report(report *wire.Report) {
	c, now := (*Client)(d), time.Now().UnixMilli()
	c.mu.Lock()
	defer c.mu.Unlock()
	count := func(tally *wire.Tally, e *Edit) {
		tally.Count++
		tally.Age = max(tally.Age, uint32(max(now-int64(e.edit.Time), 0)/1000))
	}
	for _, e := range c.edits {
		switch isPending := e.edit.Verdict == nil && e.notes.Rejection == nil && !e.notes.Aside; {
		case isPending && c.own(e):
			count(&report.Pending, e)
		case isPending:
			count(&report.OthersPending, e)
		case c.own(e) && !e.isApplied(): // it is rejected or set aside
			count(&report.Rejected, e)
		}
	}
}
