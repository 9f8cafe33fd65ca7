package client

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// These bound the search of a history for a removal that a save may undo.
const (
	recentEdits = 1024
	recentTime  = 7 * 24 * time.Hour
)

// latelyApplied returns the last ops on a record that are in a space's history, oldest first.
func (c *Client) latelyApplied(space string, record lens.Key) (found []*lens.Op) {
	history, since := c.space(space).history, time.Now().Add(-recentTime).UnixMilli()
	for _, e := range history[max(0, len(history)-recentEdits):] {
		for i := range e.edit.Ops {
			if op := &e.edit.Ops[i]; op.Key == record && int64(e.edit.Time) > since {
				found = append(found, op)
			}
		}
	}
	return found
}
