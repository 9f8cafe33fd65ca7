package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

// NodeInfo describes one node.
type NodeInfo struct {
	// Address is the node's peer address, by which it is known.
	Address string `json:"address"`
	URL     string `json:"url"`
	Zone    string `json:"zone"`
	Live    bool   `json:"live"`
	// Leaving is set from RemoveNodes until the node's replicas have moved.
	Leaving bool `json:"leaving,omitempty"`
	// Slow is set while it is far slower than the others, which then lead its shards.
	Slow bool `json:"slow,omitempty"`
}

// Status is a picture of the whole cluster.
type Status struct {
	Identity
	// Protocol is the version in which the nodes talk. It rises once all have been upgraded.
	Protocol  uint64       `json:"protocol"`
	Nodes     []NodeStatus `json:"nodes"`
	Directory ShardStatus  `json:"directory"`
	// Placement has an entry for each shard.
	Placement []ShardStatus `json:"placement"`
	// Settled says that every replica is current and has its vote, none is moving or about to, no shard is being split,
	// and each group has the leader that it should.
	Settled bool `json:"settled"`
	// Steered says that the node which answered sends devices to the leaders of their shards.
	Steered bool `json:"steered"`
}

// NodeStatus is one node's part of a Status. Its counts are of shards, without the directory.
type NodeStatus struct {
	NodeInfo
	Replicas int    `json:"replicas"`
	Leaders  int    `json:"leaders"`
	Problem  string `json:"problem,omitempty"`
}

// ShardStatus is one group's part of a Status.
type ShardStatus struct {
	Shard uint32 `json:"shard"`
	// Leader is empty if no replica claims to lead.
	Leader string `json:"leader"`
	// Deputy is where a shard will be led while its usual leader is away.
	Deputy   string          `json:"deputy,omitempty"`
	Replicas []ReplicaStatus `json:"replicas"`
}

// ReplicaStatus is one replica's part of a Status.
type ReplicaStatus struct {
	Address string `json:"address"`
	Voter   bool   `json:"voter"`
	Leaving bool   `json:"leaving,omitempty"`
	// Fenced says that it takes no part yet, as after a start, or that its node does not answer.
	Fenced  bool   `json:"fenced,omitempty"`
	Current bool   `json:"current"`
	Applied uint64 `json:"applied"`
	// Waiting says what a replica that is not current is waiting for.
	Waiting string `json:"waiting,omitempty"`
}

// Self describes this node.
func (n *Node) Self() NodeInfo {
	self := NodeInfo{Address: n.config.Advertise, URL: n.config.URL, Zone: n.config.Zone, Live: true}
	if m := n.layout.Load(); m != nil && m.Node(self.Address) != nil {
		self.Leaving = m.Node(self.Address).Leaving
	}
	return self
}

// Nodes describes the cluster's nodes as this one last heard of them, without asking any.
func (n *Node) Nodes() (nodes []NodeInfo) {
	m, silent := n.layout.Load(), n.silentNodes()
	if m == nil {
		return nil
	}
	for _, node := range m.Nodes {
		info := NodeInfo{node.Address, node.URL, node.Zone, !slices.Contains(silent, node.Address), node.Leaving, node.Slow}
		if node.Address == n.config.Advertise {
			info = n.Self()
			info.Slow = node.Slow || n.IsStarved()
		}
		nodes = append(nodes, info)
	}
	return nodes
}

// Ready returns nil once the node has joined and each voter on it has caught up, for as long as it can serve
// some shard. Otherwise it says what the node is waiting for. Neither an election nor a shard that is down
// for want of other nodes makes it unready.
func (n *Node) Ready() error {
	if err := n.Err(); err != nil {
		return err
	}
	if !isClosed(n.formed) {
		n.founding.mu.Lock()
		defer n.founding.mu.Unlock()
		return errors.New("waiting for " + cmp.Or(n.founding.waiting, "its disk to be read"))
	}
	switch m := n.layout.Load(); {
	case n.draining.Load():
		return errors.New("draining")
	case slices.Contains(m.Removed, n.config.Advertise):
		return errors.New("removed from the cluster")
	case m.Node(n.config.Advertise) == nil:
		return errors.New("waiting for the directory to admit this node")
	}
	health := n.loop.health.Load()
	if err := n.Serving(); err != nil && n.estranged.Load() {
		return fmt.Errorf("%w: %w", err, errEstranged)
	} else if err != nil && health.blocked != nil {
		return fmt.Errorf("%w: %w", err, health.blocked)
	} else if err != nil {
		return err
	}
	return health.catchingUp
}

