package api_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestManyMergesIntoALargeValueAreAppliedOnlyAsSeparateEdits(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: inspections, fields: {tags: {type: array, of: string, merge: set}}}`, `{add: inspections.x, type: int}`)
	office := s.desk("office", crews(t)[0])
	office.send(1, create("i", `{"tags": ["`+strings.Repeat("a", 500_000)+`"]}`)).verdicts("applied")
	var ops []string
	for i := range 70 {
		ops = append(ops, fmt.Sprintf(`{"op": "update", "collection": "inspections", "id": "i", "set": {"tags": ["tag%d"]}, "base": {"tags": []}}`, i))
	}
	office.send(1, strings.Join(ops, ",")).verdicts("too_large")
	office.send(1, ops[:20]...).verdicts(strings.Fields(strings.Repeat("applied ", 20))...) // more than one transaction holds
	s.get("/v1/spaces/" + crews(t)[0] + "/records/inspections/i?version=1").says("tag19").omits("tag20")
}
