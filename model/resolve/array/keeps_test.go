package array_test

import "testing"

// In each story Cy removes Seal, and Ana's list brings it back.
func TestAKeptListTellsEverybodyWhoseWorkItRemoves(t *testing.T) {
	for name, isRemovalFirst := range map[string]bool{"work before the removal": false, "work after it": true} {
		tell(t, name, plain, func(w *world) {
			ana, cy, di := w.tablet(1).edit(add(task("Vent"))), w.tablet(1).edit(remove(1)), w.tablet(2).edit(set(1, "photo", "leak"))
			if isRemovalFirst {
				cy.sync()
			}
			w.sync(di, cy, ana)
			w.expect(w.list("j"), di.lost())("Valve, Seal [leak], Meter, Vent", 0)
			cy.keepOwn()
			w.expect(w.list("j"), w.told(), di.lost())("Valve, Meter", "hidden", 1)
			di.keepOwn()
			w.expect(w.list("j"), w.told())("Valve, Seal [leak], Meter", "")
		})
	}
	tell(t, "a list that was made after the removal", plain, func(w *world) {
		ana, cy, di := w.tablet(1).edit(add(task("Vent"))), w.tablet(1).edit(remove(1)), w.tablet(2).edit(tick(1))
		w.sync(di, cy)
		bo := w.tablet(1).edit(add(task("Fan")))
		w.sync(bo, ana)
		bo.keepOwn()
		w.expect(w.list("j"), di.lost())("Valve, Meter, Fan", 1)
	})
	tell(t, "earlier work of the winner", plain, func(w *world) {
		ana, cy := w.tablet(1).edit(tick(1), add(task("Vent"))), w.tablet(1).edit(remove(1))
		w.sync(cy, ana)
		cy.keepOwn()
		w.expect(w.list("j"), w.told(), ana.lost())("Valve, Meter", "hidden", 1)
	})
	tell(t, "work that the remover had seen", plain, func(w *world) {
		w.tablet(2).edit(tick(1)).sync()
		ana, cy := w.tablet(1).edit(add(task("Vent"))), w.tablet(1).edit(remove(1))
		w.sync(cy, ana)
		cy.keepOwn()
		w.expect(w.list("j"), w.told())("Valve, Meter", "")
	})
}

func TestAKeptRemovalFromAKeyedListTellsWhoseWorkItRemoves(t *testing.T) {
	w := newWorld(t, three, false)
	ana, cy, di := w.tablet(1), w.tablet(1).edit(remove(1)), w.tablet(2).edit(set(1, "photo", "leak"))
	old := deepCopy(ana.get("j"))
	w.sync(di, cy, ana)
	ana.copy(old)
	ana.sync()
	w.expect(w.list("j"), di.lost())("Valve, Seal [leak], Meter", 0)
	cy.keepOwn()
	w.expect(w.list("j"), di.lost())("Valve, Meter", 1)
}

// Bo removes Seal although he sees Ana's tick. Cy removes it unawares, and Ana keeps her side against him.
func TestAKeepTellsEveryOtherRemoverOfTheItemThatItBringsBack(t *testing.T) {
	for name, with := range map[string]setting{"plain": plain, "keyed": three} {
		tell(t, name, with, func(w *world) {
			cy, ana := w.tablet(1).edit(remove(1)), w.tablet(1).edit(tick(1)).sync()
			bo := w.tablet(1).edit(remove(1))
			w.sync(bo, cy)
			ana.keepOwn()
			w.expect(w.list("j"), ana.lost(), bo.lost(), cy.lost())("Valve, Seal+, Meter", 0, 1, 0)
			bo.keepOwn()
			w.expect(w.list("j"))("Valve, Meter")
		})
	}
}
