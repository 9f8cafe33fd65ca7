package reference_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// The reference asks of every unseen write whether it was spared, and knows nothing of chained conflicts or of claims.
func TestTheReferenceAgreesOnTheConflictsOfLongChains(t *testing.T) {
	chained, longest := 0, 0
	seeds := []uint64{58} // in which a convert fails on nulls
	for seed := range *histories / 6 {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		w := newWorld(t)
		w.applied = func(step story.Step, possible []reference.Conflict) {
			for _, c := range w.player.Conflicts {
				if c.Kind == lens.Chained {
					chained, longest = chained+1, max(longest, len(c.Before))
				}
			}
			w.compareConflicts(seed, step, possible)
		}
		w.play(lenstest.CrowdedHistory(rand.New(rand.NewPCG(seed, 1)).IntN, 150))
	}
	if chained < 100 || longest < 64 {
		t.Errorf("there were %d chained conflicts, of at most %d cells", chained, longest)
	}
}

func TestTheReferenceAgreesOnTheConflictsOfWordsAndMembers(t *testing.T) {
	for seed := range *histories {
		w := newWorld(t)
		w.applied = func(step story.Step, possible []reference.Conflict) { w.compareConflicts(seed, step, possible) }
		w.play(lenstest.WordsHistory(rand.New(rand.NewPCG(seed, 1)).IntN, []int{40, 40, 200}[seed%3]))
	}
}

// The write at 7 lacks a member only because an earlier edit was rejected, so the share in that member stays.
func TestTheReferenceKeepsAShareThatARejectedEditWouldHaveEnded(t *testing.T) {
	playConflicts(t, lenstest.WordsHistory(rand.New(rand.NewPCG(90, 1)).IntN, 40))
}

// The write at 100 cuts a word that its author's last one added, and so keeps a cell of its own. It merges, but the two as one cell would not.
func TestACutThatKeepsItsOwnCellIsJudgedAsItWasMerged(t *testing.T) {
	w := newWorld(t)
	w.applied = func(step story.Step, possible []reference.Conflict) { w.compareConflicts(383, step, possible) }
	w.play(lenstest.WordsHistory(rand.New(rand.NewPCG(383, 1)).IntN, 200))
}

// The write at 20 has seen the last two in its text, which its device made under two launches, but not those that they merged with.
func TestTheReferenceAgreesOnAClashAfterTwoLaunchesOfOneDevice(t *testing.T) {
	w := newWorld(t)
	w.applied = func(step story.Step, possible []reference.Conflict) { w.compareConflicts(49, step, possible) }
	w.play(lenstest.MixedWordsHistory(rand.New(rand.NewPCG(49, 1)).IntN, 40))
}

func TestTheReferenceAgreesOnWordsAndMembersOverHTTPAndInHeldEdits(t *testing.T) {
	for seed := range *histories {
		w := newWorld(t)
		w.applied = func(step story.Step, possible []reference.Conflict) { w.compareConflicts(seed, step, possible) }
		w.play(lenstest.MixedWordsHistory(rand.New(rand.NewPCG(seed, 1)).IntN, 40))
	}
}

func TestTheReferenceAgreesOnTheConflictsOfRetriedWords(t *testing.T) {
	for seed := range *histories {
		w := newWorld(t)
		w.applied = func(step story.Step, possible []reference.Conflict) { w.compareConflicts(seed, step, possible) }
		w.play(lenstest.RetriedWordsHistory(rand.New(rand.NewPCG(seed, 1)).IntN, 40))
	}
}

// compareConflicts checks that the last edit's conflicts are among those that the reference allows, and include all that it requires.
func (w *world) compareConflicts(seed uint64, step story.Step, possible []reference.Conflict) {
	w.compareStored(seed, step, w.player.Conflicts, possible)
}

func (w *world) compareStored(seed uint64, step story.Step, stored []lens.Conflict, possible []reference.Conflict) {
	shown := w.player.State.Translator().Unmerged(stored...)
	for _, c := range shown {
		if !slices.ContainsFunc(possible, func(p reference.Conflict) bool { return p.Lost.Position == c.Lost.Position }) {
			w.Errorf("seed %d: the write at %d has not lost to that at %d", seed, c.Lost.Position, step.Position)
		}
	}
	for _, p := range possible {
		if p.Required && !slices.ContainsFunc(shown, func(c lens.Conflict) bool { return p.Lost.Position == c.Lost.Position }) {
			w.Errorf("seed %d: nobody is told that the write at %d has lost to that at %d", seed, p.Lost.Position, step.Position)
		}
	}
}