// Status asks every node how it is. It needs no quorum, so it works when it is most wanted.
func (n *Node) Status(ctx context.Context) (Status, error) {
	if !isClosed(n.formed) || n.ctx.Err() != nil {
		return Status{}, cmp.Or(n.Ready(), replica.ErrBusy)
	}
	states := callAll[state](ctx, n.peers, n.addresses(), methodState, struct{}{})
	for addr, s := range states {
		if s.MapRevision > n.layout.Load().Revision {
			n.pullMap(ctx, addr)
		}
	}
	m := n.layout.Load()
	status := Status{Identity: n.Identity(), Protocol: m.Protocol, Settled: !m.Splitting(), Steered: n.config.Steered}
	replicas, leaders, deputies := map[string]int{}, map[string]int{}, m.Deputies()
	for i, g := range m.Groups {
		shard, settled := describeGroup(uint64(i), g, states)
		status.Settled = status.Settled && settled
		if i == placement.Directory {
			status.Directory = shard
			continue
		}
		shard.Shard, shard.Deputy = uint32(i-1), deputies.Of(i)
		status.Placement = append(status.Placement, shard)
		leaders[shard.Leader]++
		for _, member := range g.Members {
			replicas[member.Address]++
		}
	}
	for _, node := range m.Nodes {
		s, live := states[node.Address]
		status.Settled = status.Settled && !node.Leaving
		status.Nodes = append(status.Nodes, NodeStatus{
			NodeInfo: NodeInfo{node.Address, node.URL, node.Zone, live, node.Leaving, node.Slow},
			Replicas: replicas[node.Address], Leaders: leaders[node.Address], Problem: s.problem(node),
		})
	}
	status.Settled = status.Settled && !plansMoves(m, states)
	return status, ctx.Err()
}

// plansMoves reports whether the planner would move a replica. The map shows a move only after the planner's next step, and that
// waits for a heartbeat from the node that is to receive it.
func plansMoves(m *placement.Map, states map[string]state) bool {
	view := placement.View{Nodes: map[string]placement.NodeView{}, Groups: map[int]placement.GroupView{}}
	leaders := make([]leadership, len(m.Groups))
	for addr, s := range states {
		view.Nodes[addr] = (&contact{state: &s}).view()
		s.addTo(view, leaders)
	}
	next := placement.Step(m, view)
	return next != nil && slices.ContainsFunc(next.Groups, func(g placement.Group) bool { return g.Moving() })
}

func (n *Node) addresses() (addrs []string) {
	for _, node := range n.layout.Load().Nodes {
		addrs = append(addrs, node.Address)
	}
	return addrs
}

func (s state) problem(node placement.Node) string {
	switch {
	case s.Address == "":
		return "not answering"
	case s.LowDisk:
		return "disk nearly full"
	case s.Draining:
		return "draining"
	case s.Starved:
		return "starved of CPU: others lead its shards"
	case node.Slow:
		return "slow: others take over its shards"
	}
	return ""
}

func describeGroup(group uint64, g placement.Group, states map[string]state) (shard ShardStatus, settled bool) {
	var leader replicaState
	for _, member := range g.Members {
		r := replicaState{Waiting: "its node"}
		held := states[member.Address].Replicas // in the order of their groups
		at, found := slices.BinarySearchFunc(held, group, func(r replicaState, group uint64) int { return cmp.Compare(r.Group, group) })
		if found && held[at].ID == member.ID {
			r = held[at]
		}
		if r.Leads && r.Term > leader.Term {
			shard.Leader, leader = member.Address, r
		}
		shard.Replicas = append(shard.Replicas, ReplicaStatus{
			Address: member.Address, Voter: member.Voter, Leaving: member.Leaving,
			Fenced: !r.Running, Current: r.Current, Applied: r.Applied, Waiting: r.Waiting,
		})
	}
	for i, member := range g.Members {
		if leader.Leads && !slices.Contains(leader.Voters, member.ID) {
			shard.Replicas[i].Voter = false // it has been demoted, or is yet to be promoted
		}
	}
	behind := slices.ContainsFunc(shard.Replicas, func(r ReplicaStatus) bool { return !r.Current || !r.Voter })
	return shard, !behind && !leader.Changing && !g.Moving() && shard.Leader == g.Leader
}
