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

// The verdict comes before the feed has brought the edit, or the departure of the job whose part was rejected (P6).
func TestTheRejectedPartOfAnEditIsNotShownAfterItsVerdict(t *testing.T) {
	dir := t.TempDir()
	must.Do(t, os.WriteFile(filepath.Join(dir, "1.yaml"), []byte("{version: 1, steps: [{create: inspections, fields: {title: string}}]}"), 0o600))
	app := must.Get(migration.Catalog(dir)).Bundle(1)
	ana, bo := offline(t, NewMemory(), app, "a:b"), offline(t, NewMemory(), app, "a:b")
	both := func(c *Client, op, title string) *Edit {
		set := map[string]any{"title": title}
		return must.Get(c.Space("a:b").Edit(lens.NamedOp{Op: op, Collection: "inspections", ID: "stays", Set: set},
			lens.NamedOp{Op: op, Collection: "inspections", ID: "goes", Set: set}))
	}
	created := both(bo, "create", "Old")
	must.Do(t, (*device)(ana).Change(&wire.Change{Space: "a:b", Position: 1, Version: 1, Author: bo.identity.Author,
		Launch: created.entry.Launch, Seq: created.entry.Seq, Edits: wire.MakeEdits(string(created.entry.Body))}))
	e := both(ana, "update", "New")
	run := &wire.Run{Space: "a:b", Launch: e.entry.Launch, Seq: e.entry.Seq, Edits: wire.MakeEdits(string(e.entry.Body))}
	parts := []wire.RejectedPart{{Key: wire.Key(keyOf(&e.ops[1])), Code: lens.RecordDeleted}}
	must.Do(t, (*device)(ana).Outcome(run, &wire.Outcome{Status: wire.Decided, Through: 3,
		Rejections: []wire.Rejection{{Seq: e.entry.Seq, Count: 1, Code: lens.PartlyApplied, Parts: parts}}}))
	title := func(id string) any {
		doc, _ := ana.Space("a:b").Get("inspections", id)
		return doc["title"]
	}
	if len(ana.Rejected()) != 1 || title("stays") != "New" {
		t.Fatalf("the device keeps %v, and shows the applied part as %v", ana.Rejected(), title("stays"))
	}
	if title("goes") != "Old" {
		must.KnownBug(t, "the job has the rejected title %v", title("goes"))
	}
}
