package api_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// The office's edit to 3 hours is held. It then saves the whole form with the 2 hours on show, and the held edit is released.
func TestAHeldEditDoesNotUndoItsWritersLaterSave(t *testing.T) {
	t.Parallel()
	held, save := op("update", "jobs", "j", `{"hours": 3}`), op("update", "jobs", "j", `{"city": "Leeds", "hours": 2}`)
	if strings.Contains(string(saveAfterHeld(t, "office", 7, held, save).body), `"hours":"3`) {
		must.KnownBug(t, "the earlier figure stands")
	}
}
