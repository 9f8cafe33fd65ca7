package placement

import (
	"slices"
	"testing"
)

func TestTheDeputiesOfANodesShardsAreSpreadOverOtherNodes(t *testing.T) {
	w := found(t, 12, 64, 3)
	for _, lost := range w.Nodes {
		taken := map[string]int{}
		for i := Directory + 1; i < len(w.Groups); i++ {
			if g, deputy := &w.Groups[i], w.Deputies().Of(i); g.Leader == lost.Address {
				if taken[deputy]++; deputy == g.Leader || !slices.Contains(candidates(g), deputy) || taken[deputy] > 1 {
					t.Errorf("the deputy of %+v is %q, which has %d of that node's shards", g, deputy, taken[deputy])
				}
			}
		}
	}
	slow := w.Deputies().Of(1)
	if w.Node(slow).Slow = true; w.Deputies().Of(1) == slow {
		t.Error("a slow node is a deputy, though there is a quick one")
	}
	if deputy := found(t, 1, 2, 1).Deputies().Of(1); deputy != "" {
		t.Errorf("a shard with one replica has the deputy %q", deputy)
	}
}

// A node asks for the deputy of each orphaned shard at every tick.
func TestDeputiesAreWorkedOutOnceForEachMap(t *testing.T) {
	w := found(t, 3, 64, 3)
	deputies := w.Deputies()
	askAll := func() {
		for group := range w.Groups {
			deputies.Of(group)
		}
	}
	if allocations := testing.AllocsPerRun(1, askAll); allocations != 0 {
		t.Errorf("asking again made %v allocations", allocations)
	}
}
