package history

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
)

// Ana's value lost to the edit at 2, and the reference says that it must be told of once by the edit at 3. Her own device has to
// tell of one of the two, whatever the record's history says.
func TestAValueThatNeedsTellingOnceIsToldOnItsAuthorsDevice(t *testing.T) {
	lostTo := func(won uint64, value string) []Conflict {
		return []Conflict{{Space: north, ID: "r", Lost: 1, Won: won, Value: value}}
	}
	for name, test := range map[string]struct {
		history, device []Conflict
		ok              bool
	}{
		"both tell of the first":  {lostTo(2, "a"), lostTo(2, "a"), true},
		"she tells of the second": {lostTo(2, "a"), lostTo(3, "a"), true},
		"only the history tells":  {lostTo(2, "a"), nil, false},
		"nobody tells":            {nil, nil, false},
		"it was her other value":  {lostTo(2, "b"), lostTo(2, "b"), false},
	} {
		c := &checker{report: &Report{Broken: map[Promise]int{}}, History: New()}
		c.authors["ana"] = &author{settled: &Settled{Kept: &Kept{Conflicts: test.device}}}
		r := &replay{checker: c, space: newSpace(north)}
		r.audit, r.byAuthor["ana"], r.log = &Audit{Conflicts: test.history}, nil, []*place{{}, {}, {}}
		for _, p := range []reference.Conflict{
			{Won: reference.Stamp{Position: 2}, Value: "a"},
			{Won: reference.Stamp{Position: 2}, Value: "b"},
			{Won: reference.Stamp{Position: 3}, Value: "a", Required: true, Once: true},
		} {
			p.ID, p.Lost, p.Won.Author = "r", reference.Stamp{Position: 1, Author: "ana"}, fmt.Sprint("author of ", p.Won.Position)
			r.possible = append(r.possible, collision{p, false})
		}
		if r.checkTold(); c.report.OK() != test.ok {
			t.Errorf("%s: %s", name, c.report)
		}
	}
}
