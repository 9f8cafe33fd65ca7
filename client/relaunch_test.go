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

// Ana changes a text, and launches her app again. An edit that replaces a covered write then claims less of the log than has her
// change. It must still say that she has seen that.
func TestAWriteThatReplacesACoveredOneDoesNotConflictWithAnEarlierLaunch(t *testing.T) {
	dir := t.TempDir()
	source := "{version: 1, steps: [{create: inspections, fields: {title: string, notes: {type: string, merge: text}}}]}"
	must.Do(t, os.WriteFile(filepath.Join(dir, "1.yaml"), []byte(source), 0o600))
	app := must.Get(migration.Catalog(dir)).Bundle(1)
	for _, how := range []string{"a colleague has merged with it", "the first edit to cover is rejected"} {
		storage := NewMemory()
		ana, bo := offline(t, storage, app, "a:b"), offline(t, NewMemory(), app, "a:b")
		update := func(c *Client, set map[string]any) *Edit {
			return must.Get(c.Space("a:b").Update("inspections", "i1", set))
		}
		logAs := func(c *Client, e *Edit, body string) {
			must.Do(t, (*device)(c).Change(&wire.Change{Space: "a:b", Position: c.Space("a:b").Cursor() + 1, Version: 1,
				Author: e.client.identity.Author, Launch: e.entry.Launch, Seq: e.entry.Seq, Edits: wire.MakeEdits(body)}))
		}
		log := func(e *Edit) { logAs(ana, e, string(e.entry.Body)) }
		create(t, ana.Space("a:b"), map[string]any{"title": "Valve", "notes": "old"})
		created := ana.Pending()[0]
		log(created)
		logAs(bo, created, string(created.entry.Body))

		earlier := update(ana, map[string]any{"notes": "old mine"})
		ana = offline(t, storage, app)
		cover := update(ana, map[string]any{"title": "Covers"})
		log(update(bo, map[string]any{"title": "Bo's"}))
		log(earlier)
		var last *Edit
		if how == "a colleague has merged with it" {
			log(update(bo, map[string]any{"notes": "his old"}))
			last = update(ana, map[string]any{"title": "Again", "notes": "his old"})
			log(cover)
		} else {
			second := update(ana, map[string]any{"title": "Second"})
			logAs(ana, cover, "")
			last = update(ana, map[string]any{"title": "Again", "notes": "old"})
			log(second)
		}
		if log(last); last.Seen() != 1 {
			t.Errorf("%s: the edit has seen %d, want 1", how, last.Seen())
		}
		for _, c := range ana.Conflicts() {
			if c.Lost.Author == ana.Author() {
				t.Errorf("%s: Ana has lost to herself: %+v", how, c)
			}
		}
	}
}

// Ana changes a part of a job, and launches her app again. Her delete of the job then claims less of the log than has her change,
// because it also hides a covered write. It must still say that she has seen what is below the job.
func TestADeleteThatHidesACoveredWriteDoesNotConflictWithAnEarlierLaunchBelowIt(t *testing.T) {
	dir := t.TempDir()
	source := "{version: 1, steps: [{create: inspections, fields: {title: string, parts: {type: list, of: {name: string}}}}]}"
	must.Do(t, os.WriteFile(filepath.Join(dir, "1.yaml"), []byte(source), 0o600))
	app, storage := must.Get(migration.Catalog(dir)).Bundle(1), NewMemory()
	ana, bo := offline(t, storage, app, "a:b"), offline(t, NewMemory(), app, "a:b")
	log := func(c *Client, e *Edit) {
		must.Do(t, (*device)(c).Change(&wire.Change{Space: "a:b", Position: c.Space("a:b").Cursor() + 1, Version: 1,
			Author: e.client.identity.Author, Launch: e.entry.Launch, Seq: e.entry.Seq, Edits: wire.MakeEdits(string(e.entry.Body))}))
	}
	create(t, ana.Space("a:b"), map[string]any{"title": "Valve"})
	created := ana.Pending()[0]
	log(ana, created)
	log(bo, created)

	earlier := must.Get(ana.Space("a:b").Edit(lens.NamedOp{Op: "create", Collection: "inspections.parts", ID: "p", Parent: "i1", Set: map[string]any{"name": "Seal"}}))
	ana = offline(t, storage, app)
	cover := must.Get(ana.Space("a:b").Update("inspections", "i1", map[string]any{"title": "Covers"}))
	log(ana, must.Get(bo.Space("a:b").Update("inspections", "i1", map[string]any{"title": "Bo's"})))
	log(ana, earlier)
	last := must.Get(ana.Space("a:b").Delete("inspections", "i1"))
	log(ana, cover)
	if log(ana, last); last.Seen() != 1 {
		t.Errorf("the delete has seen %d, want 1", last.Seen())
	}
	for _, c := range ana.Conflicts() {
		if c.Lost.Author == ana.Author() {
			t.Errorf("Ana has lost to herself: %+v", c)
		}
	}
}
