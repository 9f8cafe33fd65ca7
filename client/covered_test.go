package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// Bo's write reaches Ana's tablet while her pending edit covers it, so she never sees it. She then writes again.
func TestAWriteOnTopTellsAColleagueOfWhatWasCovered(t *testing.T) {
	url, spaces := startNode(t), 0
	for name, c := range map[string]struct {
		version               uint32
		first, theirs, second fields // with no second, she deletes the record
		isLost                bool
	}{
		"a plain field":        {1, fields{"notes": "one"}, fields{"notes": "Bo's"}, fields{"notes": "two"}, true},
		"a delete":             {1, fields{"notes": "one"}, fields{"notes": "Bo's"}, nil, true},
		"a part":               {2, fields{"street": "Oak"}, fields{"address": "Ash, York, Y1"}, fields{"street": "Yew"}, true},
		"a field with parts":   {1, fields{"address": "Oak, York, Y1"}, fields{"address": "Ash, Hull, Y1"}, fields{"address": "Yew, Hull, Y1"}, true},
		"a part that she saw":  {1, fields{"address": "Oak, York, Y1"}, fields{"address": "Elm, Hull, Y1"}, fields{"address": "Oak, Ely, Y1"}, false},
		"another part":         {2, fields{"street": "Oak"}, fields{"address": "Elm, Hull, Y1"}, fields{"street": "Yew"}, false},
		"a field that she saw": {1, fields{"notes": "one"}, fields{"title": "Bo's"}, fields{"title": "two"}, false},
	} {
		for _, rejected := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", rejected: ", rejected), func(t *testing.T) {
				spaces++
				w, tablet := &world{T: t, ctx: t.Context(), url: url, space: fmt.Sprint("north:", spaces)}, client.NewMemory()
				signIn := func(user string) (*client.Client, *client.Space) {
					config := w.config(c.version, tablet)
					config.User = user
					return w.open(config)
				}
				bo, bos := w.open(w.config(1, client.NewMemory()))
				for _, id := range []string{"j", "gone"} {
					must.Get(bos.Create(inspections, id, fields{"title": "Pump", "address": "Elm, York, Y1"}))
				}
				ana, anas := signIn("ana")
				w.sync(bo, ana)
				ops := []lens.NamedOp{{Op: "update", Collection: inspections, ID: "j", Set: c.first}}
				if rejected {
					ops = append(ops, lens.NamedOp{Op: "update", Collection: inspections, ID: "gone", Set: c.first})
				}
				must.Get(anas.Edit(ops...))
				ana.Close()

				must.Get(bos.Update(inspections, "j", c.theirs))
				must.Get(bos.Delete(inspections, "gone"))
				cy, _ := signIn("cy") // who sends none of Ana's edits
				w.sync(bo, cy)
				cy.Close()

				if ana, anas = signIn("ana"); c.second != nil {
					must.Get(anas.Update(inspections, "j", c.second))
				} else {
					must.Get(anas.Delete(inspections, "j"))
				}
				w.sync(ana, bo)
				told := slices.ContainsFunc(bo.Conflicts(), func(c client.Conflict) bool { return c.ID == "j" })
				if told != c.isLost || (len(ana.Rejected()) == 1) != rejected {
					t.Errorf("Bo's conflicts are %+v, and %d edits are rejected", bo.Conflicts(), len(ana.Rejected()))
				}
			})
		}
	}
}

// partsWorld starts a node with some versions, and returns a function that opens a device of one.
func partsWorld(t *testing.T, versions ...string) (*world, func(uint32, client.Storage, string) (*client.Client, *client.Space)) {
	dir := t.TempDir()
	for i, step := range versions {
		must.Do(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i+1, ".yaml")), fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, step), 0o600))
	}
	w := &world{T: t, ctx: t.Context(), url: localtest.Start(t, local.Config{Shards: 1, Migrations: dir}).URLs()[0], space: "north:parts"}
	return w, func(version uint32, storage client.Storage, user string) (*client.Client, *client.Space) {
		config := w.config(1, storage)
		config.Bundle, config.User = must.Get(migration.Catalog(dir)).Bundle(version), user
		return w.open(config)
	}
}

