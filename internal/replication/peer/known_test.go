package peer

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// These tests show bugs that are still open. See the known issues in the README.

// A node is replaced while its machine still runs, and its address leads to the old machine from some places. Once every node that knew of
// the replacement has restarted, the old process is heard again, so one replica can have two votes.
func TestAReplacedProcessIsNotHeardAfterItsWitnessRestarts(t *testing.T) {
	var at, stale movingAddress
	witness := start(t, 1, Config{Dial: at.dial})
	replaced := at.start(t)
	callUntilAnswered(t, replaced, witness)
	callUntilAnswered(t, at.start(t), witness)

	witness.Close()
	stale.holder.Store(replaced)
	restarted := start(t, 1, Config{Dial: stale.dial})
	if _, err := replaced.Call(testContext(t), restarted.Address(), "echo", nil); err == nil {
		must.KnownBug(t, "the replaced process has been heard")
	}
}
