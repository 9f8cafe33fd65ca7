package expiry

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A family says how the tables of a catalog bear on each other, in any version. Expiry must not change what any version shows.
type family struct {
	// owned has the links, as [lens.Translator.Below] gives them, that a table was born with and that every version keeps.
	// Deleting the parent hides those children from everybody, so they expire with it. A deleted record that hides others
	// by any other link stays for as long as they do.
	owned map[schema.Link]bool
	// entities has the tables that are made from shared values, and unions, by table, all that share a union with it.
	entities map[schema.Slot]bool
	unions   map[schema.Slot][]schema.Slot
}

func familyOf(t *lens.Translator) *family {
	f := &family{owned: map[schema.Link]bool{}, entities: map[schema.Slot]bool{}, unions: map[schema.Slot][]schema.Slot{}}
	owners := map[schema.Slot]*schema.Link{} // nil once two versions differ
	for _, v := range t.Catalog().Versions() {
		for _, table := range v.Tables {
			if owner, seen := owners[table.Slot]; !seen {
				owners[table.Slot] = table.Link
			} else if owner != nil && (table.Link == nil || *table.Link != *owner) {
				owners[table.Slot] = nil
			}
			if table.Source == nil {
				continue
			}
			f.entities[table.Slot] = f.entities[table.Slot] || table.Source.Kind == schema.Entity
			for _, other := range v.Sources(table.Collection()) {
				if other.Slot != table.Slot && !slices.Contains(f.unions[table.Slot], other.Slot) {
					f.unions[table.Slot] = append(f.unions[table.Slot], other.Slot)
				}
			}
		}
	}
	for table, owner := range owners {
		if owner != nil && owner.Table != table {
			f.owned[schema.Link{Table: table, Slot: owner.Slot}] = true
		}
	}
	return f
}

// showsThrough reports whether to drop a deleted record could change what a composite shows. An entity's delete is all that hides
// it from the records that refer to it. A record of a union keeps its id from another source's record.
func (f *family) showsThrough(v *space.View, k lens.Key) bool {
	return f.entities[k.Table] || slices.ContainsFunc(f.unions[k.Table], func(table schema.Slot) bool { return v.Record(table, k.ID) != nil })
}
