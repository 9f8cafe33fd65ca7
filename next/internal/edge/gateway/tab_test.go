package gateway

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
)

// A feed that could not afford an empty page would have no room to wait for, and would pull again at once.
func TestAnEmptyPageNeedsNoRoom(t *testing.T) {
	c := &conn{subject: &subject{account: budget.New(1).Open("ana")}}
	c.queued = 2 * freeBytes // of catalog entries, which are not paid for
	if c.afford(1) || !c.afford(0) {
		t.Errorf("with no room, it affords a byte: %t, and nothing: %t", c.afford(1), c.afford(0))
	}
}
