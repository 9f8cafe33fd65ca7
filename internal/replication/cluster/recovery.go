package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// An unsafe recovery lets shards go on although they may have lost acknowledged writes. What a client
// knew before it may be false after it, so each recovery changes the epoch:
//
//  1. A node stores the set of recoveries that it knows of, and its epoch is a function of that set.
//     A node takes any set that includes its own, which needs neither the directory nor a quorum.
//  2. A node stores a recovery before it relaxes its fence.
//  3. Nodes whose sets differ can do nothing together but compare them (peer.Network.SetEra).
//
// So whatever follows from a relaxed fence reaches only nodes that already have the new epoch. A
// caller that finds the epoch unchanged after it has got an answer has seen nothing of it.
//
// A disk from before a recovery may turn up later, with a history that was given up. It must lose to the one that was
// chosen, although it may be longer. So a recovery's id is also a number that is far above every earlier term and
// revision, and both the replicas' terms and the map's revision leap to it.
//
// That orders a recovery only after those that it knew of. Say that every disk is put back to before one recovery, the operator
// orders another, and a disk from between the two turns up. Each set then has a recovery that the other lacks, and nothing but
// a clock could say which came later. So such nodes are estranged: they keep their sets, and stay apart. The odd disk is then
// a silent node like any other, and cannot pass the fence. Only a further recovery, which knows of both, joins the two sets.

const (
	// recoveriesValue names the set in the log. Stored there, it is lost only with the logs.
	recoveriesValue = "recoveries"

	// DirectiveLifetime is how long a recovery relaxes the fence. It is short, and ends with the
	// process, so that it cannot excuse some later loss that the operator knows nothing of.
	DirectiveLifetime = 10 * time.Second
	// directiveRetry is the pause before a node that has missed a directive is tried again.
	directiveRetry = 200 * time.Millisecond
)

// mustProve is listed among the nodes that a recovery abandons, and is no node's address. Releases 0.2 and 0.3 did not write it, and
// pass it on unchanged. See [Node.MustProveRecovery].
const mustProve = "must prove"

// errNewEpoch ends a proposal that was made in ignorance of a recovery.
var errNewEpoch = errors.New("the cluster's epoch changed while the request waited")

var errEstranged = errors.New("this node and another have each been through an unsafe recovery that the other knows nothing of: " +
	"start whichever has the history that was given up with an empty directory")

// recoveries has the nodes that each recovery abandoned, by its id. Once shared, it is
// never changed.
type recoveries map[uint64][]string

// era names the set. It is zero for the empty one.
func (set recoveries) era() (era uint64) {
	for id := range set {
		era ^= id
	}
	return era
}

// latest returns the highest id, or zero.
func (set recoveries) latest() (latest uint64) {
	for id := range set {
		latest = max(latest, id)
	}
	return latest
}

func (set recoveries) includes(other recoveries) bool { return len(union(set, other)) == len(set) }

// nextID returns the id of a new recovery. It also rises with the clock, so that a recovery which joins estranged nodes
// is likely to keep the later of their histories.
func (set recoveries) nextID() uint64 {
	const lastMinute = 1 << 24 // so that terms stay below 2^53
	minute := min(max(time.Since(firstMinute)/time.Minute, 0), lastMinute)
	return max(set.latest()/idsPerMinute+1, uint64(minute))*idsPerMinute + rand.Uint64N(idsPerMinute/2)
}

// A recovery's id counts minutes from firstMinute, in steps of idsPerMinute.
const idsPerMinute = 1 << 28

var firstMinute = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// A directive is an operator's instruction to the fence. It holds for a short while.
type directive struct {
	// Recovery is zero if it only says that disks are destroyed, which needs no new epoch.
	Recovery           uint64
	Excused, Destroyed []string
	// Earlier are the recoveries that this one knows of, and so outranks.
	Earlier recoveries
	// Age is how long ago it was given, so that it ends at about the same time on a node that hears it late.
	Age   time.Duration
	until time.Time
}

// conditions returns what the fence is to be told now.
func (w *directive) conditions() replica.Conditions {
	if w == nil || time.Now().After(w.until) {
		return replica.Conditions{}
	}
	return replica.Conditions{UnsafeRecovery: w.Recovery != 0, Excused: w.Excused, Destroyed: w.Destroyed}
}

