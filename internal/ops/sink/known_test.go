package sink_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAnErasedItemLeavesARowThatATriggerKeepsRefusing(t *testing.T) {
	if keepsErasedItem(t, "'no contact'") {
		must.KnownBug(t, "the erased item stays in PostgreSQL")
	}
}
