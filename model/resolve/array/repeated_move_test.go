package array_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestBothWhoMoveAnItemLoseToTheDeleteOfItsNewJob(t *testing.T) {
	for _, order := range []string{"abc", "acb", "cab"} {
		tell(t, order, three, func(w *world) {
			ana, bo, cy := w.tablet(2).send("Seal", "j", "k"), w.tablet(2).send("Seal", "j", "k"), w.tablet(1)
			cy.apply(1, lens.NamedOp{Op: "delete", Collection: "jobs", ID: "k"})
			for _, initial := range order {
				[]*tablet{ana, bo, cy}[initial-'a'].sync()
			}
			w.expect(ana.lost(), bo.lost())(1, 1)
			bo.keepOwn()
			w.expect(w.list("k"), w.told())("Seal", "")
		})
	}
}

func TestAMoveThatReturnsFromARestoreDoesNotUndoTheMoveBack(t *testing.T) {
	for _, text := range []string{"Meter", "Vent"} { // the second is Ana's own
		w := newWorld(t, three, false)
		ana := w.tablet(2).edit(add(task("Vent"))).sync()
		backup, di := w.BackUp(), w.tablet(2).send(text, "j", "k").sync()
		ana.sync().send(text, "k", "j").sync()
		w.Restore(backup)
		w.sync(ana, di)
		w.expect(w.list("j"), w.list("k"), ana.lost(), di.lost())("Valve, Seal, Meter, Vent", "", 0, 1)
		di.keepOwn()
		w.expect(w.list("k"))(text)
	}
}