// Destroyed says that the disks of some nodes are gone for good, and that those nodes are not running. Replicas that
// were waiting to hear from them take each for an empty disk, and go on if that leaves few enough bad ones. So
// nothing is lost that the fault model covers, and the epoch stays. It needs no directory, and holds for ten seconds,
// in which the groups demote those nodes' replicas.
func (n *Node) Destroyed(ctx context.Context, addrs []string) error {
	silent, err := n.silentAmong(ctx, addrs)
	if err != nil {
		return err
	}
	if len(addrs) == 0 {
		return fmt.Errorf("%w: no node is named", ErrRefused)
	}
	for _, addr := range addrs {
		if !slices.Contains(silent, addr) {
			return fmt.Errorf("%w: %s is running", ErrRefused, addr)
		}
	}
	if n.Identity().Replicas < 3 {
		return fmt.Errorf("%w: with %d replicas, no disk can be lost safely", ErrRefused, n.Identity().Replicas)
	}
	return n.announce(ctx, directive{Destroyed: addrs})
}

// silentAmong returns those of the cluster's nodes at addrs that do not answer.
func (n *Node) silentAmong(ctx context.Context, addrs []string) ([]string, error) {
	if err := n.await(ctx); err != nil {
		return nil, err
	}
	for _, addr := range addrs {
		if n.layout.Load().Node(addr) == nil {
			return nil, fmt.Errorf("%w: there is no node %s", ErrRefused, addr)
		}
	}
	return missing(addrs, callAll[state](ctx, n.peers, addrs, methodState, struct{}{})), ctx.Err()
}

// Abandon is the unsafe recovery of a cluster that is waiting for data that is gone. It tells every node
// that can be reached to start its fenced replicas without hearing from those at addrs that do not
// answer, and even where a quorum of a group's disks are empty.
//
// It can lose acknowledged writes: those that only the abandoned nodes, or the emptied disks, had.
// A shard of which no copy is left begins again empty. So it changes the epoch, and an abandoned
// node may return only with an empty disk: its replicas may have applied what the others lost.
//
// It does not shrink a group. Where a quorum of a group's nodes are gone, first start empty nodes
// at their addresses. It needs no directory, and holds for ten seconds. To repeat it in that time
// only prolongs it.
func (n *Node) Abandon(ctx context.Context, addrs []string) error {
	silent, err := n.silentAmong(ctx, addrs)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(n.addresses(), func(addr string) bool { return slices.Contains(silent, addr) })
	if err := n.requireProof(ctx, others); err != nil {
		return err
	}
	theirs, _ := recoveriesAmong(callAll[greeting](ctx, n.peers, others, methodHello, hello{}), n.layout.Load().Epoch)
	w := directive{Earlier: union(theirs, n.recovered())}
	w.Recovery = w.Earlier.nextID()
	if n.Identity().Replicas > 1 { // otherwise no replica waits for another, or can differ from one
		w.Excused = silent
	}
	if last := n.directive.Load(); last.conditions().UnsafeRecovery && slices.Equal(last.Excused, w.Excused) &&
		last.Recovery == w.Earlier.latest() && n.recovered().includes(w.Earlier) {
		w.Recovery = last.Recovery
	}
	return n.announce(ctx, w)
}

// proofGate is for a recovery that stays closed until it has proved its result, and that may revoke the scopes.
// A node of release 0.4 would go on serving those.
var proofGate = Gate{Name: "an unsafe recovery", Protocol: 22}

// requireProof refuses a recovery unless the nodes at addrs run a release that proves it. The gate itself cannot open without the
// directory, so until it has, the nodes are asked.
func (n *Node) requireProof(ctx context.Context, addrs []string) error {
	if n.Require(proofGate) == nil {
		return nil
	}
	states := callAll[state](ctx, n.peers, addrs, methodState, struct{}{})
	old := slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return states[addr].Protocol >= proofGate.Protocol })
	if len(old) == 0 || ctx.Err() != nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w: the cluster is being upgraded, and a node of the former release could lose more than it must. "+
		"First start this release on %s, or stop and name any that is gone for good", ErrRefused, strings.Join(old, ", "))
}

// announce gives a directive to every node. It goes on trying those that were not reached, for as long as the directive
// lasts here: an empty one that has just been started answers its operator a moment before it can hear this.
func (n *Node) announce(ctx context.Context, w directive) error {
	given := time.Now()
	// This node goes first, since a new era would break the calls that it had begun.
	if _, err := n.answerDirective(ctx, w); err != nil {
		return err
	}
	untold := slices.DeleteFunc(n.addresses(), func(addr string) bool {
		return addr == n.config.Advertise || slices.Contains(w.Excused, addr) || slices.Contains(w.Destroyed, addr)
	})
	tried := make(chan struct{})
	go func() {
		ctx, cancel := context.WithDeadline(n.ctx, given.Add(DirectiveLifetime))
		defer cancel()
		triedOnce := sync.OnceFunc(func() { close(tried) })
		for again := true; again; again = len(untold) > 0 && pause.For(ctx, directiveRetry) {
			w.Age = time.Since(given)
			untold = missing(untold, callAll[struct{}](ctx, n.peers, untold, methodDirective, w))
			triedOnce()
		}
		if len(untold) > 0 {
			n.logger.Warn("these nodes were not given the operator's word", "nodes", untold)
		}
	}()
	<-tried
	return nil
}

