package migration

import (
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// checkReach fails if a rule in force guards records that the same rule, published for another version, would not.
//
// Suppose that a rule locks approved jobs, and so their lists of readings too, and that version 2 makes the readings a
// collection. The rule still guards them for as long as it names version 1. Once it names version 2, they need a rule of
// their own. The same holds for the records that a partition takes out of a collection.
func checkReach(c *schema.Catalog, proposed *schema.Rules, list *node) {
	present := c.Rules()
	if present == nil {
		return
	}
	was, now := c.Version(present.Version), c.Version(proposed.Version)
	isNew := func(r schema.Rule) bool {
		return !slices.ContainsFunc(present.List, func(old schema.Rule) bool { return old.Name == r.Name })
	}
	for _, old := range present.List {
		succeeds := func(r schema.Rule) bool { return r.Name == old.Name || isNew(r) && r.Valid == old.Valid }
		at := slices.IndexFunc(proposed.List, func(r schema.Rule) bool { return r.Name == old.Name || succeeds(r) && r.Table == old.Table })
		if at < 0 {
			continue // its author has removed it
		}
		for _, t := range departed(old, was, now) {
			if !slices.ContainsFunc(proposed.List, func(r schema.Rule) bool { return succeeds(r) && r.Table == t.Identity() }) {
				kind := "allow"
				if old.Valid {
					kind = "valid"
				}
				list.items[at].fail(
					fmt.Sprintf("add a rule with a new name and `collection: %s`; to leave those records unguarded, give it `%s: true`", t.Name, kind),
					"rule %s now guards the records that version %d keeps in %s, and would no longer", old.Name, now.Number, t.Name)
			}
		}
	}
}

// departed returns the collections of one version whose records a rule of another guards as part of its own collection.
func departed(r schema.Rule, was, now *schema.Version) (tables []*schema.Table) {
	own := was.TableBySlot(r.Table)
	var lists []*schema.Table
	if !r.Valid && (slices.Contains(r.On, schema.OnUpdate) || slices.Contains(r.On, schema.OnCreate)) {
		lists = slices.DeleteFunc(was.ListsOf(own), func(l *schema.Table) bool { return len(r.Fields) > 0 && !slices.Contains(r.Fields, l.Slot) })
	}
	for i := 0; i < len(lists); i++ {
		lists = append(lists, was.ListsOf(lists[i])...)
	}
	for i := range now.Tables {
		t := &now.Tables[i]
		wasList := slices.ContainsFunc(lists, func(l *schema.Table) bool { return l.Slot == t.Slot })
		isSplitOff := t.Slot == own.Slot && own.Part == nil &&
			!slices.ContainsFunc(was.Tables, func(other schema.Table) bool { return other.Identity() == t.Identity() })
		if t.List == nil && t.Part == nil && (wasList || isSplitOff) {
			tables = append(tables, t)
		}
	}
	return tables
}
