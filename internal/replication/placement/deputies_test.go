package placement

import (
	"slices"
	"testing"
)

// upgraded returns a cluster that was founded by release 0.4, and whose nodes now all keep deputies.
func upgraded(t testing.TB, nodes, shards int) *world {
	w := found(t, nodes, shards, 3)
	if slices.ContainsFunc(w.Groups, func(g Group) bool { return g.Deputy != "" }) {
		t.Fatal("a map has deputies that some node would drop")
	}
	for addr, node := range w.nodes {
		node.Protocol = deputiesProtocol
		w.nodes[addr] = node
	}
	w.settle(3)
	return w
}

func TestNoSurvivorOfAZoneLeadsFarMoreThanTheMean(t *testing.T) {
	for nodes, shards := range map[int]int{9: 64, 30: 128, 54: 256, 60: 256} {
		w := upgraded(t, nodes, shards)
		for _, lost := range []string{"0", "1", "2"} {
			led, deputies := map[string]int{}, w.Deputies()
			for i, g := range w.Groups[Directory+1:] {
				if w.ZoneOf(g.Leader) == lost {
					g.Leader = deputies.Of(i + 1)
				}
				if led[g.Leader]++; w.ZoneOf(g.Leader) == lost || led[g.Leader] > shards/(nodes*2/3)+2 {
					t.Fatalf("of %d nodes without zone %s, %q leads %d shards", nodes, lost, g.Leader, led[g.Leader])
				}
			}
		}
	}
}

func TestAHandoverToTheDeputyLeavesEveryOtherReplicaAsWarmAsItWas(t *testing.T) {
	w := upgraded(t, 30, 128)
	for group := Directory + 1; group < len(w.Groups); group++ {
		before, next := w.Deputies(), w.Next()
		next.Groups[group].Leader = before.Of(group)
		next.appoint(w.Map, false)
		next.Seal(w.Map)
		for i, after := 0, next.Deputies(); i < len(w.Groups); i++ {
			if i == group && after.Of(i) != w.Groups[i].Leader || i != group && after.Of(i) != before.Of(i) {
				t.Fatalf("after a handover of group %d, the deputy of %d goes from %s to %s", group, i, before.Of(i), after.Of(i))
			}
		}
		w.Map = next
	}
}

func TestEveryChangeOfADeputyTravels(t *testing.T) {
	w := upgraded(t, 9, 64)
	w.join(6)
	w.set(0, Dead)
	for copied := w.Map; w.step(); {
		var err error
		if copied, err = w.Since(copied.Revision).Apply(copied); err != nil {
			t.Fatal(err)
		}
		for i, g := range w.Groups[Directory+1:] {
			if copied.Groups[i+1].Deputy != g.Deputy || !slices.Contains(w.mayDeputize(&g), g.Deputy) {
				t.Fatalf("%+v arrives as %+v", g, copied.Groups[i+1])
			}
		}
	}
}
