package space

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The node has put an array from the new space into each edit.
func TestAnArrayFromAnotherSpaceIsNotStoredHere(t *testing.T) {
	y := startYardOf(t, `{create: inspections, fields: {title: string, photos: {type: array, of: {url: string}}}}`,
		`{extract: inspections.photos, into: photos, parent: job, key: url}`)
	y.gets("", office, crew, y.edit(crew, create("goes"), create("stays")))
	y.carry(y.begin(y.moveOf("goes", crew, otherCrew)))
	send := func(seq uint64) []wire.Rejection {
		edit := y.edit(crew)
		edit.Ops = must.Get(y.translator.Load().ResolveIn(2, []lens.NamedOp{
			op("create", "photos", "p", map[string]any{"job": "goes", "url": "SECRET"}),
			change("stays", map[string]any{"title": strings.Repeat("Pump ", 2000)}),
		}, lens.NewState(y.translator.Load()), true))
		run := Run{Space: crew, Seq: seq, Version: 2, Edits: wire.MakeEdits(string(edit.Append(nil))), Drafts: []Draft{{JSON: "[]"}}}
		return y.follow(batchOf(van, run)).Rejections
	}
	if rejections := send(1); rejections != nil {
		t.Errorf("got %+v", rejections)
	}
	y.gets("", office, crew, y.edit(crew, create("goes"))) // since the node fetched the other
	if rejections := send(2); len(rejections) != 1 || rejections[0].Code != lens.Invalid {
		t.Errorf("with a namesake here, got %+v", rejections)
	}
	y.view(crew, func(v *View) {
		for change := range v.Log(0) {
			for _, body := range change.Edits.Patched("").All {
				if strings.Contains(body, "SECRET") {
					t.Errorf("the change at %d has the value", change.Position)
				}
			}
		}
	})
}
