package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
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
		"a part of her field":  {1, fields{"address": "Oak, York, Y1"}, fields{"address": "Elm, Hull, Y1"}, fields{"address": "Oak, Ely, Y1"}, true},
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
				must.Get(bos.Create(inspections, "j", fields{"title": "Pump", "address": "Elm, York, Y1"}))
				ana, anas := signIn("ana")
				w.sync(bo, ana)
				ops := []lens.NamedOp{{Op: "update", Collection: inspections, ID: "j", Set: c.first}}
				if rejected {
					ops = append(ops, lens.NamedOp{Op: "update", Collection: inspections, ID: "missing", Set: c.first})
				}
				must.Get(anas.Edit(ops...))
				ana.Close()

				must.Get(bos.Update(inspections, "j", c.theirs))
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
				sawIt := name == "a part of her field" && !rejected // his city shows beside her pending street
				if told != (c.isLost && !sawIt) || (len(ana.Rejected()) == 1) != rejected {
					t.Errorf("Bo's conflicts are %+v, and %d edits are rejected", bo.Conflicts(), len(ana.Rejected()))
				}
			})
		}
	}
}

// Ana's first edit to the parts of a job will be rejected. She makes her second once Bo's has reached her tablet. A pending array
// shows item by item, so only what she has herself changed can hide his work.
func TestAWriteOnTopOfAPendingArray(t *testing.T) {
	t.Parallel()
	node := worldOf(t, "{create: jobs, fields: {parts: {type: array, of: {sku: string, qty: int}}}}", "{alter: jobs.parts, type: list}")
	spaces := 0
	for name, c := range map[string]struct {
		first, theirs, shown, second, want []any
		isLost                             bool // Bo must be told
	}{
		"he changes what she does":    {parts("seal", 2), parts("seal", 9), parts("seal", 2), parts("seal", 3), parts("seal", 3), true},
		"he adds another":             {parts("seal", 2), parts("seal", 1, "hose", 1), parts("seal", 2, "hose", 1), parts("seal", 3, "hose", 2), parts("seal", 3, "hose", 2), false},
		"he removes it":               {parts("seal", 2), parts(), parts(), parts("seal", 3), parts("seal", 3), false},
		"he changes what she removes": {parts(), parts("seal", 9), parts(), parts("hose", 3), parts("seal", 9, "hose", 3), false},
	} {
		for _, versions := range [][2]uint32{{1, 1}, {1, 2}, {2, 1}, {2, 2}} {
			t.Run(fmt.Sprint(name, versions), func(t *testing.T) {
				spaces++
				w, tablet := ownWorld{&world{t, t.Context(), node.url, fmt.Sprint("north:", spaces)}, node.catalog}, client.NewMemory()
				signIn := func(user string) (*client.Client, *client.Space) {
					config := w.config(versions[0], tablet)
					config.User = user
					return w.open(config)
				}
				holds := func(s *client.Space, want []any) {
					t.Helper()
					job, _ := s.Get(jobs, "j")
					for _, part := range job["parts"].([]any) {
						delete(part.(fields), "id")
					}
					if fmt.Sprint(job["parts"]) != fmt.Sprint(want) {
						t.Errorf("the parts are %v, want %v", job["parts"], want)
					}
				}
				bo, his := w.open(w.config(versions[1], client.NewMemory()))
				must.Get(his.Create(jobs, "j", fields{"parts": parts("seal", 1)}))
				ana, hers := signIn("ana")
				w.sync(bo, ana)
				must.Get(hers.Edit(update(fields{"parts": c.first}), lens.NamedOp{Op: "delete", Collection: jobs, ID: "missing"}))
				ana.Close()
				must.Get(his.Update(jobs, "j", fields{"parts": c.theirs}))
				cy, _ := signIn("cy") // who sends none of Ana's edits
				w.sync(bo, cy)
				cy.Close()
				ana, hers = signIn("ana")
				holds(hers, c.shown)
				must.Get(hers.Update(jobs, "j", fields{"parts": c.second}))
				w.sync(ana, bo)
				if holds(his, c.want); c.isLost != (len(bo.Conflicts()) > 0) {
					t.Errorf("Bo's conflicts are %+v", bo.Conflicts())
				}
			})
		}
	}
}

// parts returns an array, given the name and the quantity of each item.
func parts(pairs ...any) []any {
	items := []any{}
	for pair := range slices.Chunk(pairs, 2) {
		items = append(items, fields{"sku": pair[0], "qty": pair[1]})
	}
	return items
}

// Ana's pending removal of a seal hides that Bo has cleared its quantity. The removal is rejected, and she has added the seal again.
func TestAnItemThatIsAddedAgainTellsAColleagueWhoHasClearedItsField(t *testing.T) {
	t.Parallel()
	w := worldOf(t, "{create: jobs, fields: {parts: {type: array, of: {id: string, qty: int}}}}", "{alter: jobs.parts, type: list}")
	seal := func(qty any) fields { return fields{"parts": []any{fields{"id": "seal", "qty": qty}}} }
	tablet := w.config(2, client.NewMemory())
	ana, hers := w.open(tablet)
	bo, his := w.open(w.config(2, client.NewMemory()))
	must.Get(his.Create(jobs, "j", seal(1)))
	w.sync(bo, ana)
	must.Get(hers.Edit(update(fields{"parts": []any{}}), lens.NamedOp{Op: "delete", Collection: jobs, ID: "missing"}))
	ana.Close()
	must.Get(his.Update(jobs, "j", seal(nil)))
	shared := tablet
	shared.User = "cy" // who sends none of Ana's edits
	cy, _ := w.open(shared)
	w.sync(bo, cy)
	cy.Close()
	ana, hers = w.open(tablet)
	must.Get(hers.Update(jobs, "j", seal(3)))
	w.sync(ana, bo)
	if w.holds(his, jobs, "j", seal(3)); len(bo.Conflicts()) != 1 {
		t.Errorf("the conflicts are %+v", bo.Conflicts())
	}
}
