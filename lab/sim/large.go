package sim

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"
)

// largeLimit is how long a large cluster may take over each stage.
const largeLimit = 5 * time.Minute

// RunLarge founds a cluster with most of so many nodes, adds the rest, and then loses one in fifty for good. After each
// stage the cluster must be whole and even, and have lost no write. It reports what each stage cost, and the traffic at rest.
func RunLarge(seed uint64, nodes, shards int, report io.Writer) error {
	w := newWorld(Config{
		Seed: seed, Nodes: nodes, Founders: nodes - nodes/20, Shards: shards, Replicas: 3,
		DeadAfter: 5 * time.Second, KeepBytes: 1 << 16, Large: true,
	})
	defer w.close()
	stage := func(name string, begin func()) {
		began, maps := w.now, len(w.maps)
		begin()
		w.run(2 * time.Second)
		complete := w.complete()
		w.check(w.await(largeLimit, w.whole))
		w.check(w.await(largeLimit, complete))
		w.checkEven()
		changed := 0
		for i := maps; i < len(w.maps); i++ {
			changed += encodedSize(w.maps[i].Since(w.maps[i-1].Revision))
		}
		fmt.Fprintf(report, "%s in %v: %d new maps of %d bytes, which travel as %d bytes on average; the longest plan took %v\n",
			name, (w.now - began).Round(time.Second), len(w.maps)-maps, encodedSize(w.newestMap()), changed/max(len(w.maps)-maps, 1),
			w.longestPlan.Round(time.Millisecond))
		w.longestPlan = 0
	}
	return w.guard(func() {
		w.load(5 * time.Millisecond)
		stage(fmt.Sprint(w.Founders, " nodes formed"), func() {})
		stage(fmt.Sprint(nodes-w.Founders, " joined"), func() { w.startAll(w.nodes[w.Founders:]) })
		lost := max(nodes/50, 1)
		stage(fmt.Sprint(lost, " in one zone were replaced"), func() {
			for i := range lost {
				w.nodes[3*i].crash(false)
			}
		})
		fmt.Fprintf(report, "at rest, %v\n", w.trafficAtRest())
	})
}

func encodedSize(v any) int {
	encoded, _ := json.Marshal(v)
	return len(encoded)
}

// checkEven checks that the live nodes of each zone have as many replicas as each other, give or take one.
func (w *world) checkEven() {
	held, byZone := map[string]int{}, map[string][]int{}
	for _, g := range w.newestMap().Groups {
		for _, member := range g.Members {
			held[member.Address]++
		}
	}
	for _, n := range w.nodes {
		if n.running() {
			byZone[n.zone] = append(byZone[n.zone], held[n.address])
		}
	}
	for zone, counts := range byZone {
		w.must(slices.Max(counts)-slices.Min(counts) <= 1, "the nodes of zone %s have from %d to %d replicas", zone, slices.Min(counts), slices.Max(counts))
	}
}
