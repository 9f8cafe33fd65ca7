package lenstest

import (
	"fmt"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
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

// TurnsHistory is a [History] of one sum with no scale, to which its versions add in turn for long enough to supersede cells. Most of them have missed nothing.
func TurnsHistory(d Dice, edits int) []story.Step {
	return turns(d, edits, [2]string{"n / 12", "n * 12"}, [2]string{"n * 10", "n / 10"}, [2]string{"(n + 3) / 4", "n * 4"})
}

// ClampedHistory is a [TurnsHistory] whose lenses clamp the sum, or fail on some figures.
func ClampedHistory(d Dice, edits int) []story.Step {
	return turns(d, edits, [2]string{"n / 4", "n < 0 ? 0 : n * 4"}, [2]string{"n / 3", "n > 5 ? 15 : n * 3"},
		[2]string{"n / 5", "n * 5 + 0 / (n < 0 ? 0 : 1)"}, [2]string{"n", "n < 0 ? 0 : n"}, [2]string{"n < 0 ? 0 : n * 10", "n / 10"})
}

// turns chooses among some pairs of functions, up and down.
func turns(d Dice, edits int, lenses ...[2]string) []story.Step {
	g := &generator{Dice: d, catalog: schema.NewCatalog(), drafts: map[uint32][]draft{}}
	g.publish(1, 0, []object{{"create": "c", "fields": object{"n": object{"type": "int", "merge": "sum"}}}})
	for number := uint32(2); number <= 4; number++ {
		functions := choose(d, lenses...)
		g.publish(number, choose(d, number-1, number-1, 1), []object{{"convert": "c.n", "to": object{"n": "int"}, "up": functions[0], "down": functions[1]}})
	}
	versions := []uint32{uint32(1 + d(4)), uint32(2 + d(3)), uint32(2 + d(3))}
	for n := range edits {
		step := story.Step{Do: story.Edit, Version: choose(d, versions...), Author: fmt.Sprint("tablet-", n), Launch: 1, Seen: g.edits}
		step.Position, step.Revision = g.edits+1, g.catalog.Revision()
		if n > 2 && d.oneIn(6) {
			step.Seen -= uint64(1 + d(2))
		} else if n == 0 {
			step.Version = 1
		}
		table := g.catalog.Version(step.Version).Tables[0]
		op := lens.Op{Kind: lens.Create, Table: table.Slot, ID: ids[0], Sets: []lens.Set{{Slot: table.Fields[0].Slot}}}
		base := story.BaseOf(g.translator, story.ShownTo(&step, g.translator, g.steps, op.Table, op.ID), op.Sets[0].Slot)
		was, _ := base.Decode().(float64)
		if op.Sets[0].Value, _ = value.Encode(was + float64(d(59)-29)); n > 0 {
			op.Kind, op.Sets[0].Base = lens.Update, value.MakeDiff(base, op.Sets[0].Value)
		}
		step.Ops = []lens.Op{op}
		g.edits, g.steps = g.edits+1, append(g.steps, step)
	}
	return g.steps
}

// FractionsHistory is a [History] of one sum in fractions, to which versions that count it in different whole units add in turn. None has missed anything.
func FractionsHistory(d Dice, edits int) []story.Step {
	g := &generator{Dice: d, catalog: schema.NewCatalog(), drafts: map[uint32][]draft{}}
	g.publish(1, 0, []object{{"create": "c", "fields": object{"n": object{"type": "number", "merge": "sum"}}}})
	for number := uint32(2); number <= 4; number++ {
		units := choose(d, [2]string{"* 4.0", "/ 4.0"}, [2]string{"* 3.0", "/ 3.0"}, [2]string{"* 100.0", "/ 100.0"}, [2]string{"/ 12.0", "* 12.0"}, [2]string{"* 1.0", "* 1.0"})
		g.publish(number, 1, []object{{"convert": "c.n", "to": object{"n": "int"}, "up": "int(n " + units[0] + ")", "down": "double(n) " + units[1]}})
	}
	for n := range edits {
		step := story.Step{Do: story.Edit, Version: uint32(2 + d(3)), Author: fmt.Sprint("tablet-", n), Launch: 1, Seen: g.edits}
		if step.Position, step.Revision = g.edits+1, g.catalog.Revision(); n == 0 {
			step.Version = 1
		}
		table := g.catalog.Version(step.Version).Tables[0]
		op := lens.Op{Kind: lens.Create, Table: table.Slot, ID: ids[0], Sets: []lens.Set{{Slot: table.Fields[0].Slot}}}
		op.Sets[0].Value, _ = value.Encode(choose(d, 252.25, 252.24999999999997, 251.99999999999997, 252, 250.29))
		if n > 0 {
			base := story.BaseOf(g.translator, story.ShownTo(&step, g.translator, g.steps, op.Table, op.ID), op.Sets[0].Slot)
			op.Sets[0].Value, _ = value.Encode(base.Decode().(float64) + float64(d(9)-2))
			op.Kind, op.Sets[0].Base = lens.Update, value.MakeDiff(base, op.Sets[0].Value)
		}
		step.Ops = []lens.Op{op}
		g.edits, g.steps = g.edits+1, append(g.steps, step)
	}
	return g.steps
}

// CentsHistory is a [History] of one sum of money, which later versions count in cents and then in tens of those. Some additions race,
// and some are on top of a pending edit.
func CentsHistory(d Dice, edits int) []story.Step {
	g := &generator{Dice: d, catalog: schema.NewCatalog(), drafts: map[uint32][]draft{}}
	g.publish(1, 0, []object{{"create": "c", "fields": object{"n": object{"type": "number", "merge": "sum"}}}})
	g.publish(2, 1, []object{{"convert": "c.n", "to": object{"n": "int"}, "up": "int(n * 100.0)", "down": "double(n) / 100.0"}})
	g.publish(3, 2, []object{{"convert": "c.n", "to": object{"n": "int"}, "up": "n / 10", "down": "n * 10"}})
	for n := range edits {
		step := story.Step{Do: story.Edit, Version: choose[uint32](d, 1, 2, 2, 3, 3), Author: fmt.Sprint("tablet-", n), Launch: 1, Seen: g.edits}
		if step.Position, step.Revision = g.edits+1, g.catalog.Revision(); n == 0 {
			step.Version = 1
		} else if n > 2 && d.oneIn(3) {
			step.Seen -= uint64(1 + d(2))
		}
		table := g.catalog.Version(step.Version).Tables[0]
		op := lens.Op{Kind: lens.Create, Table: table.Slot, ID: ids[0], Sets: []lens.Set{{Slot: table.Fields[0].Slot}}}
		op.Sets[0].Value, _ = value.Encode(float64(25000+d(8000)) / 100)
		if n > 0 {
			base, added := story.BaseOf(g.translator, story.ShownTo(&step, g.translator, g.steps, op.Table, op.ID), op.Sets[0].Slot), float64(d(40)-10)
			if step.Version == 1 {
				added /= 100
			}
			op.Sets[0].Value, _ = value.Encode(base.Decode().(float64) + added)
			if op.Kind, op.Sets[0].Base = lens.Update, value.MakeDiff(base, op.Sets[0].Value); d.oneIn(4) {
				op.Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
			}
		}
		step.Ops = []lens.Op{op}
		g.edits, g.steps = g.edits+1, append(g.steps, step)
	}
	return g.steps
}
