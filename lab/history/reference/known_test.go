package reference_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
)

// These tests show bugs that are still open. See the known issues in the README.

// Ana's postcode holds the separator, so Bo's address is tracked. Di overwrites parts of it, and Bo is told. Ana's second
// postcode must not tell him again, whether its conflict is listed or, as with long names, chained.
func TestAChainedConflictSparesATrackedWholeAsAListedOneDoes(t *testing.T) {
	isToldAgain := func(nameBytes int) (isTold bool) {
		w := newWorld(t)
		w.applied = func(step story.Step, possible []reference.Conflict) {
			shown := w.player.State.Translator().Unmerged(w.player.Conflicts...)
			isTold = slices.ContainsFunc(shown, func(c lens.Conflict) bool { return c.Lost.Position == 3 })
			if step.Position == 7 && len(possible) > 0 {
				t.Errorf("the reference allows the last write %v", possible)
			}
		}
		playSplits(w, nameBytes, map[string]uint32{"address": 1, "street": 2, "city": 2, "postcode": 2, "district": 3}, []string{
			"{version: 1, steps: [{create: c, fields: {address: string}}]}",
			`{version: 2, steps: [{split: c.address, into: [street, city, postcode], separator: ", ", rest: street}]}`,
			"{version: 3, steps: [" + splitPostcode + "]}",
		}, []partWrite{
			{"office", "address", nil, "", 0},
			{"ana", "postcode", "35560, wip ", "53.5,11209,ls-1", 1},
			{"bo", "address", "open, 10445, 41176, 36851", "", 1},
			{"di", "district", "53.5, 16727, New,  wip ", "done,22064", 1},
			{"di", "city", "53544,ask Sam,ls-1,85117", nil, 1},
			{"di", "street", "ask Sam, 53.5, 58089", "-1.25", 1},
			{"ana", "postcode", "Zoë, -1.25", "35560, wip ", 1},
		})
		return isTold
	}
	if isToldAgain(0) {
		t.Error("a listed conflict says that Bo's address has lost to Ana's second postcode")
	}
	if isToldAgain(3000) {
		must.KnownBug(t, "a chained conflict says that Bo's address has lost to Ana's second postcode")
	}
}
