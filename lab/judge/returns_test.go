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

func newClinic() *trial {
	return &trial{Space: story.NewSpace(must.Get(lens.New(must.Get(migration.Catalog("../fleet/testdata/clinic")))))}
}

// weigh saves Rex with a plain list of weights, and syncs.
func weigh(d *story.Device, op string, kilograms ...float64) lens.Op {
	weights := []any{}
	for _, kg := range kilograms {
		weights = append(weights, set{"kg": kg})
	}
	defer d.Sync()
	return must.Get(d.Edit(1, []lens.NamedOp{{Op: op, Collection: "pets", ID: "rex", Set: set{"name": "Rex", "weights": weights}}}, false)).Ops[0]
}

func firstSide(d *story.Device) lens.Side {
	return lens.Side{Stamp: lens.Stamp{Author: d.Name, Op: d.Edits[0].Key(0)}}
}

// Ana adds a weight, and Bo removes it. Cy, who still has it, may add another, which brings Ana's back.
// Di, whose list is empty, then adds a third. That takes Ana's weight off the list, which Di never chose.
// It does not if Ed, who has seen the weight come back, has removed it again first.
func TestWorkIsLostUnseenOnlyIfItsItemHadComeBackUnseen(t *testing.T) {
	for _, fate := range []string{"comes back", "stays away", "goes again"} {
		comesBack := fate == "comes back"
		r := newClinic()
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
			rex().Conflicts = append(rex().Conflicts, lens.Conflict{Kind: lens.Hidden, Item: id, Lost: firstSide(r.devices[1]), Won: firstSide(di)})
		}
		found, _ := r.judge()
		if comesBack && len(found) > 0 || !comesBack && !strings.Contains(strings.Join(found, "\n"), "unseen, and has not") {
			t.Errorf("it %s: found %q", fate, found)
		}
	}
}

// Ana removes a weight, and Bo's list, which still has it, brings it back. Cy, who has seen it go, may add another, which takes it out again.
// Di has read Bo's list but not Cy's, and adds a third. That undoes Ana's removal once more, which Di never chose.
// It does not if Ed's list has brought the weight back first, and Ana has no wish about a weight that she never had on show.
func TestARemovalIsLostUnseenOnlyIfItsItemHadGoneAgainUnseen(t *testing.T) {
	for _, fate := range []string{"goes again", "stays", "comes back again", "was never shown to Ana"} {
		r := newClinic()
		office := r.device("office")
		weigh(office, "create")
		ana := r.device("ana")
		added := weigh(office, "update", 5)
		write := added.Writes[len(added.Writes)-1]
		id := items.IDs(write.Value.Decode())[0]
		bo, ed := r.device("bo"), r.device("ed")
		if fate == "was never shown to Ana" {
			weigh(ana, "update", 4)
		} else {
			ana.Sync()
			weigh(ana, "update")
		}
		cy := r.device("cy")
		weigh(bo, "update", 5, 6)
		di := r.device("di")
		if fate != "stays" {
			weigh(cy, "update", 4, 7)
		}
		if fate == "comes back again" {
			weigh(ed, "update", 5, 9)
		}
		weigh(di, "update", 5, 6, 8)

		rex := r.Public.Record(added.Table, added.ID)
		loss := lens.Conflict{Kind: lens.Overwrite, Item: id, Lost: firstSide(ana), Won: firstSide(di)}
		isTold := slices.ContainsFunc(rex.Conflicts, func(c lens.Conflict) bool { return c.ID() == loss.ID() })
		if isTold != (fate == "goes again") {
			t.Fatalf("it %s: told %v", fate, isTold)
		} else if !isTold {
			rex.Conflicts = append(rex.Conflicts, loss)
		}
		found, _ := r.judge()
		if isTold && len(found) > 0 || !isTold && !strings.Contains(strings.Join(found, "\n"), "unseen, and has not: the conflict's kind is overwrite") {
			t.Errorf("it %s: found %q", fate, found)
		}
	}
}
