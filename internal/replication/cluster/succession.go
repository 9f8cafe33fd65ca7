package cluster

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/internal/replication/wal"
)

const (
	// successionValue names, in the log, what the node knows of the others' processes. Package peer says why it is kept.
	successionValue = "succession"
	// successionWait is how long a peer is kept waiting for that to be stored. A node whose disk is stuck must still answer
	// the fence. It promises nothing meanwhile, since the value is written no later than its next vote or entry.
	successionWait = 500 * time.Millisecond
)

// watchAddress stops the node if another has been started in its place.
func (n *Node) watchAddress() {
	select {
	case <-n.peers.Superseded():
		n.fail(fmt.Errorf("another process has taken the address %s, and the cluster no longer listens to this one", n.config.Advertise))
	case <-n.ctx.Done():
	}
}

func (n *Node) recallSuccession() error {
	var s peer.Succession
	if stored := n.storage.log.Value(successionValue); stored != nil {
		if err := json.Unmarshal(stored, &s); err != nil {
			return fmt.Errorf("stored succession: %w", err)
		}
	}
	n.peers.Recall(s)
	return nil
}

// storeSuccession waits until the disk has what the node now knows. Until the log is open, the node serves only guests.
func (n *Node) storeSuccession() {
	if !isClosed(n.opened) {
		return
	}
	if changed, _ := n.peers.Succession(n.storage.succession.Load()); changed != nil {
		pause.Until(n.ctx, successionWait, n.storage.enqueue(nil))
	}
}

// addSuccession adds the succession to a write, if it has changed, and returns its version.
func (s *storage) addSuccession(w *pendingWrite) (version uint64) {
	changed, version := s.node.peers.Succession(s.succession.Load())
	if changed != nil {
		encoded, _ := json.Marshal(changed) // numbers and strings cannot fail
		w.values = append(w.values, wal.Value{Name: successionValue, Bytes: encoded})
	}
	return version
}
