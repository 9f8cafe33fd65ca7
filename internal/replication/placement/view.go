package placement

// Health is what the directory's leader makes of a node's heartbeats.
type Health int

const (
	// Unknown is a node not yet heard by a new leader. Nothing is moved to it or from it.
	Unknown Health = iota
	Live
	// Silent is a node that has missed heartbeats, and keeps its replicas for now.
	Silent
	// Dead is a node that has been silent for so long that its replicas are rebuilt elsewhere.
	Dead
)

// A NodeView is the latest news of one node.
type NodeView struct {
	URL, Zone string
	Process   uint64
	// Protocol is the newest version that its release speaks.
	Protocol uint64
	Health   Health
	// Closed is set while the node takes no new replicas: it is draining, short of disk or starved of CPU.
	Closed bool
}

// A GroupView is the latest news of one group.
type GroupView struct {
	Leader  uint64   // the member that leads, or 0
	Current []uint64 // members that have caught up
	Damaged []uint64 // members whose state is not to be trusted
	Removed []uint64 // members that Raft has removed
}

// A View is what the nodes have reported, by address and by group.
type View struct {
	Nodes  map[string]NodeView
	Groups map[int]GroupView
	// Handovers are those that a [Balancer] has just asked for.
	Handovers []Handover
	// IsBusy says that the load matters, so that leaders are left to the Balancer.
	IsBusy bool
	// Strains say how each live node is faring. They are given only now and then, and only then are leaders
	// moved for their sake.
	Strains map[string]Strain
}

func (v View) isOpen(address string) bool {
	seen := v.Nodes[address]
	return seen.Health == Live && !seen.Closed
}
