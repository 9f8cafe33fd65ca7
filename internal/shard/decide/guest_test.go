package decide

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAnotherGroupsSpaceIsNotHeldForALargeRunInTheWritersOwn(t *testing.T) {
	own := func(bytes int) Run {
		return Run{Run: wire.Run{Space: "north:crew", Writer: 1, Seq: 1, Edits: wire.MakeEdits(string((&wire.Edit{}).Append(nil)) + strings.Repeat("x", bytes))}}
	}
	late := func(seat string) Run {
		run := own(0)
		run.Visits = []Visit{{Space: seat, Allowed: true}}
		return run
	}
	for name, c := range map[string]struct {
		runs  []Run
		steps int
	}{
		"small runs":                {[]Run{late("south:office"), own(100), late("south:office")}, 3},
		"a large run after a guest": {[]Run{late("south:office"), own(2 * maxGuestBytes)}, 1},
		"a guest after a large run": {[]Run{own(2 * maxGuestBytes), late("south:office")}, 1},
		"one group":                 {[]Run{late("north:office"), own(2 * maxGuestBytes)}, 2},
	} {
		if p := new(Request).planOf(c.runs, maxPassSpaces); len(p.steps) != c.steps {
			t.Errorf("%s: the pass has %d runs, and not %d", name, len(p.steps), c.steps)
		}
	}
}
