package schema

import "slices"

// An Inheritance says that the records of a stored table have the readers of their parents.
type Inheritance struct {
	Table  Slot
	Parent Link
}

// ParentBy returns the link or cascading reference of t that has a slot, unless it leads to t's own records.
func (t *Table) ParentBy(slot Slot) (_ Link, ok bool) {
	for _, link := range t.Parents() {
		if link.Slot == slot && link.Table != t.Slot {
			return link, true
		}
	}
	return Link{}, false
}

// Inheritances says which parent each table with no scope goes with, under the catalog's rules or the next. Parents come before their children.
//
// A parent that everybody holds says nothing about who should read a child, so any other outweighs it. A table that is then left with
// several is unclear, and goes to nobody.
func (c *Catalog) Inheritances(rules *Rules) (all []Inheritance, unclear []Slot) {
	isEverywhere := map[Slot]bool{} // it has every table that goes to anybody
	version := c.Version(rules.Version)
	for _, s := range rules.Scopes {
		if t := version.TableBySlot(s.Table); s.With == 0 {
			isEverywhere[t.Slot] = isEverywhere[t.Slot] || s.All && s.Until == nil && len(c.Conditions(version, t)) == 0
		}
	}
	isGiven := func(table Slot) bool {
		_, is := isEverywhere[table]
		return is
	}
	tables, parentsOf := c.possibleParents(rules)
	for count := 0; count < len(isEverywhere); {
		count, unclear = len(isEverywhere), nil
		for _, table := range tables {
			links := parentsOf[table]
			narrow := slices.DeleteFunc(slices.Clone(links), func(l Link) bool { return isEverywhere[l.Table] })
			if len(narrow) > 0 {
				links = narrow
			}
			switch {
			case isGiven(table) || !slices.ContainsFunc(links, func(l Link) bool { return isGiven(l.Table) }):
			case len(narrow) > 1:
				unclear = append(unclear, table)
			default:
				all, isEverywhere[table] = append(all, Inheritance{table, links[0]}), len(narrow) == 0
			}
		}
	}
	return all, unclear
}

// possibleParents returns the stored tables, and the parents that each could go with. The newest rules whose version has a table say what
// those are, so that no migration gives away records which were there before. Only a table that none has had goes by the versions in use.
func (c *Catalog) possibleParents(rules *Rules) (tables []Slot, parentsOf map[Slot][]Link) {
	files := []*Rules{rules}
	for _, e := range slices.Backward(c.entries) {
		if e.Rules.HasScopes() {
			files = append(files, e.Rules)
		}
	}
	parentsOf, binding := map[Slot][]Link{}, c.BindingLinks()
	for _, v := range slices.Backward(c.Versions()) {
		for i := range v.Tables {
			t := &v.Tables[i]
			if _, isListed := parentsOf[t.Slot]; isListed {
				continue
			}
			tables, parentsOf[t.Slot] = append(tables, t.Slot), t.foremostOf(binding[t.Slot])
			if at := slices.IndexFunc(files, func(r *Rules) bool { return c.Version(r.Version).TableBySlot(t.Slot) != nil }); at >= 0 {
				parentsOf[t.Slot] = files[at].parentsOf(c.Version(files[at].Version), t.Slot)
			}
		}
	}
	slices.Sort(tables)
	return tables, parentsOf
}

// parentsOf returns the parents that a stored table could go with, by rules whose version has it. One with a scope of its own has none.
func (r *Rules) parentsOf(v *Version, table Slot) []Link {
	for _, s := range r.Scopes {
		if t := v.TableBySlot(s.Table); t.Slot == table {
			if link, ok := t.ParentBy(s.With); ok {
				return []Link{link}
			}
			return nil
		}
	}
	t := v.TableBySlot(table)
	return t.foremostOf(t.Parents())
}

// foremostOf returns t's own link if that is among some, and otherwise all that lead to other tables.
func (t *Table) foremostOf(links []Link) []Link {
	links = slices.DeleteFunc(slices.Clone(links), func(l Link) bool { return l.Table == t.Slot })
	if t.Link != nil && slices.Contains(links, *t.Link) {
		return []Link{*t.Link}
	}
	return links
}
