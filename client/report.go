package client

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func (d *device) Report(report *wire.Report) {
	c, now := (*Client)(d), time.Now().UnixMilli()
	c.mu.Lock()
	defer c.mu.Unlock()
	count := func(tally *wire.Tally, made uint64) {
		tally.Count++
		tally.Age = max(tally.Age, uint32(max(now-int64(made), 0)/1000))
	}
	for _, e := range c.edits {
		switch isPending := e.edit.Verdict == nil && e.notes.Rejection == nil && !e.notes.Aside; {
		case isPending && c.own(e):
			count(&report.Pending, e.edit.Time)
		case isPending:
			count(&report.OthersPending, e.edit.Time)
		case c.own(e) && !e.isApplied(): // it is rejected or set aside
			count(&report.Rejected, e.edit.Time)
		}
	}
	for _, u := range c.uploads {
		if u.User == c.config.User {
			count(&report.Files, u.Time)
		} else {
			count(&report.OthersFiles, u.Time)
		}
	}
}
