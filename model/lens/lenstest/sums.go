package lenstest

import (
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// SumsHistory is a [History] of one sum. Its versions, which may fork and be amended, count in larger and smaller units, or clamp it.
func SumsHistory(d Dice, edits int) []story.Step {
	g := &generator{Dice: d, catalog: schema.NewCatalog(), drafts: map[uint32][]draft{}, bases: true, itemized: true}
	n := choose(d, object{"type": "int", "merge": "sum"}, object{"type": "int", "merge": "sum", "default": 29}, object{"type": "number", "merge": "sum"})
	g.drafts[1] = []draft{fixed(object{"create": "c", "fields": object{"n": n}})}
	g.publish(1, 0, nil)
	for range edits {
		switch latest := g.catalog.Latest(); {
		case latest < 2 || latest < maxVersions/2 && g.oneIn(edits/8):
			parent := g.catalog.Version(choose(d, latest, latest, 1))
			from := g.catalog.Slot(parent.Tables[0].Fields[0].Slot).Type.Kind
			g.drafts[latest+1] = []draft{d.changeOfUnits(from, choose(d, schema.Int, schema.Int, schema.Int, schema.Number))}
			g.publish(latest+1, parent.Number, nil)
		case g.oneIn(edits):
			g.amend()
		}
		g.edit()
	}
	return g.steps
}

func (d Dice) changeOfUnits(from, to schema.Kind) draft {
	return func() object {
		functions := choose(d, [2]string{"/ 12.0", "* 12.0"}, [2]string{"* 4.0", "/ 4.0"}, [2]string{"* -1.0", "* -1.0"}, [2]string{"/ 8.0", "* 8.0"})
		input := choose(d, "double(n)", "double(n)", "double(n)", "(double(n) < 0.0 ? 0.0 : double(n))")
		as := map[schema.Kind]string{schema.Int: "int", schema.Number: "double"}
		return object{
			"convert": "c.n", "to": object{"n": string(to)},
			"up": as[to] + "(" + input + " " + functions[0] + ")", "down": as[from] + "(double(n) " + functions[1] + ")",
		}
	}
}
