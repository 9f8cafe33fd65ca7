package api_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/node"
)

// The entry's seat goes straight to the last space, so the one between has no pointer for it that could be cut.
func TestALaterCutCoversAnEntryThatWasAddedAfterBothMoves(t *testing.T) {
	for _, movesOn := range []bool{false, true} {
		t.Run(fmt.Sprint("moves on: ", movesOn), func(t *testing.T) {
			t.Parallel()
			s, spaces := start(t, func(*node.Config) {}), crews(t)
			a, b, c := spaces[0], spaces[1], spaces[2]
			contractor := s.desk("contractor", a)
			contractor.send(1, create("x", `{"title": "Pump"}`))
			s.tour("x", a, b, c)
			contractor.send(1, photo("p", "x", "")).verdicts("applied")
			if contractor.send(1, photo("q", "x", "")).verdicts("applied"); movesOn {
				s.tour("x", c, c+"-night")
			}
			s.do("POST", "/v1/admin/spaces/"+b+"/quarantine", `{"quarantined": true}`).has(`{}`)
			contractor.send(1, op("delete", "inspections.photos", "q", "")).verdicts("applied")
			s.do("POST", "/v1/admin/spaces/"+b+"/quarantine", `{"quarantined": false}`).has(`{}`)
			s.do("POST", "/v1/spaces/"+b+"/records/inspections/x/move?version=1", fmt.Sprintf(`{"to": %q, "cutOff": true}`, c)).has(`{"cutOff": true}`)
			contractor.send(1, op("delete", "inspections.photos", "p", "")).verdicts("forbidden")
		})
	}
}
