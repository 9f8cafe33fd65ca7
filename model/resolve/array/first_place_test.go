package array_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAnAdditionStaysAfterAFirstItemThatIsRemovedAndKept(t *testing.T) {
	w := newWorld(t, three, true)
	bo, di := w.tablet(1).edit(tick(0)), w.tablet(1).edit(insert(1, "Vent"))
	w.sync(w.tablet(1).edit(remove(0)), di, bo)
	bo.keepOwn()
	if got := w.list("j"); got != "Valve+, Vent, Seal, Meter" && di.lost() == 0 {
		must.KnownBug(t, "the list is %s", got)
	}
	t.Error("the bug is gone, so expect the right order")
}
