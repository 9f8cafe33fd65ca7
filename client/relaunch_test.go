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

// Ana's pending edit keeps Bo's write off her screen, and she then deletes the job. The pending edit is rejected, so it is never logged (P12).
func TestADeleteTellsAColleagueOfACoveredWriteBelowItsRecord(t *testing.T) {
	dir := t.TempDir()
	source := `{version: 1, steps: [{create: inspections, fields: {title: string}},
		{create: parts, fields: {title: string, of: {type: ref, to: inspections, on_delete: cascade}}},
		{create: stock, fields: {of: {type: ref, to: inspections, on_delete: cascade}}},
		{create: tests, fields: {title: string, of: {type: ref, to: parts, on_delete: cascade}}}]}`
	must.Do(t, os.WriteFile(filepath.Join(dir, "1.yaml"), []byte(source), 0o600))
	app := must.Get(migration.Catalog(dir)).Bundle(1)
	named := func(op, collection, id string, set map[string]any) lens.NamedOp {
		return lens.NamedOp{Op: op, Collection: collection, ID: id, Set: set}
	}
	write := func(collection, title string) lens.NamedOp {
		return named("update", collection, "x", map[string]any{"title": title})
	}
	refile := func(collection, of string) lens.NamedOp {
		return named("update", collection, "x", map[string]any{"of": of})
	}
	removal := named("delete", "parts", "x", nil)
	for name, c := range map[string]struct {
		pending, theirs lens.NamedOp
		conflicts       int
	}{
		"the job itself":              {write("inspections", "Covers"), write("inspections", "Bo's"), 1},
		"a part":                      {write("parts", "Covers"), write("parts", "Bo's"), 1},
		"a test of a part":            {write("tests", "Covers"), write("tests", "Bo's"), 1},
		"a part that she has deleted": {removal, write("parts", "Bo's"), 1},
		"a test of that part":         {removal, write("tests", "Bo's"), 1},
		"a new test of that part":     {removal, named("create", "tests", "new", map[string]any{"of": "x"}), 1},
		"a part that she has moved":   {refile("parts", "y"), write("parts", "Bo's"), 0},
		"a part that both have moved": {refile("stock", "z"), refile("stock", "x"), 1},
		"a write that she saw":        {write("tests", "Covers"), write("parts", "Bo's"), 0},
		"one above what she deleted":  {removal, write("inspections", "Bo's"), 0},
	} {
		t.Run(name, func(t *testing.T) {
			ana, bo := offline(t, NewMemory(), app, "a:b"), offline(t, NewMemory(), app, "a:b")
			log := func(e *Edit) {
				for _, c := range []*Client{ana, bo} {
					must.Do(t, (*device)(c).Change(&wire.Change{Space: "a:b", Position: c.Space("a:b").Cursor() + 1, Version: 1,
						Author: e.client.identity.Author, Launch: e.entry.Launch, Seq: e.entry.Seq, Edits: wire.MakeEdits(string(e.entry.Body))}))
				}
			}
			of := map[string]any{"of": "x"}
			log(must.Get(bo.Space("a:b").Edit(named("create", "inspections", "x", nil), named("create", "parts", "x", of), named("create", "tests", "x", of))))
			log(must.Get(bo.Space("a:b").Edit(named("create", "inspections", "y", nil), named("create", "inspections", "z", nil), named("create", "stock", "x", map[string]any{"of": "y"}))))
			must.Get(ana.Space("a:b").Edit(c.pending))
			log(must.Get(bo.Space("a:b").Edit(c.theirs)))
			log(must.Get(ana.Space("a:b").Delete("inspections", "x")))
			if got := len(bo.Conflicts()); got != c.conflicts {
				t.Errorf("Bo has %d conflicts, want %d", got, c.conflicts)
			}
		})
	}
}
