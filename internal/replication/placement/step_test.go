package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

// A world plays the nodes' part: copies finish, and Raft removes what may be removed.
type world struct {
	testing.TB
	*Map
	nodes map[string]NodeView
	moves int
}

func name(i int) string { return fmt.Sprintf("n%04d", i) }

func found(t testing.TB, nodes, shards, replicas int) *world {
	w := &world{TB: t, nodes: map[string]NodeView{}}
	w.join(nodes)
	w.Map = Found(1, shards, replicas, w.nodes)
	return w
}

func (w *world) join(count int) {
	for range count {
		i := len(w.nodes)
		w.nodes[name(i)] = NodeView{Zone: fmt.Sprint(i % 3), Process: 1, Health: Live}
	}
}

func (w *world) set(i int, health Health) {
	node := w.nodes[name(i)]
	node.Health = health
	w.nodes[name(i)] = node
}

func (w *world) leader(g Group) Member {
	preferred, _ := g.At(g.Leader)
	return preferred
}

func (w *world) view() View {
	view := View{Nodes: w.nodes, Groups: map[int]GroupView{}}
	for i, g := range w.Groups {
		seen, voters := GroupView{Leader: w.leader(g).ID}, len(g.Voters())
		working := len(g.where(func(m Member) bool { return m.Voter && w.nodes[m.Address].Health == Live }))
		for _, m := range g.Members {
			live := w.nodes[m.Address].Health == Live
			if live {
				seen.Current = append(seen.Current, m.ID)
			}
			if m.Leaving && (!m.Voter || voters > w.Replicas && (!live || working > w.Replicas)) {
				seen.Removed = append(seen.Removed, m.ID)
				voters = w.Replicas
			}
		}
		view.Groups[i] = seen
	}
	return view
}

// step takes one step, and checks what must hold of every map.
func (w *world) step() bool {
	next := Step(w.Map, w.view())
	if next == nil {
		return false
	}
	copying := map[string]int{}
	for i, g := range next.Groups {
		was, addrs := w.Groups[i], map[string]bool{}
		for _, m := range g.Members {
			if addrs[m.Address] = true; was.Retired(m.ID) {
				w.Fatalf("group %d uses id %d again", i, m.ID)
			}
			if !m.Voter && !m.Leaving {
				copying[m.Address]++
			}
		}
		changed := !slices.Equal(g.Members, was.Members)
		if len(g.Voters()) < w.Replicas || len(addrs) < len(g.Members) || changed != (g.Revision == next.Revision) {
			w.Fatalf("group %d went from %+v to %+v", i, was, g)
		}
		w.moves += int(g.NextID - was.NextID)
	}
	for addr, count := range copying {
		if count > maxCopiesPerNode {
			w.Fatalf("%s receives %d replicas at once", addr, count)
		}
	}
	w.Map = next
	return true
}

// settle steps until nothing changes, and checks that the result is even over the live nodes.
func (w *world) settle(zonesPerGroup int) {
	w.Helper()
	for steps := 0; w.step(); steps++ {
		if steps > 1000 {
			w.Fatal("the map never settles")
		}
	}
	load, led := map[string]map[string]int{}, map[string]int{}
	for _, node := range w.Nodes {
		if w.nodes[node.Address].Health == Live {
			if load[node.Zone] == nil {
				load[node.Zone] = map[string]int{}
			}
			load[node.Zone][node.Address], led[node.Address] = 0, 0
		}
	}
	for i, g := range w.Groups {
		zones := map[string]bool{}
		for _, m := range g.Members {
			node := w.nodes[m.Address]
			if zones[node.Zone] = true; node.Health != Live || g.Moving() {
				w.Fatalf("group %d ends as %+v", i, g)
			}
			load[node.Zone][m.Address]++
		}
		if len(zones) != zonesPerGroup {
			w.Fatalf("group %d spans %d zones", i, len(zones))
		}
		if i != Directory {
			led[g.Leader]++
		}
	}
	for _, counts := range append(slices.Collect(maps.Values(load)), led) {
		if sorted := slices.Sorted(maps.Values(counts)); sorted[len(sorted)-1]-sorted[0] > 1 {
			w.Fatalf("uneven: %v", counts)
		}
	}
}

func TestFoundingIsEvenAndNeedsNoMoves(t *testing.T) {
	for _, c := range [][3]int{{1, 8, 1}, {3, 16, 3}, {4, 16, 3}, {30, 128, 3}, {30, 128, 5}, {150, 300, 3}} {
		w := found(t, c[0], c[1], c[2])
		if w.settle(min(3, c[2])); w.Revision != 1 {
			t.Errorf("%v: the founding map was changed, with %d moves", c, w.moves)
		}
	}
}