func (n *Node) answerDirective(_ context.Context, w directive) (struct{}, error) {
	n.directing.Lock()
	defer n.directing.Unlock()
	if w.Recovery == 0 {
		n.logger.Warn("the operator says that disks are destroyed", "nodes", w.Destroyed)
	} else {
		set := union(w.Earlier, recoveries{w.Recovery: append(slices.Clip(w.Excused), mustProve)})
		if n.directive.Load().conditions().UnsafeRecovery { // two were ordered at once
			set = union(set, n.recovered())
		}
		if err := n.learn(set); err != nil {
			return struct{}{}, err
		}
		n.logger.Warn("the operator has begun an unsafe recovery: acknowledged writes may be lost", "abandoned", w.Excused)
	}
	w.until = time.Now().Add(DirectiveLifetime - w.Age)
	if last := n.directive.Load(); last == nil || !last.until.After(w.until) { // one that is repeated must not replace a newer
		n.directive.Store(&w)
	}
	return struct{}{}, nil
}

// learn takes another node's recoveries, unless the two are estranged. If it cannot store them, or a new one abandons it, the node stops.
func (n *Node) learn(theirs recoveries) error {
	if n.recovered().includes(theirs) {
		return nil
	}
	n.adopting.Lock()
	defer n.adopting.Unlock()
	ours := n.recovered()
	if ours.includes(theirs) {
		return nil
	} else if !theirs.includes(ours) {
		if !n.estranged.Swap(true) {
			n.logger.Error("another node is kept apart", "reason", errEstranged)
		}
		return errEstranged
	}
	for id, abandoned := range theirs {
		if _, known := ours[id]; !known && slices.Contains(abandoned, n.config.Advertise) {
			n.fail(fmt.Errorf("the cluster was told to abandon this node, and has gone on without what %s holds: "+
				"move that aside, and start the node with an empty directory", n.config.Dir))
		}
	}
	if n.ctx.Err() == nil {
		if err := n.storeRecoveries(theirs); err != nil {
			n.fail(err)
			return err
		}
		n.estranged.Store(false)
		n.logger.Warn("a recovery has begun a new epoch", "epoch", n.Identity().Epoch)
	}
	return n.Err()
}

// recoveriesAmong returns the recoveries of the nodes of an epoch, and whether any two of those are estranged.
func recoveriesAmong(greetings map[string]greeting, epoch uint64) (set recoveries, estranged bool) {
	largest := 0
	for _, g := range greetings {
		if g.Epoch == epoch {
			set, largest = union(set, g.Recoveries), max(largest, len(g.Recoveries))
		}
	}
	return set, len(set) > largest
}

// inheritRecoveries takes the seeds' recoveries for a node that has no logs, which none can abandon.
func (n *Node) inheritRecoveries(m *placement.Map, greetings map[string]greeting) error {
	if set, _ := recoveriesAmong(greetings, m.Epoch); len(set) > 0 {
		return n.storeRecoveries(set)
	}
	return nil
}

func union(a, b recoveries) recoveries {
	merged := recoveries{}
	maps.Copy(merged, a)
	maps.Copy(merged, b)
	return merged
}

func (n *Node) recovered() recoveries {
	if set := n.recoveries.Load(); set != nil {
		return *set
	}
	return nil
}

func (n *Node) storeRecoveries(set recoveries) error {
	encoded, err := json.Marshal(set)
	if err == nil {
		err = n.storage.setValue(recoveriesValue, encoded)
	}
	if err == nil {
		n.enterEra(set)
	}
	return err
}

func (n *Node) loadRecoveries() error {
	stored := n.storage.log.Value(recoveriesValue)
	if stored == nil {
		return nil
	}
	var set recoveries
	if err := json.Unmarshal(stored, &set); err != nil {
		return fmt.Errorf("stored recoveries: %w", err)
	}
	n.enterEra(set)
	return nil
}

func (n *Node) enterEra(set recoveries) {
	n.recoveries.Store(&set)
	n.peers.SetEra(set.era())
}

// Overridden reports whether Abandon has ever been used on the cluster.
func (n *Node) Overridden() bool { return n.peers.Era() != 0 }

// MustProveRecovery reports whether the last unsafe recovery keeps the cluster closed until its result is proved. One that an
// earlier release began has opened at once, and the cluster may have served for months since.
func (n *Node) MustProveRecovery() bool {
	set := n.recovered()
	return slices.Contains(set[set.latest()], mustProve)
}

// randomID returns a number that is not zero, and that JSON carries exactly.
func randomID() uint64 { return rand.Uint64N(value.MaxSafeInt) + 1 }
