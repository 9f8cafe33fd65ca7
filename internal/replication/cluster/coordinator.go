package cluster

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/directory"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

const (
	// planInterval is how often the directory's leader plans. It counts silence in these steps
	// rather than by a clock, so that its own pause does not make every node look dead.
	planInterval = 200 * time.Millisecond
	// silentAfter is how long a node may miss heartbeats before it is no longer counted live.
	silentAfter = 3 * time.Second
	// reviewInterval is how often placement is shown how the nodes are faring. It then moves a shard from each slow one.
	reviewInterval = 5 * time.Second
)

// A coordinator gathers heartbeats while its node leads the directory. It stores nothing, and a
// new leader starts afresh, which gives every node its full grace again.
type coordinator struct {
	// applied is the map in this node's replica of the directory, if it has one.
	applied atomic.Pointer[placement.Map]

	mu    sync.Mutex
	term  uint64
	nodes map[string]*contact
	steps int

	balancer placement.Balancer
	isBusy   bool // by its last word
	// reviewed are the nodes' strains at each recent review, oldest first.
	reviewed []map[string]placement.Strain

	// The digest, with the version in which each leader last changed.
	version uint64
	leaders []leadership
	changed []uint64
	silent  []string
}

type contact struct {
	state   *state // nil if not heard in this term
	silence time.Duration
	dead    bool
}

// directoryTerm returns the term in which this node leads the directory, or zero.
func (n *Node) directoryTerm() uint64 {
	if v := n.groups[placement.Directory].view.Load(); v.leads() {
		return v.Term
	}
	return 0
}

// enter locks the coordinator for a term.
func (c *coordinator) enter(term uint64) {
	c.mu.Lock()
	if c.term != term || c.nodes == nil {
		c.term, c.nodes, c.reviewed = term, map[string]*contact{}, nil
		c.balancer, c.isBusy = placement.Balancer{}, false
		c.version, c.leaders, c.changed, c.silent = 0, nil, nil, nil
	}
}

func (n *Node) answerHeartbeat(_ context.Context, s state) (reply heartbeatReply, err error) {
	term := n.directoryTerm()
	if term == 0 {
		return reply, replica.ErrNotHere
	}
	c := &n.coordinator
	c.enter(term)
	defer c.mu.Unlock()
	c.nodes[s.Address] = &contact{state: &s}
	if m := n.layout.Load(); m.Revision > s.MapRevision {
		reply.Map = m.Since(s.MapRevision)
	}
	if c.version != 0 && s.Digest != (digestVersion{term, c.version}) {
		reply.Digest = c.digestSince(s.Digest)
	}
	return reply, nil
}

// digestSince returns what a node that has one version of the digest lacks of the present one.
func (c *coordinator) digestSince(had digestVersion) *digest {
	d := &digest{Version: digestVersion{c.term, c.version}, Silent: c.silent, Leaders: map[int]leadership{}}
	for group, leader := range c.leaders {
		if had.Term != c.term || c.changed[group] > had.Number {
			d.Leaders[group] = leader
		}
	}
	return d
}

// publish makes a new version of the digest, if anything in it has changed.
func (c *coordinator) publish(leaders []leadership, silent []string) {
	if slices.Equal(leaders, c.leaders) && slices.Equal(silent, c.silent) {
		return
	}
	c.version++
	c.changed = append(c.changed, make([]uint64, len(leaders)-len(c.changed))...)
	for group, leader := range leaders {
		if group >= len(c.leaders) || leader != c.leaders[group] {
			c.changed[group] = c.version
		}
	}
	c.leaders, c.silent = leaders, silent
}

// coordinate plans the next map whenever this node leads the directory.
func (n *Node) coordinate() {
	// Planning is costly in a large cluster, so it is not repeated on what needed no change.
	var steadyMap *placement.Map
	var steadyView placement.View
	for pause.For(n.ctx, planInterval) {
		n.adopt(n.coordinator.applied.Load())
		term := n.directoryTerm()
		if term == 0 {
			continue
		}
		m := n.layout.Load()
		view := n.coordinator.survey(m, term, &n.config)
		if least := n.recovered().latest(); m.Revision < least {
			n.leapRevision(m, least)
			continue
		}
		if m == steadyMap && reflect.DeepEqual(view, steadyView) {
			continue
		}
		next := placement.Step(m, view)
		if next == nil {
			steadyMap, steadyView = m, view
			continue
		}
		if next.Protocol != m.Protocol {
			next.Upgraded = uint64(time.Now().UnixMilli())
		}
		ctx, cancel := context.WithTimeout(n.ctx, controlTimeout)
		change := next.Since(0)
		if applied := n.coordinator.applied.Load(); applied != nil && applied.Sum == m.Sum {
			change = next.Since(applied.Revision)
		}
		if n.commandDirectory(ctx, directory.Command{Map: change}) == nil {
			n.adopt(next)
			n.logNewLeaders(m, next, view)
		}
		cancel()
	}
}

