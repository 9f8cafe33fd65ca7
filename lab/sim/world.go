// Package sim runs whole clusters in one goroutine, with simulated time, disks and links. All that happens
// follows from a seed, so a failure can be replayed exactly:
//
//	go run ./lab/sim/simulate -seed 1234 -trace
//
// The replicas, their messages' bytes, the write-ahead log, the applier and placement are the real code. The state
// machine is either a real shard or a small stand-in that runs a hundred times as fast. What is left out is package
// cluster's goroutines and calls: the directory is played by the simulator, and clients go straight to a leader.
// The fault suite covers those, on real processes.
//
// world.go has time and the network; node.go is one node and its disk; directory.go plans the map; check.go has the
// clients and all that is checked; faults.go is a random run, and ordeals.go its longer faults; machines.go has the state machines, and
// refusals.go the commands that they cannot apply; client.go runs the real code that carries edits, with which moves.go moves records
// between real shards and spans.go sends pushes across them; operator.go splits and restores those. The stories in
// testdata are written by hand, and run on the same world.
package sim

import (
	"container/heap"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

// Config describes a simulated cluster.
type Config struct {
	Seed uint64
	// Founders of the Nodes found the cluster. The rest start later, if at all.
	Nodes, Founders, Shards, Replicas int
	// Single makes the first node begin alone, and the other founders join it later.
	Single bool
	// DeadAfter is how long a node may be silent before its replicas are rebuilt elsewhere.
	DeadAfter time.Duration
	// KeepBytes is how much of its log a node keeps, and AbsenceBytes how much it may while a replica is away.
	KeepBytes, AbsenceBytes uint64
	// Large spreads the nodes over three zones, and leaves out the checks that would take too long with a thousand.
	Large bool
	// Zones spreads the nodes over three zones.
	Zones bool
	// Real makes each shard a real one, on a real store.
	Real bool
	// IsLoadEmpty has the load's commands change nothing in real shards, once those have their schema. A story may then replace all that they hold.
	IsLoadEmpty bool
	// Trace, if set, is told of everything that happens.
	Trace io.Writer
}

// A world is one cluster, and all that is about to happen to it.
type world struct {
	Config
	random *rand.Rand
	now    time.Duration
	events eventQueue
	count  uint64 // of the events ever scheduled
	digest hash.Hash64

	nodes     []*node
	byAddress map[string]*node
	links     map[[2]*node]*link
	directory
	checker
	queues queues
	// isGateShut has the shards work as they must while some node runs release 0.3.
	isGateShut bool
	poisons    []*poison
	// ranges and lineage are those by which clients of real shards go. A shard that the directory adds is given no spaces.
	ranges  placement.Ranges
	lineage []uint64
	// affirmed counts the calls that have released parts of a span which has taken effect.
	affirmed int
	handed   map[memberOf]appliedIn
	// leastTerm follows from the unsafe recoveries so far. Nodes learn of those before they hear anything else.
	leastTerm uint64
	// seeds are nodes that the operator has listed as seeds, beside the founders.
	seeds []*node
	// storming is set while faults are being inflicted.
	storming bool
	// These, if set, are called at the moments when a fault is most likely to do harm: when a node has taken a change
	// of members into its log, and when it has answered the fence.
	onChange func(n *node, group uint64)
	onReport func(*node)
	// onSend, if set, is told of each message that sets out for a running node.
	onSend func(from, to *node, bytes int)
	// interrupted ends the present call of run.
	interrupted bool
}

type event struct {
	at     time.Duration
	number uint64
	run    func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].number < q[j].number
}
func (q *eventQueue) Push(e any) { *q = append(*q, e.(event)) }
func (q *eventQueue) Pop() any   { *q = (*q)[:len(*q)-1]; return nil }

func newWorld(config Config) *world {
	w := &world{
		Config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), digest: fnv.New64a(),
		byAddress: map[string]*node{}, links: map[[2]*node]*link{}, handed: map[memberOf]appliedIn{},
	}
	for i := range config.Nodes {
		n := newNode(w, i)
		w.nodes, w.byAddress[n.address] = append(w.nodes, n), n
	}
	w.found()
	return w
}

func (w *world) close() {
	for _, n := range w.nodes {
		n.closeMachines()
	}
}

