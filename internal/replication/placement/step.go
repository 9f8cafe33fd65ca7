package placement

import (
	"hash/crc32"
	"maps"
	"slices"
)

const (
	// maxCopiesPerNode bounds the replicas that one node receives at a time.
	maxCopiesPerNode = 2
	// maxCopies bounds the replicas being copied at a time in the whole cluster.
	maxCopies = 32
)

// A planner changes one map.
type planner struct {
	*Map
	view  View
	sites map[string]*site
	zones []*zone
	// copies counts the replicas that are being copied.
	copies int
	// spreads says that no zone is to be given most of a group.
	spreads bool
}

// A site is a node as a planner sees it.
type site struct {
	address string
	zone    *zone
	hash    uint64
	load    int // its staying members
	copying int // those of them that are not yet voters
}

// A zone has those of its nodes that may be given replicas.
type zone struct {
	open []*site
	// least is the lowest load among them, or -1 if that is to be found again.
	least int
}

func (z *zone) leastLoad() int {
	if z.least < 0 {
		z.least = slices.MinFunc(z.open, func(a, b *site) int { return a.load - b.load }).load
	}
	return z.least
}

func (p *planner) addLoad(addr string, replicas int) {
	s := p.sites[addr]
	s.load, s.zone.least = s.load+replicas, -1
}

// Found lays out a new cluster over live nodes, of which there must be at least replicas.
func Found(epoch uint64, shards, replicas int, nodes map[string]NodeView) *Map {
	m := &Map{Epoch: epoch, Revision: 1, Replicas: replicas, FirstShards: shards, Groups: make([]Group, shards+1)}
	p := newPlanner(m, View{Nodes: nodes})
	for i := range m.Groups {
		g := &m.Groups[i]
		if g.NextID = 1; i != Directory {
			g.Start = firstStart(i-1, shards)
		}
		for range replicas {
			p.add(g, p.target(i, g.Members), true)
		}
	}
	// Choosing one group at a time can leave the last groups no good choice.
	for moved := true; moved; {
		moved = false
		for i := range m.Groups {
			if from, to := p.improvement(i); to != "" {
				member := &m.Groups[i].Members[from]
				p.addLoad(member.Address, -1)
				p.addLoad(to, 1)
				member.Address, member.Process, moved = to, nodes[to].Process, true
			}
		}
	}
	return p.finishFounding()
}

// Widen lays out the groups of a single node's map m over live nodes. That node is now at address, and keeps its
// replicas. Each group gains the rest, as voters from the start.
func Widen(m *Map, address string, replicas int, nodes map[string]NodeView) *Map {
	next := m.Next()
	// The directory's log may hold one map that the node had yet to store. This one must be newer than that too.
	next.Revision++
	next.Replicas, next.Nodes, next.Removed = replicas, nil, nil
	for i := range next.Groups {
		next.Groups[i].Members[0].Address, next.Groups[i].Members[0].Process = address, 0
	}
	p := newPlanner(next, View{Nodes: nodes})
	for i := range next.Groups {
		g := &next.Groups[i]
		for g.Leader = ""; len(g.Members) < replicas; {
			p.add(g, p.target(i, g.Members), true)
		}
	}
	return p.finishFounding()
}

func (p *planner) finishFounding() *Map {
	leaders := byCount(p.Map)
	leaders.fill()
	leaders.even()
	p.chooseDeputies(p.Map, true)
	p.Seal(nil)
	return p.Map
}

// Step returns the map that should follow m, or nil if nothing is to change.
func Step(m *Map, view View) *Map {
	p := newPlanner(m.Next(), view)
	for i := range p.Groups {
		p.advance(i)
	}
	p.count()
	for _, plan := range []func(int){p.repair, p.rebalance} {
		for i := range p.Groups {
			if view.Groups[i].Leader != 0 && p.copies < maxCopies {
				plan(i)
			}
		}
	}
	p.dropLeavers()

	reshaped := false
	for i := range p.Groups {
		reshaped = reshaped || !slices.Equal(p.Groups[i].Members, m.Groups[i].Members)
	}
	p.chooseLeaders(reshaped)
	if p.chooseDeputies(m, reshaped); !p.Seal(m) {
		return nil
	}
	return p.Map
}

// chooseLeaders leaves a quiet cluster's leaders alone unless its members have changed or a node has ceased to be slow, since they may
// have been placed for the traffic that is to come back.
func (p *planner) chooseLeaders(reshaped bool) {
	for _, h := range p.view.Handovers {
		p.Groups[h.Group].Leader = h.To
	}
	b := byCount(p.Map)
	b.fill()
	hasRecovered := p.view.Strains != nil && b.review(p.view.Strains, p.view.IsBusy)
	if !p.view.IsBusy && (reshaped || hasRecovered) {
		b.even()
	}
}

