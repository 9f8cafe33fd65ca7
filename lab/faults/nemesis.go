package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/lab/faults/rig"
	"github.com/shapeshift-sync/shapeshift/lab/history"
)

const (
	// A fault lasts between these: from too short to notice to long enough for an election.
	shortestFault, longestFault = 200 * time.Millisecond, 3 * time.Second
	// stallLimit is how long a shard may go without an ack, while it has a healthy quorum.
	stallLimit    = 30 * time.Second
	awaitInterval = 100 * time.Millisecond
)

// An Outcome is what one fault cost.
type Outcome struct {
	Kind string `json:"kind"`
	// Nodes is how many the fault struck, and any others that an earlier one had left unready throughout.
	Nodes int `json:"nodes"`
	// Rejoining says that another node had yet to get its votes back after an earlier fault, when this one chose its victim.
	Rejoining bool `json:"rejoining,omitempty"`
	// Stall is the longest that any shard went without an ack, from the fault until all had recovered.
	Stall time.Duration `json:"stallNanoseconds"`
	// Recovery is how long after the fault was repaired the last shard gave its first ack.
	Recovery time.Duration `json:"recoveryNanoseconds"`
}

// A nemesis breaks the cluster, one fault at a time, and changes the catalog meanwhile.
type nemesis struct {
	*run
	dice     dice
	members  []*local.Node
	spare    *local.Node // down, and not a member
	zones    map[*local.Node]string
	outcomes []Outcome

	conditions map[*local.Node]rig.Conditions
	// fragile is the node whose disk gives errors or bad bytes. It may exit, and is then started again,
	// as an init system would. Any other node that exits fails the run.
	fragile   *local.Node
	victims   []string // of the present fault, for the record
	rejoining []string // the members that were fenced or had no vote when it chose them
	err       error    // the first thing that went wrong during it
}

func (n *nemesis) work(ctx context.Context) error {
	deck, err := n.deal()
	if err != nil {
		return err
	}
	for i, f := range deck {
		// Each fault has its own dice, so that how one went does not change the next.
		n.dice = newDice(n.config.Seed, faultStream+1+uint64(i))
		due, delay := openingReleases+(len(script)-openingReleases)*(i+1)/len(deck), n.dice.between(0, time.Second)
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return n.inflict(ctx, f) })
		group.Go(func() error {
			if due > int(n.releases.made.Load()) {
				sleep(ctx, delay)
			}
			return n.releases.makeThrough(ctx, due, n.operator(), n.recorder)
		})
		if err := group.Wait(); err != nil {
			return fmt.Errorf("fault %d, %s of %s: %w", i+1, f.kind, strings.Join(n.victims, ", "), err)
		}
	}
	return n.await(ctx, "every replica to catch up", n.whole)
}

// deal returns the run's faults: the kinds in a shuffled order, as often as it takes.
func (n *nemesis) deal() (deck []fault, err error) {
	faults := faults
	if n.config.Moves {
		faults = slices.Concat(faults, stepFaults())
	}
	if n.config.Zones > 0 {
		faults = slices.Concat(faults, zoneFaults)
	}
	if n.config.Replicas > 3 {
		faults = slices.Concat(faults, minorityFaults)
	}
	kinds := faults
	if len(n.config.Kinds) > 0 {
		kinds, faults = nil, slices.Concat(faults, zoneFaults, minorityFaults, namedFaults)
	}
	for _, kind := range n.config.Kinds {
		i := slices.IndexFunc(faults, func(f fault) bool { return f.kind == kind })
		if i < 0 {
			return nil, fmt.Errorf("there is no fault %q; there are %s", kind, strings.Join(Kinds(), ", "))
		}
		kinds = append(kinds, faults[i])
	}
	for len(deck) < n.config.Faults {
		deck = append(deck, shuffled(n.dice, kinds)...)
	}
	return deck[:n.config.Faults], nil
}

