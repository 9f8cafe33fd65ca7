package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
	"github.com/shapeshift-sync/shapeshift/internal/replication/wal"
)

// The newest map is stored in the log, so that it is lost only with the replicas' logs. It is there as two values: a
// whole map, and what has changed since. The first is written again once the second has one group in wholeMapShare.
const (
	mapValue, mapChangeValue = "map", "map change"
	wholeMapShare            = 8
)

// storedMap returns the map in a log, or nil.
func storedMap(log *wal.Log) (m *placement.Map, err error) {
	for _, name := range []string{mapValue, mapChangeValue} {
		if stored := log.Value(name); stored != nil {
			var change placement.Change
			if err = json.Unmarshal(stored, &change); err == nil {
				m, err = change.Apply(m)
			}
			if err != nil {
				return nil, fmt.Errorf("stored map: %w", err)
			}
		}
	}
	return m, nil
}

// storeMap stores a map and any records that go with it, atomically.
func (n *Node) storeMap(m *placement.Map, records ...replica.Record) error {
	if n.wholeMap != nil {
		change := m.Since(n.wholeMap.Revision)
		if _, err := change.Apply(n.wholeMap); err == nil && len(change.Groups) <= len(m.Groups)/wholeMapShare {
			encoded, err := json.Marshal(change)
			if err != nil {
				return err
			}
			return n.storage.store(records, wal.Value{Name: mapChangeValue, Bytes: encoded})
		}
	}
	encoded, err := json.Marshal(m.Since(0))
	if err != nil {
		return err
	}
	n.wholeMap = m
	return n.storage.store(records, wal.Value{Name: mapValue, Bytes: encoded}, wal.Value{Name: mapChangeValue})
}

// adopt takes m, which may be nil, as the node's map if it is newer. It is stored before it is
// used, so that the log never holds a replica that the stored map has yet to name.
func (n *Node) adopt(m *placement.Map) {
	newer := func() bool {
		have := n.layout.Load()
		return m != nil && m.Epoch == have.Epoch && m.Revision > have.Revision
	}
	if !newer() {
		return
	}
	n.adopting.Lock()
	defer n.adopting.Unlock()
	if n.ctx.Err() != nil || !newer() {
		return
	}
	if err := n.speaks(m); err != nil {
		n.fail(err)
		return
	}
	if !m.Covers(n.layout.Load()) {
		n.fail(fmt.Errorf("%s is from before an unsafe recovery, and knows of replicas that the cluster has gone on without: "+
			"move it aside, and start the node with an empty directory", n.config.Dir))
		return
	}
	if err := n.storeMap(m); err != nil {
		n.fail(err)
		return
	}
	n.layout.Store(m)
	n.loop.soon(func() { n.loop.core.SetMap(m) })
}

// adoptChange adopts the map that a change from another node leads to. The change may be nil.
func (n *Node) adoptChange(change *placement.Change, from string) {
	have := n.layout.Load()
	if change == nil || change.Revision <= have.Revision {
		return
	}
	if m, err := change.Apply(have); err == nil {
		n.adopt(m)
	} else if change.Since != 0 && from != "" {
		n.pullMapSince(n.ctx, 0, from)
	}
}

// pullMap adopts the newest map that any of the nodes has, and exchanges recoveries with them.
func (n *Node) pullMap(ctx context.Context, addrs ...string) {
	n.pullMapSince(ctx, n.layout.Load().Revision, addrs...)
}

func (n *Node) pullMapSince(ctx context.Context, revision uint64, addrs ...string) map[string]greeting {
	h := hello{Epoch: n.layout.Load().Epoch, Revision: revision, WantsMap: true, Recoveries: n.recovered()}
	greetings := callAll[greeting](ctx, n.peers, addrs, methodHello, h)
	for addr, g := range greetings {
		if g.Epoch == h.Epoch && n.learn(g.Recoveries) == nil {
			n.adoptChange(g.Map, addr)
		}
	}
	return greetings
}

// strangers returns those of the seeds to which replicas may have moved, if the disk is an old copy: those that the map
// does not know and, while it has yet to spread a group out of this node's zone, those of the other zones.
func (n *Node) strangers(seeds []string) []string {
	m := n.layout.Load()
	crowded := n.config.Zone != "" && m.Crowds(n.config.Advertise)
	return slices.DeleteFunc(slices.Clone(seeds), func(addr string) bool {
		seed := m.Node(addr)
		return addr == n.config.Advertise || seed != nil && (!crowded || seed.Zone == n.config.Zone) || slices.Contains(m.Removed, addr)
	})
}

// hearSeeds asks each of those for its map, until it has answered or an operator has said that its disk is gone.
// The fence lets no group start cold meanwhile.
func (n *Node) hearSeeds() {
	for unheard := n.config.Seeds; len(unheard) > 0 && pause.For(n.ctx, formInterval); {
		greetings := n.pullMapSince(n.ctx, n.layout.Load().Revision, n.strangers(unheard)...)
		maps.DeleteFunc(greetings, func(_ string, g greeting) bool { return g.Listening }) // it may still be reading its disk
		word := n.directive.Load().conditions()
		left := slices.DeleteFunc(missing(n.strangers(unheard), greetings), func(addr string) bool {
			return slices.Contains(word.Destroyed, addr) || slices.Contains(word.Excused, addr)
		})
		n.loop.soon(func() { n.loop.unheard = left }) // after any map that they have given
		unheard = left
	}
}
