package api_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// startWithLists returns a server whose version 2 shows lists as values, and an array as a collection.
func startWithLists(t *testing.T) *server {
	return start(t, func(config *node.Config) {
		config.Migrations = nil
		for i, steps := range []string{
			`{create: inspections, fields: {title: string, inspectors: {type: list, of: string}, tags: {type: list, of: string},
				photos: {type: list, of: {url: string, note: string}}, parts: {type: array, of: {name: string, note: string}}}}`,
			`{unwrap: inspections.inspectors, into: lead}, {alter: inspections.tags, type: array},
				{add: inspections.photos.caption, type: string}, {extract: inspections.parts, into: parts, parent: job, key: name}`,
		} {
			source := fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps)
			config.Migrations = append(config.Migrations, must.Get(migration.Parse(fmt.Sprint(i+1, ".yaml"), source)))
		}
	})
}

func tag(parent, value string) string {
	return fmt.Sprintf(`{"op": "create", "collection": "inspections.tags", "id": %q, "parent": %q, "set": {"value": %[1]q}}`, value, parent)
}

func TestWritesOfWholeLists(t *testing.T) {
	t.Parallel()
	node := startWithLists(t)
	run := func(name string, test func(s *server, space string)) {
		t.Run(name, func(t *testing.T) {
			test(node.in(t), ownSpace(t))
		})
	}

	run("a second create finds each item again", func(s *server, a string) {
		office := s.desk("office", a)
		office.send(2, create("j", `{"photos": [{"url": "a", "caption": "A"}, {"url": "b", "caption": "B"}, {"url": "c"}]}`))
		s.desk("ana", a).send(1, photo("theirs", "j", ""))
		office.send(1, create("j", `{"photos": [{"url": "new"}, {"url": "a", "note": "Bent"}, {"url": "b"}]}`)).verdicts("applied")
		s.job(a, "j", 2).has(`{"photos": [{"url": "new", "caption": null}, {"url": "a", "note": "Bent", "caption": "A"},
			{"url": "b", "caption": "B"}, {"url": "theirs"}]}`)
	})
	run("a second create removes what it leaves out, although all its items have ids", func(s *server, a string) {
		office := s.desk("office", a)
		office.send(1, create("j", `{"photos": [{"id": "p", "url": "a"}, {"id": "q", "url": "b"}]}`))
		s.desk("ana", a).send(1, photo("theirs", "j", ""))
		office.send(1, create("j", `{"photos": [{"id": "q", "url": "c"}]}`)).verdicts("applied")
		s.job(a, "j", 1).has(`{"photos": [{"id": "q", "url": "c"}, {"url": "theirs"}]}`)
		office.send(1, create("j", `{"photos": []}`)).verdicts("applied")
		s.job(a, "j", 1).has(`{"photos": [{"url": "theirs"}]}`)
	})
	run("a new row is the item with its key that its writer had not seen", func(s *server, a string) {
		ana := s.desk("ana", a)
		ana.send(1, create("j", `{"parts": [{"name": "Valve"}]}`))
		office := s.desk("office", a).look()
		ana.send(1, update("j", `{"parts": [{"name": "Valve"}, {"name": "Seal"}]}`))
		for _, name := range []string{"Seal", "Valve"} {
			office.send(2, fmt.Sprintf(`{"op": "create", "collection": "parts", "id": %q, "set": {"job": "j", "name": %[1]q, "note": "New"}}`, name))
		}
		s.job(a, "j", 1).has(`{"parts": [{"name": "Valve"}, {"name": "Seal", "note": "New"}, {"name": "Valve", "note": "New"}]}`)
	})
	run("a second create finds them in the same request", func(s *server, a string) {
		s.desk("office", a).send(2, create("j", `{"photos": [{"url": "a", "caption": "A"}]}`), create("j", `{"photos": [{"url": "new"}, {"url": "a"}]}`))
		s.job(a, "j", 2).has(`{"photos": [{"url": "new", "caption": null}, {"url": "a", "caption": "A"}]}`)
	})
	run("a copy of a record leaves the original its items", func(s *server, a string) {
		office, items := s.desk("office", a), `{"photos": [{"id": "p", "url": "a"}]}`
		office.send(2, create("j", items), create("twin", items))
		office.send(2, create("copy", items))
		office.send(2, create("copy", `{"photos": [{"id": "p", "url": "b"}]}`)).verdicts("applied")
		office.send(2, create("j", items)).verdicts("applied")
		s.job(a, "j", 2).has(items)
		s.job(a, "twin", 2).has(`{"photos": [{"url": "a"}]}`)
		s.job(a, "copy", 2).has(`{"photos": [{"url": "b"}]}`)
	})
	run("an edit that writes both lists moves the item", func(s *server, a string) {
		office := s.desk("office", a)
		office.send(2, create("j", `{"photos": [{"id": "p", "url": "a", "caption": "A"}]}`))
		office.send(1, create("k", `{"photos": [{"id": "p", "url": "a"}]}`)+","+create("j", `{"photos": []}`)).verdicts("applied")
		s.job(a, "j", 2).has(`{"photos": []}`)
		s.job(a, "k", 2).has(`{"photos": [{"id": "p", "caption": "A"}]}`)
	})
	run("a cursor spares what came after it", func(s *server, a string) {
		ana := s.desk("ana", a)
		ana.send(1, create("j", `{"tags": ["gas", "old"]}`))
		office := s.desk("office", a).look()
		ana.send(1, tag("j", "urgent"))
		office.send(2, update("j", `{"tags": ["gas", "draft"]}`), update("j", `{"tags": ["gas", "billed"]}`))
		s.job(a, "j", 1).has(`{"tags": ["gas", "urgent", "billed"]}`)
		s.conflictsIn(a).has(`{"conflicts": []}`)
	})
	run("a base spares what it lacks, and what has gone stays gone", func(s *server, a string) {
		ana := s.desk("ana", a)
		ana.send(1, create("j", `{"inspectors": ["Cy"]}`), tag("j", "gas"), tag("j", "old"), tag("j", "pump"), tag("j", "urgent"))
		ana.send(1, op("delete", "inspections.tags", "pump", ""))
		s.desk("office", a).send(2, `{"op": "update", "collection": "inspections", "id": "j",
			"set": {"lead": null, "tags": ["gas", "pump", "billed"]}, "base": {"lead": null, "tags": ["gas", "old", "pump"]}}`)
		s.job(a, "j", 1).has(`{"inspectors": ["Cy"], "tags": ["gas", "urgent", "billed"]}`)
	})
}
