package array_test

import "testing"

func TestAChangeOnTopOfARejectedReplacement(t *testing.T) {
	replace := all(remove(1), insert(1, "Vent"))
	t.Run("a tick is a conflict that can undo it", func(t *testing.T) {
		w := newWorld(t, plain, true)
		ana := w.tablet(1)
		ana.edit(replace).risk()
		ana.edit(tick(1)).sync()
		w.expect(ana.lost())(1)
		ana.keepOwn()
		w.expect(w.list("j"))("Valve, Seal, Meter")
	})
	t.Run("a colleague's work on the item does not hide it", func(t *testing.T) {
		w := newWorld(t, three, true)
		ana := w.tablet(1)
		ana.edit(replace).risk()
		bo := w.tablet(2)
		bo.draft("j", all(set(1, "text", "Gasket"), set(1, "photo", "p")))
		w.sync(bo, ana.edit(tick(1)))
		w.expect(ana.lost())(1)
	})
	tell(t, "a rejected remark leaves no doubt", plain, func(w *world) {
		ana := w.tablet(1).edit(set(1, "remark", "worn")).sync()
		ana.edit(set(1, "remark", "torn")).risk()
		bo := w.tablet(1)
		bo.draft("j", set(1, "text", "Gasket"))
		w.sync(bo, ana.edit(tick(1)))
		w.expect(w.list("j"), w.told())(`Valve, Gasket+ "worn", Meter`, "")
	})
}
