package routing

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/notice"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

var noticesMethod = lead.Method[notice.Batch, struct{}]{Name: "log notices"}

// readOutgoing returns the spaces that have notices for others.
var readOutgoing = query.Read[struct{}, []string]{Name: "spaces with notices", Run: func(r *space.Reader, _ struct{}) ([]string, error) {
	return slices.Collect(r.SpacesWith(notice.OutgoingRows)), nil
}}

// runNotices carries the notices that the shards which this node leads have queued, until ctx ends.
func (m *Mover) runNotices(ctx context.Context, logger *slog.Logger) {
	var running sync.WaitGroup
	var busy sync.Map // a space -> nothing
	defer running.Wait()
	for searched := map[shardInEpoch]bool{}; pause.For(ctx, unfinishedPoll); {
		for _, name := range m.searchAll(ctx, readOutgoing, searched, m.decider.TakeNotices) {
			if _, isBusy := busy.LoadOrStore(name, nil); isBusy {
				continue
			}
			running.Go(func() {
				defer busy.Delete(name)
				if err := m.carryNotices(ctx, name); err != nil && ctx.Err() == nil {
					logger.Debug("notices will be sent again", "space", name, "error", err)
				}
			})
		}
	}
}

// carryNotices empties the queue of one space.
func (m *Mover) carryNotices(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, carryTimeout)
	defer cancel()
	for sent, next := (notice.Batch{}), (notice.Batch{}); ; sent = next {
		err := m.leader.DoRegardless(ctx, m.Of(name), name, func(tx *lead.Tx) error {
			sent.Done(tx)
			next = notice.Outgoing(tx.View)
			return nil
		})
		if err != nil || next.To == "" {
			return err
		} else if _, err := Call(ctx, m.Client, next.To, noticesMethod, next); err != nil {
			return err
		}
	}
}

// receiveNotices logs them even in a space that is out of service, so that it holds up no others.
func (m *Mover) receiveNotices(ctx context.Context, shard uint32, batch notice.Batch) (none struct{}, _ error) {
	return none, m.leader.DoRegardless(ctx, shard, batch.To, batch.Receive)
}
