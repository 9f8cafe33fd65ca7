package array_test

import (
	"slices"
	"strings"
	"testing"
)

// orders returns every order of some tablets.
func orders(n int) [][]int {
	if n == 0 {
		return [][]int{nil}
	}
	var all [][]int
	for _, shorter := range orders(n - 1) {
		for at := range n {
			all = append(all, slices.Insert(slices.Clone(shorter), at, n-1))
		}
	}
	return all
}

// routes returns every way in which an item of job j can be moved so often. Each is the jobs that it passes.
// A job that is repeated stands for a move that has raced with the same move of a colleague.
func routes(moves int) []string {
	if moves == 1 {
		return []string{"jk"}
	}
	var all []string
	for _, shorter := range routes(moves - 1) {
		all = append(all, shorter+"j", shorter+"k", shorter+"l")
	}
	return all
}

// moveAlong has a tablet make each move of a route, and returns those.
func (w *world) moveAlong(route string) (movers []*tablet) {
	for range route[1:] {
		movers = append(movers, w.tablet(2).sync())
	}
	from := ""
	for i, mover := range movers {
		if route[i] != route[i+1] {
			from = route[i : i+1]
			w.sync(movers[i:]...)
		}
		mover.send("Seal", from, route[i+1:i+2]).sync()
	}
	return movers
}

func TestAnItemEndsWhereItsLastMoverPutItUnlessSheIsTold(t *testing.T) {
	for _, route := range slices.Concat(routes(2), routes(3), routes(4)) {
		for _, order := range orders(len(route) - 1) {
			w := newWorld(t, three, false)
			backup, movers := w.BackUp(), w.moveAlong(route)
			w.Restore(backup)
			for _, i := range order {
				movers[i].sync()
			}
			last, mover := route[len(route)-1:], movers[len(movers)-1]
			if !strings.Contains(w.list(last), "Seal") && mover.lost() == 0 {
				t.Errorf("after the moves %s have returned in the order %v, %s lacks the item", route, order, last)
			}
		}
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
	if after := w.list("j"); after != before || w.told() != "" {
		t.Errorf("the order %s has become %s, with the conflicts %q", before, after, w.told())
	}
}

func TestAHistoryWithAnItemThatWasMovedBackHasNoNeedlessConflict(t *testing.T) {
	if broken := play(t, 7300590, withSteps, map[string]int{}); broken != nil {
		t.Error(broken)
	}
}

// Ana's two moves come to nothing, so Bo's is no conflict, just as if there had been no restore and hers had arrived first.
func TestAMoveThatReturnsPassesMovesOutAndBackThatItsAuthorMayHaveRead(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		w := newWorld(t, three, false)
		backup, ana := w.BackUp(), w.tablet(2).sync()
		bo := w.tablet(2).sync().row("j", "Valve", "done", true).sync().send("Seal", "j", "l")
		ana.send("Seal", "j", "k").send("Seal", "k", "j")
		if isRestored {
			bo.sync()
			w.Restore(backup)
		}
		if w.sync(ana, bo); !strings.Contains(w.list("l"), "Seal") || w.told() != "" {
			t.Errorf("with a restore: %v, l has %q, and the conflicts are %q", isRestored, w.list("l"), w.told())
		}
	}
}
