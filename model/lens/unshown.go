package lens

import (
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// This file tells the server which values a version cannot show, and which of those some other version's users would miss.

// IsInUse reports whether, at a revision of the catalog, a version that was not retired showed the slot or a formula that reads it.
func (s *Slot) IsInUse(revision uint64) bool { return revision < s.retiredAt }

// findUses gives each slot the revision that retired the last version which uses it.
func (t *Translator) findUses() {
	retirements := map[uint32]uint64{}
	for _, e := range t.catalog.Entries() {
		if e.Kind == schema.Retire {
			retirements[e.Number] = e.Revision
		}
	}
	shown := map[*Slot]uint64{}
	for _, v := range t.catalog.Versions() {
		until, isRetired := retirements[v.Number]
		if !isRetired {
			until = math.MaxUint64
		}
		for _, sh := range t.versions[v.Number].shapes {
			for id := range sh.BySlot {
				if sh.shows(id) {
					shown[t.Slot(id)] = max(shown[t.Slot(id)], until)
				}
			}
		}
	}
	for s, until := range shown {
		var sources []*Slot
		if len(s.graph.formulas) > 0 {
			sources, _ = t.Sources(s)
		}
		for _, used := range append(sources, s) {
			used.retiredAt = max(used.retiredAt, until)
		}
	}
}

// conceals reports whether a slot holds values of its own that the table does not show.
func (sh *Shape) conceals(s *Slot) bool {
	return !sh.shows(s.ID) && s.condition == nil && !s.IsMemory()
}

// Shows reports whether a version shows a slot as a field.
func (t *Translator) Shows(version uint32, s *Slot) bool {
	sh := t.Shape(version, s.Def.Table)
	return sh != nil && sh.shows(s.ID)
}

// ShowsAsList reports whether a version shows the records of a table as the entries of a list.
func (t *Translator) ShowsAsList(version uint32, table schema.Slot) bool {
	sh := t.Shape(version, table)
	return sh != nil && sh.List != nil
}

// MayHideInEntries reports whether a version shows a table as a list, and lacks some of its slots that are in use.
func (t *Translator) MayHideInEntries(version uint32, table schema.Slot) bool {
	sh := t.Shape(version, table)
	return t.ShowsAsList(version, table) && slices.ContainsFunc(sh.graph.slots, func(s *Slot) bool {
		return sh.conceals(s) && !s.IsOrder() && s.IsInUse(t.catalog.Revision())
	})
}

// ShowsEachRecord reports whether a version has a table, and does not show only the first entry of each of its lists.
func (t *Translator) ShowsEachRecord(version uint32, table schema.Slot) bool {
	sh := t.Shape(version, table)
	return sh != nil && (sh.List == nil || sh.List.Form != schema.AsFirst)
}

// ShowsRecord is [Translator.ShowsEachRecord] for one record, which a filter or a partition may also keep out of the version.
func (t *Translator) ShowsRecord(version uint32, table schema.Slot, of Subject) bool {
	sh := t.Shape(version, table)
	return t.ShowsEachRecord(version, table) && (t.Meets(sh, of) || slices.ContainsFunc(sh.Siblings, func(side *Shape) bool { return t.Meets(side, of) }))
}

// Unshown returns the slots in which some cells have a value that does not follow from those on show in a version, which has their table.
func (t *Translator) Unshown(version uint32, table schema.Slot, cells []Cell) []*Slot {
	sh := t.Shape(version, table)
	all, implied := t.foldWithImplied(sh, cells)
	return slices.DeleteFunc(slices.Clone(sh.graph.slots), func(s *Slot) bool {
		return !sh.conceals(s) || s.IsOrder() || !items.Hides(all[s.Index].Value, implied[s.Index].Value)
	})
}

// foldWithImplied returns the values of a record, and those that it would have if only the fields of a table had been written.
func (t *Translator) foldWithImplied(sh *Shape, cells []Cell) (all, implied Values) {
	all = t.Fold(sh.Slot, cells)
	var shown []Cell
	for _, w := range sh.fills {
		if !w.Fill { // the table's conditions imply it
			shown = append(shown, Cell{Set: w.Set})
		}
	}
	for _, f := range sh.Shown {
		shown = append(shown, Cell{Set: Set{f.ID, Encoded(all[f.Index].Value)}})
	}
	return all, t.Fold(sh.Slot, shown)
}

// HiddenSlots returns an exception for each slot in which an entry of a list has a value that its version cannot see.
func (t *Translator) HiddenSlots(sh *Shape, r *Record) (hidden []Exception) {
	all, implied := t.foldWithImplied(sh, r.WithOwnCells().Cells)
	for _, s := range sh.graph.slots {
		if v := all[s.Index].Value; sh.BySlot[s.ID] == nil && sh.conceals(s) && v != nil && Encoded(v) != Encoded(implied[s.Index].Value) {
			hidden = append(hidden, Exception{Slot: s.ID})
		}
	}
	return hidden
}