// after schedules f.
func (w *world) after(d time.Duration, f func()) {
	w.count++
	w.events = append(w.events, event{w.now + d, w.count, f})
	heap.Fix(&w.events, len(w.events)-1)
}

// every calls f again and again, each time after the pause that it returned.
func (w *world) every(f func() time.Duration) {
	var again func()
	again = func() { w.after(f(), again) }
	w.after(0, again)
}

// run lets time pass.
func (w *world) run(d time.Duration) {
	end := w.now + d
	for w.interrupted = false; len(w.events) > 0 && w.events[0].at <= end; {
		e := w.events[0]
		heap.Pop(&w.events)
		w.now = e.at
		if e.run(); w.interrupted {
			return
		}
	}
	w.now = end
}

// await lets time pass until check returns nil, or else returns its last error.
func (w *world) await(limit time.Duration, check func() error) error {
	for end := w.now + limit; ; w.run(replica.TickInterval) {
		if err := check(); err == nil || w.now >= end {
			return err
		}
	}
}

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)+1))
}

func (w *world) oneIn(n int) bool { return w.random.IntN(n) == 0 }

func (w *world) tracef(format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%9.4f "+format+"\n", append([]any{w.now.Seconds()}, args...)...)
	}
}

// A link is the way from one node to another.
type link struct {
	cut   bool
	delay time.Duration
	// reportDelay holds back the answers to the fence, so that later messages pass them.
	reportDelay time.Duration
	// lossy drops some messages, as a connection that keeps breaking does.
	lossy bool
	// lastOrdered is when the last message that must stay in order arrives.
	lastOrdered time.Duration
	// newest is the latest of the sender's processes from which anything has arrived.
	newest int
}

func (w *world) link(from, to *node) *link {
	l := w.links[[2]*node{from, to}]
	if l == nil {
		l = &link{}
		w.links[[2]*node{from, to}] = l
	}
	return l
}

// reaches reports whether two nodes are running and can talk both ways.
func (w *world) reaches(a, b *node) bool {
	return a.running() && b.running() && !w.link(a, b).cut && !w.link(b, a).cut
}

// send carries a message as package peer does: perhaps not at all, and never after one from a later process.
func (w *world) send(from *node, e *replica.Envelope) {
	to := w.byAddress[e.To]
	w.must(to != nil, "%s sends to %q", from.address, e.To)
	w.noteSent(from, e)
	l := w.link(from, to)
	if l.cut || l.lossy && w.oneIn(4) {
		return
	}
	delay := l.delay + w.between(100*time.Microsecond, 2*time.Millisecond)
	if to.process == nil {
		if p := from.process; to.refuses && !w.link(to, from).cut {
			p.after(2*delay, func() {
				if to.process == nil {
					p.core.Gone(to.address)
				}
			})
		}
		return
	}
	if e.Report != nil {
		delay += l.reportDelay
	}
	if e.Ordered() {
		l.lastOrdered = max(l.lastOrdered, w.now+delay)
		delay = l.lastOrdered - w.now
	}
	encoded, start := e.Append(nil), from.starts
	if w.onSend != nil {
		w.onSend(from, to, len(encoded))
	}
	to.process.after(delay, func() {
		if start < l.newest || l.cut {
			return
		}
		l.newest = start
		var m replica.Message
		w.must(m.Decode(encoded) == nil, "a message cannot be read")
		w.digest.Write(encoded)
		if w.Trace != nil && m.Beat == nil {
			w.tracef("%s > %s %s", from.address, to.address, &m)
		}
		to.process.core.Receive(from.address, &m)
	})
}

// isolate cuts a node off from all others, in the given directions.
func (w *world) isolate(n *node, out, in bool) {
	w.tracef("%s is cut off: out %t, in %t", n.address, out, in)
	n.isolated = true
	for _, other := range w.nodes {
		w.link(n, other).cut = w.link(n, other).cut || out
		w.link(other, n).cut = w.link(other, n).cut || in
	}
}

// heal mends every link.
func (w *world) heal() {
	w.tracef("the links are mended")
	for _, l := range w.links {
		l.cut, l.lossy, l.delay, l.reportDelay = false, false, 0, 0
	}
	for _, n := range w.nodes {
		n.isolated = false
	}
}
