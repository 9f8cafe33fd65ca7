package array_test

import "testing"

// Bo changes a plain list, and Di adds Vent to his. Ana's list, which knows of neither, arrives between theirs, and last after a restore.
func TestAPlainListThatALaterOneReplacedUndoesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		change func(object)
		want   string
	}{
		"a reordering": {shift(2, 1), "Valve, Meter, Vent, Seal"},
		"an addition":  {insert(1, "Fan"), "Valve, Fan, Vent, Seal, Meter"},
		"a removal":    {remove(0), "Seal, Meter, Vent"},
	} {
		tell(t, name, plain, func(w *world) {
			ana := w.tablet(1).edit(add(task("Pump")))
			bo := w.tablet(1).edit(c.change).sync()
			di, backup := w.tablet(1).edit(insert(2, "Vent")), w.BackUp()
			w.sync(ana, di)
			w.expect(w.list("j"))(c.want)
			w.Restore(backup)
			w.sync(di, ana)
			w.expect(w.list("j"), ana.lost(), bo.lost(), di.lost())(c.want+", Pump", 1, 0, 0)
		})
	}
}

// Di removes Seal. Cy's stale list brings it back, and Bo's takes it out again, so Di has no more reason to keep her side.
func TestARemoverIsToldEachTimeThatHerRemovalIsUndone(t *testing.T) {
	repeated := func(w *world, meanwhile func(di *tablet)) (di, cy *tablet) {
		cy = w.tablet(1).edit(add(task("Vent")))
		di = w.tablet(1).edit(remove(1)).sync()
		bo := w.tablet(1).edit(add(task("Fan")))
		cy.sync()
		w.expect(di.lost())(1)
		meanwhile(di)
		w.sync(di, bo)
		w.expect(w.list("j"))("Valve, Meter, Fan")
		return di, cy
	}
	tell(t, "by a stale list", plain, func(w *world) {
		di, cy := repeated(w, func(*tablet) {})
		cy.edit(add(task("Pump"))).sync()
		w.expect(w.list("j"), di.lost())("Valve, Seal, Meter, Vent, Pump", 2)
		di.keepOwn()
		w.expect(indexOf(w.job(), "Seal"))(-1)
	})
	tell(t, "by a keep", plain, func(w *world) {
		di, cy := repeated(w, func(*tablet) {})
		cy.keepOwn()
		w.expect(w.list("j"), di.lost())("Valve, Seal, Meter, Vent", 2)
	})
	tell(t, "unless she has since worked on the item", plain, func(w *world) {
		di, cy := repeated(w, func(di *tablet) { di.edit(tick(1)) })
		cy.edit(add(task("Pump"))).sync()
		w.expect(w.list("j"), di.lost())("Valve, Seal+, Meter, Vent, Pump", 1)
	})
}

func TestAnAdditionKeepsItsSideOfAnItemThatAKeptListBringsBack(t *testing.T) {
	w := newWorld(t, plain, false)
	bo, di := w.tablet(1), w.tablet(1).edit(remove(2))
	bo.edit(add(task("Pipe")))
	cy := w.tablet(1).edit(remove(0)).sync()
	di.sync()
	publish(w.Space, checklist[2]) // the list now merges, so Bo's does not bring Meter back
	bo.sync()
	cy.keepOwn()
	w.expect(w.list("j"))("Seal, Meter, Pipe")
}

// After a restore Cy swaps two items. Then Ana's removal of both returns, and Bo's list, which had not seen that.
func TestALateListBringsItemsBackInTheOrderOfALaterOne(t *testing.T) {
	w := newWorld(t, plain, false)
	backup, bo, cy := w.BackUp(), w.tablet(1).edit(remove(2)), w.tablet(1).edit(shift(0, 1))
	ana := w.tablet(1).edit(remove(1), remove(0))
	w.sync(ana, bo)
	w.Restore(backup)
	w.sync(cy, ana, bo)
	w.expect(w.list("j"), cy.lost(), bo.lost())("Seal, Valve", 0, 1)
	bo.keepOwn()
	w.expect(w.list("j"))("Valve, Seal")
}

// Cy puts Meter first. Bo's stale list undoes that, and Ana's brings it back, so Cy has no more reason to keep her side.
func TestAUserIsToldEachTimeThatHerOrderIsUndone(t *testing.T) {
	repeated := func(w *world, change func(object)) (bo, cy *tablet) {
		bo = w.tablet(1).edit(add(task("Fan")))
		cy = w.tablet(1).edit(shift(2, 0)).sync()
		ana := w.tablet(1).edit(change)
		w.sync(bo, ana)
		w.expect(cy.lost())(1)
		return bo, cy
	}
	tell(t, "by a stale list", plain, func(w *world) {
		bo, cy := repeated(w, add(task("Vent")))
		bo.edit(add(task("Pump"))).sync()
		w.expect(w.list("j"), cy.lost())("Valve, Seal, Meter, Fan, Pump", 2)
		cy.keepOwn()
		w.expect(indexOf(w.job(), "Meter"))(0)
	})
	tell(t, "by a keep", plain, func(w *world) {
		bo, cy := repeated(w, add(task("Vent")))
		bo.keepOwn()
		w.expect(indexOf(w.job(), "Valve"), cy.lost())(0, 2)
	})
	tell(t, "unless it is undone on purpose", plain, func(w *world) {
		bo, cy := repeated(w, add(task("Vent")))
		bo.sync().edit(shift(0, 2)).sync()
		w.expect(w.list("j"), cy.lost())("Valve, Seal, Meter, Vent", 1)
	})
	tell(t, "unless it had not come back", plain, func(w *world) {
		bo, cy := repeated(w, func(job object) { shift(0, 2)(job); shift(0, 1)(job) })
		bo.edit(add(task("Pump"))).sync()
		w.expect(w.list("j"), cy.lost())("Valve, Seal, Meter, Fan, Pump", 1)
	})
}
