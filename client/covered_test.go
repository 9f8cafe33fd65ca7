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