// Ana's pending change to a seal covers what Bo does to it. That change is rejected, and she makes another.
func TestAWriteOnTopTellsAColleagueOfACoveredChangeToAnItem(t *testing.T) {
	seal := func(qty int) fields { return fields{"parts": []any{fields{"id": "seal", "qty": qty}}} }
	withHose := fields{"parts": append(seal(1)["parts"].([]any), fields{"id": "hose"})}
	none := fields{"parts": []any{}}
	for name, c := range map[string]struct{ start, pending, theirs fields }{
		"he removes it":               {seal(1), seal(2), none},
		"he changes it":               {seal(1), seal(2), seal(9)},
		"he adds another":             {seal(1), seal(2), withHose},
		"they both add it":            {none, seal(2), seal(9)},
		"he changes what she removes": {seal(1), none, seal(9)},
	} {
		t.Run(name, func(t *testing.T) {
			w, open := partsWorld(t, "{create: jobs, fields: {parts: {type: array, of: {id: string, qty: int}}}}", "{alter: jobs.parts, type: list}")
			tablet := client.NewMemory()
			bo, bos := open(2, client.NewMemory(), "")
			for _, id := range []string{"j", "gone"} {
				must.Get(bos.Create("jobs", id, c.start))
			}
			ana, anas := open(2, tablet, "ana")
			w.sync(bo, ana)
			must.Get(anas.Edit(lens.NamedOp{Op: "update", Collection: "jobs", ID: "j", Set: c.pending}, lens.NamedOp{Op: "update", Collection: "jobs", ID: "gone", Set: seal(2)}))
			ana.Close()
			must.Get(bos.Update("jobs", "j", c.theirs))
			must.Get(bos.Delete("jobs", "gone"))
			cy, _ := open(2, tablet, "cy") // who sends none of Ana's edits
			w.sync(bo, cy)
			cy.Close()
			ana, anas = open(2, tablet, "ana")
			ours, isLost := seal(3), name != "he adds another"
			if !isLost {
				ours["parts"] = append(ours["parts"].([]any), fields{"id": "hose"})
			}
			must.Get(anas.Update("jobs", "j", ours))
			if w.sync(ana, bo); isLost != slices.ContainsFunc(bo.Conflicts(), func(c client.Conflict) bool { return c.ID == "j" }) {
				t.Errorf("Bo's conflicts are %+v", bo.Conflicts())
			}
		})
	}
}

// An old app changes a part so much that a lens must guess which it is, and also overwrites a change that it had not seen.
func TestAWriteThatIsInDoubtAndInARaceIsOneConflict(t *testing.T) {
	w, open := partsWorld(t, "{create: jobs, fields: {parts: {type: array, of: {kind: string, note: string, size: int}}}}", "{add: jobs.parts.tested, type: bool}")
	elbow, hose := fields{"kind": "elbow", "note": "worn", "size": 4, "tested": true}, fields{"kind": "hose", "note": "new", "size": 1}
	cy, cys := open(1, client.NewMemory(), "")
	ana, anas := open(2, client.NewMemory(), "")
	must.Get(anas.Create("jobs", "j", fields{"parts": []any{elbow, hose}}))
	w.sync(ana, cy)
	must.Get(cys.Update("jobs", "j", fields{"parts": []any{fields{"kind": "elbow", "note": "spare", "size": 9}, hose}}))
	must.Get(anas.Update("jobs", "j", fields{"parts": []any{elbow, fields{"kind": "hose", "note": "split", "size": 1}}}))
	if w.sync(ana, cy); len(cy.Conflicts()) != 1 {
		t.Errorf("the conflicts are %+v", cy.Conflicts())
	}
}

// A coverStory is about the parts of a job. Ana's first edit is rejected, and she makes her second once Bo's has reached her tablet.
type coverStory struct {
	start, first, theirs, second []any
	isLost                       bool // Bo must be told
	isUnheard                    bool // his edit does not reach her tablet
}

