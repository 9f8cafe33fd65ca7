package resolve_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAFollowerHasTheLeadersClaimsInAKnownHistory(t *testing.T) {
	if broken := try(&trial{seed: 638}, followLog); broken != nil && broken.law == "a follower has the leader's claims" {
		must.KnownBug(t, "the claims on %s differ", broken.detail)
	} else if broken != nil {
		t.Error(broken.law, broken.detail)
	}
}
