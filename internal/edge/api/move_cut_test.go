package api_test

import (
	"fmt"
	"strings"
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
			s.cutOff("x", b, c)
			contractor.send(1, op("delete", "inspections.photos", "p", "")).verdicts("forbidden")
		})
	}
}

func (s *server) cutOff(id, from, to string) {
	s.t.Helper()
	s.do("POST", "/v1/spaces/"+from+"/records/inspections/"+id+"/move?version=1", fmt.Sprintf(`{"to": %q, "cutOff": true}`, to)).has(`{"cutOff": true}`)
}

// A way has a letter for each space. A move that cuts off is followed by !, and by ? if it is asked again to do so, once the way has ended.
func TestACutOutlastsAReturnToASpace(t *testing.T) {
	s := start(t, func(*node.Config) {})
	for way, want := range map[string]string{
		"abc!b": "forbidden", "abcb!": "forbidden", "abcb?": "forbidden", "abcd!cb": "forbidden", "abcd?b": "forbidden", "abc!bcb": "forbidden",
		"abc!bd": "forbidden", "abcb": "applied", "abcdcbd": "applied", "abc!ab": "applied", "abcb!acb": "applied", "ab!cab": "applied",
	} {
		id := strings.NewReplacer("!", "-cut-", "?", "-later-").Replace(way)
		spaceOf := func(letter rune) string { return fmt.Sprintf("north:%s%c", id, letter) }
		contractor, from, at, later := s.desk("contractor", spaceOf('a')), "", spaceOf('a'), func() {}
		contractor.send(1, create(id, `{"title": "Pump"}`)).verdicts("applied")
		for i, step := range way[1:] {
			switch step {
			case '?':
				from, to := from, at
				later = func() { s.cutOff(id, from, to) }
			case '!':
			default:
				if from, at = at, spaceOf(step); strings.HasPrefix(way[i+2:], "!") {
					s.cutOff(id, from, at)
				} else {
					s.tour(id, from, at)
				}
			}
		}
		later()
		contractor.send(1, op("update", "inspections", id, `{"title": "Mine"}`)).verdicts(want)
	}
}

func TestACutCoversAChildThatIsGivenToItsRecord(t *testing.T) {
	t.Parallel()
	s, spaces := startWithSteps(t, `{create: inspections, fields: {title: string}},
		{create: visits, fields: {cost: int, job: {type: ref, to: inspections, on_delete: cascade}}}`), crews(t)
	a, b := spaces[0], spaces[1]
	contractor := s.desk("contractor", a)
	visit := func(kind, id, job string) string { return op(kind, "visits", id, fmt.Sprintf(`{"job": %q}`, job)) }
	contractor.send(1, create("taken", `{}`), create("x", `{}`), create("y", `{}`), visit("create", "early", "x"))
	s.cutOff("taken", a, b)
	s.tour("x", a, b)
	s.tour("y", a, b)
	contractor.send(1, visit("create", "late", "x")).verdicts("applied")
	for _, id := range []string{"early", "late"} {
		contractor.send(1, visit("update", id, "taken")).verdicts("forbidden")
		contractor.send(1, visit("update", id, "y")).verdicts("applied")
		contractor.send(1, op("update", "visits", id, `{"cost": 1}`)).verdicts("applied")
		s.desk("office-"+id, b).send(1, visit("update", id, "taken")).verdicts("applied")
		contractor.send(1, op("update", "visits", id, `{"cost": 2}`)).verdicts("forbidden")
	}
}
