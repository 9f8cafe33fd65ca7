package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

const (
	// formInterval is the pause between two rounds of a node that has no cluster yet.
	formInterval = 100 * time.Millisecond
	// probeTimeout is how long a starting node waits to hear that its disk is another cluster's.
	probeTimeout = 500 * time.Millisecond
	// listeningRounds is for how many rounds a seed listens for callers before it says that it is empty. If the seeds have
	// all lost their disks, the rest of their cluster is still calling them, and a second one must not be founded beside it.
	listeningRounds = replica.ListeningTicks
)

// founding is what a node tells others, and its operator, while it has no map.
type founding struct {
	mu      sync.Mutex
	label   label
	waiting string
	// pledge is the process of the first founder to which this node last said that it is empty.
	pledge uint64
	// unclaimed says that the node has listened for long enough, and that no caller may belong to a cluster.
	unclaimed bool
}

func (f *founding) get() label {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.label
}

// A hello asks a node what cluster it belongs to, and for its map if that is newer. The two
// also exchange their recoveries.
type hello struct {
	Epoch, Revision uint64
	WantsMap        bool
	Recoveries      recoveries
	// Founder is the asker's process, if it will found a cluster when all say they are empty.
	Founder uint64
}

type greeting struct {
	Epoch uint64
	// Map has what is newer than the revision in the hello.
	Map        *placement.Change
	Recoveries recoveries
	// Empty says that the node has never been part of a cluster, as far as its disk knows.
	Empty bool
	// Listening says that it is too soon to say so, or that the node has been called by a member of some cluster.
	Listening  bool
	NeverFound bool
	Permitted  bool   // to found
	Inherits   uint64 `json:",omitempty"` // see inherit.go
	Name       string
	Seeds      []string
	Node       placement.NodeView
}

func (n *Node) answerHello(_ context.Context, h hello) (greeting, error) {
	if m := n.layout.Load(); m != nil && m.Epoch == h.Epoch {
		_ = n.learn(h.Recoveries) // the asker makes the same comparison
	}
	f := &n.founding
	f.mu.Lock()
	defer f.mu.Unlock()
	g := greeting{Epoch: f.label.Epoch, Recoveries: n.recovered(), Name: n.config.Name}
	if m := n.layout.Load(); m != nil {
		if h.WantsMap && (h.Epoch == 0 || h.Epoch == m.Epoch) && h.Revision < m.Revision {
			if g.Map = m.Since(h.Revision); h.Epoch == 0 {
				g.Seeds = n.config.Seeds
			}
		}
	} else if !f.unclaimed {
		g.Listening = true
	} else if !f.label.used {
		g.Empty, g.NeverFound, g.Seeds, g.Node = true, n.config.NeverFound, n.config.Seeds, n.founderView()
		if g.Permitted, g.Inherits = n.config.hasPermit() || f.label.Inherits != 0, f.label.Inherits; h.Founder != 0 {
			f.pledge = h.Founder
		}
	}
	return g, nil
}

func (n *Node) founderView() placement.NodeView {
	return placement.NodeView{
		URL: n.config.URL, Zone: n.config.Zone, Process: n.process, Protocol: n.config.Protocols.Newest, Health: placement.Live,
	}
}

// refuseForeign fails if most of the seeds belong to one cluster and this node to another.
func refuseForeign(ctx context.Context, c Config, via *peer.Network, epoch uint64) error {
	if epoch == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	counts := map[uint64]int{}
	others := slices.DeleteFunc(slices.Clone(c.Seeds), func(s string) bool { return s == c.Advertise })
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, addr := range others {
		calls.Go(func() {
			g, err := callJSON[greeting](ctx, via, addr, methodHello, hello{})
			if refusal := new(peer.OtherClusterError); errors.As(err, refusal) {
				g.Epoch = refusal.Cluster
			}
			mu.Lock()
			defer mu.Unlock()
			counts[g.Epoch]++
		})
	}
	calls.Wait()
	for theirs, count := range counts {
		if theirs != 0 && theirs != epoch && count > len(c.Seeds)/2 {
			return fmt.Errorf("%s holds data of cluster %d, but the seeds are cluster %d. Either this is the wrong directory, "+
				"or the seeds have lost their disks and begun again, and must be emptied while this one is kept", c.Dir, epoch, theirs)
		}
	}
	return nil
}

