package placement

import (
	"cmp"
	"maps"
	"slices"
)

// A shard's deputy keeps itself warm, and leads while the preferred leader is away. Deputies are spread twice over: so that no
// node takes much of what another node led, and then so that none ends up with far more than the rest when a whole zone is lost.
// The map has them, so that a handover changes no other shard's: each change makes a replica unpack its whole state.
// journal/a-lost-zone.md has the figures.

// deputiesProtocol is the first whose nodes all keep [Group.Deputy].
const deputiesProtocol = 22

// Deputies are those of one map.
type Deputies struct {
	layout  *Map
	byGroup []string
}

// Deputies returns the map's deputies. The result is not safe for concurrent use.
func (m *Map) Deputies() *Deputies { return &Deputies{layout: m} }

// Of returns the address of the member that should lead a shard's group while its preferred leader cannot, or "".
func (d *Deputies) Of(group int) string {
	if d.byGroup == nil {
		m := *d.layout
		m.Groups = slices.Clone(m.Groups)
		m.appoint(d.layout, false) // any that the map lacks
		for i := range m.Groups {
			d.byGroup = append(d.byGroup, m.quickDeputy(&m.Groups[i]))
		}
	}
	return d.byGroup[group]
}

// quickDeputy passes over a deputy for as long as it is slow, if another member is not.
func (m *Map) quickDeputy(g *Group) string {
	if g.Deputy == "" || m.isQuick(Member{Address: g.Deputy}) {
		return g.Deputy
	}
	quick := Group{Leader: g.Leader, Members: g.where(m.isQuick)}
	return cmp.Or(append(m.mayDeputize(&quick), g.Deputy)...)
}

func (m *Map) isQuick(member Member) bool {
	node := m.Node(member.Address)
	return node != nil && !node.Slow
}

// mayDeputize returns the members that could stand in for a group's leader: those in other zones, if there are any.
func (m *Map) mayDeputize(g *Group) []string {
	addrs := slices.DeleteFunc(candidates(g), func(addr string) bool { return addr == g.Leader })
	if far := slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return m.ZoneOf(addr) == m.ZoneOf(g.Leader) }); len(far) > 0 {
		return far
	}
	return addrs
}

// chooseDeputies comes once the leaders have been chosen. Deputies are spread afresh only when the last replica has come to rest.
func (p *planner) chooseDeputies(previous *Map, reshaped bool) {
	if p.Protocol >= deputiesProtocol {
		p.appoint(previous, reshaped && !slices.ContainsFunc(p.Groups, Group.Moving))
	}
}

// appoint gives each shard that lacks one a deputy. A leader that has handed over to its deputy takes that one's place, since it is warm.
func (m *Map) appoint(previous *Map, spreads bool) {
	led, options, isVacant, isFirst := map[string][]int{}, make([][]string, len(m.Groups)), false, true
	for i := Directory + 1; i < len(m.Groups); i++ {
		g := &m.Groups[i]
		if isFirst = isFirst && g.Deputy == ""; g.Deputy == g.Leader && i < len(previous.Groups) {
			g.Deputy = previous.Groups[i].Leader
		}
		if led[g.Leader], options[i] = append(led[g.Leader], i), m.mayDeputize(g); !slices.Contains(options[i], g.Deputy) {
			g.Deputy, isVacant = "", isVacant || len(options[i]) > 0
		}
	}
	if spreads = spreads || isFirst; !spreads && !isVacant {
		return
	}
	// A node that leads few shards may be weak, or have a busy one. So it is not taken to have more room than the mean allows.
	fewest := (len(m.Groups) - 1) / max(len(m.Nodes), 1)
	own := func(addr string) int { return min(max(len(led[addr]), fewest), fewest+1) }
	zones, most := map[string]*succession{}, map[string]int{} // of each node's shards that any other takes
	for _, lost := range m.Nodes {
		part := succession{m.Groups, options, map[string][]int{}, func(string) int { return 0 }}
		if part.fill(led[lost.Address]); spreads {
			part.even(func(int, string) bool { return true })
		}
		if zones[lost.Zone] == nil {
			zones[lost.Zone] = &succession{m.Groups, options, map[string][]int{}, own}
		}
		for addr, groups := range part.taken {
			taken := zones[lost.Zone].taken
			taken[addr], most[lost.Address] = append(taken[addr], groups...), max(most[lost.Address], len(groups))
		}
	}
	if !spreads || len(zones) == 1 || m.Protocol < deputiesProtocol { // unless they are kept, each handover would change several
		return
	}
	for _, zone := range zones { // each has its own groups, so their order does not matter
		zone.even(func(group int, to string) bool {
			lost := m.Groups[group].Leader
			return len(slices.DeleteFunc(slices.Clone(led[lost]), func(i int) bool { return m.Groups[i].Deputy != to })) < most[lost]
		})
	}
}

// A succession shares out some groups among the nodes that may take them.
type succession struct {
	groups  []Group
	options [][]string
	taken   map[string][]int
	own     func(addr string) int // what a node leads in any case
}

func (s *succession) load(addr string) int { return s.own(addr) + len(s.taken[addr]) }

// fill takes in some groups, and gives those that have no deputy their least loaded option.
func (s *succession) fill(groups []int) {
	for _, group := range groups {
		if deputy := s.groups[group].Deputy; deputy != "" {
			s.give(group, deputy)
		}
	}
	for _, group := range groups {
		if options := s.options[group]; s.groups[group].Deputy == "" && len(options) > 0 {
			s.give(group, slices.MinFunc(options, func(x, y string) int { return s.load(x) - s.load(y) }))
		}
	}
}

// give returns the deputy that the group had.
func (s *succession) give(group int, to string) (from string) {
	if from = s.groups[group].Deputy; from != "" {
		s.taken[from] = slices.DeleteFunc(s.taken[from], func(other int) bool { return other == group })
	}
	s.groups[group].Deputy, s.taken[to] = to, append(s.taken[to], group)
	return from
}

// even relieves the fullest nodes for as long as it can. It leaves the others alone.
func (s *succession) even(allows func(group int, to string) bool) {
	for len(s.taken) > 0 {
		addrs, highest := slices.Sorted(maps.Keys(s.taken)), 0
		for _, addr := range addrs {
			highest = max(highest, s.load(addr))
		}
		isStuck := false
		for _, addr := range addrs {
			if s.load(addr) == highest && !s.shed(addr, allows) {
				isStuck = true
			}
		}
		if isStuck {
			return
		}
	}
}

// shed looks for a chain in which each node takes one group and gives one, and the last ends with less than start had.
func (s *succession) shed(start string, allows func(group int, to string) bool) bool {
	takes := map[string]int{start: Directory}
	for queue := []string{start}; len(queue) > 0; queue = queue[1:] {
		for _, group := range s.taken[queue[0]] {
			for _, to := range s.options[group] {
				if _, reached := takes[to]; reached || !allows(group, to) {
					continue
				}
				if takes[to] = group; s.load(to)+1 < s.load(start) {
					for to != start {
						to = s.give(takes[to], to)
					}
					return true
				}
				queue = append(queue, to)
			}
		}
	}
	return false
}
