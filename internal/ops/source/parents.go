package source

import (
	"slices"
	"strings"
)

// A child may have several references that cascade. Its row goes with the parent that the first of them names, or with a later one
// while those before it are null. The row's [parentOf] then begins with that reference's prefix.

// A spareParent is one of those later references.
type spareParent struct {
	table  *table
	column *column
}

// prefix is set off by a control character, so that no parent's own id is taken for it.
func (p spareParent) prefix() string { return "\x1f" + p.column.path + "\x1f" }

// findSpareParents is called once every table has its first parent, so that none of those depends on a spare one.
func (m mapping) findSpareParents(t *table) {
	if t.parent == nil || t.shape.List != nil {
		return
	}
	for _, link := range t.shape.Parents() {
		parent := m.find(func(other *table) bool { return other.shape.Slot == link.Table && other != t })
		named := slices.IndexFunc(t.all, func(c *column) bool { return c.path != "" && t.shape.Field(c.path).Slot == link.Slot })
		if parent != nil && named >= 0 && t.all[named] != t.parentKey[0] && !parent.descendsFrom(t) {
			t.spares = append(t.spares, spareParent{parent, t.all[named]})
		}
	}
}

// parents returns the tables that a row's parent can be in.
func (t *table) parents() (tables []*table) {
	if t.parent != nil {
		tables = append(tables, t.parent)
	}
	for _, spare := range t.spares {
		tables = append(tables, spare.table)
	}
	return tables
}

// nameParent returns the [parentOf] of a child that is in no list, from the values of its references. It is empty if they all are.
func (t *table) nameParent(v values) string {
	if first := v.text(t.parentKey[0].path); first != "" {
		return first
	}
	for _, spare := range t.spares {
		if id := v.text(spare.column.path); id != "" {
			return spare.prefix() + id
		}
	}
	return ""
}

// givesParent reports whether the values that an op sets say which parent a child has. A spare one counts only beside an empty first.
func (t *table) givesParent(set values) bool {
	_, hasFirst := set[t.parentKey[0].path]
	return hasFirst && t.nameParent(set) != ""
}

// parentIn returns the table and the id of the parent that some values of a child name.
func (t *table) parentIn(v values) (*table, string) {
	for _, spare := range t.spares {
		if id, isSpare := strings.CutPrefix(v.text(parentOf), spare.prefix()); isSpare {
			return spare.table, id
		}
	}
	return t.parent, v.text(parentOf)
}

// parentKeyIn is [table.parentIn] as a key.
func (t *table) parentKeyIn(v values) key {
	parent, id := t.parentIn(v)
	return key{parent.name, id}
}

// placesBelow returns each [parentOf] that a child of some records can have.
func (t *table) placesBelow(records map[*table]map[string]bool) (places []string) {
	for id := range records[t.parent] {
		places = append(places, id)
	}
	for _, spare := range t.spares {
		for id := range records[spare.table] {
			places = append(places, spare.prefix()+id)
		}
	}
	return places
}

func (t *table) descendsFrom(other *table) bool {
	return slices.ContainsFunc(t.parents(), func(parent *table) bool { return parent == other || parent.descendsFrom(other) })
}

func (t *table) depth() (depth int) {
	if t.parent != nil {
		depth = 1 + t.parent.depth()
	}
	for _, spare := range t.spares {
		depth = max(depth, 1+spare.table.depth())
	}
	return depth
}
