package decide

import (
	"context"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
)

// A leader gives each core one push of a backlog at a time, and the shortest backlog goes first. So when it is short of CPU, the few
// devices that have been away for weeks wait a little longer, and the many others hardly at all. journal/shortest-first.md has the measurements.
const (
	// A push lets those of shorter backlogs pass for patiencePerEdit for each edit of its own backlog, up to maxPatience. So none starves.
	patiencePerEdit = 2 * time.Millisecond
	maxPatience     = 3 * time.Second
	// A push keeps its core for readyTerm while it waits for its spaces, and then for workTerm of deciding.
	readyTerm = 20 * time.Millisecond
	workTerm  = 250 * time.Millisecond
)

// backlogs orders the pushes of backlogs on one node.
type backlogs struct {
	cores pause.Cores
	// begun counts the pushes that have left the line and are not yet committed, by their first space.
	begun tally
}

// inOrder returns a doer that waits for its turn first, if the plan is a large part of a backlog. It waits before its transaction, where it
// holds up nobody else. A push that will have to wait for its space anyway joins no line, so a busy space keeps no core idle.
// Nor does a share for which other spaces are staged. But either counts against the cores once it begins.
func (b *backlogs) inOrder(ctx context.Context, q *Request, p *plan, do doer) (doer, *pause.Lease) {
	if q.Backlog == 0 || p.bytes < quota.LargeValueBytes {
		return do, nil
	}
	lease, rank := b.cores.NewLease(), pause.Arrival()+int64(min(time.Duration(q.Backlog)*patiencePerEdit, maxPatience))
	return func(work func([]*lead.Tx) error) error {
		defer lease.End()
		if !p.holdsStages && !b.begun.has(p.spaces[0]) {
			if err := lease.Await(ctx, rank, readyTerm); err != nil {
				return err
			}
		}
		b.begun.add(p.spaces[0], 1)
		defer b.begun.add(p.spaces[0], -1)
		return do(func(txs []*lead.Tx) error {
			lease.Hold(workTerm)
			defer lease.End()
			return work(txs)
		})
	}, lease
}

// HasBacklogsWaiting reports whether some push waits for a core.
func (d *Decider) HasBacklogsWaiting() bool { return d.backlogs.cores.AreAwaited() }
