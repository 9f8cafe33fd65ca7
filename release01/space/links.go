package space

import (
	"iter"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// links are the slots of a catalog that hold a parent's id in any version. There are few.
type links struct {
	all []schema.Slot
	// native has, by table, the link that the table was born with, as a list. Only these have an
	// index of children: a field that a later version embeds by was written before anyone knew.
	native map[schema.Slot]schema.Slot
	// owned has, by the parent's table, the native links that every version keeps. Deleting the parent
	// hides those children from everybody, so they expire with it.
	owned map[schema.Slot][]ownedLink
	// above has, by table, every link from it that any version has.
	above map[schema.Slot][]schema.Link
	// binding has, by table, those by which its records move and are erased with their parents: see
	// [schema.Catalog.BindingLinks]. below has the same links by the parent's table.
	binding map[schema.Slot][]schema.Link
	below   map[schema.Slot][]ownedLink
	// hides has the tables whose deleted records can hide others that would show if they were missing.
	hides map[schema.Slot]bool
	// extracted has the tables with a list whose items some version shows as records, as it does even if their parent is missing.
	extracted map[schema.Slot]bool
	// entities has the tables that any version makes from shared values, and unions, by table, all that share a union with it.
	entities map[schema.Slot]bool
	unions   map[schema.Slot][]schema.Slot
	// holdsItems has the tables with an array whose items some version shows as records.
	holdsItems map[schema.Slot]bool
	// tables is how many all the versions have between them.
	tables int
	// files says that some version has a field for files.
	files bool
}

type ownedLink struct{ child, slot schema.Slot }

func linksOf(catalog *schema.Catalog) *links {
	l := &links{native: map[schema.Slot]schema.Slot{}, above: map[schema.Slot][]schema.Link{}}
	for _, v := range catalog.Versions() {
		for _, table := range v.Tables {
			if table.Link != nil && !l.has(table.Link.Slot) && table.Slot.Version() == v.Number {
				l.native[table.Slot] = table.Link.Slot
			}
			for _, field := range table.Fields {
				l.files = l.files || holdsFiles(catalog.Slot(field.Slot).Type)
			}
			for _, link := range table.Parents() {
				if !l.has(link.Slot) {
					l.all = append(l.all, link.Slot)
				}
				if !slices.Contains(l.above[table.Slot], link) { // a migration can point a slot at another table
					l.above[table.Slot] = append(l.above[table.Slot], link)
				}
			}
		}
	}
	l.binding, l.below = catalog.BindingLinks(), map[schema.Slot][]ownedLink{}
	for _, table := range slices.Sorted(maps.Keys(l.binding)) {
		for _, link := range l.binding[table] {
			l.below[link.Table] = append(l.below[link.Table], ownedLink{table, link.Slot})
		}
	}
	l.tables = len(tablesOf(catalog))
	l.findOwners(catalog)
	l.findComposites(catalog)
	return l
}

func (l *links) findComposites(catalog *schema.Catalog) {
	l.entities, l.holdsItems, l.unions = map[schema.Slot]bool{}, map[schema.Slot]bool{}, map[schema.Slot][]schema.Slot{}
	for _, v := range catalog.Versions() {
		for _, table := range v.Tables {
			if table.Source == nil {
				continue
			} else if table.Source.Kind == schema.Entity {
				l.entities[table.Slot] = true
			} else if table.Source.Kind == schema.Items {
				l.holdsItems[table.Slot] = true
			}
			for _, other := range v.Sources(table.Collection()) {
				if other.Slot != table.Slot && !slices.Contains(l.unions[table.Slot], other.Slot) {
					l.unions[table.Slot] = append(l.unions[table.Slot], other.Slot)
				}
			}
		}
	}
}

// leadsToUnion reports whether a table, or one that it owns at any depth, is a source of a union.
func (l *links) leadsToUnion(table schema.Slot) bool {
	return len(l.unions[table]) > 0 || slices.ContainsFunc(l.owned[table], func(link ownedLink) bool { return l.leadsToUnion(link.child) })
}

func holdsFiles(t schema.Type) bool {
	return t.Kind == schema.File || t.Of != nil && holdsFiles(*t.Of) || slices.ContainsFunc(slices.Collect(maps.Values(t.Fields)), holdsFiles)
}

func (l *links) findOwners(catalog *schema.Catalog) {
	l.owned, l.hides, l.extracted = map[schema.Slot][]ownedLink{}, map[schema.Slot]bool{}, map[schema.Slot]bool{}
	unowned, owner := map[schema.Slot]bool{}, map[schema.Slot]schema.Link{}
	for _, v := range catalog.Versions() {
		for _, table := range v.Tables {
			if _, found := owner[table.Slot]; !found && table.Link != nil {
				owner[table.Slot] = schema.Link{Table: table.Link.Table, Slot: l.native[table.Slot]}
			}
			unowned[table.Slot] = unowned[table.Slot] || table.Link == nil || *table.Link != owner[table.Slot]
		}
	}
	for _, v := range catalog.Versions() {
		for _, table := range v.Tables {
			for _, ref := range table.Refs {
				l.hides[ref.Table] = l.hides[ref.Table] || ref.Cascade
			}
			if table.Link != nil && table.List == nil {
				l.extracted[table.Link.Table] = true
			}
			switch link := table.Link; {
			case link == nil:
			case unowned[table.Slot]:
				l.hides[link.Table] = l.hides[link.Table] || table.List == nil // an item with no parent shows nowhere
			case !slices.Contains(l.owned[link.Table], ownedLink{table.Slot, link.Slot}):
				l.owned[link.Table] = append(l.owned[link.Table], ownedLink{table.Slot, link.Slot})
			}
		}
	}
}

// needsStandIn reports whether an erasure that purges a record of a table before all of its children would leave those on show.
// An expiry purges the items of a list first, but an erasure cannot.
func (l *links) needsStandIn(table schema.Slot) bool { return l.hides[table] || l.extracted[table] }

// childrenOf ranges over the ways in which other records are bound to those of a table: the table of the children,
// and the slot in which they hold their parent's id.
func (l *links) childrenOf(table schema.Slot) iter.Seq2[schema.Slot, schema.Slot] {
	return func(yield func(children, link schema.Slot) bool) {
		for _, link := range l.below[table] {
			if !yield(link.child, link.slot) {
				return
			}
		}
	}
}

func (l *links) has(slot schema.Slot) bool { return slices.Contains(l.all, slot) }

// repurposes reports whether l has made a link of a slot that was an ordinary field in old.
func (l *links) repurposes(old *schema.Catalog) bool {
	known := linksOf(old)
	return slices.ContainsFunc(l.all, func(slot schema.Slot) bool { return old.Slot(slot) != nil && !known.has(slot) })
}