func (c coverStory) play(t *testing.T, anas, bos uint32, versions ...string) {
	w, open := partsWorld(t, append([]string{"{create: jobs, fields: {parts: {type: array, of: {id: string, sku: string, qty: int}}}}"}, versions...)...)
	tablet := client.NewMemory()
	bo, boSpace := open(bos, client.NewMemory(), "")
	for _, id := range []string{"j", "gone"} {
		must.Get(boSpace.Create("jobs", id, fields{"parts": c.start}))
	}
	ana, space := open(anas, tablet, "ana")
	w.sync(bo, ana)
	must.Get(space.Edit(lens.NamedOp{Op: "update", Collection: "jobs", ID: "j", Set: fields{"parts": c.first}},
		lens.NamedOp{Op: "update", Collection: "jobs", ID: "gone", Set: fields{"parts": parts("spare", 1)}}))
	ana.Close()
	must.Get(boSpace.Update("jobs", "j", fields{"parts": c.theirs}))
	must.Get(boSpace.Delete("jobs", "gone"))
	if w.sync(bo); !c.isUnheard {
		cy, _ := open(anas, tablet, "cy") // who sends none of Ana's edits
		w.sync(cy)
		cy.Close()
	}
	ana, space = open(anas, tablet, "ana")
	must.Get(space.Update("jobs", "j", fields{"parts": c.second}))
	w.sync(ana, bo)
	if told := slices.DeleteFunc(bo.Conflicts(), func(c client.Conflict) bool { return c.ID != "j" }); (len(told) == 1) != c.isLost || len(told) > 1 {
		t.Errorf("Bo's conflicts are %+v", told)
	}
}

// parts returns an array, given the id and the quantity of each item.
func parts(pairs ...any) []any {
	items := []any{}
	for pair := range slices.Chunk(pairs, 2) {
		items = append(items, fields{"id": pair[0], "sku": pair[0], "qty": pair[1]})
	}
	return items
}

// Ana's pending removal of a seal hides that Bo has cleared its quantity. The removal is rejected, and she has added the seal again.
func TestAWriteOnTopTellsAColleagueWhoHasClearedAFieldOfARemovedItem(t *testing.T) {
	for name, c := range map[string]coverStory{
		"with another quantity":  {parts("seal", 1), parts(), parts("seal", nil), parts("seal", 3), true, false},
		"with the same quantity": {parts("seal", 1), parts(), parts("seal", nil), parts("seal", 1), true, false},
		"before she has heard":   {parts("seal", 1), parts(), parts("seal", nil), parts("seal", 3), true, true},
		"with no quantity":       {parts("seal", 1), parts(), parts("seal", nil), parts("seal", nil), false, false},
	} {
		for _, versions := range [][2]uint32{{2, 2}, {1, 2}, {2, 1}, {1, 1}} {
			t.Run(fmt.Sprint(name, versions), func(t *testing.T) { c.play(t, versions[0], versions[1], "{alter: jobs.parts, type: list}") })
		}
	}
}

// Ana changes a seal on top of a rejected edit, which brings it along.
func TestAnItemThatComesAlongTellsOnlyAColleagueWhoHadRemovedIt(t *testing.T) {
	for name, c := range map[string]coverStory{
		"he had removed it":   {parts("hose", 1, "seal", 1), parts("hose", 1, "seal", 2), parts("hose", 1), parts("hose", 1, "seal", 3), true, false},
		"he had never had it": {parts(), parts("seal", 2), parts("hose", 1), parts("hose", 1, "seal", 3), false, false},
	} {
		for _, kind := range []string{"merge: list", "merge: set", "type: list"} {
			for _, versions := range [][2]uint32{{2, 2}, {1, 2}, {2, 1}} {
				t.Run(fmt.Sprint(name, ", ", kind, versions), func(t *testing.T) { c.play(t, versions[0], versions[1], "{alter: jobs.parts, "+kind+"}") })
			}
		}
	}
}