// inflict does one fault, repairs what it broke, and waits until every shard acknowledges edits again.
func (n *nemesis) inflict(ctx context.Context, f fault) error {
	n.victims, n.rejoining = nil, nil
	if f.needsWhole {
		if err := n.await(ctx, "every replica to catch up beforehand", n.whole); err != nil {
			return err
		}
	}
	for _, o := range n.offices {
		o.stall()
	}
	start, unready := n.recorder.Now(), n.watchReadiness(ctx)
	f.inflict(n, ctx)
	out := append(unready(), n.victims...)
	n.repair()
	repaired := time.Now()
	n.recorder.Record(history.Event{Fault: &history.Fault{
		Kind: f.kind, Target: strings.Join(n.victims, ","), Start: start, End: n.recorder.At(repaired)}})
	n.must(n.await(ctx, "every shard to acknowledge an edit", func(context.Context) error { return n.ackedSince(repaired) }))
	slices.Sort(out)
	outcome := Outcome{Kind: f.kind, Nodes: len(slices.Compact(out)), Recovery: time.Since(repaired)}
	outcome.Rejoining = slices.ContainsFunc(n.rejoining, func(name string) bool { return !slices.Contains(n.victims, name) })
	for _, o := range n.offices {
		outcome.Stall = max(outcome.Stall, o.stall())
	}
	if outcome.Recovery > stallLimit {
		n.must(fmt.Errorf("a shard gave no verdict for %v after the fault was repaired", outcome.Recovery))
	}
	if f.needsWhole {
		n.must(n.await(ctx, "every replica to catch up", n.whole))
	}
	n.fragile = nil
	n.outcomes = append(n.outcomes, outcome)
	return n.err
}

// watchReadiness asks each member, in the background, until it says that it is ready. The function
// that it returns ends that, and names the members that only ever said no or could not be reached.
func (n *nemesis) watchReadiness(ctx context.Context) func() []string {
	ctx, stop := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	unready := make([]string, len(n.members))
	for i, node := range n.members {
		watchers.Go(func() {
			for ; n.nodeAt(node.URL).Ready(ctx) != nil; sleep(ctx, awaitInterval) {
				if ctx.Err() != nil {
					return
				}
				unready[i] = node.Name
			}
			unready[i] = ""
		})
	}
	return func() []string {
		stop()
		watchers.Wait()
		return slices.DeleteFunc(unready, func(name string) bool { return name == "" })
	}
}

// must notes an error. A fault goes on to its end after one, so that it reads as a plain story.
func (n *nemesis) must(err error) {
	if n.err == nil {
		n.err = err
	}
}

// repair undoes all that was done to processes, links and clocks.
func (n *nemesis) repair() {
	for node := range n.conditions {
		n.impose(node, rig.Conditions{})
	}
	clear(n.conditions)
	for _, node := range n.members {
		if node.Failed() && node != n.fragile { // starting it again would hide that
			n.must(exited(node))
		}
		n.must(containedBug(node))
		if slices.Contains(n.victims, node.Name) {
			n.must(errors.Join(node.Resume(), node.Start()))
		}
	}
}

func (n *nemesis) impose(node *local.Node, c rig.Conditions) {
	n.conditions[node] = c
	n.must(n.withDistances(node, c).Impose(node.Dir))
}

// strike notes that nodes are the fault's victims, and does something to each, all at once.
func (n *nemesis) strike(nodes []*local.Node, act func(*local.Node) error) {
	var group errgroup.Group
	for _, node := range nodes {
		if !slices.Contains(n.victims, node.Name) {
			n.victims = append(n.victims, node.Name)
		}
		group.Go(func() error { return act(node) })
	}
	n.must(group.Wait())
}

func (n *nemesis) hold(ctx context.Context) { sleep(ctx, n.dice.between(shortestFault, longestFault)) }

// await waits until check passes, and fails if that takes too long or a member exits.
func (n *nemesis) await(ctx context.Context, what string, check func(context.Context) error) error {
	return n.poll(ctx, what, func(ctx context.Context) (done bool, err error) {
		if err := n.checkAlive(); err != nil {
			return true, err
		}
		err = check(ctx)
		return err == nil, err
	})
}

func (n *nemesis) poll(ctx context.Context, what string, check func(context.Context) (done bool, err error)) error {
	for deadline := time.Now().Add(recoveryLimit); n.err == nil; sleep(ctx, awaitInterval) {
		done, err := check(ctx)
		if done {
			return err
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("waited %v for %s: %w", recoveryLimit, what, err)
		}
	}
	return n.err
}

func (n *nemesis) checkAlive() error {
	for _, node := range n.members {
		if node == n.fragile {
			n.must(node.Start())
		} else if node.Pid() == 0 {
			return exited(node)
		}
	}
	return nil
}

// containedBug finds a bug that a node has lived through, and that would otherwise go unnoticed.
func containedBug(node *local.Node) error {
	log, _ := os.ReadFile(node.LogFile()) // a node that has never run has none
	if bytes.Contains(log, []byte("a panic was contained")) || bytes.Contains(log, []byte(space.ErrFault.Error())) {
		return fmt.Errorf("%s has met an internal error; see %s", node.Name, node.LogFile())
	}
	return nil
}

func exited(node *local.Node) error {
	return fmt.Errorf("%s exited by itself; see %s", node.Name, node.LogFile())
}

