package placement

import "slices"

// leaderships maps a node's address to the shards' groups that it should lead.
type leaderships map[string][]*Group

// balanceLeaders gives each group a preferred leader, and evens out the number that each node
// has. It ignores who is alive: a node that returns takes back its shards, and the map need not
// change for a restart.
func balanceLeaders(m *Map) {
	led := leaderships{}
	for i := range m.Groups {
		g := &m.Groups[i]
		options := candidates(g)
		if len(options) > 0 && !slices.Contains(options, g.Leader) {
			g.Leader = slices.MinFunc(options, func(a, b string) int { return len(led[a]) - len(led[b]) })
		}
		if i != Directory {
			led[g.Leader] = append(led[g.Leader], g)
		}
	}
	for shed := true; shed; {
		shed = false
		for _, node := range m.Nodes {
			shed = led.shed(node.Address) || shed
		}
	}
}

func candidates(g *Group) (addrs []string) {
	for _, member := range g.Members {
		if member.Voter && !member.Leaving {
			addrs = append(addrs, member.Address)
		}
	}
	return addrs
}

// shed looks for a chain of handovers from start to a node that leads at least two fewer, and
// makes them. The nodes in between each give one and take one.
func (led leaderships) shed(start string) bool {
	takes := map[string]*Group{start: nil} // the group that each node reached would take
	for queue := []string{start}; len(queue) > 0; queue = queue[1:] {
		for _, g := range led[queue[0]] {
			for _, addr := range candidates(g) {
				if _, reached := takes[addr]; reached {
					continue
				}
				takes[addr] = g
				if len(led[addr])+1 < len(led[start]) {
					for addr != start {
						addr = led.handOver(takes[addr], addr)
					}
					return true
				}
				queue = append(queue, addr)
			}
		}
	}
	return false
}

// handOver makes to the leader of g, and returns the leader that it had.
func (led leaderships) handOver(g *Group, to string) (from string) {
	from, g.Leader = g.Leader, to
	led[from] = slices.DeleteFunc(led[from], func(other *Group) bool { return other == g })
	led[to] = append(led[to], g)
	return from
}
