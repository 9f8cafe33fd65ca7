package resolve_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestAHeldAdditionGivesWayToALaterRemovalThatHasBeenTrimmed(t *testing.T) {
	for name, sides := range map[string][2]any{"crew": {[]any{"Flo"}, []any{"Flo", "Ed"}}, "notes": {"old valve", "old valve leaks"}} {
		t.Run(name, func(t *testing.T) {
			h, without, with := newLostHistory(), values{name: sides[0]}, values{name: sides[1]}
			saveKnowingly(h.ana, "j", without)
			held := must.Get(h.ana.Edit(1, update("jobs", "j", with), false))
			h.ana.Send(held, lens.RuleUndecided)
			saveJob(h.ana, 1, "update", without)
			h.server.Trim(h.server.Head().Position)
			h.server.Release("ana", held)
			if job, _ := h.server.Public.Get(1, "jobs", "j"); !slices.Equal(members(job[name]), members(sides[0])) {
				t.Errorf("it is %v, and the conflicts are %q", job[name], h.conflicts())
			}
		})
	}
}