func (n *nemesis) ackedSince(t time.Time) error {
	for _, o := range n.offices {
		if !o.ackedSince(t) {
			return o.stalled()
		}
	}
	return nil
}

// status asks a member for the state of the cluster.
func (n *nemesis) status(ctx context.Context) (status cluster.Status, err error) {
	first := int(time.Now().UnixMicro()) // not from the dice, which must not depend on how often this is called
	for i := range n.members {
		if status, err = n.nodeAt(n.members[(first+i)%len(n.members)].URL).Cluster(ctx); err == nil {
			break
		}
	}
	return status, err
}

// keepStatus writes down the state of the cluster, which is the first thing to look at after a failure.
func (n *nemesis) keepStatus(ctx context.Context) error {
	n.keepStacks(ctx)
	status, err := n.status(ctx)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(n.config.Dir, "status.txt"), fmt.Appendf(nil, "%+v\n", status), 0o644)
}

// keepStacks saves what the devices and each node that answers are doing, which is the only record of why a wait has run out.
func (n *nemesis) keepStacks(ctx context.Context) {
	var all bytes.Buffer
	for _, d := range n.devices {
		if d.client != nil {
			fmt.Fprintf(&all, "%s has %d edits pending: %+v\n", d.name, len(d.client.Pending()), d.client.Status())
		}
	}
	_ = pprof.Lookup("goroutine").WriteTo(&all, 1)
	for _, node := range n.members {
		response, err := n.nodeAt(node.URL).Do(ctx, http.MethodGet, "/debug/pprof/goroutine?debug=2", nil)
		if fmt.Fprintf(&all, "\n%s: %v\n", node.Name, err); err == nil {
			_, _ = all.ReadFrom(response.Body)
			response.Body.Close()
		}
	}
	_ = os.WriteFile(filepath.Join(n.config.Dir, "stacks.txt"), all.Bytes(), 0o644)
}

// whole returns nil if every member is ready, and every replica has caught up.
func (n *nemesis) whole(ctx context.Context) error {
	for _, node := range n.members {
		if err := n.nodeAt(node.URL).Ready(ctx); err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
	}
	status, err := n.status(ctx)
	if err != nil {
		return err
	}
	for _, shard := range append(status.Placement, status.Directory) {
		behind := func(r cluster.ReplicaStatus) bool { return !r.Current || !r.Voter || n.member(r.Address) == nil }
		if shard.Leader == "" || len(shard.Replicas) < status.Replicas || slices.ContainsFunc(shard.Replicas, behind) {
			return fmt.Errorf("a shard is %+v", shard)
		}
	}
	return nil
}

// atRest returns nil if no member is deciding a push.
func (n *nemesis) atRest(ctx context.Context) error {
	for _, node := range n.members {
		if metrics, err := n.nodeAt(node.URL).Metrics(ctx); err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		} else if !strings.Contains(metrics, "\nshapeshift_pushes_undecided 0\n") {
			return fmt.Errorf("%s is still deciding pushes", node.Name)
		}
	}
	return nil
}

func (n *nemesis) member(address string) *local.Node {
	for _, node := range n.members {
		if node.Peer == address {
			return node
		}
	}
	return nil
}

// noteRejoining finds the members that a shard cannot count on yet. Readiness does not show those: a node whose
// replicas wait for another node calls itself ready after a while, since it can serve the other shards.
func (n *nemesis) noteRejoining(status cluster.Status) {
	n.rejoining = nil
	for _, shard := range status.Placement {
		for _, r := range shard.Replicas {
			if node := n.member(r.Address); node != nil && (!r.Voter || r.Fenced) {
				n.rejoining = append(n.rejoining, node.Name)
			}
		}
	}
}

// replicas returns the members that hold a shard drawn at random, its leader first.
func (n *nemesis) replicas(ctx context.Context) (nodes []*local.Node) {
	shard, order := n.dice.IntN(shardCount), shuffled(n.dice, n.members)
	n.must(n.await(ctx, "a shard to have a leader", func(ctx context.Context) error {
		status, err := n.status(ctx)
		if err != nil {
			return err
		}
		n.noteRejoining(status)
		placed := status.Placement[shard]
		nodes = []*local.Node{n.member(placed.Leader)}
		for _, node := range order {
			isHere := func(r cluster.ReplicaStatus) bool { return r.Address == node.Peer }
			if node != nodes[0] && slices.ContainsFunc(placed.Replicas, isHere) {
				nodes = append(nodes, node)
			}
		}
		if nodes[0] == nil || len(nodes) < status.Replicas {
			return fmt.Errorf("it is %+v", placed)
		}
		return nil
	}))
	if n.err != nil {
		return order
	}
	return nodes
}