func TestOnlyADeadNodesReplicasMove(t *testing.T) {
	w := found(t, 30, 128, 3)
	w.set(4, Silent)
	if w.step() {
		t.Fatal("the map changed for a node that is only silent")
	}
	w.set(4, Dead)
	if w.settle(3); w.moves > 15 {
		t.Errorf("%d moves to replace 13 replicas", w.moves)
	}
	w.set(4, Live)
	w.settle(3)
}

func TestNoZoneIsGivenAQuorumWhileAnotherIsDown(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		w := found(t, 12, 64, replicas)
		for _, i := range []int{0, 3, 6, 9, 1} { // a zone, and one more
			w.set(i, Dead)
		}
		for w.step() {
			for i, g := range w.Groups {
				if w.isCrowded(g.staying()) {
					t.Fatalf("with %d replicas, group %d is %+v", replicas, i, g)
				}
			}
		}
		for i, g := range w.Groups {
			if member, ok := g.At(name(1)); ok && !member.Leaving {
				t.Errorf("with %d replicas, group %d keeps a dead node whose zone is up: %+v", replicas, i, g)
			}
		}
		for i := 0; i < 12; i += 3 {
			w.set(i, Live)
		}
		w.settle(3)
	}
}

func TestAZoneThatIsRemovedIsRebuiltElsewhere(t *testing.T) {
	w := found(t, 12, 64, 3)
	for i := 0; i < 12; i += 3 {
		w.set(i, Dead)
		w.Node(name(i)).Leaving = true
	}
	w.settle(2)
}

func TestGrowingAndShrinking(t *testing.T) {
	w := found(t, 3, 64, 3)
	w.join(9)
	w.settle(3)
	w.Map = w.Next()
	w.Node(name(0)).Leaving = true
	if w.settle(3); w.Node(name(0)) != nil || !slices.Equal(w.Removed, []string{name(0)}) {
		t.Errorf("the node is %v, and the removed are %v", w.Node(name(0)), w.Removed)
	}
}

func TestRemovingANodeWhileAnotherTakesItsShare(t *testing.T) {
	for leaver := range 3 {
		w := found(t, 3, 2, 3)
		w.join(1)
		for addr, node := range w.nodes {
			node.Zone = ""
			w.nodes[addr] = node
		}
		w.step()
		w.Node(name(leaver)).Leaving = true
		for w.step() {
			for i, g := range w.Groups {
				// Raft would remove either of two leavers, and then have to keep the other.
				if len(g.staying()) < w.Replicas {
					t.Fatalf("group %d has a leaver with no replacement: %+v", i, g)
				}
			}
		}
		w.settle(1)
	}
}

// Whichever node it is, and however far the moves have got, the rest are just enough.
func TestRemovingADeadNodeWhileAnotherTakesItsShare(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		for victim := range replicas + 1 {
			for steps := range 8 {
				t.Run(fmt.Sprintf("%d replicas, node %d, after %d steps", replicas, victim, steps+1), func(t *testing.T) {
					w := found(t, replicas, 8, replicas)
					w.join(1)
					for addr, node := range w.nodes {
						node.Zone = ""
						w.nodes[addr] = node
					}
					for range steps + 1 {
						w.step()
					}
					w.set(victim, Dead)
					w.Node(name(victim)).Leaving = true
					if w.settle(1); w.Node(name(victim)) != nil {
						t.Error("the node is still listed")
					}
				})
			}
		}
	}
}

func TestCopyBeginsAgainWhenItsNodeRestarts(t *testing.T) {
	w := found(t, 3, 1, 3)
	w.join(1)
	w.set(0, Dead)
	w.step()
	first, _ := w.Groups[1].At(name(3))
	w.nodes[name(3)] = NodeView{Zone: "0", Process: 2, Health: Live}
	w.settle(3)
	if second, _ := w.Groups[1].At(name(3)); first.ID == 0 || second.ID <= first.ID || second.Process != 2 {
		t.Errorf("the member was %+v, and is %+v", first, second)
	}
}

func TestLoneVoterNeverMoves(t *testing.T) {
	w := found(t, 1, 8, 1)
	w.join(2)
	w.set(0, Dead)
	for w.step() {
	}
	if w.moves != 0 {
		t.Errorf("%d moves", w.moves)
	}
}

// BenchmarkStep times the planning of a cluster in which nothing is to change.
func BenchmarkStep(b *testing.B) {
	for _, c := range [][2]int{{30, 128}, {150, 300}, {1000, 4096}} {
		b.Run(fmt.Sprintf("%d nodes", c[0]), func(b *testing.B) {
			w := found(b, c[0], c[1], 3)
			view := w.view()
			for b.Loop() {
				Step(w.Map, view)
			}
		})
	}
}
