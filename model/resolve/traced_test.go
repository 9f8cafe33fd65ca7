package resolve_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Bo's postcode returns from a restore. Cy has since changed the zone, and then put back the zone of that postcode. The judge
// expects Bo's, but it has lost in its turn, and a conflict holds it. journal/tracing-four-seeds.md has the story.
func TestAFineValueThatLosesInItsTurnIsHeldByAConflict(t *testing.T) {
	history := &trial{seed: 8200879}
	try(history, playLifecycle)
	for key, r := range history.server.Public.All {
		for _, c := range r.Conflicts {
			if key.ID == "q" && c.Kind == lens.Overwrite && c.Lost.Author == "bo" && c.Lost.Sets[0].Value.Decode() == "10555" {
				return
			}
		}
	}
	t.Error("no conflict holds Bo's postcode")
}
