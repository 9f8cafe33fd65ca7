//go:build unported

package cli

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestSalvagePrintsEachEditInItsWritersWords(t *testing.T) {
	catalog := must.Get(migration.Catalog("../../../examples/fernhollow/migrations"))
	translator := must.Get(lens.New(catalog))
	op := lens.NamedOp{Op: "create", Collection: "inspections", ID: "pump-7", Set: map[string]any{"title": "Pump"}}
	edit := wire.Edit{Ops: must.Get(translator.Resolve(1, []lens.NamedOp{op}))}
	run := space.Run{Space: "north:crew-12", Seq: 4, Version: 1, Edits: wire.MakeEdits("", string(edit.Append(nil)))}
	batch := space.Batch{Subject: "ana", Author: "tablet", Runs: []space.Run{run}}
	content := wire.AppendString(nil, string(must.Get(space.CatalogCommand(catalog.Entries()[0]))))

	var out strings.Builder
	must.Do(t, salvage(&out, translator, wire.AppendString(content, string(batch.Command()))))
	const want = `{"space":"north:crew-12","time":"1970-01-01T00:00:00Z","version":1,"subject":"ana","author":"tablet","seq":5,` +
		`"ops":[{"op":"create","collection":"inspections","id":"pump-7","set":{"title":"Pump"}}]}` + "\n"
	if out.String() != want {
		t.Errorf("it printed %s", out.String())
	}
}
