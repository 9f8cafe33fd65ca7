package repair_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestWorkThatASweepBringsBackBelowADeletedParentIsAConflict(t *testing.T) {
	t.Parallel()
	const crew = "north:crew"
	n := nodetest.Start(t, 1, func(c *node.Config) { c.Cluster.Shards, c.API.Wait = 1, time.Minute })[0]
	operator := &admin.Client{URLs: []string{n.URL}}
	splitInto := func(fields string) model.File {
		return model.File{Name: "002.yaml", Source: `{version: 2, steps: [{split: jobs.parts.address, into: [` + fields + `], separator: "|"}]}`}
	}
	must.Get(operator.Publish(t.Context(), model.File{
		Name: "001.yaml", Source: `{version: 1, steps: [{create: jobs, fields: {parts: {type: list, of: {address: string}}}}]}`,
	}, splitInto("city, street")))
	submit := func(writer string, version uint32, edit model.Edit) {
		edit.Seq = 1
		must.Get(operator.Submit(t.Context(), crew, model.Edits{Version: version, Writer: writer, Edits: []model.Edit{edit}}))
	}
	submit("office", 1, model.Edit{Ops: []lens.NamedOp{
		{Op: "create", Collection: "jobs", ID: "j"},
		{Op: "create", Collection: "jobs.parts", ID: "p", Parent: "j", Set: map[string]any{"address": "Elm|Dover"}},
	}})
	offline := func(op lens.NamedOp) model.Edit {
		return model.Edit{Seen: model.Cursor{Position: 1}, Ops: []lens.NamedOp{op}}
	}
	change := func(field, from, to string) model.Edit {
		return offline(lens.NamedOp{Op: "update", Collection: "jobs.parts", ID: "p", Set: map[string]any{field: to}, Base: map[string]any{field: from}})
	}
	submit("bo", 2, change("street", "Dover", "Oak"))
	submit("ana", 1, change("address", "Elm|Dover", "Elm|Leeds"))
	submit("cy", 1, offline(lens.NamedOp{Op: "delete", Collection: "jobs", ID: "j"}))
	conflictOf := map[string]string{}
	expectHidden := func(want ...string) {
		t.Helper()
		var losers []string
		for _, c := range must.Get(operator.Conflicts(t.Context(), crew, 1, 0)).Conflicts {
			if c.Kind == "delete" {
				losers, conflictOf[c.Lost.Author] = append(losers, c.Lost.Author), c.Key
			}
		}
		if slices.Sort(losers); !slices.Equal(losers, want) {
			t.Fatalf("the delete conflicts with the work of %q, want %q", losers, want)
		}
	}
	expectHidden("ana")

	if note := must.Get(operator.Amend(t.Context(), splitInto("street, city"))).Results[0].Note; strings.Contains(note, "still") {
		t.Fatal(note)
	}
	expectHidden("ana", "bo")
	must.Do(t, n.Upkeep.Fold(t.Context(), n.Leader, n.Shards.Of(crew), crew))
	expectHidden("ana", "bo")

	submit("dispatcher", 1, model.Edit{Keep: &model.Keep{Conflict: conflictOf["bo"], Side: model.Lost}})
	expectHidden()
	if parts := must.Get(operator.AllRecords(t.Context(), crew, "jobs.parts", 1)); len(parts) != 1 || parts[0]["address"] != "Oak|Leeds" {
		t.Errorf("the parts are %v", parts)
	}
}
