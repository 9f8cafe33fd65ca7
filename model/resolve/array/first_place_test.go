package array_test

import "testing"

func TestAnAdditionStaysAfterAFirstItemThatIsRemovedAndKept(t *testing.T) {
	w := newWorld(t, three, true)
	bo, di := w.tablet(1).edit(tick(0)), w.tablet(1).edit(insert(1, "Vent"))
	w.sync(w.tablet(1).edit(remove(0)), di, bo)
	bo.keepOwn()
	w.expect(w.list("j"))("Valve+, Vent, Seal, Meter")
}
