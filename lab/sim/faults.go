package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

const (
	// recoveryLimit is how long a cluster may take to be whole again, once nothing is broken.
	recoveryLimit = time.Minute
	// P14: once a node has been silent for silenceLimit, a restart of another pauses the shards only until that one is
	// back. resumeLimit is how long they may take after that.
	silenceLimit = 5 * time.Second
	resumeLimit  = 5 * time.Second
	// From firstBusySeed on, the clients write more often. The lower seeds keep the load under which they found their bugs.
	firstBusySeed = 1_000_000
	// From firstOrdealSeed on, some clusters are in zones, storms destroy disks, and the ordeals follow them.
	firstOrdealSeed = 2_000_000
	// From firstWideSeed on, there are five to seven replicas, and several disks are destroyed at once.
	firstWideSeed = 3_000_000
	// From firstPoisonSeed on, the replicas are as below firstWideSeed, and storms bring commands that cannot be applied.
	firstPoisonSeed = 4_000_000
)

// A Result is what came of one run.
type Result struct {
	Counts
	// Digest sums up every message that was delivered. Two runs with one seed have the same.
	Digest uint64
	// Simulated is how much time passed in the run.
	Simulated time.Duration
	// Err is the first thing that went wrong.
	Err error
}

// Run makes a cluster and a series of faults from a seed, and checks all that the cluster does.
func Run(seed uint64, real bool, trace io.Writer) (result Result) {
	dice := rand.New(rand.NewPCG(seed, 1))
	config := Config{Seed: seed, Real: real, Trace: trace, Shards: 1 + dice.IntN(2), KeepBytes: 1 << (9 + dice.IntN(8))}
	if seed%2 == 0 {
		config.AbsenceBytes = 16 * config.KeepBytes
	}
	config.Replicas = []int{3, 3, 3, 3, 3, 4, 5, 5}[dice.IntN(8)]
	if seed >= firstWideSeed && seed < firstPoisonSeed {
		config.Replicas = []int{5, 5, 6, 7, 7}[dice.IntN(5)]
	}
	config.Nodes = config.Replicas + dice.IntN(3)
	config.Founders = config.Replicas + dice.IntN(config.Nodes-config.Replicas+1)
	config.DeadAfter = []time.Duration{3 * time.Second, 6 * time.Second, time.Hour}[dice.IntN(3)]
	config.Single = dice.IntN(8) == 0
	if config.Zones = seed >= firstOrdealSeed && config.Replicas == 3 && dice.IntN(2) == 0; config.Zones {
		config.Nodes, config.Founders, config.Single = 6, 6, false
	}
	w := newWorld(config)
	defer w.close()
	result.Err = w.guard(func() {
		w.tracef("%+v", config)
		intervals := []time.Duration{5, 20, 20, 60}
		if seed >= firstBusySeed {
			intervals = []time.Duration{3, 15, 15, 60}
		}
		w.load(intervals[dice.IntN(4)] * time.Millisecond)
		if config.Single {
			w.run(time.Second)
			w.copyDisk(w.nodes[0])
			w.run(time.Second)
			w.widen()
		}
		if !w.oneIn(4) { // otherwise the faults begin with the founding
			w.recoverFully()
		}
		for range 2 {
			w.storm()
			w.recoverFully()
		}
		w.loseOneAndRestartAnother()
		w.recoverFully()
		if seed >= firstOrdealSeed {
			w.ordeals()
		} else if w.oneIn(4) && !real {
			w.loseTooMuch()
		}
	})
	result.Counts, result.Digest, result.Simulated = w.Counts, w.digest.Sum64(), w.now
	return result
}

// guard runs f, and returns the violation or failed assertion that ended it.
func (w *world) guard(f func()) (err error) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %v: %w", w.now, failure.error)
		default:
			err = fmt.Errorf("at %v: %v\n%s", w.now, failure, debug.Stack())
		}
	}()
	f()
	return nil
}

