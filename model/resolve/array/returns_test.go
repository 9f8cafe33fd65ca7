package array_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestWorkThatGoesWithAPlainList(t *testing.T) {
	tell(t, "whoever has since ticked an item of the winning list is told of a keep", plain, func(w *world) {
		ana, bo := w.tablet(1).edit(add(task("Vent"))), w.tablet(1).edit(add(task("Pipe")))
		w.sync(ana, bo)
		cy := w.tablet(1).edit(tick(3)).sync()
		ana.keepAll()
		w.expect(w.list("j"), cy.lost())("Valve, Seal, Meter, Vent", 1)
		cy.keepOwn()
		w.expect(w.list("j"))("Valve, Seal, Meter, Pipe+, Vent")
	})
	tell(t, "an author is told if her own list takes away her tick, which had come back unseen", plain, func(w *world) {
		ana, bo := w.tablet(1).edit(tick(1)), w.tablet(1).edit(add(task("Vent")))
		w.sync(w.tablet(1).edit(remove(1)), ana, bo)
		w.expect(w.list("j"), w.told())("Valve, Seal+, Meter, Vent", "list")
		w.expect(ana.edit(remove(0)).lost(), w.list("j"))(1, "Meter")
		ana.keepOwn()
		w.expect(w.list("j"))("Seal+, Meter")
	})
	tell(t, "an author is told if her own list takes away her item, which had come back unseen", plain, func(w *world) {
		bo, ana := w.tablet(1).edit(add(task("Pipe"))), w.tablet(1).edit(add(task("Vent"))).sync()
		w.sync(bo, ana, w.tablet(1).edit(add(task("Flue"))))
		w.expect(ana.edit(remove(0)).lost(), w.list("j"))(2, "Seal, Meter, Pipe")
	})
	tell(t, "an author is not told of her work in an item that she had removed herself", plain, func(w *world) {
		ana := w.tablet(1).edit(tick(1), remove(1))
		w.sync(ana, w.tablet(1).edit(add(task("Vent"))))
		w.expect(ana.edit(remove(0)).sync().list("j"), w.told())("Meter", "list list")
	})
}

func TestItemsThatAreHardToFind(t *testing.T) {
	tell(t, "a second create does not double an item whose move has expired, and can keep its own", three, func(w *world) {
		ana, bo := w.tablet(1), w.tablet(1)
		ana.create("monday", object{"items": tasks("Valve", "Seal")})
		bo.create("monday", object{"items": tasks("Valve", "Seal", "Vent")})
		ana.send("Seal", "monday", "k").sync()
		w.Expire(w.Head().Position)
		w.expect(bo.lost(), w.list("monday"))(2, "Valve")
		bo.keepAll()
		w.expect(w.list("monday"), w.list("k"), w.told())("Valve, Vent", "Seal", "")
	})
	tell(t, "a move to where the item has been moved and removed is a conflict", three, func(w *world) {
		ana, bo := w.tablet(2).send("Seal", "j", "k"), w.tablet(2).send("Seal", "j", "k")
		ana.draft("k", remove(0))
		w.sync(ana, bo)
		w.expect(w.list("k"), bo.lost())("", 1)
		bo.keepAll()
		w.expect(w.list("k"), w.told())("Seal", "")
	})
	tell(t, "a second keep finds the item that the first has added, although it has moved", three, func(w *world) {
		ana := w.tablet(1)
		ana.edit(add(task("Vent"))).risk()
		ana.edit(tick(3), set(3, "remark", "worn")).sync().keep(ana.conflicts()[0], true)
		ana.sync()
		w.tablet(2).send("Vent", "j", "k").sync()
		ana.keepAll()
		w.expect(w.list("j"), w.list("k"))("Valve, Seal, Meter", `Vent+ "worn"`)
	})
	tell(t, "an item that is removed and put back before it arrives hides no work", three, func(w *world) {
		ana := w.tablet(1)
		draft, _ := ana.draftOf("j")
		ana.draft("j", remove(1))
		ana.draft("j", add(itemsOf(draft)[1]))
		bo := w.tablet(2).row("j", "Seal", "photo", "a").send("Seal", "j", "k")
		w.sync(bo, ana)
		bo.send("Seal", "k", "j").sync()
		w.expect(w.list("j"), w.told())("Valve, Meter, Seal [a]", "")
	})
}

