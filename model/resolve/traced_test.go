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

// journal/tracing-five-seeds.md has their stories.
func TestTracedHistoriesHoldToTheLaws(t *testing.T) {
	for _, seed := range []int{9700417, 9700479, 9700802, 9701034, 9701809, 9702185, 9702425, 9702502, 9702859, 9702899, 9702982, 9810346} {
		if broken := try(&trial{seed: seed}, playLifecycle); broken != nil {
			t.Errorf("seed %d breaks the law that %s: %s", seed, broken.law, broken.detail)
		}
	}
}
