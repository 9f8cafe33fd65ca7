package array_test

import "testing"

func TestThePlaceOfAnItemThatComesBack(t *testing.T) {
	tell(t, "a keep that returns late from a restore leaves an addition on its side of the item", three, func(w *world) {
		ana, cy := w.tablet(1).edit(tick(1)), w.tablet(1).edit(remove(1))
		w.sync(cy, ana)
		backup := w.BackUp()
		ana.keepOwn()
		cy.sync().edit(insert(1, "Vent"))
		w.Restore(backup)
		w.sync(cy, ana)
		w.expect(w.list("j"), w.told())("Valve, Vent, Seal+, Meter", "")
	})
	for name, gone := range map[string]int{"first": 1, "second": 2} {
		tell(t, "a plain list undoes a swap whose "+name+" item has been removed", plain, func(w *world) {
			di, bo := w.tablet(1).edit(insert(0, "Vent")), w.tablet(1).edit(shift(2, 1)).sync()
			w.sync(w.tablet(1).edit(remove(gone)), di, bo)
			w.expect(w.list("j"), bo.lost())("Vent, Valve, Seal, Meter", 1)
			bo.keepOwn()
			w.expect(w.list("j"))("Valve, Meter, Seal")
		})
		tell(t, "a plain list undoes a swap that had brought back its "+name+" item before a restore", plain, func(w *world) {
			di, bo := w.tablet(1).edit(insert(0, "Vent")), w.tablet(1).edit(shift(2, 1))
			backup, cy := w.BackUp(), w.tablet(1).edit(remove(3-gone))
			w.sync(cy, bo)
			w.Restore(backup)
			w.sync(bo, cy, di, bo)
			w.expect(w.list("j"), bo.lost())("Vent, Valve, Seal, Meter", 1)
		})
	}
}