func TestAProgramsRows(t *testing.T) {
	keyed := setting{[]string{checklist[0], checklist[1], strings.Replace(checklist[2], "parent: job", "parent: job, key: text", 1)}, three.items}
	t.Run("a row with a key that it has not seen is that item", func(t *testing.T) {
		w := newWorld(t, keyed, false)
		program := w.tablet(2)
		w.tablet(1).edit(add(task("Vent"))).sync()
		must.Get(program.Post(rows, []lens.NamedOp{{Op: "create", Collection: "checks", ID: "v", Set: object{"job": "j", "text": "Vent", "photo": "a"}}}))
		w.expect(w.list("j"), w.told())("Valve, Seal, Meter, Vent [a]", "")
		must.Get(program.Post(rows, []lens.NamedOp{{Op: "update", Collection: "checks", ID: "v", Set: object{"photo": "b"}}}))
		w.expect(w.list("j"))("Valve, Seal, Meter, Vent [b]")
	})
}

// keepOwn keeps the tablet's side of each conflict that it has lost.
func (t *tablet) keepOwn() {
	for _, c := range t.sync().conflicts() {
		if c.Lost.Author == t.Name {
			t.keep(c, true)
		}
	}
	t.sync()
}

func TestStraysInsideItems(t *testing.T) {
	nested := setting{[]string{strings.Replace(checklist[0], "remark: string", "remark: string, steps: {type: array, of: {text: string, done: bool, remark: string}}", 1), checklist[1], checklist[2]}, three.items}
	tell(t, "strays land once, although the first adds a step", nested, func(w *world) {
		ana := w.tablet(1).edit(inside(1, add(task("Clean"))), set(1, "remark", "dry"), set(1, "remark", "worn"))
		bo := w.tablet(2).send("Seal", "j", "k")
		w.sync(bo, ana)
		bo.send("Seal", "k", "j").sync()
		w.expect(w.list("j"), w.told())(`Valve, Meter, Seal "worn" (Clean)`, "")
	})
}

func TestWhatAPendingEditHides(t *testing.T) {
	tell(t, "a pending keep hides what has since been written to its removed item", three, func(w *world) {
		ana, cy := w.tablet(1).edit(tick(1)), w.tablet(1).edit(set(1, "remark", "by Cy"))
		w.sync(w.tablet(1).edit(remove(1)), ana, cy, ana)
		ana.keep(ana.conflicts()[0], true)
		ana.row("j", "Seal", "remark", "by Ana").sync()
		w.expect(cy.lost())(1)
	})
	tell(t, "a pending move takes along what a pending write hides", three, func(w *world) {
		ana := w.tablet(2).row("j", "Seal", "remark", "refused")
		ana.risk()
		cy := w.tablet(1).edit(set(1, "remark", "by Cy")).sync()
		ana.Pull()
		ana.send("Seal", "j", "k").row("k", "Seal", "remark", "by Ana").sync()
		w.expect(w.list("k"), cy.lost())(`Seal "by Ana"`, 1)
	})
}

func TestKeepsOfItems(t *testing.T) {
	tell(t, "a keep tells a colleague whose keep of another conflict it undoes", three, func(w *world) {
		remark := func(text string) *tablet { return w.tablet(1).edit(set(0, "remark", text)) }
		ana, bo, cy := remark("by Ana"), remark("by Bo"), remark("by Cy")
		w.sync(ana, bo, cy)
		ana.keepOwn() // it meets Cy's later remark
		ana.keepOwn()
		bo.keepOwn()
		w.expect(w.list("j"), ana.lost())(`Valve "by Bo", Seal, Meter`, 1)
	})
	tell(t, "an item that shows twice while its addition is retried can be reordered as either", three, func(w *world) {
		ana := w.tablet(1)
		refused := ana.edit(all(add(task("Vent")), shift(3, 0))).risk()
		ana.edit(tick(0)).keepOwn()
		ana.Retry(refused, 1)
		w.expect(ana.edit(shift(0, 1)).sync().list("j"), w.told())("Valve, Vent+, Seal, Meter", "")
	})
	tell(t, "a kept removal of a refused addition holds when that is retried", three, func(w *world) {
		ana := w.tablet(1)
		refused := ana.edit(add(task("Vent"))).risk()
		ana.edit(remove(3)).keepOwn()
		ana.Retry(refused, 1)
		w.expect(ana.sync().list("j"), w.told())("Valve, Seal, Meter", "")
	})
	tell(t, "a removal that its author has decided against does not hold when the addition is retried", three, func(w *world) {
		ana := w.tablet(1)
		refused := ana.edit(add(task("Vent"))).risk()
		c := ana.edit(remove(3)).sync().conflicts()[0]
		w.expect(spell(c.Lost.Sets[0].Value.Decode().([]any)), spell(c.Won.Sets[0].Value.Decode().([]any)))("", "Vent")
		ana.keep(c, false)
		ana.Retry(refused, 1)
		w.expect(ana.sync().list("j"), w.told())("Valve, Seal, Meter, Vent", "")
	})
}

