package array_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestKnownHistoriesOfArraysHaveNoNeedlessConflict(t *testing.T) {
	for _, seed := range []uint64{7200308, 7300590} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var symptom error
			if broken := play(t, seed, map[string]int{}); broken != nil {
				symptom = fmt.Errorf("%v", broken)
			}
			if symptom != nil && !strings.Contains(symptom.Error(), "a conflict is needless") {
				t.Fatal(symptom)
			}
			must.KnownBug(t, symptom)
		})
	}
}

// An item leaves its job and comes back, behind one that a colleague had added. That addition returns last from a restore.
func TestAnItemThatWasMovedBackKeepsItsPlaceAfterARestore(t *testing.T) {
	w := newWorld(t, three, false)
	backup, di := w.BackUp(), w.tablet(1).sync().edit(add(task("Gas"))).sync()
	ana := w.tablet(1).sync().edit(add(task("Vent"))).sync()
	bo := w.tablet(2).sync().send("Valve", "j", "k").sync()
	ana.sync().edit(remove(2)).sync()
	bo.sync().send("Valve", "k", "j").sync().edit(add(task("Pipe"))).sync()
	before := w.list("j")
	w.Restore(backup)
	w.sync(di, bo, ana)
	var symptom error
	if after := w.list("j"); after != before && w.told() == "" {
		symptom = fmt.Errorf("the order %s has become %s, and nobody is told", before, after)
	}
	must.KnownBug(t, symptom)
}
