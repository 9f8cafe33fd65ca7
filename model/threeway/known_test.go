package threeway

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// These tests show bugs that are still open. See the known issues in the README.

// Two people correct "Seal not ok" by removing "not", and one of them also writes "but pump not fine". The merge takes that "not"
// for the old one, moved within its clause, and removes it too. The notes then say "pump fine", and nobody is told.
func TestANewNotIsNotTakenForAMovedOne(t *testing.T) {
	got, clashed, _ := Text("Seal not ok", "Seal ok but pump not fine", "Seal ok")
	if !clashed && !strings.Contains(got.(string), "not fine") {
		must.KnownBug(t, "the merge gives %q, with no conflict", got)
	}
}
