package reference_test

import (
	"math/rand/v2"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
)

// The write at 100 cuts a word that its author's last one added, and so keeps a cell of its own. It merges, but the two as one cell would not.
func TestACutThatKeepsItsOwnCellIsJudgedAsItWasMerged(t *testing.T) {
	w, isNeedless := newWorld(t), false
	w.applied = func(step story.Step, possible []reference.Conflict) {
		if step.Position == 100 {
			isNeedless = len(w.player.State.Translator().Unmerged(w.player.Conflicts...)) > len(possible)
		}
	}
	if w.play(lenstest.WordsHistory(rand.New(rand.NewPCG(383, 1)).IntN, 200)); isNeedless {
		must.KnownBug(t, "it is a conflict")
	}
}
