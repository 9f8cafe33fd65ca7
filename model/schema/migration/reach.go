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
		checkHidden(c, old, was, now, list.items[at])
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

// checkHidden fails if a rule guards records that another version has in no collection, while some app can still write them.
func checkHidden(c *schema.Catalog, r schema.Rule, was, now *schema.Version, n *node) {
	for _, t := range append(guardedLists(r, was), was.TableBySlot(r.Table)) {
		if showsAll(now, t.Slot, t.Where) {
			continue
		}
		for _, v := range c.Versions() {
			if !c.Retired(v.Number) && showsAll(v, t.Slot, t.Where) {
				n.fail(
					fmt.Sprintf("keep the rules at version %d until version %d is retired; to leave those records unguarded, first publish the file without this rule", was.Number, v.Number),
					"rule %s now guards records of %s that version %d does not show, and would no longer", r.Name, t.Name, now.Number)
			}
		}
	}
}

// showsAll reports whether a version's tables together show every record of a stored table that meets some conditions.
func showsAll(v *schema.Version, table schema.Slot, given []schema.Condition) bool {
	isGiven := func(c schema.Condition) bool { return slices.Contains(given, c) }
	isRuledOut := func(c schema.Condition) bool { return isGiven(schema.Condition{Slot: c.Slot, Is: !c.Is}) }
	var open []schema.Condition
	for _, t := range v.Tables {
		if t.Slot != table || t.Part != nil || slices.ContainsFunc(t.Where, isRuledOut) {
			continue
		} else if open = slices.DeleteFunc(slices.Clone(t.Where), isGiven); len(open) == 0 {
			return true
		}
	}
	showsSide := func(is bool) bool {
		return showsAll(v, table, append(slices.Clip(given), schema.Condition{Slot: open[0].Slot, Is: is}))
	}
	return len(open) > 0 && showsSide(true) && showsSide(false)
}

// guardedLists returns the lists whose items a rule guards as part of its collection.
func guardedLists(r schema.Rule, v *schema.Version) (lists []*schema.Table) {
	if !r.Valid && (slices.Contains(r.On, schema.OnUpdate) || slices.Contains(r.On, schema.OnCreate)) {
		lists = slices.DeleteFunc(v.ListsOf(v.TableBySlot(r.Table)), func(l *schema.Table) bool { return len(r.Fields) > 0 && !slices.Contains(r.Fields, l.Slot) })
	}
	for i := 0; i < len(lists); i++ {
		lists = append(lists, v.ListsOf(lists[i])...)
	}
	return lists
}

// departed returns the collections of one version whose records a rule of another guards as part of its own collection.
func departed(r schema.Rule, was, now *schema.Version) (tables []*schema.Table) {
	own, lists := was.TableBySlot(r.Table), guardedLists(r, was)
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
