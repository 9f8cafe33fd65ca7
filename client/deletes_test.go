package client_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Ana's pending edit keeps Bo's write off her screen. She launches her app again and deletes the job, and the pending edit is rejected.
func TestADeleteTellsAColleagueOfACoveredWriteBelowItsRecord(t *testing.T) {
	t.Parallel()
	node := worldOf(t, `{create: inspections, fields: {title: string}},
		{create: parts, fields: {title: string, of: {type: ref, to: inspections, on_delete: cascade}}},
		{create: stock, fields: {of: {type: ref, to: inspections, on_delete: cascade}}},
		{create: tests, fields: {title: string, of: {type: ref, to: parts, on_delete: cascade}}}`)
	spaces := 0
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
			spaces++
			w, of := ownWorld{&world{t, t.Context(), node.url, fmt.Sprint("north:", spaces)}, node.catalog}, fields{"of": "x"}
			tablet := w.config(1, client.NewMemory())
			ana, hers := w.open(tablet)
			bo, his := w.open(w.config(1, client.NewMemory()))
			must.Get(his.Edit(named("create", inspections, "x", nil), named("create", "parts", "x", of), named("create", "tests", "x", of)))
			must.Get(his.Edit(named("create", inspections, "y", nil), named("create", inspections, "z", nil), named("create", "stock", "x", fields{"of": "y"})))
			w.sync(bo, ana)
			must.Get(hers.Create("parts", "hers", of)) // which is no conflict, since she has seen it
			must.Get(hers.Edit(c.pending, named("delete", inspections, "missing", nil)))
			ana.Close()
			must.Get(his.Edit(c.theirs))
			shared := tablet
			shared.User = "cy" // who sends none of Ana's edits
			cy, _ := w.open(shared)
			w.sync(bo, cy)
			cy.Close()
			ana, hers = w.open(tablet)
			must.Get(hers.Delete(inspections, "x"))
			if w.sync(ana, bo); len(bo.Conflicts()) != c.conflicts || len(ana.Conflicts()) != c.conflicts {
				t.Errorf("Bo has %d conflicts and Ana %d, want %d", len(bo.Conflicts()), len(ana.Conflicts()), c.conflicts)
			}
		})
	}
}
