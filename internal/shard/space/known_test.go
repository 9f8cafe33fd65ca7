package space

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// These tests show bugs that are still open. See the known issues in the README.

// A slow copy of a shard is given up for one erasure, and another comes during the next copy (P18).
func TestASecondCopyDoesNotKeepErasedValuesEither(t *testing.T) {
	r := startHastyRig(t)
	if r.copyOutlastsErasure("x"); r.copyOutlastsErasure("y") {
		must.KnownBug(t, "the second copy keeps the erased values for as long as it takes")
	}
}
