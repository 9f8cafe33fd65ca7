package erasure

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A child that was given to another parent survives the erasure of its first. The log then keeps the child's create and loses the
// parent's, so a device that read that part would show the child below a missing record. See [erase.State.Torn].
var tornGate = cluster.Gate{Name: "noting where an erasure has torn the log", Protocol: 21}

// hasSurvivor reports whether a change puts a record that is not erased below one that is.
func (g *targets) hasSurvivor(v *space.View, binding map[schema.Slot][]schema.Link, change *wire.Change) (has bool) {
	isBelowErased := func(table schema.Slot, text func(schema.Slot) string) bool {
		return slices.ContainsFunc(binding[table], func(link schema.Link) bool {
			return g.tables[link.Table] && g.keys[lens.Key{Table: link.Table, ID: text(link.Slot)}]
		})
	}
	v.Unreadable(change.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
		for i := range e.Ops {
			op := &e.Ops[i]
			has = has || !g.records[op.Address] && isBelowErased(op.Table, op.Text)
		}
		for _, effect := range e.Effects {
			has = has || effect.Kind == lens.Put && !g.keys[effect.Record.Key] && isBelowErased(effect.Record.Table, effect.Whole.Text)
		}
		return nil
	}))
	return has
}