func TestAStrayThatLandsLate(t *testing.T) {
	stray := func(w *world) (ana, bo *tablet) {
		ana, bo = w.tablet(1).edit(set(1, "remark", "old")), w.tablet(2).send("Seal", "j", "k")
		w.sync(bo, ana)
		return ana, bo
	}
	tell(t, "it does not replace its author's correction", three, func(w *world) {
		ana, bo := stray(w)
		ana.row("k", "Seal", "remark", "new").sync()
		bo.send("Seal", "k", "j").sync()
		w.expect(w.list("j"), w.told())(`Valve, Meter, Seal "new"`, "")
	})
	tell(t, "it loses to a colleague's later value, and can be kept", three, func(w *world) {
		ana, bo := stray(w)
		bo.row("k", "Seal", "remark", "new").send("Seal", "k", "j").sync()
		w.expect(w.list("j"), ana.lost())(`Valve, Meter, Seal "new"`, 1)
		ana.keepOwn()
		w.expect(w.list("j"), w.told())(`Valve, Meter, Seal "old"`, "")
	})
}

// Ana rewords Meter and adds an item beside it, so that a copy does not say which of the two is the old one.
func TestAPlacementThatCrossesAGuess(t *testing.T) {
	for name, c := range map[string]struct {
		change func(object)
		isTold bool
	}{
		"the item is reordered":    {shift(2, 0), true},
		"it is swapped upwards":    {shift(2, 1), true},
		"it is swapped downwards":  {shift(2, 3), true},
		"one is added beside it":   {all(add(task("Flue")), shift(4, 2)), true},
		"one is added far from it": {all(add(task("Flue")), shift(4, 0)), false},
	} {
		for first, order := range []string{" after the guess", " before the guess"} {
			t.Run(name+order, func(t *testing.T) {
				w := newWorld(t, four, true)
				both := []*tablet{w.tablet(1).edit(all(set(2, "text", "Meter, gas"), add(task("Meter, oil")), shift(4, 2))), w.tablet(1).edit(c.change)}
				w.sync(both[first], both[1-first])
				w.expect(strings.Contains(w.told(), "guess"))(c.isTold)
			})
		}
	}
}

func TestAKeptItemReturnsToWhereItWasReorderedMeanwhile(t *testing.T) {
	for i, name := range []string{"Valve", "Seal"} {
		tell(t, name+" returns with a list", plain, func(w *world) {
			ana := w.tablet(1).edit(add(task("Vent")))
			w.sync(ana, w.tablet(1).edit(remove(i)), w.tablet(1).edit(shift(1, 0)))
			ana.keepOwn()
			w.expect(w.list("j"))("Seal, Valve, Meter, Vent")
		})
		tell(t, name+" returns with a list, after a restore", plain, func(w *world) {
			bo, ana := w.tablet(1).edit(remove(i)), w.tablet(1).edit(add(task("Vent"))).sync()
			di, backup := w.tablet(1).edit(shift(1, 0)), w.BackUp()
			bo.sync()
			ana.keepOwn()
			di.sync()
			w.Restore(backup)
			w.sync(bo, di, ana)
			w.expect(w.list("j"))("Seal, Valve, Meter, Vent")
		})
		tell(t, name+" returns by itself", three, func(w *world) {
			ana := w.tablet(1).edit(set(i, "remark", "worn"))
			w.sync(w.tablet(1).edit(remove(i)), w.tablet(1).edit(shift(1, 0)), ana)
			ana.keepOwn()
			w.expect(strings.Replace(w.list("j"), ` "worn"`, "", 1), w.told())("Seal, Valve, Meter", "")
		})
	}
}
