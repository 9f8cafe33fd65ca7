package api_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAnExportHasAnItemThatGoesToASentRecordFromOneThatThenMoves(t *testing.T) {
	if count := exportMovingVisit(t, "z", "a"); count == 0 {
		must.KnownBug(t, "the export lacks the item")
	} else if count != 1 {
		t.Errorf("it is there %d times", count)
	}
}
