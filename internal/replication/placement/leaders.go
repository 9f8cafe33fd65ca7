package placement

import (
	"cmp"
	"maps"
	"slices"
)

// Shards differ in their traffic and nodes in their costs, so leaders are spread by those once it matters. Every handover makes
// a shard's devices reconnect, so they are few and must be worth it. journal/leaders.md has the figures.
const (
	// busyTraffic is the work a second that the mean node must lead for traffic to count.
	busyTraffic = 200
	// marginPercent of the mean node's load is a difference too small to act on.
	marginPercent = 10
	// A node is relieved only if its load is excessPercent over the mean.
	excessPercent = 15
	// nodesPerRelief is how many nodes there are for each that is relieved at one time.
	nodesPerRelief = 8
)

// A balance is the work of choosing preferred leaders. It ignores who is alive: a node that returns
// takes back its shards, and the map need not change for a restart.
type balance struct {
	*Map
	weights []int            // by group
	margin  float64          // how far below a relieved node those that take from it must stay
	least   int              // the lightest group that is worth handing over
	led     map[string][]int // each node's groups, lightest first, without the directory

	costs      map[string]float64 // nil if all nodes are taken to be equal
	replicated map[string]float64 // the work that each node has whatever it leads
	unknown    map[string]bool    // nodes whose cost is a guess

	slow   map[string]bool // nodes that are to be given no more
	pinned map[int]bool    // groups that are to stay
}

// byCount weighs every shard the same.
func byCount(m *Map) *balance {
	return newBalance(m, slices.Repeat([]int{1}, len(m.Groups)), 1, 1)
}

// byTraffic weighs each shard by its traffic, and each node by its cost. It returns nil if the traffic is unknown or slight.
func byTraffic(m *Map, traffic []int, costs map[string]float64) *balance {
	if len(traffic) != len(m.Groups) {
		return nil
	}
	total := 0
	for _, work := range traffic[Directory+1:] {
		total += work
	}
	if total < busyTraffic*len(m.Nodes) {
		return nil
	}
	b := newBalance(m, traffic, 0, min(total/len(m.Nodes)*marginPercent/100, total/len(m.Groups)/2+1))
	if costs != nil {
		b.setCosts(costs)
	}
	b.margin = b.meanLoad() * marginPercent / 100
	return b
}

// setCosts takes a node whose cost is unknown to be like the median one, but gives it no more to lead.
func (b *balance) setCosts(known map[string]float64) {
	usual := median(slices.Collect(maps.Values(known)))
	b.costs, b.replicated, b.unknown = map[string]float64{}, map[string]float64{}, map[string]bool{}
	for _, node := range b.Nodes {
		b.costs[node.Address] = cmp.Or(known[node.Address], usual)
		b.unknown[node.Address] = known[node.Address] == 0
	}
	for i, g := range b.Groups {
		for _, member := range g.staying() {
			b.replicated[member.Address] += replicaShare * float64(b.weights[i])
		}
	}
}

func (b *balance) meanLoad() (mean float64) {
	for _, node := range b.Nodes {
		mean += b.load(node.Address) / float64(len(b.Nodes))
	}
	return mean
}

func newBalance(m *Map, weights []int, margin float64, least int) *balance {
	b := &balance{
		Map: m, weights: weights, margin: margin, least: least,
		led: map[string][]int{}, slow: map[string]bool{},
	}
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
		hopeless := map[string]float64{}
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

// relieve makes handovers from a few of the busiest nodes.
func (b *balance) relieve() {
	busiest := slices.Clone(b.Nodes)
	slices.SortStableFunc(busiest, func(x, y Node) int { return b.lighter(y.Address, x.Address) })
	left, enough := 1+len(b.Nodes)/nodesPerRelief, b.meanLoad()*(100+excessPercent)/100
	for _, node := range busiest[:(len(busiest)+1)/2] {
		if left == 0 || b.load(node.Address) < enough {
			break
		} else if _, ok := b.shed(node.Address); ok {
			left--
		}
	}
}

// shed looks for a chain of handovers from start, and makes them. The nodes in between each take one
// group and give one. Any node that gains weight must end a margin below where start was, so no
// run of chains can come back to where it began. If there is none, it returns the nodes that it reached.
func (b *balance) shed(start string) (reached map[string]int, ok bool) {
	limit := b.load(start) - b.margin
	takes := map[string]int{start: Directory} // the group that each node reached would take
	for queue := []string{start}; len(queue) > 0; queue = queue[1:] {
		from, mustGive := queue[0], float64(b.least)
		if from != start {
			taken := float64(b.weights[takes[from]])
			mustGive = min(taken, taken+(b.load(from)-limit)/b.cost(from))
		}
		for _, group := range b.led[from] {
			weight := float64(b.weights[group])
			if weight < mustGive || b.pinned[group] {
				continue
			}
			for _, to := range candidates(&b.Groups[group]) {
				if _, reached := takes[to]; reached || b.slow[to] || b.unknown[to] {
					continue
				}
				takes[to] = group
				if b.load(to)+b.cost(to)*weight <= limit {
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
		slices.SortStableFunc(b.led[to], func(x, y int) int { return b.weights[x] - b.weights[y] })
	}
}

// load returns the share of its CPU that a node needs or, if costs are unknown, just the weight that it leads.
func (b *balance) load(addr string) float64 {
	return b.cost(addr) * (b.replicated[addr] + float64(b.weight(addr)))
}

func (b *balance) cost(addr string) float64 { return cmp.Or(b.costs[addr], 1) }

// weight returns that of the shards which a node leads.
func (b *balance) weight(addr string) (sum int) {
	for _, group := range b.led[addr] {
		sum += b.weights[group]
	}
	return sum
}

// Deputies are those of one map. They are costly to work out, so that is done once, and only for the nodes that are asked about.
type Deputies struct {
	layout  *Map
	byGroup map[int]string
}

// Deputies returns the map's deputies. The result is not safe for concurrent use.
func (m *Map) Deputies() *Deputies { return &Deputies{m, map[int]string{Directory: ""}} }

// Of returns the address of the member that should lead a shard's group while its preferred leader cannot, or "".
func (d *Deputies) Of(group int) string {
	if _, known := d.byGroup[group]; !known {
		d.appoint(d.layout.Groups[group].Leader)
	}
	return d.byGroup[group]
}

// appoint chooses deputies for all the shards that a node leads.
//
// A node's shards get deputies on as many different nodes as possible. If its followers simply held elections, one of
// them would often win two or three, and take on half as much work again at the worst moment.
func (d *Deputies) appoint(lost string) {
	m, groups := d.layout, []int{Directory}
	orphans := &Map{Groups: make([]Group, Directory+1)}
	for i, g := range m.Groups {
		if i == Directory || g.Leader != lost {
			continue
		}
		groups = append(groups, i)
		g = Group{Members: g.where(func(member Member) bool { return member.Address != lost })}
		if quick := (Group{Members: g.where(m.isQuick)}); len(candidates(&quick)) > 0 {
			g = quick
		}
		for _, member := range g.Members {
			orphans.Admit(member.Address)
		}
		orphans.Groups = append(orphans.Groups, g)
	}
	b := byCount(orphans)
	b.fill()
	b.even()
	for place, group := range groups {
		d.byGroup[group] = orphans.Groups[place].Leader
	}
}

func (m *Map) isQuick(member Member) bool {
	node := m.Node(member.Address)
	return node != nil && !node.Slow
}
