package space

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// startPartsYard has a collection of parts whose ids only version 2 can choose.
func startPartsYard(t *testing.T) depot {
	return depot{startYardOf(t, "{create: inspections, fields: {parts: {type: array, of: {note: string}}}}", "{extract: inspections.parts, into: parts, parent: job}")}
}

func partOf(id, job string) lens.NamedOp {
	return op("create", "parts", id, map[string]any{"job": job, "note": id})
}

// The job comes from the other crew, whose writer Ana has no right to the space that has the part 1.
func TestALateEditIsJudgedByTheIDsThatItsRecordGains(t *testing.T) {
	d := startPartsYard(t)
	d.send(office, crew, d.edit(crew, op("create", "inspections", "theirs", nil)))
	d.sendNew(office, d.lowered(partOf("1", "theirs")))
	d.send(office, otherCrew, d.edit(otherCrew, op("create", "inspections", "x", nil), op("create", "inspections", "y", nil)))
	d.tour("x", otherCrew, crew)
	d.tour("y", otherCrew, crew)
	d.sendNew(office, d.lowered(partOf("given", "x"), partOf("kept", "x"), partOf("shared", "y")))
	refuses := func(edit wire.Edit) (refused bool) {
		b := batchOf(ana, Run{Space: crew, Seq: 1, Version: 2, Edits: wire.MakeEdits(string(edit.Append(nil)))})
		b.Forwarded = Forwarded{Via: otherCrew, From: otherCrew, Path: 1, Came: passage{from: otherCrew, began: 2}}
		d.check(d.read(func(r *Reader) error {
			refused = b.MayClaimItems(r.translator) && len(must.Get(ReadClaims.Run(r, ClaimQuestion{Batch: b.Command()}))) > 0
			return nil
		}))
		return refused
	}
	noting := func(id string) wire.Edit { return d.lowered(op("update", "parts", id, map[string]any{"note": "worn"})) }
	forged := d.lowered(partOf("1", "x"))
	forged.Ops[0].Sets[0].Base = ""
	toGiven, toKept := noting("given"), noting("kept")
	d.sendNew(office, d.lowered(moving("given", "theirs")))
	for what, c := range map[string]struct {
		edit    wire.Edit
		refused bool
	}{
		"adds the id":                             {d.lowered(partOf("1", "x")), true},
		"does not say that it adds the id":        {forged, true},
		"adds a free id":                          {d.lowered(partOf("2", "x")), false},
		"moves a part between the jobs that came": {d.lowered(moving("shared", "x")), false},
		"changes a part that has been given away": {toGiven, false},
		"changes the part beside that":            {toKept, false},
	} {
		if got := refuses(c.edit); got != c.refused {
			t.Errorf("an edit that %s: refused is %v", what, got)
		}
	}
}

func TestTheSearchForItemIDsKeepsNoPage(t *testing.T) {
	d := startPartsYard(t)
	for i := range 20 {
		d.send(office, crew, d.edit(crew, op("create", "inspections", fmt.Sprint("job-", i), nil)))
	}
	d.foldAll()
	d.check(d.read(func(r *Reader) error {
		must.Get(ReadCollisions.Run(r, CollisionQuestion{Space: crew, Items: []lens.ItemIDs{{Version: 2, Collection: "parts", IDs: []string{"1"}}}}))
		if r.arena != nil {
			t.Error("the read holds the pages of the table until it ends, and nobody pays for them")
		}
		return nil
	}))
}

// The search has room for one job, and the second has the part 1.
func TestNoItemArrivesUnlessTheSearchForItsIDHasEnded(t *testing.T) {
	d := startPartsYard(t)
	d.send(office, crew, d.edit(crew, op("create", "inspections", "a", nil), op("create", "inspections", "b", nil)))
	d.sendNew(office, d.lowered(partOf("0", "a"), partOf("1", "b")))
	d.send(office, otherCrew, d.edit(otherCrew, op("create", "inspections", "x", nil)))
	d.tour("x", otherCrew, crew)
	edits := []wire.Edit{d.lowered(op("delete", "inspections", "x", nil)), d.lowered(partOf("1", "x"))}
	b := batchOf(ana, Run{Space: crew, Seq: 1, Version: 2, Edits: wire.MakeEdits(string(edits[0].Append(nil)), string(edits[1].Append(nil)))})
	b.Forwarded = Forwarded{Via: otherCrew, From: otherCrew, Path: 1, Came: passage{from: otherCrew, began: 2}}
	move := CollisionQuestion{Space: crew, Items: []lens.ItemIDs{{Version: 2, Collection: "parts", IDs: []string{"1"}}}}
	expect := func(obstacle Obstacle, code lens.Code) {
		t.Helper()
		d.view(crew, func(v *View) {
			if found := must.Get(ReadCollisions.Run(v.reader, move)); found.Obstacle != obstacle {
				t.Errorf("a move meets the obstacle %d, want %d", found.Obstacle, obstacle)
			}
			if refused := must.Get(ReadClaims.Run(v.reader, ClaimQuestion{Batch: b.Command()})); len(refused) != 1 || refused[0].Seq != 2 || refused[0].Code != code {
				t.Errorf("the late edits get %v, want %s for the second", refused, code)
			}
		})
	}
	expect(IDTaken, lens.Forbidden)
	d.view(crew, func(v *View) { d.machine.store.config.searchedBytes = v.Record(d.inspection("a").Table, "a").Weight() })
	expect(TooManyItems, lens.TooLarge)
}

// A late edit can bring an id of any length, and each item of the new space might have taken suffixes until it was as long.
func TestTheSearchForItemIDsPaysForItsSuffixes(t *testing.T) {
	d := startPartsYard(t)
	d.send(office, crew, d.edit(crew, op("create", "inspections", "a", nil)))
	d.sendNew(office, d.lowered(partOf("1", "a")))
	d.view(crew, func(v *View) {
		d.machine.store.config.searchedBytes = 100_000
		for id, want := range map[string]Obstacle{strings.Repeat("x", 10_000): NoObstacle, strings.Repeat("@", 10_000): TooManyItems, "1@a@a": IDTaken} {
			move := CollisionQuestion{Space: crew, Items: []lens.ItemIDs{{Version: 2, Collection: "parts", IDs: []string{id}}}}
			if found := must.Get(ReadCollisions.Run(v.reader, move)); found.Obstacle != want {
				t.Errorf("the id %.8s meets the obstacle %d, want %d", id, found.Obstacle, want)
			}
		}
	})
}
