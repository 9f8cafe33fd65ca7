// Package placement decides which nodes hold which replicas, and which replica should lead.
//
// It is pure: Found makes the first Map, and Step makes the next from what the nodes report. The
// directory orders maps, so a revision names one map for ever, and any copy of a map, however
// old, was once true.
//
// A group's member list is always a superset of its Raft membership. A member is listed before
// Raft adds it, marked Voter before Raft promotes it, and dropped only once Raft has removed it.
// Member ids are never reused. Within that, a group's leader takes the vote from a member that
// falls silent, and gives it back, without a new map.
//
// A replica is moved by adding the new one before removing the old, so a move never leaves fewer voters than
// Map.Replicas. Replicas are spread by their number alone, and leaders by the CPU that they need: see [Balancer]. Each shard also has
// a deputy: the member that should lead it while its preferred leader is down.
package placement

import (
	"fmt"
	"slices"
	"strings"
)

// Directory is the index of the directory's own group. Shard s is group s+1.
const Directory = 0

// A Map is the layout of a cluster. Once shared, it is never changed.
type Map struct {
	// Epoch is the one that the cluster was founded with. It tells clusters apart.
	Epoch    uint64 `json:"epoch"`
	Revision uint64 `json:"revision"`
	Replicas int    `json:"replicas"`
	// Founded is when that was, in Unix milliseconds. It is 0 in a cluster whose epochs are random.
	Founded uint64 `json:"founded,omitempty"`
	// Inherited is 0, or the epoch of the cluster from which this one was upgraded. It then stands in place of Founded as the first.
	Inherited uint64 `json:"inherited,omitempty"`
	// FirstShards is how many shards it was founded with.
	FirstShards int `json:"first_shards"`
	// Protocol is the newest version that every node has been seen to speak. It only rises.
	Protocol uint64 `json:"protocol"`
	// Upgraded is when Protocol last rose, in Unix milliseconds. It is 0 if that has not happened under release 0.5 or later.
	Upgraded uint64 `json:"upgraded,omitempty"`
	// Sum is a checksum of the nodes and groups.
	Sum uint64 `json:"sum"`
	// Nodes are in the order of their addresses.
	Nodes []Node `json:"nodes"`
	// Removed holds the addresses that may not join again until they are added.
	Removed []string `json:"removed,omitempty"`
	Groups  []Group  `json:"groups"`
}

// A Node is one server, known by its address.
type Node struct {
	Address string `json:"address"`
	URL     string `json:"url,omitempty"`
	Zone    string `json:"zone,omitempty"`
	Leaving bool   `json:"leaving,omitempty"`
	// Slow is set while it should lead as little as the others can make up for.
	Slow bool `json:"slow,omitempty"`
	// Changed is the revision of the map in which any of this last changed.
	Changed uint64 `json:"changed"`
}

// A Group is one Raft group.
type Group struct {
	// Revision is that of the map in which Members last changed, and Changed of that in which anything did.
	Revision uint64   `json:"revision"`
	Changed  uint64   `json:"changed"`
	NextID   uint64   `json:"next_id"`
	Members  []Member `json:"members"`
	// Leader is the address of the member that should lead, when it can.
	Leader string `json:"leader"`
	// Deputy is read through [Deputies]. A map from release 0.4 has none.
	Deputy string `json:"deputy,omitempty"`
	// Start is the first hash of a shard's range, which ends where the next begins.
	Start uint64 `json:"start,omitempty"`
	// Parent is the group that holds that range until a split is finished, and then Directory.
	Parent int `json:"parent,omitempty"`
}

// A Member is one replica of a group.
type Member struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	// Process is the run of the node for which the member was planned. In that process alone
	// the member is known to have no past.
	Process uint64 `json:"process"`
	Voter   bool   `json:"voter,omitempty"`
	Leaving bool   `json:"leaving,omitempty"`
}

// Next returns a copy of m with the next revision, for changing. It must then be sealed.
func (m *Map) Next() *Map {
	next := *m
	next.Revision++
	next.Nodes = slices.Clone(m.Nodes)
	next.Removed = slices.Clone(m.Removed)
	next.Groups = slices.Clone(m.Groups)
	for i := range next.Groups {
		next.Groups[i].Members = slices.Clone(next.Groups[i].Members)
	}
	return &next
}

// Covers reports whether m has made every group and every member that an older map had. Only a map from a history
// that was given up can fail that.
func (m *Map) Covers(older *Map) bool {
	for i, g := range older.Groups {
		if i >= len(m.Groups) || g.NextID > m.Groups[i].NextID {
			return false
		}
	}
	return true
}

// Node returns the node at addr, or nil.
func (m *Map) Node(addr string) *Node {
	if i, found := m.place(addr); found {
		return &m.Nodes[i]
	}
	return nil
}

func (m *Map) place(addr string) (int, bool) {
	return slices.BinarySearchFunc(m.Nodes, addr, func(n Node, addr string) int { return strings.Compare(n.Address, addr) })
}

// Admit returns the node at addr, which is first added if there is none.
func (m *Map) Admit(addr string) *Node {
	i, found := m.place(addr)
	if !found {
		m.Nodes = slices.Insert(m.Nodes, i, Node{Address: addr})
	}
	return &m.Nodes[i]
}

// Holders returns the addresses of the nodes that have a replica, in order.
func (m *Map) Holders() (addrs []string) {
	for _, g := range m.Groups {
		for _, member := range g.Members {
			addrs = append(addrs, member.Address)
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// At returns the group's member at addr.
func (g Group) At(addr string) (Member, bool) {
	return g.find(func(m Member) bool { return m.Address == addr })
}

// Member returns the group's member with an id.
func (g Group) Member(id uint64) (Member, bool) {
	return g.find(func(m Member) bool { return m.ID == id })
}

func (g Group) find(match func(Member) bool) (Member, bool) {
	if i := slices.IndexFunc(g.Members, match); i >= 0 {
		return g.Members[i], true
	}
	return Member{}, false
}

// Retired reports whether id was a member and is one no longer.
func (g Group) Retired(id uint64) bool {
	_, listed := g.Member(id)
	return !listed && id < g.NextID
}

// Voters returns the members that may vote.
func (g Group) Voters() []Member {
	return g.where(func(m Member) bool { return m.Voter })
}

// Moving reports whether a member is joining or leaving.
func (g Group) Moving() bool {
	return slices.ContainsFunc(g.Members, func(m Member) bool { return !m.Voter || m.Leaving })
}

func (g Group) staying() []Member {
	return g.where(func(m Member) bool { return !m.Leaving })
}

func (g Group) where(match func(Member) bool) []Member {
	return slices.DeleteFunc(slices.Clone(g.Members), func(m Member) bool { return !match(m) })
}

// GroupName returns what a group is called in messages.
func GroupName(group uint64) string {
	if group == Directory {
		return "the directory"
	}
	return fmt.Sprintf("shard %d", group-1)
}