// recoverFully ends every fault, and checks that the cluster becomes whole, takes writes and has lost none.
func (w *world) recoverFully() {
	w.storming, w.onChange, w.onReport = false, nil, nil
	w.poisons = slices.DeleteFunc(w.poisons, func(x *poison) bool { return x.at.Index == 0 })
	w.heal()
	for _, n := range w.nodes {
		n.syncTime, n.applyTime, n.conditions = 0, 0, replica.Conditions{}
		n.start()
	}
	for _, n := range w.nodes {
		if n.process != nil {
			w.run(max(n.process.pausedUntil-w.now, 0))
		}
	}
	healed, complete := w.now, w.complete()
	w.check(w.await(recoveryLimit, func() error {
		if err := w.ackedSince(healed); err != nil {
			return err
		} else if err := w.whole(); err != nil {
			return err
		}
		return complete()
	}))
	w.noteRepairs()
}

// loseOneAndRestartAnother checks P14.
func (w *world) loseOneAndRestartAnother() {
	order := w.random.Perm(len(w.nodes))
	lost, restarted := w.nodes[order[0]], w.nodes[order[1]]
	if w.oneIn(2) {
		lost.crash(w.oneIn(2))
	} else {
		w.isolate(lost, true, w.oneIn(2))
	}
	w.run(silenceLimit / 2)
	moment := w.now
	for group := range w.histories { // the load picks groups at random, and may pass one over for this long
		for _, n := range w.nodes {
			w.write(n, uint64(group))
		}
	}
	w.run(silenceLimit / 2)
	w.check(w.ackedSince(moment))
	restarted.crash(w.oneIn(2))
	w.run(w.between(0, 2*time.Second))
	restarted.start()
	moment = w.now
	if err := w.await(resumeLimit, func() error { return w.ackedSince(moment) }); err != nil {
		w.must(false, "with %s silent and %s restarted, %v", lost.address, restarted.address, err)
	}
}

// loseTooMuch goes beyond the fault model. Writes may then be lost, but an operator must be able to bring the cluster back.
func (w *world) loseTooMuch() {
	for _, n := range w.nodes {
		w.copyDisk(n)
		w.run(w.between(0, 200*time.Millisecond))
	}
	if w.DeadAfter > time.Minute { // or else its replicas would move, and the copies would name members that are gone
		w.isolate(w.nodes[w.random.IntN(len(w.nodes))], true, true)
		w.run(w.spell())
	}
	w.idle = true
	for _, n := range w.nodes {
		if n.crash(false); !w.oneIn(3) {
			w.harmDisk(n)
		}
	}
	w.heal()
	for _, n := range w.nodes {
		n.applyTime = w.spell() / 64
		n.start()
	}
	w.abandon(nil)
	w.idle = false
	w.recoverFully()
}

// abandon gives every node the operator's word that writes may be lost, and then goes by what is left.
func (w *world) abandon(excused []string) {
	w.tracef("the operator orders an unsafe recovery")
	w.histories, w.forgiving, w.recovered = make([]history, len(w.histories)), true, true
	w.leastTerm += 1 << 28
	w.tell(replica.Conditions{UnsafeRecovery: true, Excused: excused})
	w.forgiving = false
	for _, n := range w.nodes {
		for group := range w.histories {
			if p := n.process; p != nil && p.workers[uint64(group)] != nil {
				count, _ := p.machines.count(p.workers[uint64(group)].Applier, 0, uint64(group))
				w.histories[group].numbered = max(w.histories[group].numbered, count)
			}
		}
	}
}

// tell gives every node an operator's word for ten seconds, and waits as long again.
func (w *world) tell(word replica.Conditions) {
	for _, conditions := range []replica.Conditions{word, {}} {
		for _, n := range w.nodes {
			n.conditions = conditions
		}
		w.run(10 * time.Second)
	}
}

