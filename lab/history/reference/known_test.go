package reference_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
)

// These tests show bugs that are still open. See the known issues in the README.

// A bool is converted, with two other fields, into a sum. Go shows that the edit at 30, which adds to the sum, has overwritten the
// write to the bool at 20. The reference says that it has not. Both agree on every value, and a later write had already replaced that one.
func TestNoConflictIsShownThatTheReferenceRulesOut(t *testing.T) {
	w := newWorld(t)
	w.applied = func(step story.Step, possible []reference.Conflict) {
		for _, c := range w.player.State.Translator().Unmerged(w.player.Conflicts...) {
			if !slices.ContainsFunc(possible, func(p reference.Conflict) bool { return p.Lost.Position == c.Lost.Position }) {
				must.KnownBug(t, "the write at %d has not lost to that at %d", c.Lost.Position, step.Position)
			}
		}
	}
	w.play(lenstest.CrowdedHistory(rand.New(rand.NewPCG(76, 1)).IntN, 150)[:50])
}