// form returns once the node has a map: from its disk, from another node, or by founding.
func (n *Node) form() error {
	if err := n.loadRecoveries(); err != nil {
		return err
	}
	m, err := storedMap(n.storage.log)
	if err != nil {
		return err
	}
	if m != nil && !n.outgrows(m) {
		if err := n.refuseOthersLog(m); err != nil {
			return err
		}
		n.founding.mu.Lock()
		defer n.founding.mu.Unlock()
		return n.belong(m)
	}
	if l := n.founding.get(); m == nil && len(n.config.Seeds) == 1 && n.config.founder() && l.used && l.Replicas <= 1 {
		return fmt.Errorf("%s has lost its log, and there is no other copy: restore a backup", n.config.Dir)
	}
	alone := n.config.Advertise == peer.LocalAddress // so nobody can call
	if alone && n.config.NeverFound && !n.config.hasPermit() && n.founding.get().Inherits == 0 {
		return fmt.Errorf("%s is empty: check the mount or, for a first start, run `shapeshift cluster found --data %[1]s`", n.config.Dir)
	}
	n.founding.mu.Lock()
	n.founding.unclaimed = alone
	n.founding.mu.Unlock()
	for round := 0; ; round++ {
		if err := n.tryToForm(m, alone || round >= listeningRounds); err != nil || n.layout.Load() != nil {
			return err
		}
		if !pause.For(n.ctx, formInterval) {
			return ErrClosed
		}
	}
}

// refuseOthersLog fails if the stored map gives the stored replicas to another node. The label, which would have said so, may be damaged.
func (n *Node) refuseOthersLog(m *placement.Map) error {
	stored := n.storage.log.Stored()
	for group, g := range m.Groups {
		if member, ok := g.Member(stored[uint64(group)].Head.ID); ok && member.Address != n.config.Advertise {
			return fmt.Errorf("the log in %s belongs to the node %s, not to %s", n.config.Dir, member.Address, n.config.Advertise)
		}
	}
	return nil
}

// outgrows reports whether m is a single node's, and that node has now been given seeds.
func (n *Node) outgrows(m *placement.Map) bool {
	return m.Node(peer.LocalAddress) != nil && n.config.Advertise != peer.LocalAddress
}

// askCallers asks the nodes other than seeds that have called this one. It also returns those that may have a cluster.
func (n *Node) askCallers(h hello) (greetings map[string]greeting, members []string) {
	callers := slices.DeleteFunc(n.peers.Callers(), func(addr string) bool { return slices.Contains(n.config.Seeds, addr) })
	greetings = callAll[greeting](n.ctx, n.peers, callers, methodHello, h)
	return greetings, slices.DeleteFunc(callers, func(addr string) bool {
		g, answered := greetings[addr]
		return answered && g.Epoch == 0
	})
}

