package cluster

import (
	"encoding/json"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// The sets are as they are stored.
func TestOnlyARecoveryThatThisReleaseHasBegunMustBeProved(t *testing.T) {
	for stored, want := range map[string]bool{
		`{}`:                               false,
		`{"7": null, "9": ["n2:7500"]}`:    false,
		`{"7": ["must prove"], "9": null}`: false,
		`{"7": null, "9": ["n2:7500", "must prove"]}`: true,
	} {
		var n Node
		var set recoveries
		must.Do(t, json.Unmarshal([]byte(stored), &set))
		if n.recoveries.Store(&set); n.MustProveRecovery() != want {
			t.Errorf("the last of %s must be proved: %v", stored, !want)
		}
	}
}
