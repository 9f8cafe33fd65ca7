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
//  4. A node keeps what it knows on its disk, and stores a new process before it listens to it. So that outlasts a restart
//     of every node, even one that comes between the end of a process and the start of its replacement.

// maxToldSuperseded is how many superseded processes a hello lists.
const maxToldSuperseded = 256

var (
	errSuperseded = errors.New("another process has taken the peer's place")
	errNotThere   = errors.New("the caller does not answer at its own address")
)

// Superseded is closed when a peer says that another process has taken this one's address. The node should then stop.
func (n *Network) Superseded() <-chan struct{} { return n.replaced }

// A Succession is what a node knows of the processes of the others.
type Succession struct {
	// Current has the last process that answered at each address.
	Current map[string]uint64
	// Superseded are those that have lost their addresses, oldest first.
	Superseded []uint64
}

// Succession returns what is to be stored, and a number that rises whenever that changes. It returns nil if the number
// is still the one given.
func (n *Network) Succession(stored uint64) (_ *Succession, version uint64) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if n.successions == stored {
		return nil, stored
	}
	s := &Succession{Current: map[string]uint64{}, Superseded: slices.Clone(n.supersededInOrder)}
	for addr, r := range n.remotes {
		if r.process != 0 {
			s.Current[addr] = r.process
		}
	}
	return s, n.successions
}

// Recall takes what an earlier process of this node has stored. It must come before any handler that is not for guests.
func (n *Network) Recall(s Succession) {
	n.mu.Lock()
	since := n.supersededInOrder
	n.supersededInOrder = nil
	clear(n.superseded)
	for _, process := range slices.Concat(s.Superseded, since) {
		n.supersedeLocked(process)
	}
	for addr, process := range s.Current {
		if r := n.remoteLocked(addr); r.process == 0 || n.superseded[r.process] {
			r.process = process
		} else if r.process != process {
			n.supersedeLocked(process)
		}
	}
	n.mu.Unlock()
	n.closeStaleLinks()
}

// closeStaleLinks ends the links of every process that is superseded, and waits until they can deliver no more.
func (n *Network) closeStaleLinks() {
	for _, l := range n.allLinks() {
		n.mu.RLock()
		stale := n.superseded[l.process]
		n.mu.RUnlock()
		if stale {
			l.close(errRestarted)
		}
	}
}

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
	told := slices.Clone(n.supersededInOrder[max(len(n.supersededInOrder)-maxToldSuperseded, 0):])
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
	n.supersededInOrder = append(n.supersededInOrder, process)
	if n.successions++; process == n.process {
		n.replacedOnce.Do(func() { close(n.replaced) })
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
