package cluster

import (
	"fmt"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// A Gate holds back something that nodes of an earlier release could not handle. It opens once every node has been seen to run a
// release that has it, and never shuts: from then on a node of an earlier release stops, and says why.
type Gate struct {
	Name string
	// Protocol is the newest of the first release that has it.
	Protocol uint64
}

// ExpressionGates has a gate for each level of the expression language, from 1. Every node must run every entry of the catalog.
var ExpressionGates = [...]Gate{
	{"level 1 of the expression language", 19},
}

// Require returns nil if a gate is open, and otherwise an error for the operator.
func (n *Node) Require(gate Gate) error {
	if m := n.layout.Load(); m != nil && m.Protocol >= gate.Protocol {
		return nil
	}
	return fmt.Errorf("%s cannot be used until every node is up, and has been upgraded to node protocol %d", gate.Name, gate.Protocol)
}

// speaks fails unless this release speaks the protocol that a map says the cluster does.
func (n *Node) speaks(m *placement.Map) error {
	switch ours := n.config.Protocols; {
	case m.Protocol > ours.Newest:
		return fmt.Errorf("the cluster has moved on to protocol %d, and this release speaks only up to %d", m.Protocol, ours.Newest)
	case m.Protocol < ours.Oldest:
		return fmt.Errorf("the cluster speaks protocol %d, and this release only from %d: upgrade to one in between first", m.Protocol, ours.Oldest)
	}
	return nil
}
