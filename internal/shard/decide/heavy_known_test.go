package decide_test

import (
	"context"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// The leader goes by the size of a request. So before it has paid for any, a subject can begin a small edit to a large value in each of its spaces (P17).
func TestASubjectsSmallEditsWaitBehindOneThatHasProvedCostly(t *testing.T) {
	_, isDecided, finish := startSlowEdit(t, 10)
	defer finish()
	pause.For(t.Context(), 500*time.Millisecond) // so that it has been costly
	brief, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if isDecided(brief, "mallory", "b:next", 10) {
		must.KnownBug(t, "the subject's next edit is decided meanwhile")
	}
}