// tryToForm asks the seeds once, and any other node that has called. single is the map that the node has outgrown, or nil if it has none.
func (n *Node) tryToForm(single *placement.Map, listened bool) error {
	f := &n.founding
	h := hello{Epoch: f.get().Epoch, WantsMap: true}
	f.mu.Lock()
	if n.config.Seeds[0] == n.config.Advertise || single != nil {
		h.Founder, f.pledge = n.process, n.process
	}
	pledge := f.pledge
	f.mu.Unlock()
	greetings := callAll[greeting](n.ctx, n.peers, n.config.Seeds, methodHello, h)
	var stranger string
	isNew := h.Epoch == 0 // otherwise its disk says which cluster is its own
	if isNew {
		stranger = cmp.Or(n.config.dropStrangers(greetings), dropOtherHeirs(greetings, f.get().Inherits))
	}
	var members []string
	if !slices.ContainsFunc(slices.Collect(maps.Values(greetings)), func(g greeting) bool { return g.Map != nil }) {
		var others map[string]greeting
		others, members = n.askCallers(hello{Epoch: h.Epoch, WantsMap: true})
		maps.DeleteFunc(others, func(_ string, g greeting) bool { return g.Map == nil })
		if maps.Copy(greetings, others); isNew {
			stranger = cmp.Or(stranger, n.config.dropStrangers(greetings), dropOtherHeirs(greetings, f.get().Inherits))
		}
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unclaimed = listened && len(members) == 0; f.unclaimed && single != nil {
		greetings[n.config.Advertise] = greeting{Empty: true, Seeds: n.config.Seeds, Node: n.founderView()}
	}
	m, founded, waiting := n.chooseMap(greetings, h.Founder != 0, single)
	if m == nil && stranger != "" {
		f.waiting = "its own cluster, since " + stranger
		return nil
	}
	if f.waiting = waiting; len(members) > 0 && (m == nil || founded) {
		f.waiting = "the map of the cluster that has called this node. To begin a new one instead, stop these and restart this: " +
			strings.Join(members, ", ")
		return nil
	}
	// A map fetched before a new pledge may be from a founder that has since lost its disk and
	// is about to found again. Taking it would make two clusters.
	if m == nil || f.pledge != pledge {
		return nil
	}
	if f.label.used {
		if err := n.discardStrays(m); err != nil {
			return err
		}
	}
	if err := n.inheritRecoveries(m, greetings); err != nil {
		return err
	}
	records := replica.Found(m, n.config.Advertise, n.process)
	switch {
	case single != nil && m.Epoch != single.Epoch:
		return fmt.Errorf("%s holds data of cluster %d, but the seeds are cluster %d", n.config.Dir, single.Epoch, m.Epoch)
	case single != nil && founded && single.Splitting():
		return errors.New("a shard is being split: start without --seeds until that has finished")
	case single != nil && founded:
		n.logger.Info("widening a single node into a cluster", "replicas", m.Replicas)
		records = replica.Widen(m, n.storage.log.Stored())
	case single != nil:
		n.logger.Error("this disk is from before the node became a cluster, so it will be refilled from the others")
		records = replica.Forget(n.storage.log.Stored())
	case founded && m.Inherited == 0:
		n.logger.Warn("founded a new, empty cluster. If this is not a first start, the data is missing: "+
			"stop the nodes, and check the mount or restore a backup", "data", n.config.Dir)
	}
	if err := n.storeMap(m, records...); err != nil {
		return err
	}
	return n.belong(m)
}

// chooseMap returns the newest map that the seeds have, or a new one if they all are empty and
// this node is the one to found, or a single node that they are to join. Otherwise it says what the node is waiting for.
func (n *Node) chooseMap(greetings map[string]greeting, founds bool, single *placement.Map) (newest *placement.Map, founded bool, waiting string) {
	founders := map[string]placement.NodeView{}
	for addr, g := range greetings {
		switch {
		case g.Empty && slices.Equal(g.Seeds, n.config.Seeds):
			founders[addr] = g.Node
		case g.Map != nil && newest != nil && g.Map.Epoch != newest.Epoch:
			return nil, false, "the seeds to agree: they belong to different clusters"
		case g.Map != nil && (newest == nil || g.Map.Revision > newest.Revision):
			if m, err := g.Map.Apply(nil); err == nil {
				newest = m
			}
		}
	}
	if newest != nil {
		if _, estranged := recoveriesAmong(greetings, newest.Epoch); estranged {
			return nil, false, "the seeds to agree: they have been through different unsafe recoveries"
		}
		return newest, false, ""
	}
	if silent := missing(n.config.Seeds, greetings); len(silent) > 0 {
		return nil, false, "the seeds to answer: " + strings.Join(silent, ", ")
	}
	for _, g := range greetings {
		if g.Listening {
			return nil, false, "the seeds to be sure that they belong to no cluster yet"
		}
	}
	if unfit := missing(n.config.Seeds, founders); len(unfit) > 0 {
		return nil, false, "a seed that has the cluster's map, since these are not new or list other seeds: " +
			strings.Join(unfit, ", ")
	}
	if single == nil && !mayFound(n.config.Seeds, greetings) {
		return nil, false, "a node that has the cluster's map, since empty seeds may not found one. " +
			"For a first start, run `shapeshift cluster found --data DIR` on one of them"
	}
	if !founds {
		return nil, false, n.config.Seeds[0] + " to found the cluster"
	}
	if n.config.Replicas > len(founders) {
		return nil, false, fmt.Sprintf("other settings, since %d replicas cannot be placed on %d founding nodes", n.config.Replicas, len(founders))
	}
	if single != nil {
		return placement.Widen(single, n.config.Advertise, n.config.Replicas, founders), true, ""
	}
	m := placement.Found(randomID(), n.config.Shards, n.config.Replicas, founders)
	if n.config.Format >= DatedFormat {
		m.Founded, m.Inherited = uint64(max(time.Now().UnixMilli(), 1)), n.founding.label.Inherits
	}
	return m, true, ""
}

// discardStrays deletes the state of shards that moved away while the node was down. The log that
// would have said which they are has been lost.
func (n *Node) discardStrays(m *placement.Map) error {
	for shard, g := range m.Groups[placement.Directory+1:] {
		if _, held := g.At(n.config.Advertise); !held {
			if err := n.machines.Discard(uint32(shard)); err != nil {
				return err
			}
		}
	}
	return nil
}

// belong makes the node a member of the cluster of m, which is stored. The caller holds founding.mu.
func (n *Node) belong(m *placement.Map) error {
	if err := n.speaks(m); err != nil {
		return err
	}
	l := label{Format: n.config.Format, Epoch: m.Epoch, Address: n.config.Advertise, Replicas: m.Replicas, used: true}
	if had := n.founding.label; had.Epoch != 0 && had.Epoch != m.Epoch {
		return fmt.Errorf("%s is labelled for cluster %d, but its log is of cluster %d", n.config.Dir, had.Epoch, m.Epoch)
	} else if had != l {
		if err := writeLabel(n.config, l); err != nil {
			return err
		}
	}
	if n.config.hasPermit() {
		if err := n.config.FS.Remove(n.config.path(permitFile)); err != nil {
			return err
		}
	}
	n.founding.label = l
	n.peers.SetCluster(m.Epoch)
	n.layout.Store(m)
	return nil
}
