package lens

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// LinksOf returns the ways in which a version puts the records of a stored table below others.
func (t *Translator) LinksOf(version uint32, table schema.Slot) (links []schema.Link) {
	v := t.Catalog().Version(version)
	for i := 0; v != nil && i < len(v.Tables); i++ {
		if v.Tables[i].Slot != table {
			continue
		}
		for _, link := range v.Tables[i].Parents() {
			if !slices.Contains(links, link) {
				links = append(links, link)
			}
		}
	}
	return links
}

// HolderOf returns the record that has an item, given its hidden id in a record that it has left.
func (t *Translator) HolderOf(left Key, item string, src Space) (Key, bool) {
	for id, r := range sweep(src, left.Table) {
		there := items.Rehome(item, left.ID, id)
		mentions := func(c Cell) bool { return c.Wide != nil || strings.Contains(string(c.Value), there) }
		if !r.Exists() || !slices.ContainsFunc(r.Cells, mentions) {
			continue
		}
		values := t.Fold(left.Table, r.Cells)
		for _, slot := range t.Slots(left.Table) {
			if !slot.IsMemory() && items.IsList(slot.Def.Type) && items.Index(values[slot.Index].Value, there) >= 0 {
				return Key{Table: left.Table, ID: id}, true
			}
		}
	}
	return Key{}, false
}
