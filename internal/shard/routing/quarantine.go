package routing

import (
	"context"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
)

type quarantineRequest struct {
	Space       string
	Quarantined bool
}

var quarantine = lead.Method[quarantineRequest, struct{}]{Name: "quarantine"}

// Quarantine sets a space aside, or releases it.
func (c *Client) Quarantine(ctx context.Context, name string, quarantined bool) error {
	_, err := Call(ctx, c, name, quarantine, quarantineRequest{name, quarantined})
	return err
}

func (c *Client) setQuarantined(ctx context.Context, shard uint32, q quarantineRequest) (struct{}, error) {
	return struct{}{}, c.leader.DoRegardless(ctx, shard, q.Space, func(tx *lead.Tx) error {
		tx.SetQuarantined(q.Quarantined)
		return nil
	})
}