// logNewLeaders says why a map prefers other leaders than the one before it.
func (n *Node) logNewLeaders(before, after *placement.Map, view placement.View) {
	for i, was := range before.Groups {
		to := after.Groups[i].Leader
		if to == was.Leader {
			continue
		}
		cause := []any{"cause", "members"}
		if at := slices.IndexFunc(view.Handovers, func(h placement.Handover) bool { return h.Group == i }); at >= 0 {
			h := view.Handovers[at]
			cause = []any{"cause", "load", "load", fmt.Sprintf("%.2f", h.Load), "wait", h.Wait.Round(time.Millisecond), "taker_load", fmt.Sprintf("%.2f", h.TakerLoad)}
		} else if from := after.Node(was.Leader); from != nil && from.Slow && view.Strains != nil {
			cause[1] = "slow"
		} else if view.Strains != nil {
			cause[1] = "review"
		}
		n.logger.With("group", placement.GroupName(uint64(i))).With(cause...).Info("planned another leader", "from", was.Leader, "to", to)
	}
}

// leapRevision puts the map ahead of any from the history that an unsafe recovery gave up.
func (n *Node) leapRevision(m *placement.Map, revision uint64) {
	ctx, cancel := context.WithTimeout(n.ctx, controlTimeout)
	defer cancel()
	next := m.Next()
	next.Revision = revision
	next.Seal(m)
	if n.commandDirectory(ctx, directory.Command{Map: next.Since(0), Follows: m.Revision}) == nil {
		n.adopt(next)
	}
}

// survey lets one step of time pass, and sums up the heartbeats for the planner and for the nodes.
func (c *coordinator) survey(m *placement.Map, term uint64, config *Config) placement.View {
	c.enter(term)
	defer c.mu.Unlock()
	for _, node := range m.Nodes {
		if c.nodes[node.Address] == nil {
			c.nodes[node.Address] = &contact{}
		}
	}
	view := placement.View{Nodes: map[string]placement.NodeView{}, Groups: map[int]placement.GroupView{}}
	leaders := make([]leadership, len(m.Groups))
	var silent []string
	deadAfter := max(cmp.Or(config.DeadAfter, c.patience()), silentAfter)
	for _, addr := range slices.Sorted(maps.Keys(c.nodes)) {
		contact := c.nodes[addr]
		contact.silence += planInterval
		contact.dead = contact.dead || contact.silence > deadAfter
		seen := contact.view()
		view.Nodes[addr] = seen
		switch {
		case seen.Health == placement.Live:
			contact.state.addTo(view, leaders)
		case m.Node(addr) == nil:
			delete(c.nodes, addr)
		case seen.Health != placement.Unknown:
			silent = append(silent, addr)
		}
	}
	c.publish(leaders, silent)
	if c.steps++; c.steps%int(reviewInterval/planInterval) == 0 {
		view.Strains = c.strains(view)
	}
	if c.steps%int(placement.BalanceInterval/planInterval) == 0 {
		view.Handovers, c.isBusy = c.balancer.Plan(m, c.usages(view), view)
	}
	view.IsBusy = c.isBusy
	return view
}

func (c *coordinator) usages(view placement.View) map[string]placement.Usage {
	usages := map[string]placement.Usage{}
	for addr, seen := range view.Nodes {
		if seen.Health == placement.Live && c.nodes[addr].state.Usage != nil {
			usages[addr] = *c.nodes[addr].state.Usage
		}
	}
	return usages
}

func (c *coordinator) strains(view placement.View) map[string]placement.Strain {
	strains := map[string]placement.Strain{}
	for addr, seen := range view.Nodes {
		if seen.Health == placement.Live {
			var earlier []placement.Strain
			for _, review := range c.reviewed {
				earlier = append(earlier, review[addr])
			}
			strains[addr] = c.nodes[addr].state.Strain.Recall(earlier)
		}
	}
	const kept = int(placement.RelapseTime / reviewInterval)
	c.reviewed = append(c.reviewed[max(len(c.reviewed)+1-kept, 0):], strains)
	return strains
}

// patience returns how long a node may be silent by default. Its shards still have two copies, and to make a third
// while the other nodes are short of CPU would cost the verdicts that people are waiting for.
func (c *coordinator) patience() time.Duration {
	var sum, nodes float64
	for _, contact := range c.nodes {
		if contact.state != nil && contact.silence <= silentAfter {
			sum, nodes = sum+contact.state.Pressure, nodes+1
		}
	}
	return defaultDeadAfter + time.Duration(sum/max(nodes, 1)*float64(pressedDeadAfter-defaultDeadAfter))
}

func (c *contact) view() placement.NodeView {
	switch s := c.state; {
	case c.dead:
		return placement.NodeView{Health: placement.Dead}
	case c.silence > silentAfter:
		return placement.NodeView{Health: placement.Silent}
	case s == nil:
		return placement.NodeView{Health: placement.Unknown}
	default:
		return placement.NodeView{
			URL: s.URL, Zone: s.Zone, Process: s.Process, Protocol: s.Protocol, Health: placement.Live,
			Closed: s.Draining || s.LowDisk || s.Starved,
		}
	}
}

func (s *state) addTo(view placement.View, leaders []leadership) {
	for _, r := range s.Replicas {
		if r.Group >= uint64(len(leaders)) {
			continue
		}
		g := view.Groups[int(r.Group)]
		g.Removed = append(g.Removed, r.Removed...)
		if r.Current {
			g.Current = append(g.Current, r.ID)
		}
		if r.Damaged {
			g.Damaged = append(g.Damaged, r.ID)
		}
		if r.Leads && r.Term > leaders[r.Group].Term {
			g.Leader, leaders[r.Group] = r.ID, leadership{r.ID, r.Term}
		}
		view.Groups[int(r.Group)] = g
	}
}