// newPlanner enters into m the nodes that are new in the view, and any changes to the others.
func newPlanner(m *Map, view View) *planner {
	for _, addr := range slices.Sorted(maps.Keys(view.Nodes)) {
		seen := view.Nodes[addr]
		if seen.Health != Live || slices.Contains(m.Removed, addr) {
			continue
		}
		node := m.Admit(addr)
		node.URL, node.Zone = seen.URL, seen.Zone
	}
	m.Protocol = max(m.Protocol, sharedProtocol(m, view))
	p := &planner{Map: m, view: view, sites: make(map[string]*site, len(m.Nodes)), spreads: m.canSpread()}
	zones := map[string]*zone{}
	for _, node := range m.Nodes {
		if zones[node.Zone] == nil {
			zones[node.Zone] = &zone{}
		}
		z, seen := zones[node.Zone], view.Nodes[node.Address]
		p.sites[node.Address] = &site{address: node.Address, zone: z, hash: uint64(crc32.ChecksumIEEE([]byte(node.Address)))}
		if !node.Leaving && seen.Health == Live && !seen.Closed {
			if z.open = append(z.open, p.sites[node.Address]); len(z.open) == 1 {
				p.zones = append(p.zones, z)
			}
		}
	}
	p.count()
	return p
}

// sharedProtocol returns the newest version that all of a map's nodes speak, or zero unless all are live.
func sharedProtocol(m *Map, view View) (shared uint64) {
	for i, node := range m.Nodes {
		if speaks := view.Nodes[node.Address].Protocol; i == 0 || speaks < shared {
			shared = speaks
		}
	}
	return shared
}

func (p *planner) count() {
	p.copies = 0
	for _, s := range p.sites {
		s.load, s.copying, s.zone.least = 0, 0, -1
	}
	for i, g := range p.Groups {
		for _, member := range g.staying() {
			p.addLoad(member.Address, 1)
			// A copy in a group with no leader is not running, and must not hold up others.
			if !member.Voter && p.view.Groups[i].Leader != 0 {
				p.sites[member.Address].copying++
				p.copies++
			}
		}
	}
}

// advance takes the moves under way in one group a step further.
func (p *planner) advance(group int) {
	g, seen := &p.Groups[group], p.view.Groups[group]
	g.Members = g.where(func(m Member) bool { return !slices.Contains(seen.Removed, m.ID) })
	for i := range g.Members {
		member := &g.Members[i]
		node := p.view.Nodes[member.Address]
		switch {
		case member.Voter || member.Leaving || node.Health == Unknown:
		case node.Health != Live || node.Process != member.Process || slices.Contains(seen.Damaged, member.ID):
			// A copy cut short is begun again under a new id, which needs no fence.
			member.Leaving = true
		case slices.Contains(seen.Current, member.ID):
			member.Voter = true
		}
	}
}

// repair replaces one member of a group, if one is missing or its node is dead or leaving.
func (p *planner) repair(group int) {
	g := &p.Groups[group]
	staying := g.staying()
	if slices.ContainsFunc(staying, func(m Member) bool { return !m.Voter }) {
		return
	}
	isShort := len(staying) < p.Replicas
	if isShort {
		if to := p.target(group, staying); to != "" {
			p.add(g, to, false)
			return
		} else if p.recall(g) {
			return
		}
	}
	for i, member := range g.Members {
		dead := p.view.Nodes[member.Address].Health == Dead
		doomed := dead || p.Node(member.Address).Leaving
		// A lone voter never moves: an old disk from before the move could elect itself.
		if member.Leaving || !doomed || p.Replicas == 1 {
			continue
		}
		if to := p.target(group, without(staying, member)); to != "" {
			p.move(g, i, to)
			return
		} else if dead && !isShort && len(g.Voters()) > p.Replicas && !(p.Spreads(g) && p.isCrowded(without(g.Voters(), member))) {
			// It holds up the removal of the spare voter. One that works must wait its turn: with
			// two leaving, the second could never go, nor be replaced on its own node.
			g.Members[i].Leaving = true
			return
		}
	}
}

