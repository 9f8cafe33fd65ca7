package judge_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// Ana adds a weight, and Bo removes it. Cy, who still has it, may add another, which brings Ana's back.
// Di, whose list is empty, then adds a third. That takes Ana's weight off the list, which Di never chose.
// It does not if Ed, who has seen the weight come back, has removed it again first.
func TestWorkIsLostUnseenOnlyIfItsItemHadComeBackUnseen(t *testing.T) {
	for _, fate := range []string{"comes back", "stays away", "goes again"} {
		comesBack := fate == "comes back"
		r := &trial{Space: story.NewSpace(must.Get(lens.New(must.Get(migration.Catalog("../fleet/testdata/clinic")))))}
		weigh := func(d *story.Device, op string, kilograms ...float64) lens.Op {
			weights := []any{}
			for _, kg := range kilograms {
				weights = append(weights, set{"kg": kg})
			}
			defer d.Sync()
			return must.Get(d.Edit(1, []lens.NamedOp{{Op: op, Collection: "pets", ID: "rex", Set: set{"name": "Rex", "weights": weights}}}, false)).Ops[0]
		}
		weigh(r.device("office"), "create")
		added := weigh(r.device("ana"), "update", 5)
		write := added.Writes[len(added.Writes)-1]
		id := items.IDs(write.Value.Decode())[0]
		rex := func() *lens.Record { return r.Public.Record(added.Table, added.ID) }
		isListed := func() bool { return items.Index(rex().Last(write.Slot).Value.Decode(), id) >= 0 }
		cy := r.device("cy")
		weigh(r.device("bo"), "update")
		di := r.device("di")
		if fate != "stays away" {
			weigh(cy, "update", 5, 6)
		}
		if fate == "goes again" {
			weigh(r.device("ed"), "update", 6)
		}
		wasListed := isListed()
		weigh(di, "update", 7)
		isTold := slices.ContainsFunc(rex().Conflicts, func(c lens.Conflict) bool { return c.Lost.Author == "ana" && c.Won.Author == "di" })
		if wasListed != comesBack || isListed() || isTold != comesBack {
			t.Fatalf("it %s: listed %v and then %v, and told %v", fate, wasListed, isListed(), isTold)
		}
		if !comesBack {
			side := func(d *story.Device) lens.Side {
				return lens.Side{Stamp: lens.Stamp{Author: d.Name, Op: d.Edits[0].Key(0)}}
			}
			rex().Conflicts = append(rex().Conflicts, lens.Conflict{Kind: lens.Hidden, Item: id, Lost: side(r.devices[1]), Won: side(di)})
		}
		found, _ := r.judge()
		if comesBack && len(found) > 0 || !comesBack && !strings.Contains(strings.Join(found, "\n"), "unseen, and has not") {
			t.Errorf("it %s: found %q", fate, found)
		}
	}
}