// storm inflicts faults in quick succession. Each storm draws its own mix, so that some go deep into one kind.
func (w *world) storm() {
	var mix []func(*node)
	for _, fault := range []func(*node){
		w.restart, w.restart, w.restartMany, w.cutPower, w.loseDisk, w.loseDisk, w.loseState, w.pause, w.cutOff, w.cutOff, w.spoilLinks,
		w.slowDown, w.fillDisk, w.move, w.split, w.copyDisk, w.copyDisk,
	} {
		if !w.oneIn(3) {
			mix = append(mix, fault)
		}
	}
	if mix = append(mix, w.restart); w.Seed >= firstOrdealSeed {
		mix = append(mix, w.destroy)
	}
	if w.Seed >= firstPoisonSeed {
		mix = append(mix, w.poisonAny, w.poisonAny, w.poisonAny, w.poisonAny)
	}
	inflict := func(n *node) {
		w.Faults++
		mix[w.random.IntN(len(mix))](n)
	}
	anyNode := func() *node { return w.nodes[w.random.IntN(len(w.nodes))] }
	ambushes, odds := 12, 2+w.random.IntN(8)
	ambush := func(n *node) {
		if ambushes > 0 && w.oneIn(odds) {
			if ambushes--; w.oneIn(2) {
				n = anyNode()
			}
			w.after(w.between(0, 4*time.Millisecond), func() {
				if w.storming {
					inflict(n)
				}
			})
		}
	}
	w.storming, w.onChange = true, func(n *node, _ uint64) { ambush(n) }
	w.onReport = func(n *node) {
		if w.oneIn(8) {
			ambush(n)
		}
	}
	gap := []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second}[w.random.IntN(3)]
	for range 4 + w.random.IntN(10) {
		w.noteRepairs()
		inflict(anyNode())
		w.run(w.between(0, gap))
	}
}

// spell returns how long a fault lasts: from too short to notice to long enough for a demotion or a move.
func (w *world) spell() time.Duration {
	return w.between(0, []time.Duration{10 * time.Millisecond, time.Second, 4 * time.Second, 8 * time.Second}[w.random.IntN(4)])
}

// undo calls f when a fault's spell is over, unless the storm has ended by then.
func (w *world) undo(f func()) {
	w.after(w.spell(), func() {
		if w.storming {
			f()
		}
	})
}

func (w *world) restart(n *node) {
	n.crash(w.oneIn(2))
	w.undo(n.start)
}

func (w *world) restartMany(*node) {
	for _, n := range w.nodes {
		if !w.oneIn(3) {
			w.restart(n)
		}
	}
}

// cutPower first slows the disks, so that there are unsynced writes to lose.
func (w *world) cutPower(n *node) {
	for _, other := range w.nodes {
		if !w.oneIn(3) {
			other.syncTime = w.between(0, 300*time.Millisecond)
		}
	}
	w.after(w.between(0, 600*time.Millisecond), func() {
		for _, other := range w.nodes {
			other.syncTime = 0
		}
		if w.storming {
			w.restartMany(n)
			w.loseDisk(n)
		}
	})
}

func (w *world) pause(n *node) {
	if p := n.process; p != nil {
		p.pausedUntil = max(p.pausedUntil, w.now+w.spell())
		w.tracef("%s is paused until %v", n.address, p.pausedUntil)
	}
}

func (w *world) cutOff(n *node) {
	if oneWay := w.oneIn(3); oneWay {
		mute := w.oneIn(2)
		w.isolate(n, mute, !mute)
	} else {
		w.isolate(n, true, true)
	}
	w.undo(w.heal)
}

func (w *world) spoilLinks(n *node) {
	w.tracef("%s has bad links", n.address)
	for _, other := range w.nodes {
		for _, l := range []*link{w.link(n, other), w.link(other, n)} {
			switch w.random.IntN(5) {
			case 0:
				l.cut = true
			case 1:
				l.lossy = true
			case 2:
				if l.delay = w.spell() / 4; w.Seed >= firstPoisonSeed {
					l.reportDelay = w.spell() / 2
				}
			}
		}
	}
	w.undo(w.heal)
}

func (w *world) slowDown(n *node) {
	if w.oneIn(4) {
		n.applyTime = w.spell() / 16
	} else {
		n.syncTime = w.spell() / 2
	}
	w.tracef("%s is slow: %v a sync, %v a task", n.address, n.syncTime, n.applyTime)
	w.undo(func() { n.syncTime, n.applyTime = 0, 0 })
}

