package routing

import (
	"context"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
)

type quarantineRequest struct {
	Space       string
	Quarantined bool
	Key         string `json:",omitempty"`
}

var quarantine = lead.Method[quarantineRequest, struct{}]{Name: "quarantine"}

// Quarantine sets a space aside, or releases it.
func (c *Client) Quarantine(ctx context.Context, name string, quarantined bool) error {
	return c.QuarantineOnce(ctx, name, quarantined, "")
}

// QuarantineOnce is [Client.Quarantine] for a command that may be tried through several nodes, each time with the same key. A node that
// was paused may make its try long after another has succeeded, and must not undo what has been commanded since.
func (c *Client) QuarantineOnce(ctx context.Context, name string, quarantined bool, key string) error {
	_, err := Call(ctx, c, name, quarantine, quarantineRequest{name, quarantined, key})
	return err
}

func (c *Client) setQuarantined(ctx context.Context, shard uint32, q quarantineRequest) (struct{}, error) {
	return struct{}{}, c.leader.DoRegardless(ctx, shard, q.Space, func(tx *lead.Tx) error {
		if q.Key == "" || tx.TakeCommand(strconv.FormatBool(q.Quarantined)+q.Key) { // a release is no try of a quarantine, whatever its key
			tx.SetQuarantined(q.Quarantined)
		}
		return nil
	})
}
