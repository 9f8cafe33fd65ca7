package cluster

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

const (
	// heartbeatInterval is the longest pause between two heartbeats. News cuts it short, but not
	// below minHeartbeatInterval.
	heartbeatInterval    = 500 * time.Millisecond
	minHeartbeatInterval = 50 * time.Millisecond

	// strayHeartbeats is after how many failed heartbeats a node suspects that its map is so old
	// that it names none of the directory's members, and asks strayContacts nodes for a newer one.
	strayHeartbeats = 3
	strayContacts   = 3
)

// A state is what a node says of itself: to the directory's leader in each heartbeat, and to
// whoever is gathering a Status.
type state struct {
	Address, URL, Zone string
	Process, Protocol  uint64
	Draining, LowDisk  bool
	Hungry, Starved    bool `json:",omitempty"`
	Strain             placement.Strain
	Usage              *placement.Usage `json:",omitempty"` // release 0.3 gives none
	Pressure           float64
	Replicas           []replicaState

	// MapRevision and Digest say what it has, so that the reply can leave that out.
	MapRevision uint64
	Digest      digestVersion
}

type replicaState struct {
	Group, ID, Term, Applied         uint64
	Running, Leads, Current, Damaged bool   `json:",omitempty"`
	Waiting                          string `json:",omitempty"`
	// Only a leader gives these.
	Voters, Removed []uint64 `json:",omitempty"`
	Changing        bool     `json:",omitempty"`
}

type heartbeatReply struct {
	Map    *placement.Change
	Digest *digest
}

// A digest is what the directory's leader has gathered from all heartbeats. It is only a hint.
type digest struct {
	Version digestVersion
	Leaders map[int]leadership // by group: those that have changed
	Silent  []string
}

// A digestVersion counts the digests of one term of the directory.
type digestVersion struct{ Term, Number uint64 }

type leadership struct{ ID, Term uint64 }

// answerState names the newest map that the node's replica of the directory had when it was described, so that a status lacks no shard.
func (n *Node) answerState(context.Context, struct{}) (state, error) {
	s := n.state()
	n.adopt(n.coordinator.applied.Load())
	s.MapRevision = n.layout.Load().Revision
	return s, nil
}

func (n *Node) state() state {
	s := state{
		Address: n.config.Advertise, URL: n.config.URL, Zone: n.config.Zone, Process: n.process, Protocol: n.config.Protocols.Newest,
		Draining: n.draining.Load(), LowDisk: n.room.Load() != roomy, MapRevision: n.layout.Load().Revision,
		Strain: placement.Strain{Stolen: n.coreUse().Stolen, Idle: n.coreUse().Idle}, Pressure: n.config.Pressure(),
		Hungry: n.hungry.Load(), Starved: n.IsStarved(), Usage: n.usage.Load(),
	}
	s.Strain.LeastSync, s.Strain.MostSync = n.storage.timer.spread()
	for group, v := range n.views {
		r := replicaState{
			Group: group, ID: v.id, Term: v.Term, Applied: v.Applied, Leads: v.leads(), Current: v.Current,
			Running: v.Running, Damaged: v.Damage != nil, Waiting: v.Waiting, Removed: v.Removed,
		}
		if r.Leads {
			r.Voters, r.Changing = v.Voters, v.Changing
		}
		s.Replicas = append(s.Replicas, r)
	}
	return s
}

// closedToWork reports whether the node should be given neither replicas nor leadership.
func (n *Node) closedToWork() bool {
	return n.draining.Load() || n.room.Load() != roomy || n.IsStarved()
}

// silentNodes returns the nodes that the directory's leader last said it does not hear.
func (n *Node) silentNodes() []string {
	if silent := n.silent.Load(); silent != nil {
		return *silent
	}
	return nil
}

func (n *Node) sendHeartbeats() {
	defer n.suspect(placement.Directory)()
	var seen digestVersion
	for failures := 0; pause.For(n.ctx, minHeartbeatInterval); {
		reply, err := n.sendHeartbeat(seen)
		if err == nil {
			failures = 0
			n.adoptChange(reply.Map, n.groups[placement.Directory].route.hop.Load().leader)
			if reply.Digest != nil {
				seen = reply.Digest.Version
				n.absorb(reply.Digest)
			}
		} else if failures++; failures%strayHeartbeats == 0 {
			n.silent.Store(nil)
			seen = digestVersion{}
			n.askAround()
		}
		pause.Until(n.ctx, heartbeatInterval-minHeartbeatInterval, n.news)
	}
}

func (n *Node) sendHeartbeat(seen digestVersion) (heartbeatReply, error) {
	route := &n.groups[placement.Directory].route
	h := route.hop.Load()
	if h.leader == "" {
		n.seek(placement.Directory)
		pause.Until(n.ctx, heartbeatInterval, h.ctx.Done())
		if h = route.hop.Load(); h.leader == "" {
			return heartbeatReply{}, replica.ErrNotHere
		}
	}
	s := n.state()
	s.Digest = seen
	reply, err := callJSON[heartbeatReply](h.ctx, relay{n, placement.Directory}, h.leader, methodHeartbeat, s)
	if err != nil {
		route.doubt(h)
		n.news.raise()
	}
	return reply, err
}

func (n *Node) absorb(d *digest) {
	n.silent.Store(&d.Silent)
	groups := n.layout.Load().Groups
	for group, told := range d.Leaders {
		if group < 0 || group >= len(groups) {
			continue
		}
		// A leader that this node has given up on is believed again only from its own mouth.
		route := &n.groups[group].route
		if leader, ok := groups[group].Member(told.ID); ok && told.Term > route.hop.Load().term {
			route.learn(leader.Address, told.Term)
		}
	}
}

// askAround looks for a newer map or era among a few seeds and nodes, and stops the node if it
// turns out that the seeds are another cluster.
func (n *Node) askAround() {
	m := n.layout.Load()
	addrs := slices.Clone(n.config.Seeds)
	for _, node := range m.Nodes {
		addrs = append(addrs, node.Address)
	}
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	addrs = addrs[:min(len(addrs), strayContacts)]
	n.pullMap(n.ctx, addrs...)
	if slices.ContainsFunc(addrs, n.peers.Foreign) {
		if err := refuseForeign(n.ctx, n.config, n.peers, m.Epoch); err != nil {
			n.fail(err)
		}
	}
}
