package cluster

import (
	"fmt"
	"time"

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

// Scopes opens once every node keeps scopes in its catalog, serves them, and obeys their guards.
var Scopes = Gate{"scopes", 21}

// Require returns nil if a gate is open, and otherwise an error for the operator.
func (n *Node) Require(gate Gate) error {
	if m := n.layout.Load(); m != nil && m.Protocol >= gate.Protocol {
		return nil
	}
	return fmt.Errorf("%s cannot be used until every node is up, and has been upgraded to node protocol %d", gate.Name, gate.Protocol)
}

// gateSlack allows for a node that is slow to hear that a gate has opened, and for one whose clock is ahead.
const gateSlack = time.Hour

// OpenSince returns a time, in Unix milliseconds, from which a gate has been open on every node. It is 0 while the gate is shut.
func (n *Node) OpenSince(gate Gate) uint64 {
	m := n.layout.Load()
	if m == nil || m.Protocol < gate.Protocol {
		return 0
	}
	return m.Upgraded + uint64(gateSlack.Milliseconds())
}

// UpgradedAt returns a time, in Unix milliseconds, by which every node had a gate's protocol. It is 0 if none is known.
func (n *Node) UpgradedAt(gate Gate) uint64 {
	if m := n.layout.Load(); m != nil && m.Protocol >= gate.Protocol {
		return m.Upgraded
	}
	return 0
}

// speaks fails if a map says that the cluster has moved beyond this release. An older map is no obstacle: what any release has stored
// opens, and a node that is too old to run beside this one is refused when the two meet.
func (n *Node) speaks(m *placement.Map) error {
	if newest := n.config.Protocols.Newest; m.Protocol > newest {
		return fmt.Errorf("the cluster has moved on to protocol %d, and this release speaks only up to %d", m.Protocol, newest)
	}
	return nil
}
