package api_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// A program sends two edits in one request, and the second's base has what the first wrote. The first is rejected.
func TestAnEditHoldsNothingOfARejectedOneInItsRequest(t *testing.T) {
	t.Parallel()
	node := start(t, func(config *node.Config) {
		config.Migrations = nil
		for i, steps := range []string{
			`{create: inspections, fields: {used: {type: int, merge: sum}, notes: {type: string, merge: text}, codes: {type: array, of: string},
				address: string, parts: {type: array, of: {name: string, size: int}}, tags: {type: list, of: string}}}`,
			`{split: inspections.address, into: [street, zip], separator: ", "}, {extract: inspections.parts, into: parts, parent: job, key: name},
				{alter: inspections.tags, type: array}`,
		} {
			source := fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps)
			config.Migrations = append(config.Migrations, must.Get(migration.Parse(fmt.Sprint(i+1, ".yaml"), source)))
		}
	})
	spaces := 0
	for _, c := range []struct {
		version                           int
		field, start, first, second, want string
	}{
		{1, "used", `10`, `110`, `111`, `11`},
		{1, "notes", `"Pump"`, `"Pump worn"`, `"Old Pump worn"`, `"Old Pump"`},
		{1, "codes", `["a"]`, `["a", "b"]`, `["a", "b", "c"]`, `["a", "c"]`},
		{1, "address", `"Elm, 1"`, `"Oak, 1"`, `"Oak, 2"`, `"Elm, 2"`},
		{1, "parts", `[{"name": "a"}]`, `[{"name": "a"}, {"name": "b"}]`, `[{"name": "a"}, {"name": "b"}, {"name": "c"}]`, `[{"name": "a"}, {"name": "c"}]`},
		{2, "tags", `["a"]`, `["a", "b"]`, `["a", "b", "c"]`, `["a", "c"]`},
	} {
		write := func(from, to string) string {
			return fmt.Sprintf(`{"op": "update", "collection": "inspections", "id": "j", "set": {%q: %s}, "base": {%[1]q: %[3]s}}`, c.field, to, from)
		}
		for fault, code := range map[string]string{update("none", `{}`): "record_missing", update("j", `{"usde": 1}`): "invalid", `{"sett": 1}`: "invalid"} {
			for _, hasCursor := range []bool{true, false} {
				t.Run(fmt.Sprint(c.field, " ", code, " ", hasCursor), func(t *testing.T) {
					spaces++
					s, space := node.in(t), fmt.Sprint("crew:", spaces)
					s.desk("ana", space).send(c.version, create("j", fmt.Sprintf(`{%q: %s}`, c.field, c.start))).verdicts("applied")
					office := s.desk("office", space)
					if hasCursor {
						office.look()
					}
					office.send(c.version, write(c.start, c.first)+","+fault, write(c.first, c.second)).verdicts(code, "applied")
					if c.field == "codes" && !hasCursor {
						// Nothing shows that the program had seen Ana's array, so it replaces that, as a conflict.
						s.conflictsIn(space).has(`{"conflicts": [{}]}`)
						return
					}
					s.job(space, "j", c.version).has(fmt.Sprintf(`{%q: %s}`, c.field, c.want))
					if c.field == "used" { // nothing says whether 111 was meant as a figure, or as one more
						s.conflictsIn(space).has(`{"conflicts": [{"lost": {"value": 111}}]}`)
					} else {
						s.conflictsIn(space).has(`{"conflicts": []}`)
					}
				})
			}
		}
	}
}

func TestARejectedEditLeavesTheSumsOfOtherRecordsInNoDoubt(t *testing.T) {
	t.Parallel()
	s := start(t, func(config *node.Config) {
		source := []byte(`{version: 1, steps: [{create: inspections, fields: {used: {type: int, merge: sum}}}]}`)
		config.Migrations = append(config.Migrations[:0:0], must.Get(migration.Parse("1.yaml", source)))
	}).in(t)
	const space = "crew:1"
	add := func(id string, from, to int) string {
		return fmt.Sprintf(`{"op": "update", "collection": "inspections", "id": %q, "set": {"used": %d}, "base": {"used": %d}}`, id, to, from)
	}
	s.desk("ana", space).send(1, create("j", `{"used": 10}`), create("k", `{"used": 10}`), add("k", 10, 110)).verdicts("applied", "applied", "applied")
	s.desk("office", space).send(1, add("j", 10, 20)+","+update("none", `{}`), add("k", 10, 13), add("j", 20, 21)).verdicts("record_missing", "applied", "applied")
	s.job(space, "k", 1).has(`{"used": 113}`)
	s.job(space, "j", 1).has(`{"used": 11}`)
	s.conflictsIn(space).has(`{"conflicts": [{"id": "j"}]}`)
}
