package api_test

import (
	"fmt"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// startWithSteps returns a server with one version for each list of steps.
func startWithSteps(t *testing.T, versions ...string) *server {
	return start(t, func(config *node.Config) {
		config.Migrations = nil
		for i, steps := range versions {
			source := fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps)
			config.Migrations = append(config.Migrations, must.Get(migration.Parse(fmt.Sprint(i+1, ".yaml"), source)))
		}
	})
}

// ownSpace returns a space that no other test uses.
func ownSpace(t *testing.T) string { return fmt.Sprintf("crew:%x", xxh3.HashString(t.Name())) }

func based(kind, collection, id, set, base string) string {
	return fmt.Sprintf(`{"op": %q, "collection": %q, "id": %q, "set": %s, "base": %s}`, kind, collection, id, set, base)
}

func save(set, base string) string { return based("update", "inspections", "j", set, base) }

// A back office has one writer's name, and two forms that are open on one record.
func TestTwoFormsOfOneWriterMeetAsTwoWritersDo(t *testing.T) {
	t.Parallel()
	node := startWithSteps(t, `{create: inspections, fields: {title: string, address: string, parts: {type: array, of: {sku: string, note: string}}}}`,
		`{split: inspections.address, into: [street, city], separator: ", "}, {extract: inspections.parts, into: parts, parent: job, key: sku}`)
	const shown = `{"title": "Pump", "address": "1 St, Leeds", "parts": []}`
	first := save(`{"title": "A", "address": "1 St, York", "parts": [{"sku": "A"}]}`, shown)
	second := save(`{"title": "B", "address": "2 St, Leeds", "parts": [{"sku": "B"}]}`, shown)
	for name, send := range map[string]func(office *desk){
		"two requests": func(office *desk) { office.send(1, first); office.send(1, second) },
		"one request":  func(office *desk) { office.send(1, first, second) },
		"two versions": func(office *desk) {
			office.send(2, save(`{"title": "A", "city": "York"}`, `{"title": "Pump", "city": "Leeds"}`)+","+op("create", "parts", "a", `{"job": "j", "sku": "A"}`))
			office.send(1, second)
		},
	} {
		for _, hasCursor := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", hasCursor), func(t *testing.T) {
				s, space := node.in(t), ownSpace(t)
				s.desk("ana", space).send(1, create("j", shown))
				office := s.desk("office", space)
				if hasCursor {
					office.look()
				}
				send(office)
				s.job(space, "j", 1).has(`{"title": "B", "address": "2 St, York", "parts": [{"sku": "A"}, {"sku": "B"}]}`)
				s.conflictsIn(space).has(`{"conflicts": [{"fields": ["title"], "lost": {"value": "A"}, "won": {"value": "B"}}]}`)
			})
		}
	}

	t.Run("a writer that builds on its own edits has no conflict", func(t *testing.T) {
		s, space := node.in(t), ownSpace(t)
		office := s.desk("office", space)
		office.send(1, create("j", shown))
		office.send(1, first)
		office.send(1, save(`{"title": "C", "address": "1 St, Hull"}`, `{"title": "A", "address": "1 St, York"}`))
		office.send(2, save(`{"city": "Ely"}`, `{"city": "Hull"}`), update("j", `{"title": "D"}`))
		office.send(2, op("create", "parts", "p", `{"job": "j", "sku": "P", "note": "Worn"}`))
		office.send(2, op("update", "parts", "p", `{"note": "Bent"}`))
		office.send(2, op("delete", "parts", "p", "")).verdicts("applied")
		s.conflictsIn(space).has(`{"conflicts": []}`)
	})
}
