package sim

import (
	"fmt"
	"time"
)

const (
	// settleTime lets the last writes end before traffic is counted for countTime.
	settleTime = 500 * time.Millisecond
	countTime  = time.Second
)

// traffic is what the replicas of the mean node send in a second, and to how many nodes. It leaves out the framing
// of package peer, and the calls to the directory, which the simulator does not make.
type traffic struct {
	peers, messages, bytes float64
	// mostPeers is that of the node with the most.
	mostPeers int
}

func (t traffic) String() string {
	return fmt.Sprintf("a node sends %.0f messages and %.0f bytes a second to %.1f peers, and no node has over %d peers",
		t.messages, t.bytes, t.peers, t.mostPeers)
}

// trafficAtRest pauses the clients, and counts what the nodes still send.
func (w *world) trafficAtRest() (t traffic) {
	w.idle = true
	w.run(settleTime)
	peers := map[*node]map[*node]bool{}
	w.onSend = func(from, to *node, bytes int) {
		if peers[from] == nil {
			peers[from] = map[*node]bool{}
		}
		peers[from][to] = true
		t.messages++
		t.bytes += float64(bytes)
	}
	w.run(countTime)
	w.idle, w.onSend = false, nil
	for _, reached := range peers {
		t.peers += float64(len(reached))
		t.mostPeers = max(t.mostPeers, len(reached))
	}
	nodes := float64(len(peers))
	t.peers /= nodes
	t.messages /= nodes * countTime.Seconds()
	t.bytes /= nodes * countTime.Seconds()
	return t
}
