package array_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestKnownHistoriesOfArraysHaveNoNeedlessConflict(t *testing.T) {
	for _, seed := range []uint64{7200308} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var symptom error
			if broken := play(t, seed, withSteps, map[string]int{}); broken != nil {
				symptom = fmt.Errorf("%v", broken)
			}
			if symptom != nil && !strings.Contains(symptom.Error(), "a conflict is needless") {
				t.Fatal(symptom)
			}
			must.KnownBug(t, symptom)
		})
	}
}

// Bo writes a remark as a stray, and then the same where the item is. Cy's stray is older than that, and should give way to it
// when the item comes back. It wins instead, and Bo is told. Packed history 8300370 has this.
func TestAStrayThatLandsLeavesItsAuthorsLaterClaimItsRank(t *testing.T) {
	w := newWorld(t, three, false)
	bo, cy := w.tablet(2).sync().row("j", "Seal", "remark", "worn"), w.tablet(2).sync().row("j", "Seal", "remark", "new")
	ana := w.tablet(2).sync().send("Seal", "j", "k").sync()
	w.sync(bo, cy)
	bo.sync().row("k", "Seal", "remark", "cracked").row("k", "Seal", "remark", "worn").sync()
	ana.send("Seal", "k", "j").sync()
	var symptom error
	if job := w.job(); itemsOf(job)[indexOf(job, "Seal")].(object)["remark"] != "worn" {
		if symptom = fmt.Errorf("the items are %s, and the conflicts %q", w.list("j"), w.told()); bo.sync().lost() == 0 {
			t.Fatal("Bo is not told:", symptom)
		}
	}
	must.KnownBug(t, symptom)
}
