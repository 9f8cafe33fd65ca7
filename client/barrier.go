package client

import (
	"context"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/internal/panics"
)

// A barrier is a call of [session.Session.Sync] that is under way. The channel gives its result.
type barrier <-chan error

func (c *Client) startBarrier(ctx context.Context) barrier {
	result := make(chan error, 1)
	go func() {
		defer panics.Catch()
		result <- c.session.Sync(ctx)
	}()
	return result
}

// awaitExchange waits until some edits have their verdicts, and the device holds all that was acknowledged before the call and all that
// those edits have done. It returns the edits that were unplaced once the verdicts had come, for which it has then passed a barrier.
//
// One barrier travels beside the edits. Another follows their verdicts, but need not be waited for once the feeds have brought them all.
// So an ordinary return ends a round trip sooner.
func (c *Client) awaitExchange(ctx context.Context, edits []*Edit) (unplaced []*Edit, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var beside, after barrier
	if len(edits) > 0 {
		beside = c.startBarrier(ctx)
	}
	for _, edit := range edits {
		if err := c.awaitWhilePending(ctx, edit); err != nil {
			return nil, err
		}
	}
	if unplaced = c.unplaced(); len(unplaced) > 0 || beside == nil {
		return unplaced, c.session.Sync(ctx)
	}
	for {
		c.mu.Lock()
		changed := c.changed
		edits = slices.DeleteFunc(edits, func(e *Edit) bool { return e.isApplied() && e.isAbsorbed })
		if c.mu.Unlock(); len(edits) == 0 && beside == nil {
			return nil, nil
		} else if len(edits) > 0 && after == nil {
			after = c.startBarrier(ctx)
		}
		select {
		case err := <-after:
			return nil, err
		case err := <-beside:
			if beside = nil; err != nil {
				return nil, err
			}
		case <-changed:
		}
	}
}