// recall keeps a voter whose move can no longer end: the group has lost another member, and the only
// node left for a replacement may be this voter's own.
//
// With no voter to spare, Raft cannot have removed it. A leader with an older map still may, once
// there is one to spare again. That is a move like any other, and the member is then replaced.
func (p *planner) recall(g *Group) bool {
	if len(g.Voters()) > p.Replicas {
		return false
	}
	for i, member := range g.Members {
		welcome := p.view.Nodes[member.Address].Health == Live && !p.Node(member.Address).Leaving
		if member.Voter && member.Leaving && welcome {
			g.Members[i].Leaving = false
			p.addLoad(member.Address, 1)
			return true
		}
	}
	return false
}

// rebalance moves one member of a healthy group, if that spreads zones or load better.
func (p *planner) rebalance(group int) {
	g := &p.Groups[group]
	if p.Replicas == 1 || g.Moving() || len(p.view.Groups[group].Current) < len(g.Members) {
		return
	}
	if from, to := p.improvement(group); to != "" {
		p.move(g, from, to)
	}
}

// improvement returns the place of a member that would be better elsewhere, and where.
func (p *planner) improvement(group int) (from int, to string) {
	members := p.Groups[group].Members
	bestZones, bestLoad := 0, 1 // moving between loads that differ by one gains nothing
	for i, member := range members {
		others, here := without(members, member), p.sites[member.Address]
		crowding := p.crowding(here.zone, others)
		gain := func(z *zone, load int) (int, int, bool) {
			zones := crowding - p.crowding(z, others)
			return zones, here.load - load, zones > bestZones || zones == bestZones && here.load-load > bestLoad
		}
		// Nearly always no zone has anything better, and that is seen without looking at its nodes.
		if !slices.ContainsFunc(p.zones, func(z *zone) bool { _, _, better := gain(z, z.leastLoad()); return better }) {
			continue
		}
		if target := p.sites[p.target(group, others)]; target != nil {
			if zones, load, better := gain(target.zone, target.load); better {
				from, to, bestZones, bestLoad = i, target.address, zones, load
			}
		}
	}
	return from, to
}

// target returns the best node to hold a new member beside others. It returns "" if there is none
// or the best is busy: a worse one would only have to be moved again.
func (p *planner) target(group int, others []Member) string {
	var best *site
	var bestRank [4]int
	for _, z := range p.zones {
		crowding := p.crowding(z, others)
		// A zone that has most of the group already may still replace one of its own.
		if p.spreads && crowding >= p.Replicas/2 && crowding >= p.crowding(z, p.Groups[group].staying()) {
			continue
		}
		for _, s := range z.open {
			if best != nil && (crowding > bestRank[0] || crowding == bestRank[0] && s.load > bestRank[1]) {
				continue
			}
			rank := [4]int{crowding, s.load, s.copying, scatter(group, s.hash)}
			if best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
				if _, member := p.Groups[group].At(s.address); !member {
					best, bestRank = s, rank
				}
			}
		}
	}
	if best == nil || best.copying >= maxCopiesPerNode {
		return ""
	}
	return best.address
}

// crowding counts the members that are in a zone.
func (p *planner) crowding(z *zone, members []Member) (count int) {
	for _, member := range members {
		if p.sites[member.Address].zone == z {
			count++
		}
	}
	return count
}

// scatter breaks ties differently for each group, so that a node shares its shards with many
// others, and they all help to rebuild it.
func scatter(group int, nodeHash uint64) int {
	const golden = 0x9e3779b97f4a7c15
	h := (nodeHash ^ uint64(group)*golden) * golden
	return int((h ^ h>>32) * golden >> 33)
}

func (p *planner) move(g *Group, from int, to string) {
	g.Members[from].Leaving = true
	p.addLoad(g.Members[from].Address, -1)
	p.add(g, to, false)
}

func (p *planner) add(g *Group, addr string, voter bool) {
	g.Members = append(g.Members, Member{
		ID: g.NextID, Address: addr, Process: p.view.Nodes[addr].Process, Voter: voter,
	})
	g.NextID++
	p.addLoad(addr, 1)
	if !voter {
		p.sites[addr].copying++
		p.copies++
	}
}

// dropLeavers removes the leaving nodes that hold nothing any more.
func (p *planner) dropLeavers() {
	p.Nodes = slices.DeleteFunc(p.Nodes, func(node Node) bool {
		holds := func(g Group) bool { _, ok := g.At(node.Address); return ok }
		if !node.Leaving || slices.ContainsFunc(p.Groups, holds) {
			return false
		}
		p.Removed = append(p.Removed, node.Address)
		return true
	})
}

func without(members []Member, one Member) []Member {
	return Group{Members: members}.where(func(m Member) bool { return m.ID != one.ID })
}
