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
	// Traffic is each group's usual work a second, and Costs are the nodes' usual costs, or both are nil: see [Meter]. Measured is
	// set in the first view that has them, and only then are leaders moved for their sake.
	Traffic  []int
	Costs    map[string]float64
	Measured bool
	// Recent is the load of the last few seconds. It is given once a second while some node may be full.
	Recent *Load
	// Pinned are the groups whose leader has changed too lately to be moved for the sake of load.
	Pinned map[int]bool
	// Strains say how each live node is faring. They are given only now and then, and only then are leaders
	// moved for their sake.
	Strains map[string]Strain
}
