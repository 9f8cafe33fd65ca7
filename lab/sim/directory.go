package sim

import (
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

const (
	planInterval = 200 * time.Millisecond
	silentAfter  = 3 * time.Second
	maxSplits    = 2
)

// directory stands in for the directory's leader. It hears each node that is running and not cut off, and plans
// with the real package placement. Nodes get its maps late, and not all of them.
type directory struct {
	maps     []*placement.Map // oldest first
	widening bool             // a single node has yet to store the newest
	reports  map[*node]*nodeReport
	// longestPlan is in real time, and is only reported.
	longestPlan time.Duration
}

type nodeReport struct {
	at     time.Duration
	node   placement.NodeView
	groups map[int]placement.GroupView
}

func (d *directory) newestMap() *placement.Map { return d.maps[len(d.maps)-1] }

func (w *world) found() {
	founders, replicas := w.nodes[:w.Founders], w.Replicas
	if w.Single {
		founders, replicas = founders[:1], 1
	}
	w.maps, w.reports = []*placement.Map{placement.Found(1, w.Shards, replicas, aboutToStart(founders))}, map[*node]*nodeReport{}
	w.histories = make([]history, w.Shards+1)
	w.startAll(founders)
	w.every(func() time.Duration { w.plan(); return planInterval })
}

// widen restarts a single node as one of the founders of a cluster. Until the others have caught up they count as
// bad disks, since its own is still the only copy.
func (w *world) widen() {
	founders := w.nodes[:w.Founders]
	founders[0].crash(true)
	w.publish(placement.Widen(w.newestMap(), founders[0].address, w.Replicas, aboutToStart(founders)))
	for _, n := range founders[1:] {
		n.badState = true
	}
	w.widening = true
	w.startAll(founders)
}

func aboutToStart(nodes []*node) map[string]placement.NodeView {
	views := map[string]placement.NodeView{}
	for _, n := range nodes {
		views[n.address] = placement.NodeView{Zone: n.zone, Process: n.nextID, Health: placement.Live}
	}
	return views
}

func (w *world) startAll(nodes []*node) {
	for _, n := range nodes {
		w.reports[n] = &nodeReport{}
		n.start()
	}
}

func (w *world) plan() {
	view := placement.View{Nodes: map[string]placement.NodeView{}, Groups: map[int]placement.GroupView{}}
	for _, n := range w.nodes {
		if p := n.process; n.running() && !n.isolated && w.oneIn(2) {
			w.reports[n] = p.report()
			m := w.newestMap()
			p.after(w.between(0, planInterval), func() { p.adopt(m) })
		}
		switch report := w.reports[n]; {
		case report == nil:
		case w.now-report.at > max(w.DeadAfter, silentAfter):
			view.Nodes[n.address] = placement.NodeView{Health: placement.Dead}
		case w.now-report.at > silentAfter:
			view.Nodes[n.address] = placement.NodeView{Health: placement.Silent}
		default:
			view.Nodes[n.address] = report.node
			for group, seen := range report.groups {
				all := view.Groups[group]
				view.Groups[group] = placement.GroupView{
					Leader: max(all.Leader, seen.Leader), Current: append(all.Current, seen.Current...),
					Damaged: append(all.Damaged, seen.Damaged...), Removed: append(all.Removed, seen.Removed...),
				}
			}
		}
	}
	if m := w.newestMap(); m.Splitting() && w.histories[len(m.Groups)-1].ackedAt > 0 && w.established(len(m.Groups)-1) {
		next := m.Next()
		next.Groups[len(m.Groups)-1].Parent = placement.Directory
		next.Seal(m)
		w.publish(next)
	}
	began := time.Now()
	next := placement.Step(w.newestMap(), view)
	if w.longestPlan = max(w.longestPlan, time.Since(began)); next != nil {
		w.publish(next)
	}
}

func (w *world) established(group int) bool {
	return slices.ContainsFunc(w.newestMap().Groups[group].Members, func(member placement.Member) bool {
		s, _ := w.status(member, uint64(group))
		return s.Established
	})
}

// split adds a shard on any nodes, running or not. It gets its range once it is established and has taken a write.
// No spaces move.
func (w *world) split(*node) {
	m, nodes := w.newestMap().Next(), map[string]placement.NodeView{}
	for _, node := range m.Nodes {
		view := placement.NodeView{Zone: node.Zone, Health: placement.Live}
		if p := w.byAddress[node.Address].process; p != nil {
			view.Process = p.id
		}
		nodes[node.Address] = view
	}
	if m.Shards() < w.Shards+maxSplits && m.Split(uint32(w.random.IntN(m.Shards())), nodes) == nil {
		m.Seal(w.newestMap())
		w.publish(m)
		w.histories = append(w.histories, history{})
	}
}

func (w *world) publish(m *placement.Map) {
	w.tracef("the map changes: %+v", m.Since(w.newestMap().Revision))
	w.maps = append(w.maps, m)
}

func (p *process) report() *nodeReport {
	report := &nodeReport{
		at: p.world.now, groups: map[int]placement.GroupView{},
		node: placement.NodeView{Zone: p.zone, Process: p.id, Health: placement.Live, Closed: p.conditions.Closed},
	}
	for _, r := range p.core.Replicas() {
		status := r.Status()
		seen := placement.GroupView{Removed: status.Removed}
		if status.Leads {
			seen.Leader = r.ID
		}
		if status.Current {
			seen.Current = []uint64{r.ID}
		}
		if status.Damage != nil {
			seen.Damaged = []uint64{r.ID}
		}
		report.groups[int(r.Group)] = seen
	}
	return report
}

// setLeaving begins to remove a node, or admits it again, as an operator would. It leaves enough nodes for the replicas.
func (w *world) setLeaving(n *node, leaving bool) {
	m := w.newestMap().Next()
	if slices.Contains(m.Removed, n.address) && !leaving {
		m.Admit(n.address)
	}
	m.Removed = slices.DeleteFunc(m.Removed, func(address string) bool { return address == n.address })
	if node := m.Node(n.address); node != nil {
		node.Leaving = leaving
	} else if leaving {
		return
	}
	if staying := slices.DeleteFunc(slices.Clone(m.Nodes), func(n placement.Node) bool { return n.Leaving }); len(staying) >= m.Replicas {
		w.tracef("%s is leaving: %t", n.address, leaving)
		m.Seal(w.newestMap())
		w.publish(m)
	}
}
