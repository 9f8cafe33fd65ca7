package array_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAPlainListThatReturnsLateKeepsTheOrderOfTheListThatReplacedIt(t *testing.T) {
	w := newWorld(t, plain, true)
	ana := w.tablet(1).edit(add(task("Pump")))
	w.tablet(1).edit(shift(2, 1)).sync()
	di, backup := w.tablet(1).edit(insert(2, "Vent")), w.BackUp()
	w.sync(ana, di)
	w.expect(w.list("j"))("Valve, Meter, Vent, Seal")
	w.Restore(backup)
	w.sync(di, ana)
	if indexOf(w.job(), "Vent") > indexOf(w.job(), "Seal") && di.lost() == 0 {
		must.KnownBug(t, "the list is %s", w.list("j"))
	}
	t.Error("the bug is gone, so expect the right order")
}
