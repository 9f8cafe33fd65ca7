package sim

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

// stallLimit is how long a group that has a healthy quorum may go without acknowledging a write.
const stallLimit = 15 * time.Second

// ordeals puts a whole cluster through some faults that a storm is too short for, or that need the rest to be healthy.
func (w *world) ordeals() {
	all := []func(){w.endure, w.loseAVoterWhileAnotherIsAway, w.loseAMinorityAndRestartAnother}
	if w.Zones {
		all = append(all, w.loseAZone, w.loseAZone)
	}
	if w.Seed >= firstWideSeed && w.Seed < firstPoisonSeed {
		all = append(all, w.loseVotersWhileOthersAreAway, w.loseVotersWhileOthersAreAway, w.loseVotersWhileOthersAreAway)
	}
	for _, i := range w.random.Perm(len(all))[:2] {
		all[i]()
		w.recoverFully()
	}
	if w.oneIn(4) && !w.Real {
		w.bringBackAnAbandonedDisk()
	}
}

// mustServe lets time pass, and checks that no group stalls.
func (w *world) mustServe(d time.Duration, while string) {
	for end := w.now + d; w.now < end; {
		moment := w.now
		if err := w.await(stallLimit, func() error { return w.ackedSince(moment) }); err != nil {
			w.must(false, "while %s, %v", while, err)
		}
		w.run(time.Second)
	}
}

func (w *world) shuffledNodes() []*node {
	nodes := slices.Clone(w.nodes)
	w.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// endure gives one node a fault that lasts for up to two minutes.
func (w *world) endure() {
	nodes := w.shuffledNodes()
	n, fault := nodes[0], ""
	switch w.random.IntN(5) {
	case 0:
		n.applyTime, fault = time.Hour, "has a store that is stuck"
	case 1:
		n.syncTime, fault = time.Hour, "has a log that is stuck"
	case 2:
		n.conditions.Closed, n.conditions.Full, fault = true, true, "has a full disk"
	case 3:
		w.link(n, nodes[1]).cut, w.link(nodes[1], n).cut, fault = true, true, "cannot reach "+nodes[1].address
	default:
		n.crash(w.oneIn(2))
		fault = "is down"
	}
	w.tracef("%s %s", n.address, fault)
	w.mustServe(w.between(stallLimit, 2*time.Minute)/time.Duration(1+w.random.IntN(4)), n.address+" "+fault)
	n.crash(true)
}

// loseAVoterWhileAnotherIsAway destroys a node at any step of another's demotion or return. The operator's word must be enough.
func (w *world) loseAVoterWhileAnotherIsAway() {
	nodes := w.shuffledNodes()
	away, lost := nodes[0], nodes[1]
	away.crash(w.oneIn(2))
	if w.oneIn(2) {
		w.run(4 * time.Second)
		away.start()
	}
	w.onChange = func(*node, uint64) { w.interrupted = w.interrupted || w.oneIn(4) }
	w.run(w.between(0, 5*time.Second))
	w.onChange = nil
	w.run(w.between(0, 3*time.Millisecond))
	lost.crash(w.oneIn(2))
	lost.disk, lost.badLog, lost.badState = vfs.NewCrashableMem(), true, true
	away.start()
	w.tell(replica.Conditions{Destroyed: []string{lost.address}})
	w.mustServe(time.Second, lost.address+" is destroyed, and "+away.address+" is back")
}

// loseVotersWhileOthersAreAway destroys as many nodes as the replicas allow, while the members are changing. The rest then get
// the operator's word at different moments, and restart or lose touch while they act on it.
func (w *world) loseVotersWhileOthersAreAway() {
	nodes, most := w.shuffledNodes(), (w.Replicas-1)/2
	lost, rest := nodes[:most], nodes[most:]
	away := rest[:1+w.random.IntN(most)]
	for _, n := range away {
		n.crash(w.oneIn(2))
	}
	if w.oneIn(2) {
		w.run(4 * time.Second)
		for _, n := range away {
			n.start()
		}
	}
	w.onChange = func(*node, uint64) { w.interrupted = w.interrupted || w.oneIn(8) }
	w.run(w.between(0, 5*time.Second))
	w.onChange = nil
	var word replica.Conditions
	for _, n := range lost {
		w.run(w.between(0, 2*time.Millisecond))
		n.crash(w.oneIn(2))
		n.disk, n.badLog, n.badState = vfs.NewCrashableMem(), true, true
		word.Destroyed = append(word.Destroyed, n.address)
	}
	for _, n := range away {
		n.start()
	}
	for range 20 {
		n := rest[w.random.IntN(len(rest))]
		n.conditions = word
		switch w.random.IntN(6) {
		case 0:
			n.crash(w.oneIn(2))
			n.start()
		case 1:
			w.link(n, rest[w.random.IntN(len(rest))]).cut = true
		case 2:
			w.heal()
		}
		w.run(w.between(0, 400*time.Millisecond))
	}
	w.heal()
	w.tell(word)
	w.mustServe(time.Second, "several disks are destroyed")
}

// loseAMinorityAndRestartAnother is P14 for as many dead nodes as the replicas allow.
func (w *world) loseAMinorityAndRestartAnother() {
	nodes, dead := w.shuffledNodes(), (w.Replicas-1)/2
	for _, n := range nodes[:dead] {
		n.crash(w.oneIn(2))
		w.mustServe(silenceLimit, n.address+" is down")
	}
	nodes[dead].crash(w.oneIn(2))
	w.run(w.spell())
	nodes[dead].start()
	w.mustServe(time.Second, nodes[dead].address+" has restarted")
}

// loseAZone harms every disk of one zone, perhaps while replicas move between its nodes.
func (w *world) loseAZone() {
	for _, n := range w.nodes {
		w.setLeaving(n, false)
	}
	w.run(2 * silentAfter)
	w.recoverFully()
	leaving := w.shuffledNodes()[0]
	w.setLeaving(leaving, true)
	w.onChange = func(*node, uint64) { w.interrupted = w.interrupted || w.oneIn(12) }
	w.run(w.between(0, 3*time.Second))
	w.onChange = nil
	for _, g := range w.newestMap().Groups {
		elsewhere := slices.DeleteFunc(g.Voters(), func(m placement.Member) bool { return m.Leaving || w.byAddress[m.Address].zone == leaving.zone })
		if len(elsewhere) < w.Replicas-1 {
			return // the storms have left it badly spread
		}
	}
	for _, n := range w.nodes {
		if n.zone == leaving.zone {
			n.crash(w.oneIn(2))
			w.harmDisk(n)
		}
	}
}

// bringBackAnAbandonedDisk gives a node its disk from before an unsafe recovery, with writes that were given up.
func (w *world) bringBackAnAbandonedDisk() {
	n := w.shuffledNodes()[0]
	for _, other := range w.nodes {
		w.copyDisk(other)
	}
	for range w.random.IntN(3) {
		w.restartMany(n)
		w.recoverFully()
	}
	w.run(time.Second)
	abandoned := n.synced()
	w.idle = true
	for _, other := range w.nodes {
		other.crash(false)
		other.disk = other.copy
	}
	for _, other := range w.nodes {
		other.start()
	}
	w.abandon(nil)
	w.idle = false
	w.recoverFully()
	n.crash(w.oneIn(2))
	n.disk, n.badLog, n.badState = abandoned, true, true
	w.recoverFully()
}
