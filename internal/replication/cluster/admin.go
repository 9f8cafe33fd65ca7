package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/directory"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

const (
	// drainInterval is how often Drain looks at what is left, and drainPatience how long it goes
	// on while nothing moves.
	drainInterval = 20 * time.Millisecond
	drainPatience = 2 * time.Second
)

// ErrRefused wraps the error of a change to the cluster that cannot be made as asked.
var ErrRefused = errors.New("refused")

// AddNodes admits the nodes at some addresses. A new node joins by itself when it is started with the
// cluster's seeds, so this is needed only to undo RemoveNodes.
func (n *Node) AddNodes(ctx context.Context, addresses ...string) error {
	return n.editNodes(ctx, addresses, func(m *placement.Map, addr string) error {
		if m.Node(addr) == nil && n.config.Advertise == peer.LocalAddress {
			return fmt.Errorf("%w: a single node becomes a cluster by a restart with --seeds", ErrRefused)
		}
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
		m.Removed = slices.DeleteFunc(m.Removed, func(a string) bool { return a == addr })
		m.Admit(addr).Leaving = false
		return nil
	})
}

// RemoveNodes begins to move the replicas of some nodes away. Each leaves Nodes once it has none, and
// may then be shut down. It may be dead already.
func (n *Node) RemoveNodes(ctx context.Context, addresses ...string) error {
	return n.editNodes(ctx, addresses, func(m *placement.Map, addr string) error {
		node := m.Node(addr)
		if node == nil && slices.Contains(m.Removed, addr) {
			return nil
		} else if node == nil {
			return fmt.Errorf("%w: there is no node %s", ErrRefused, addr)
		}
		node.Leaving = true
		staying := slices.DeleteFunc(slices.Clone(m.Nodes), func(n placement.Node) bool { return n.Leaving })
		holds := func(g placement.Group) bool { _, ok := g.At(addr); return ok }
		switch {
		case len(staying) < m.Replicas:
			return fmt.Errorf("%w: %d replicas need as many nodes, so add one first", ErrRefused, m.Replicas)
		case m.Replicas == 1 && slices.ContainsFunc(m.Groups, holds):
			return fmt.Errorf("%w: a shard with one replica cannot move safely", ErrRefused)
		}
		return nil
	})
}

// editNodes changes the map for all of some addresses, or for none.
func (n *Node) editNodes(ctx context.Context, addresses []string, edit func(*placement.Map, string) error) error {
	return n.editMap(ctx, func(m *placement.Map) error {
		for _, addr := range addresses {
			if err := edit(m, addr); err != nil {
				return err
			}
		}
		return nil
	})
}

// editMap applies edit to the newest map, again and again until no other change gets in between.
func (n *Node) editMap(ctx context.Context, edit func(*placement.Map) error) error {
	for {
		err := n.RefreshMap(ctx)
		if err != nil {
			return err
		}
		m := n.layout.Load()
		next := m.Next()
		if err := edit(next); err != nil {
			return err
		}
		next.Seal(m)
		if err = n.commandDirectory(ctx, directory.Command{Map: next.Since(0)}); err == nil {
			n.adopt(next)
		}
		if !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

// Rebuild stops this node's replica of a shard from serving, and has its state copied again from another. The
// old state is deleted only once that has begun to arrive, and the replica keeps its log and its vote throughout.
func (n *Node) Rebuild(shard uint32) error {
	w, err := n.replaceable(shard)
	if err == nil {
		w.applier.Condemn(errors.New("a rebuild was asked for"))
		w.reportDamage()
	}
	return err
}

// Overrule is Rebuild for a replica whose state reads well, but is contradicted by a majority. That is remembered
// across a restart.
func (n *Node) Overrule(shard uint32) error {
	w, err := n.replaceable(shard)
	if err != nil {
		return err
	}
	w.applier.Condemn(replica.ErrOverruled)
	err = n.loop.do(func() {
		if r := n.loop.core.Replica(w.group); r != nil {
			r.Overrule()
		}
	})
	return cmp.Or(err, n.storage.store(nil))
}

// replaceable returns the worker of this node's replica of a shard, if it has one and there are others.
func (n *Node) replaceable(shard uint32) (*worker, error) {
	v := n.viewOf(shard)
	if v == nil {
		return nil, fmt.Errorf("%w: this node has no replica of shard %d", ErrRefused, shard)
	} else if n.Identity().Replicas == 1 {
		return nil, fmt.Errorf("%w: shard %d has no other replica", ErrRefused, shard)
	}
	return v.worker, nil
}

// Drain hands the leadership of every group to other nodes, and takes none back. The node goes on
// serving. It gives up, without an error, on groups that have nobody fit to take over.
func (n *Node) Drain(ctx context.Context) error {
	n.draining.Store(true)
	n.news.raise()
	if n.Identity().Replicas <= 1 {
		return nil
	}
	for fewest, moved := math.MaxInt, time.Now(); time.Since(moved) < drainPatience; {
		left := 0
		for _, v := range n.views {
			// A group that has no leader may be in the middle of a handover, and need this vote.
			if v.Leads || v.Running && v.Leader == "" {
				left++
			}
		}
		if left == 0 {
			break
		} else if left < fewest {
			fewest, moved = left, time.Now()
		}
		if !pause.For(ctx, drainInterval) {
			return ctx.Err()
		}
	}
	return nil
}
