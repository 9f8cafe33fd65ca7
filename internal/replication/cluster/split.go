package cluster

import (
	"context"
	"fmt"

	"github.com/shapeshift-sync/shapeshift/internal/replication/directory"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// A Split is a shard, Child, that is to take the hashes from From on from another. This package gives it an empty
// log. It holds no range until the caller has filled it and has called [Node.FinishSplit].
type Split struct {
	Parent, Child uint32
	From          uint64
}

// indexed is a map with its ranges.
type indexed struct {
	layout *placement.Map
	ranges placement.Ranges
}

// Ranges returns what each shard holds, as this node last heard. The node must have formed.
func (n *Node) Ranges() placement.Ranges {
	m, x := n.layout.Load(), n.indexed.Load()
	if x == nil || x.layout != m {
		x = &indexed{m, m.Ranges()}
		n.indexed.Store(x)
	}
	return x.ranges
}

// Splitting returns the split that is under way, as this node last heard. There is at most one.
func (n *Node) Splitting() (Split, bool) {
	m := n.layout.Load()
	if m == nil || !m.Splitting() {
		return Split{}, false
	}
	child := m.Groups[len(m.Groups)-1]
	return Split{uint32(child.Parent - 1), uint32(m.Shards()), child.Start}, true
}

// BeginSplit begins to split a shard in two.
func (n *Node) BeginSplit(ctx context.Context, shard uint32) error {
	return n.editMap(ctx, func(m *placement.Map) error {
		if m.Splitting() && m.Groups[len(m.Groups)-1].Parent == int(shard)+1 {
			return nil
		} else if m.Shards() == MaxShards {
			return fmt.Errorf("%w: a cluster has at most %d shards", ErrRefused, MaxShards)
		}
		live := map[string]placement.NodeView{}
		for addr, s := range callAll[state](ctx, n.peers, n.addresses(), methodState, struct{}{}) {
			live[addr] = (&contact{state: &s}).view()
		}
		// If too few answer, one that may only be restarting will do, since the others begin without it.
		for _, node := range n.Nodes() {
			if _, answered := live[node.Address]; !answered && node.Live && !node.Leaving && open(m, live) < m.Replicas {
				live[node.Address] = placement.NodeView{URL: node.URL, Zone: node.Zone, Health: placement.Live}
			}
		}
		if err := m.Split(shard, live); err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
		return nil
	})
}

// open counts the nodes that may be given a replica.
func open(m *placement.Map, live map[string]placement.NodeView) (count int) {
	for _, node := range m.Nodes {
		if seen, ok := live[node.Address]; ok && !seen.Closed && !node.Leaving {
			count++
		}
	}
	return count
}

// Established reports whether this node leads a split's child, and knows that all of its voters have begun their logs.
// From then on it survives the loss of a disk like any other shard.
func (n *Node) Established(split Split) bool {
	v := n.groups[split.Child+1].view.Load()
	return v.leads() && v.Established
}

// FinishSplit gives the child its range.
func (n *Node) FinishSplit(ctx context.Context, split Split) error {
	return n.editMap(ctx, func(m *placement.Map) error {
		m.Groups[split.Child+1].Parent = placement.Directory
		return nil
	})
}

// RefreshMap brings the node's map up to the directory's.
func (n *Node) RefreshMap(ctx context.Context) error {
	answer, err := n.queryDirectory(ctx, directory.Query{Map: true})
	if err == nil {
		n.adopt(answer.Map)
	}
	return err
}
