package space

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Whatever the two authors had read, a device can tell from the record whether the server will give it the edit.
func TestARemadeRecordSaysWhichEditsItTakes(t *testing.T) {
	for _, created := range []uint64{3, 4, 5, forEver / 2} {
		for _, edited := range []uint64{4, 5} {
			y := startYard(t, "other").restored(t)
			create, edit := y.createAs(crew, 8), y.edit(crew, note("j", "Leaks"))
			create.Seen, create.Ops[0].Meant = 0, create.Ops[0].Meant.WithBefore(created)
			edit.Seen, edit.Ops[0].Meant = 0, lens.Meant("").WithRecord(lens.Named{Identity: 7}).WithBefore(edited)
			y.gets("", office, crew, create)
			var isShown bool
			y.view(crew, func(v *View) { isShown = v.Record(create.Ops[0].Table, "j").MayBeRemade(edit.Ops[0].Meant) })
			if verdict := y.send(van, crew, edit); isShown != (verdict.Code == "") || isShown != (created < edited) {
				t.Errorf("they had read as far as %d and %d: the verdict is %+v, and whether it shows is %v", created, edited, verdict, isShown)
			}
		}
	}
}

// The create had made its record in the second history, and the edit is from the first.
func TestARecordThatHasBeenMadeAgainTwiceSaysThatItTakesAnEditFromAnotherHistory(t *testing.T) {
	y := startYard(t, "other").restored(t)
	y.gets("", office, crew, y.naming(pendingAs(8).WithReadIn(1).WithBefore(1).WithMadeIn(2), createJob))
	edit := y.naming(known(7).WithReadIn(1).WithBefore(5), note("j", "Leaks"))
	y.view(crew, func(v *View) {
		if !v.Record(edit.Ops[0].Table, "j").MayBeRemade(edit.Ops[0].Meant) {
			t.Error("a device hides the edit")
		}
	})
	y.gets("", van, crew, edit)
}

func TestARecordSaysWhetherItTakesACreateOfALostOne(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		y := startYard(t, "other").restored(t)
		if hasLeft {
			y.gets("", office, crew, y.createAs(crew, 7))
			y.tour("j", crew, otherCrew)
		}
		y.gets("", office, crew, y.createAs(crew, 8))
		again := y.edit(crew, op("create", "inspections", "j", map[string]any{"notes": "Leaks"}))
		again.Seen, again.Ops[0].Meant = 0, lens.Meant("").WithRecord(lens.Named{Identity: 7}).WithBefore(5)
		var isShown bool
		y.view(crew, func(v *View) { isShown = v.Record(again.Ops[0].Table, "j").TakesCreate(again.Ops[0].Meant) })
		y.gets("", van, crew, again)
		y.view(crew, func(v *View) {
			if doc, _ := y.translator.Load().Get(1, "inspections", "j", v); isShown == hasLeft || mentionsText(doc, "Leaks") != isShown {
				t.Errorf("the first has left: %v; the create shows on the second: %v; that is %v", hasLeft, isShown, doc)
			}
		})
	}
}
