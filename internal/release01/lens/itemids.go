package lens

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
)

// If two items of an extracted array share an id, neither keeps it: see [Translator.rows]. So whatever comes from another space
// must not bring an id that an item there has. That holds only where an id names an item in the whole collection. An app that
// writes the ids inside the array may number each record's items from 1, and to share an id is then ordinary.

// ItemIDs are ids of the items of one extracted array, as a version shows it.
type ItemIDs struct {
	Version    uint32
	Collection string
	Table      schema.Slot // of the records that have the array
	IDs        []string
}

// An itemCollection is an extracted array whose ids only the apps that show it as a collection can choose.
type itemCollection struct {
	version uint32
	*shape
}

// An ItemCensus collects the ids that items have been given in such collections. It leaves out those that start with their
// record's id, since no other record derives them.
type ItemCensus struct {
	t           *Translator
	collections []itemCollection
}

// ItemCensus returns one for the versions that are in use.
func (t *Translator) ItemCensus() ItemCensus {
	census := ItemCensus{t: t}
	for _, v := range slices.Backward(t.catalog.Versions()) {
		if !t.ExtractsItems() || t.catalog.Withdrawn(v.Number) || t.catalog.Retired(v.Number) {
			continue
		}
		for _, c := range t.version(v.Number).composites {
			sh := c.sources[0]
			isKnown := func(known itemCollection) bool { return known.fields[0].slot.writesIDsOf(sh.fields[0].slot) }
			if c.kind == schema.Items && !slices.ContainsFunc(census.collections, isKnown) && !t.hasIDsPerRecord(sh.fields[0].slot) {
				census.collections = append(census.collections, itemCollection{v.Number, sh})
			}
		}
	}
	return census
}

// hasIDsPerRecord reports whether the ids of an extracted array's items come from, or show in, an array.
func (t *Translator) hasIDsPerRecord(items *slot) bool {
	if !slices.ContainsFunc(items.route, func(h *hop) bool { return h.items != nil && h.items.DropsIDs() }) {
		return true
	}
	return slices.ContainsFunc(t.catalog.Versions(), func(v *schema.Version) bool {
		return slices.ContainsFunc(v.Tables, func(table schema.Table) bool {
			return !t.catalog.Withdrawn(v.Number) && (table.Source == nil || table.Source.Kind != schema.Items) &&
				slices.ContainsFunc(table.Fields, func(f schema.Field) bool { return t.slot(f.Slot).writesIDsOf(items) })
		})
	})
}

func (s *slot) writesIDsOf(items *slot) bool { return s != nil && s.def.Type.Keyed && s.sets(items) }

// Concerns reports whether an op may give an item an id.
func (c ItemCensus) Concerns(op Op) bool {
	return slices.ContainsFunc(c.collections, func(in itemCollection) bool {
		return slices.ContainsFunc(op.Sets, func(set Set) bool { return c.t.slot(set.Slot).writesIDsOf(in.fields[0].slot) })
	})
}

// Gained adds to a list the ids that a record has in one state, and not in an earlier one, which may be nil.
func (c ItemCensus) Gained(all []ItemIDs, table schema.Slot, id string, was, is *Record) []ItemIDs {
	for _, in := range c.collections {
		if in.Slot != table {
			continue
		}
		had, nothing := map[string]bool{}, NewState(c.t)
		for _, item := range c.t.chosenIDs(in.shape, subject{id, was, nothing}) {
			had[item] = true
		}
		ids := slices.DeleteFunc(c.t.chosenIDs(in.shape, subject{id, is, nothing}), func(item string) bool { return had[item] })
		if i := slices.IndexFunc(all, func(of ItemIDs) bool { return of.Version == in.version && of.Collection == in.Collection() }); i >= 0 {
			all[i].IDs = append(all[i].IDs, ids...)
		} else if len(ids) > 0 {
			all = append(all, ItemIDs{in.version, in.Collection(), table, ids})
		}
	}
	return all
}

// chosenIDs returns the ids of a record's items that do not start with its own. The record may be deleted, or nil.
func (t *Translator) chosenIDs(sh *shape, of subject) (ids []string) {
	if of.Record == nil {
		return nil
	}
	doc, _ := t.view(sh, of)
	for _, row := range sh.itemRows(of.id, doc[schema.ItemsField]) {
		if !row.derived() {
			ids = append(ids, row.ID)
		}
	}
	return ids
}

// FindItems calls found with each of some ids that an item of a space has, and with the record of that item, until it returns false.
// Every item counts, since a deleted record may be restored, and an item that shares its id may come to have it alone. An item also
// has the ids that it takes when it shares its own. Those ids and the records that are looked at are paid for from bytes, and
// ended is false if those ran out first.
func (t *Translator) FindItems(of ItemIDs, src Space, bytes *int, found func(id, record string) bool) (ended bool) {
	c, wanted, longest := t.composite(of.Version, of.Collection), map[string]bool{}, 0
	if c == nil {
		return true
	}
	for _, id := range of.IDs {
		if wanted[id] = true; strings.Contains(id, "@") {
			longest = max(longest, len(id))
		}
	}
	sh := c.sources[0]
	for record, r := range sweep(src, sh.Slot) {
		if *bytes -= r.Weight(); *bytes < 0 {
			return false
		}
		for _, id := range t.chosenIDs(sh, subject{record, r, src}) {
			for {
				if wanted[id] && !found(strings.Clone(id), strings.Clone(record)) {
					return true
				} else if len(id)+len(record) >= longest {
					break
				}
				id += "@" + record
				if *bytes -= len(id); *bytes < 0 {
					return false
				}
			}
		}
	}
	return true
}
