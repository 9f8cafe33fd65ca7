package resolve_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// The law of this file knows nothing of claims. It plays each story twice, with the right lens from the start and with a wrong one that
// is amended at some point. People choose items by their places, so they do the same in both.

func TestAnAmendedStoryEndsAsWithTheRightLensOrHasAFurtherConflict(t *testing.T) {
	holdTo(t, 300, func(t *trial) {
		steps, seed, amendAt := fmt.Sprintf(metres, pick(t.dice, "", ", merge: set")), t.Int(), t.IntN(storyLength+1)
		right, rightDoubts := playDepths(t, strings.ReplaceAll(steps, "BY", "100.0"), newDice(seed), -1)
		amended, doubts := playDepths(t, steps, newDice(seed), amendAt)
		law(amended == right || doubts > rightDoubts, "an amended record reads as if its lens had been right", steps, amended, "and not", right)
	})
}

const storyLength = 12

// playDepths has an old app and two new ones add, remove and move depths. It returns those, and how many ops are in conflict with themselves.
func playDepths(t *trial, steps string, d dice, amendAt int) (depths string, doubts int) {
	m := newMisreading(`{create: c, fields: {cm: {type: array, of: number}}}`, steps, values{"cm": []any{1100, 1300, 1700, 1900}})
	devices := []*story.Device{m.NewDevice("bo"), m.ana, m.NewDevice("cy")}
	for turn := range storyLength + 1 {
		if turn == amendAt {
			t.tell("the lens is amended")
			m.amend("100.0")
		}
		who, action, from, to := d.IntN(len(devices)), d.IntN(5), d.IntN(64), d.IntN(64)
		device, version, name, fresh := devices[who], uint32(2), "m", float64(23+2*turn)
		if who == 0 {
			version, name, fresh = 1, "cm", fresh*100
		}
		doc, _, _ := device.Get(version, "c", "r")
		shown := slices.Clone(doc[name].([]any))
		switch from %= len(shown); {
		case action > 2:
			t.tell("%s syncs", device.Name)
			device.Sync()
			continue
		case action == 0 || len(shown) < 3:
			shown = append(shown, fresh)
		case action == 1:
			shown = slices.Delete(shown, from, from+1)
		default:
			moved := shown[from]
			shown = slices.Delete(shown, from, from+1)
			shown = slices.Insert(shown, (from+1+to%len(shown))%(len(shown)+1), moved)
		}
		t.tell("%s makes %v of %v", device.Name, shown, doc[name])
		must.Get(device.Edit(version, update("c", "r", values{name: shown}), false))
	}
	for _, device := range devices {
		device.Sync()
	}
	doc, _ := m.Public.Get(1, "c", "r")
	if strings.Contains(steps, "set") { // the order of racing additions means nothing
		slices.SortFunc(doc["cm"].([]any), func(a, b any) int { return number(a) - number(b) })
	}
	return story.Show(doc["cm"]), len(slices.DeleteFunc(slices.Clone(m.conflicts()), func(c lens.Conflict) bool { return c.Lost.Op != c.Won.Op }))
}