func (w *world) fillDisk(n *node) {
	n.conditions.Closed, n.conditions.Full = true, w.oneIn(2)
	w.tracef("%s is short of disk", n.address)
	w.undo(func() { n.conditions.Closed, n.conditions.Full = false, false })
}

func (w *world) move(n *node) {
	n.start()
	w.setLeaving(n, !w.oneIn(3))
}

func (w *world) copyDisk(n *node) { n.copy = n.synced() }

// mayHarm reports whether the fault model allows n's disk to be bad, beside those that are already.
func (w *world) mayHarm(n *node) bool {
	bad := 1
	for _, other := range w.nodes {
		if other != n && (other.badLog || other.badState) {
			bad++
		}
	}
	return bad <= (w.Replicas-1)/2
}

// noteRepairs finds the nodes whose disks are no longer bad, since all their replicas have caught up.
func (w *world) noteRepairs() {
	for _, n := range w.nodes {
		repaired := n.process != nil && n.process.layout == w.newestMap()
		for group, plan := range w.newestMap().Groups {
			if member, ok := plan.At(n.address); ok && repaired {
				s, err := w.status(member, uint64(group))
				repaired = err == nil && s.Current
			}
		}
		if repaired && (n.badLog || n.badState) {
			w.tracef("%s is whole again", n.address)
			n.badLog, n.badState = false, false
		}
	}
}

// loseDisk restarts a node with all or part of its disk emptied, damaged or put back to an older copy.
func (w *world) loseDisk(n *node) {
	if w.mayHarm(n) {
		w.restart(n)
		w.harmDisk(n)
	}
}

// destroy ends a node and its disk, and has the operator say so until an empty one is started in its place.
func (w *world) destroy(n *node) {
	if !w.mayHarm(n) {
		return
	}
	n.crash(w.oneIn(2))
	w.tracef("%s is destroyed", n.address)
	w.BadDisks++
	n.disk, n.badLog, n.badState = vfs.NewCrashableMem(), true, true
	for _, other := range w.nodes {
		other.conditions.Destroyed = append(slices.Clip(other.conditions.Destroyed), n.address)
	}
	w.undo(n.start)
}

func (w *world) harmDisk(n *node) {
	dirs := [][]string{{logDir, stateDir}, {logDir, stateDir}, {logDir}, {stateDir}}[w.random.IntN(4)]
	how := w.random.IntN(4)
	w.tracef("%s loses %v, in way %d", n.address, dirs, how)
	w.BadDisks++
	n.badLog, n.badState = n.badLog || dirs[0] == logDir, true
	for _, dir := range dirs {
		if how == 0 && dir == logDir {
			w.flipBit(n.disk, dir)
			continue
		}
		w.check(n.disk.RemoveAll(dir))
		if n.copy != nil && how > 1 {
			_, err := vfs.Clone(n.copy, n.disk, dir, dir, vfs.CloneSync)
			w.check(err)
		}
	}
	w.check(syncDir(n.disk, "/"))
}

func (w *world) flipBit(disk vfs.FS, dir string) {
	names, _ := disk.List(dir)
	slices.Sort(names)
	if names = slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, ".new") }); len(names) == 0 {
		return
	}
	path := disk.PathJoin(dir, names[w.random.IntN(len(names))])
	content, err := readFile(disk, path)
	if w.check(err); len(content) > 0 {
		content[w.random.IntN(len(content))] ^= 1 << w.random.IntN(8)
		w.check(writeFile(disk, path, content))
	}
}

// loseState spoils the state of a running replica, and has that found.
func (w *world) loseState(n *node) {
	group := uint64(w.random.IntN(len(w.histories)))
	if n.running() && n.process.core.Replica(group) != nil && w.mayHarm(n) {
		w.spoilState(n, group)
	}
}

func (w *world) spoilState(n *node, group uint64) {
	p := n.process
	w.tracef("%s finds damage in group %d", n.address, group)
	w.BadDisks++
	n.badState = true
	p.worker(group).Condemn(cluster.ErrCorrupt)
	p.machines.spoil(group)
	p.core.Replica(group).Damaged(cluster.ErrCorrupt)
	p.carryOut()
}
