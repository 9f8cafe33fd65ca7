package placement

import "slices"

// The loss of one zone's disks must lose nothing. So if a cluster has the nodes to avoid it, no zone is given most of a
// group's replicas, even while some of those nodes are down. The group then waits with a replica too few.

// canSpread reports whether the nodes that are to stay, up or not, could hold a group with no majority in one zone.
func (m *Map) canSpread() bool {
	seats, taken := 0, map[string]int{}
	for _, node := range m.Nodes {
		if !node.Leaving && taken[node.Zone] < m.Replicas/2 {
			taken[node.Zone]++
			seats++
		}
	}
	return seats >= m.Replicas
}

// Spreads reports whether a group is meant to outlive the loss of any one zone.
func (m *Map) Spreads(g *Group) bool { return !m.isCrowded(g.staying()) && m.canSpread() }

// ZoneOf returns the zone of the node at addr, or "" if there is none.
func (m *Map) ZoneOf(addr string) string {
	if node := m.Node(addr); node != nil {
		return node.Zone
	}
	return ""
}

// isCrowded reports whether one zone has enough of some members to be most of a group.
func (m *Map) isCrowded(members []Member) bool {
	return slices.ContainsFunc(members, func(member Member) bool { return m.hasMostIn(m.ZoneOf(member.Address), members) })
}

func (m *Map) hasMostIn(zone string, members []Member) bool {
	count := 0
	for _, member := range members {
		if m.ZoneOf(member.Address) == zone {
			count++
		}
	}
	return count > m.Replicas/2
}

// Crowds reports whether the zone of the node at addr has most of some group's replicas, although there may be enough
// zones to spread it. A node that has not named its zone may be in a further one.
func (m *Map) Crowds(addr string) bool {
	zones := map[string]bool{}
	for _, node := range m.Nodes {
		zones[node.Zone] = true
	}
	self := m.Node(addr)
	return self != nil && (len(zones) >= 3 || zones[""]) &&
		slices.ContainsFunc(m.Groups, func(g Group) bool { return m.hasMostIn(self.Zone, g.Members) })
}
