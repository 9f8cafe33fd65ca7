package array_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAnItemStaysBeforeOneWhoseKeepReturnsLaterAfterARestore(t *testing.T) {
	w := newWorld(t, three, false)
	ana, cy := w.tablet(1).edit(tick(1)), w.tablet(1).edit(remove(1))
	w.sync(cy, ana)
	backup := w.BackUp()
	ana.keepOwn()
	cy.sync().edit(all(add(task("Vent")), shift(3, 1)))
	w.Restore(backup)
	w.sync(cy, ana)
	if got := w.list("j"); got != "Valve, Vent, Seal+, Meter" && cy.lost() == 0 {
		must.KnownBug(t, "the list is %s", got)
	}
	t.Error("the bug is gone, so expect the right order")
}
