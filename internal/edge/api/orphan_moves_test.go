package api_test

import (
	"fmt"
	"testing"
)

func TestAnOrphansConflictClosesWhenAMoveGivesItItsParent(t *testing.T) {
	t.Parallel()
	s, spaces := startWithSteps(t, `{create: inspections, fields: {title: string}}, {create: readings, fields: {job: {type: ref, to: inspections}}}`,
		`{embed: readings, into: inspections, parent: job}`), crews(t)
	s.desk("office", spaces[1]).send(1, create("j", `{}`)).verdicts("applied")
	ana := s.desk("ana", spaces[0])
	for _, job := range []string{"j", "lost"} {
		ana.send(1, op("create", "readings", "of-"+job, fmt.Sprintf(`{"job": %q}`, job))).verdicts("applied")
	}
	conflicts := "/v1/spaces/" + spaces[0] + "/conflicts?version=1"
	s.get(conflicts).has(`{"conflicts": [{"id": "of-j"}, {"id": "of-lost"}]}`)
	s.tour("j", spaces[1], spaces[0])
	s.get(conflicts).has(`{"conflicts": [{"id": "of-lost"}]}`).omits("of-j")
}
