package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These tests show bugs that are still open. See the known issues in the README.

// Ana's pending edit covers Bo's write, and she then deletes the job. The pending edit is rejected, so it is never logged (P12).
func TestADeleteTellsAColleagueOfACoveredWriteBelowItsRecord(t *testing.T) {
	dir := t.TempDir()
	source := "{version: 1, steps: [{create: inspections, fields: {title: string}}, {create: parts, fields: {title: string, job: {type: ref, to: inspections, on_delete: cascade}}}]}"
	must.Do(t, os.WriteFile(filepath.Join(dir, "1.yaml"), []byte(source), 0o600))
	app := must.Get(migration.Catalog(dir)).Bundle(1)
	isTold := func(collection, id string) bool {
		ana, bo := offline(t, NewMemory(), app, "a:b"), offline(t, NewMemory(), app, "a:b")
		log := func(e *Edit) {
			for _, c := range []*Client{ana, bo} {
				must.Do(t, (*device)(c).Change(&wire.Change{Space: "a:b", Position: c.Space("a:b").Cursor() + 1, Version: 1,
					Author: e.client.identity.Author, Launch: e.entry.Launch, Seq: e.entry.Seq, Edits: wire.MakeEdits(string(e.entry.Body))}))
			}
		}
		log(must.Get(bo.Space("a:b").Edit(lens.NamedOp{Op: "create", Collection: "inspections", ID: "j"},
			lens.NamedOp{Op: "create", Collection: "parts", ID: "p", Set: map[string]any{"job": "j"}})))
		must.Get(ana.Space("a:b").Update(collection, id, map[string]any{"title": "Covers"}))
		log(must.Get(bo.Space("a:b").Update(collection, id, map[string]any{"title": "Bo's"})))
		log(must.Get(ana.Space("a:b").Delete("inspections", "j")))
		return len(bo.Conflicts()) > 0
	}
	if !isTold("inspections", "j") {
		t.Fatal("Bo is not told of his write to the job itself")
	}
	if !isTold("parts", "p") {
		must.KnownBug(t, "Bo is not told of his write to the part")
	}
}
