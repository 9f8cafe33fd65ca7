package api_test

import (
	"fmt"
	"testing"
)

// busy makes more edits in a space than any of these tests makes to its job.
func (d *desk) busy() *desk {
	for i := range 30 {
		d.send(1, create(fmt.Sprint("other", i), `{"title": "Valve"}`)).verdicts("applied")
	}
	return d
}

func (s *server) expectConflicts(space string, count int) {
	s.t.Helper()
	if answer := s.conflictsIn(space); len(decode[struct{ Conflicts []any }](answer.body).Conflicts) != count {
		s.t.Errorf("expected %d conflicts, and got %s", count, answer.body)
	}
}

func TestACursorCoversNothingThatARecordHasHadSinceItLeft(t *testing.T) {
	t.Parallel()
	for name, moves := range map[string]int{"once": 1, "twice": 2} {
		t.Run(name, func(t *testing.T) {
			s, spaces := start(t), crews(t)
			office := s.desk("office", spaces[0])
			office.send(1, create("x", `{"title": "Pump", "notes": "Open"}`)).verdicts("applied")
			s.move("x", spaces[0], spaces[1]).has(`{}`)
			s.desk("bo", spaces[1]).look().send(1, update("x", `{"notes": "Gas leak"}`)).verdicts("applied")
			if moves == 2 {
				s.move("x", spaces[1], spaces[2]).has(`{}`)
			}
			office.busy().look().send(1, update("x", `{"title": "Big pump"}`)).verdicts("applied")
			s.expectConflicts(spaces[moves], 0)
			office.send(1, update("x", `{"notes": "Cancelled"}`)).verdicts("applied")
			s.expectConflicts(spaces[moves], 1)
		})
	}
}

func TestACursorFromBeforeAnArrivalGoesByTheBase(t *testing.T) {
	t.Parallel()
	s, spaces := start(t), crews(t)
	office := s.desk("office", spaces[1]).busy().look()
	s.desk("ana", spaces[0]).send(1, create("x", `{"title": "Pump", "notes": "Open"}`)).verdicts("applied")
	s.desk("bo", spaces[0]).look().send(1, update("x", `{"notes": "Gas leak"}`)).verdicts("applied")
	s.move("x", spaces[0], spaces[1]).has(`{}`)
	office.send(1, `{"op": "update", "collection": "inspections", "id": "x", "set": {"notes": "Cancelled"}, "base": {"notes": "Open"}}`).verdicts("applied")
	s.expectConflicts(spaces[1], 1)
}
