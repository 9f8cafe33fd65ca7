package schema

import (
	"errors"
	"slices"
	"strings"
)

// A Source is a table from which a composite collection gets its records. A composite's records are
// not one table's: they are the items of arrays, or those of several tables, or implied by references.
// Nothing is stored for it. A writer turns an op on it into ops on its sources.
type Source struct {
	// Collection is the composite's name. That of the table adds a dot and a name of its own.
	Collection string     `json:"collection"`
	Kind       SourceKind `json:"kind"`
	// Parent and Position are where an item shows the id of the record that holds it, and its index.
	Parent   string `json:"parent,omitempty"`
	Position string `json:"position,omitempty"`
	// Fixed are fields that follow from where a record is: the one that tells a union's sources apart,
	// or those from which an entity's id is made, in order.
	Fixed []Slot `json:"fixed,omitempty"`
}

// IsEntity reports whether a table holds entities.
func (v *Version) IsEntity(slot Slot) bool {
	table := v.TableBySlot(slot)
	return table != nil && table.Source != nil && table.Source.Kind == Entity
}

// An EntityReference is a slot of a table that holds the id of one of some entities.
type EntityReference struct{ Table, Slot, Entities Slot }

// ReferencesToEntities returns those of every version.
func (c *Catalog) ReferencesToEntities() (all []EntityReference) {
	for _, v := range c.Versions() {
		for _, table := range v.Tables {
			for _, ref := range table.Refs {
				if r := (EntityReference{table.Slot, ref.Slot, ref.Table}); v.IsEntity(ref.Table) && !slices.Contains(all, r) {
					all = append(all, r)
				}
			}
		}
	}
	return all
}

// SourceKind says how a table gives records to a composite.
type SourceKind string

// The kinds of source.
const (
	// Items: the table is a part with one field, a keyed array, and each item is a record.
	Items SourceKind = "items"
	// Union: each of its records is one, beside those of the composite's other sources.
	Union SourceKind = "union"
	// Entity: each of its records is one, and so is each id that a reference to it holds.
	Entity SourceKind = "entity"
)

// ItemsField is the path of the one field of a source of [Items].
const ItemsField = "items"

// Collection returns the name by which apps know t, or the composite of which it is a source.
func (t *Table) Collection() string {
	if t.Source != nil {
		return t.Source.Collection
	}
	return t.Name
}

// Collections returns the names of all that an app can list: neither lists nor sources.
func (v *Version) Collections() (names []string) {
	for i := range v.Tables {
		if t := &v.Tables[i]; t.List == nil && !slices.Contains(names, t.Collection()) {
			names = append(names, t.Collection())
		}
	}
	return names
}

// Sources returns the sources of a composite, in order, or nil if v has none of that name.
func (v *Version) Sources(collection string) (sources []*Table) {
	for i := range v.Tables {
		if t := &v.Tables[i]; t.Source != nil && t.Source.Collection == collection {
			sources = append(sources, t)
		}
	}
	return sources
}

// checkName checks the name of a table that is not a list.
func (c *Catalog) checkName(v *Version, t *Table) error {
	if t.Source == nil {
		return CheckName(t.Name)
	}
	own, ok := strings.CutPrefix(t.Name, t.Source.Collection+".")
	sources := v.Sources(t.Source.Collection)
	switch kind := t.Source.Kind; {
	case !ok || v.Table(t.Source.Collection) != nil:
		return errors.New("it is not named after its composite, or a table has that name")
	case kind != sources[0].Source.Kind || kind != Union && (len(sources) > 1 || kind != Items && kind != Entity):
		return errors.New("its composite has sources of the wrong kinds")
	case slices.ContainsFunc(t.Source.Fixed, func(slot Slot) bool { return !c.isField(slot, t.Slot) }):
		return errors.New("it fixes a slot that is not its own")
	case kind == Items && (t.Part == nil || len(t.Fields) != 1 || t.Fields[0].Path != ItemsField ||
		!c.Slot(t.Fields[0].Slot).Type.Keyed || t.Source.Parent == ""):
		return errors.New("a source of items is a part with one keyed array")
	}
	return errors.Join(CheckName(t.Source.Collection), CheckName(own))
}
