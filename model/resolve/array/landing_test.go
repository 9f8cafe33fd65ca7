package array_test

import (
	"fmt"
	"testing"
)

// Bo writes a remark as a stray, and then the same where the item is. Cy's stray is older than that, and gives way to it when the item comes back.
func TestAStrayThatLandsLeavesItsAuthorsLaterClaimItsRank(t *testing.T) {
	w := newWorld(t, three, false)
	bo, cy := w.tablet(2).sync().row("j", "Seal", "remark", "worn"), w.tablet(2).sync().row("j", "Seal", "remark", "new")
	ana := w.tablet(2).sync().send("Seal", "j", "k").sync()
	w.sync(bo, cy)
	bo.sync().row("k", "Seal", "remark", "cracked").row("k", "Seal", "remark", "worn").sync()
	ana.send("Seal", "k", "j").sync()
	job := w.job()
	if remark := itemsOf(job)[indexOf(job, "Seal")].(object)["remark"]; remark != "worn" || bo.sync().lost() != 0 || cy.sync().lost() != 1 {
		t.Errorf("the items are %s, and the conflicts %q", w.list("j"), w.told())
	}
	if broken := play(t, 8300370, flat, map[string]int{}); broken != nil {
		t.Error(broken)
	}
}

// In each, a removal returns from a restore after its item has moved away. It waits, and is made when the item comes back.
func TestAReturningRemovalWaitsForItsItem(t *testing.T) {
	for _, seed := range []uint64{12101044, 12101150, 12101263} {
		if broken := play(t, seed, flat, map[string]int{}); broken != nil {
			t.Errorf("seed %d: %v", seed, broken)
		}
	}
}

// A restore loses the addition of Vent for good. Cy has ticked it, and Di has removed it.
func TestAKeptStrayMeetsTheRemovalThatWaitsForItsItem(t *testing.T) {
	for _, isKept := range []bool{false, true} {
		t.Run(fmt.Sprint("the removal has been kept: ", isKept), func(t *testing.T) {
			w := newWorld(t, three, false)
			backup := w.BackUp()
			w.tablet(2).edit(add(task("Vent"))).sync()
			cy, di := w.tablet(2).sync().edit(tick(3)), w.tablet(2).sync().edit(remove(3))
			w.Restore(backup)
			if w.sync(cy, di); isKept {
				di.keepOwn()
			}
			cy.keepOwn()
			w.expect(w.list("j"), w.told(), cy.sync().lost(), di.sync().lost())("Valve, Seal, Meter", "hidden", 1, 0)
			cy.keepOwn()
			w.expect(w.list("j"), w.told())("Valve, Seal, Meter, Vent+", "")
		})
	}
}

// Release 0.3 let the kept item stay. Its log is imitated with the last entry of a story in which Di has not removed the item.
// If the replay made her removal, it would take away Cy's claims, and Ed's late remark would meet none.
func TestAKeptStrayThatWasLoggedWithItsItemLeavesTheRemovalWaiting(t *testing.T) {
	keep := func(dis func(object)) (w *world, ed *tablet) {
		w = newWorld(t, three, false)
		backup := w.BackUp()
		w.tablet(2).edit(add(task("Vent"))).sync()
		cy, di := w.tablet(2).sync().edit(tick(3)), w.tablet(2).sync().edit(dis)
		ed = w.tablet(2).sync().edit(set(3, "remark", "bent"))
		w.Restore(backup)
		w.sync(cy, di)
		cy.keepOwn()
		return w, ed
	}
	w, ed := keep(remove(3))
	other, _ := keep(set(3, "remark", "worn"))
	last := len(w.Space.Log) - 1
	w.Space.Log[last] = other.Space.Log[last]
	w.Restore(w.BackUp())
	ed.sync()
	w.expect(w.list("j"), w.told())(`Valve, Seal, Meter, Vent+ "bent"`, "stray overwrite")
}
