package array_test

import "testing"

func TestTheReorderingOfARemovedItemCountsIfThatComesBack(t *testing.T) {
	tell(t, "it loses to a later list", plain, func(w *world) {
		ana, bo := w.tablet(1).edit(shift(2, 0)), w.tablet(1).edit(add(task("Vent")))
		w.sync(w.tablet(1).edit(remove(2)), ana, bo)
		w.expect(w.list("j"), ana.lost())("Valve, Seal, Meter, Vent", 1)
		ana.keepOwn()
		w.expect(w.list("j")[:len("Meter")])("Meter")
	})
	tell(t, "it wins over an earlier list that returns from a restore", plain, func(w *world) {
		backup, ana, bo := w.BackUp(), w.tablet(1).edit(shift(2, 0)), w.tablet(1).edit(add(task("Vent")))
		di := w.tablet(1).edit(remove(2))
		w.sync(di, bo)
		w.Restore(backup)
		w.sync(di, ana, bo)
		w.expect(w.list("j"), bo.lost())("Meter, Valve, Seal, Vent", 1)
	})
}
