package migration

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// maxChainSize bounds the slots of one field times its lenses. Each slot has a route through those lenses, which every node and device holds.
const maxChainSize = 1 << 21

// A chain is the slots that lenses connect.
type chain struct {
	slots  []schema.Slot
	lenses int
}

// checkChains returns an error if a new version would make a field's chain too large to carry.
func checkChains(c *schema.Catalog, f File, next *schema.Version) error {
	chains := map[schema.Slot]*chain{}
	for _, v := range append(c.Versions(), next) {
		for _, l := range v.Lenses {
			joined := joinChains(chains, slices.Concat(l.Consumes, l.Introduces))
			if joined.lenses++; v == next && joined.lenses*len(joined.slots) > maxChainSize {
				return f.errorAt(f.versionLine, "add a new field with `from`, which starts a new chain, and remove this one",
					"%s has been changed by %d steps, which is as many as nodes and devices can carry", next.Slots[l.Introduces[0].Ordinal()].Name, joined.lenses-1)
			}
		}
	}
	return nil
}

// joinChains makes one chain of those that have some slots.
func joinChains(chains map[schema.Slot]*chain, slots []schema.Slot) (joined *chain) {
	for _, slot := range slots {
		if chains[slot] == nil {
			chains[slot] = &chain{slots: []schema.Slot{slot}}
		}
		if other := chains[slot]; joined == nil {
			joined = other
		} else if other != joined {
			joined.slots, joined.lenses = append(joined.slots, other.slots...), joined.lenses+other.lenses
			for _, moved := range other.slots {
				chains[moved] = joined
			}
		}
	}
	return joined
}
