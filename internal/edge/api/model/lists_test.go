package model

import "testing"

func TestALineThatNamesNothingIsNotDue(t *testing.T) {
	record := Erasure{Space: "north:crew", Collection: "jobs", ID: "j"}
	if due := Due([]Erasure{record}, []Erasure{record, {Space: "north:crew"}}); len(due) > 0 {
		t.Errorf("%+v is due", due)
	}
}
