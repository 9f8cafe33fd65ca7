package placement

import (
	"cmp"
	"slices"
)

// A balance is the work of giving each node as many shards to lead as the next. It ignores who is alive: a node that returns
// takes back its shards, and the map need not change for a restart. A [Balancer] takes over once the load matters.
type balance struct {
	*Map
	led  map[string][]int // each node's groups, without the directory
	slow map[string]bool  // nodes that are to be given no more
}

func byCount(m *Map) *balance {
	b := &balance{Map: m, led: map[string][]int{}, slow: map[string]bool{}}
	for _, node := range m.Nodes {
		b.slow[node.Address] = node.Slow
	}
	for i, g := range m.Groups {
		b.give(i, g.Leader)
	}
	return b
}

// fill gives each group that lacks a preferred leader its least loaded candidate.
func (b *balance) fill() {
	for i := range b.Groups {
		g := &b.Groups[i]
		if options := candidates(g); len(options) > 0 && !slices.Contains(options, g.Leader) {
			b.handOver(i, slices.MinFunc(options, b.lighter))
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

func (b *balance) lighter(x, y string) int { return cmp.Compare(b.load(x), b.load(y)) }

// even makes handovers until it finds none that helps.
func (b *balance) even() {
	for shed := true; shed; {
		shed = false
		// A search that fails shows that no node which it reached can shed either, unless that one is busier.
		hopeless := map[string]int{}
		for _, node := range b.Nodes {
			if load, known := hopeless[node.Address]; known && b.load(node.Address) <= load {
				continue
			}
			reached, ok := b.shed(node.Address)
			for address := range reached {
				hopeless[address] = max(hopeless[address], b.load(node.Address))
			}
			shed = shed || ok
		}
	}
}

// shed looks for a chain of handovers from start to a node that leads at least two fewer, and makes them. The nodes in between
// each take one group and give one. If there is none, it returns the nodes that it reached.
func (b *balance) shed(start string) (reached map[string]int, ok bool) {
	takes := map[string]int{start: Directory} // the group that each node reached would take
	for queue := []string{start}; len(queue) > 0; queue = queue[1:] {
		for _, group := range b.led[queue[0]] {
			for _, to := range candidates(&b.Groups[group]) {
				if _, reached := takes[to]; reached || b.slow[to] {
					continue
				}
				takes[to] = group
				if b.load(to)+1 < b.load(start) {
					for to != start {
						to = b.handOver(takes[to], to)
					}
					return nil, true
				}
				queue = append(queue, to)
			}
		}
	}
	return takes, false
}

// handOver makes to the leader of a group, and returns the leader that it had.
func (b *balance) handOver(group int, to string) (from string) {
	from = b.Groups[group].Leader
	b.led[from] = slices.DeleteFunc(b.led[from], func(other int) bool { return other == group })
	b.give(group, to)
	return from
}

func (b *balance) give(group int, to string) {
	if b.Groups[group].Leader = to; group != Directory {
		b.led[to] = append(b.led[to], group)
	}
}

func (b *balance) load(addr string) int { return len(b.led[addr]) }
