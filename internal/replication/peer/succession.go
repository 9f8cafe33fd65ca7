package peer

import (
	"errors"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// Only one process may speak for an address. Suppose that a machine hangs, an operator starts an empty one in its place,
// and the old one wakes up. If both were heard, one replica would have two votes. So:
//
//  1. The process at an address is the one that answers when the address is dialled. Any other that calls is heard only
//     once it has been found there by dialling back. That also keeps out a replaced machine that has restarted.
//  2. When another process answers, the one before is superseded, and is never heard again.
//  3. Each hello lists the processes that were superseded last. So a node that restarts learns of them again, from the
//     very peers that its fence must hear, and a process that has been superseded learns that it must stop.

// maxToldSuperseded is how many superseded processes a hello lists.
const maxToldSuperseded = 256

var (
	errSuperseded = errors.New("another process has taken the peer's place")
	errNotThere   = errors.New("the caller does not answer at its own address")
)

// Superseded is closed when a peer says that another process has taken this one's address. The node should then stop.
func (n *Network) Superseded() <-chan struct{} { return n.replaced }

// Callers returns the addresses of the nodes that have called this one as members of some cluster.
func (n *Network) Callers() []string {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return slices.Sorted(maps.Keys(n.callers))
}

// supersededFor returns the superseded processes that a peer is told of. Its own is among them if it is one.
func (n *Network) supersededFor(process uint64) []uint64 {
	n.mu.RLock()
	defer n.mu.RUnlock()
	told := slices.Clone(n.lastSuperseded)
	if n.superseded[process] {
		told = append(told, process)
	}
	return told
}

func (n *Network) supersedeLocked(process uint64) {
	if process == 0 || n.superseded[process] {
		return
	}
	n.superseded[process] = true
	n.lastSuperseded = append(n.lastSuperseded[max(len(n.lastSuperseded)+1-maxToldSuperseded, 0):], process)
	if process == n.process {
		close(n.replaced)
	}
}

// confirm returns nil if the process that has dialled l is the one at its address.
func (l *link) confirm(theirs hello) error {
	n := l.network
	n.mu.Lock()
	n.callers[theirs.addr] = true
	r := n.remoteLocked(theirs.addr)
	if r.process == theirs.process || n.superseded[theirs.process] || n.ctx.Err() != nil {
		n.mu.Unlock()
		return nil // establish refuses one that is superseded
	}
	back := n.newLinkLocked(theirs.addr, true)
	back.probes = true
	defer back.close(errRenewed)
	n.workers.Go(back.dial)
	n.mu.Unlock()
	select {
	case <-back.established:
	case <-back.ctx.Done():
	}
	n.mu.RLock()
	there := r.process == theirs.process
	n.mu.RUnlock()
	if there {
		return nil
	}
	n.strangers.Do(func() { n.config.Logger.Warn("a node is refused", "peer", theirs.addr, "reason", errNotThere) })
	pause.For(l.ctx, redialDelay) // or it would call again at once
	return errNotThere
}