// A bool is converted, with two other fields, into a sum. The edit at 30 adds to the sum. It cannot absorb the addition at 25,
// because the cell at 28 has read that one. Had it done so, it would have overwritten the write to the bool at 20.
func TestNoConflictIsShownThatTheReferenceRulesOut(t *testing.T) {
	playConflicts(t, lenstest.CrowdedHistory(rand.New(rand.NewPCG(76, 1)).IntN, 150)[:50])
}

func TestTheReferenceAllowsTheConflictsOfAWholeThatIsRecut(t *testing.T) {
	for _, script := range must.Get(lenstest.Vectors("../../..")) {
		if strings.HasPrefix(script.Name, "recut") {
			playConflicts(t, script.Steps)
		}
	}
}

// Random histories seldom have two writers add one item, or an item that is merely like another.
func TestTheReferenceAgreesOnTheConflictsOfTheStoriesOfItems(t *testing.T) {
	for _, script := range must.Get(lenstest.Vectors("../../..")) {
		if file, _, _ := strings.Cut(script.Name, ":"); slices.Contains([]string{"items", "rebasing", "disputes"}, file) {
			t.Run(script.Name, func(t *testing.T) {
				for i, step := range script.Steps {
					if isAmendment(step) {
						compareAtTheEnd(t, script.Steps[:i])
					}
				}
				compareAtTheEnd(t, script.Steps)
			})
		}
	}
}

func isAmendment(step story.Step) bool {
	return step.Do == story.Migrate && step.Entry.Kind == schema.Amend
}

// compareAtTheEnd compares each edit's conflicts under the last lenses of some steps, by which the reference judges them. An
// amendment can show a conflict that was hidden, so it compares them at once as well only if no amendment is still to come.
func compareAtTheEnd(t *testing.T, steps []story.Step) {
	w, later := newWorld(t), []func(){}
	w.applied = func(step story.Step, possible []reference.Conflict) {
		stored := slices.Clone(w.player.Conflicts)
		compare := func() { w.compareStored(0, step, stored, possible) }
		at := slices.IndexFunc(steps, func(s story.Step) bool { return s.Do == story.Edit && s.Position == step.Position })
		if later = append(later, compare); !slices.ContainsFunc(steps[at:], isAmendment) {
			compare()
		}
	}
	w.play(steps)
	for _, compare := range later {
		compare()
	}
}

// playConflicts checks that the reference allows each conflict that some steps show.
func playConflicts(t *testing.T, steps []story.Step) {
	w := newWorld(t)
	w.applied = func(step story.Step, possible []reference.Conflict) {
		for _, c := range w.player.State.Translator().Unmerged(w.player.Conflicts...) {
			if !slices.ContainsFunc(possible, func(p reference.Conflict) bool { return p.Lost.Position == c.Lost.Position }) {
				t.Errorf("the write at %d has not lost to that at %d", c.Lost.Position, step.Position)
			}
		}
	}
	w.play(steps)
}

// In the same history, the write at 30 does not depend on the cell at 28. Its conflict holds that cell all the same, so that the
// write absorbs nothing in its context that it did not absorb in the record.
func TestAConflictHoldsTheCellThatKeptItsWriteFromAbsorbingAnother(t *testing.T) {
	w, isHeld := newWorld(t), false
	w.applied = func(step story.Step, _ []reference.Conflict) {
		for _, c := range w.player.Conflicts {
			isHeld = isHeld || step.Position == 30 && c.Kind == lens.Overwrite && slices.ContainsFunc(c.Before, func(c lens.Cell) bool { return c.Position == 28 })
		}
	}
	if w.play(lenstest.CrowdedHistory(rand.New(rand.NewPCG(76, 1)).IntN, 150)[:50]); !isHeld {
		t.Error("no conflict of the write at 30 holds the cell at 28")
	}
}
