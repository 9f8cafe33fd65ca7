package schema

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Erased returns the slots whose values have been erased, in the order of their erasure. That of a table stands for an [ItemField].
func (c *Catalog) Erased() []Slot { return slices.Clip(c.erased) }

// ErasingEntries returns the entry of each slot in [Catalog.Erased].
func (c *Catalog) ErasingEntries() (all []Entry) {
	for _, e := range c.entries {
		if e.Kind == Erase { // that of a field of items erases one slot, which is their table's
			all = append(all, slices.Repeat([]Entry{e}, max(len(e.Slots), 1))...)
		}
	}
	return all
}

// An Erasing is what some erasures of fields remove.
type Erasing struct {
	// Slots are whole fields, but the slot of a table stands for those of Inside that its arrays have.
	Slots  []Slot
	Inside []ItemField
}

// Erasing returns what those of the erased slots remove that a function chooses, by their index and their entry.
func (c *Catalog) Erasing(chooses func(index int, e Entry) bool) (all Erasing) {
	isNeededAgain := func(f ItemField) bool { return !slices.ContainsFunc(c.erasedItemFields, f.Equal) }
	for i, e := range c.ErasingEntries() {
		if chooses(i, e) {
			all.Slots, all.Inside = append(all.Slots, c.erased[i]), append(all.Inside, e.ItemFields...)
		}
	}
	all.Inside = slices.DeleteFunc(all.Inside, isNeededAgain)
	return all
}

// SlotsOf returns the slots that can hold the values of a field, which version n has at a path such as
// "inspections.phone". A path can also name an object, a list or a collection, and so all the fields that it has in any
// version, but for those which version n shows somewhere else.
//
// Lenses carry a value from slot to slot. If address was split into street and city, an old address cell holds a
// city too. So the result has every slot that any chain of lenses ties to the field's own.
func (c *Catalog) SlotsOf(n uint32, path string) (slots []Slot) {
	var elsewhere, inOtherVersions []Slot
	v := c.Version(n)
	for i := range v.Tables {
		table := &v.Tables[i]
		within, isNamed := table.within(path)
		for _, field := range table.Fields {
			if isNamed && (field.Path+"." == within || strings.HasPrefix(field.Path, within) && !c.arranges(field.Slot)) {
				slots = append(slots, field.Slot)
			} else {
				elsewhere = append(elsewhere, field.Slot)
			}
		}
		if isNamed && v.hasBelow(table, within) {
			inOtherVersions = append(inOtherVersions, c.fieldsEver(v, nil, table, within)...)
		}
	}
	slots = c.tiedTo(slots...)
	for _, slot := range inOtherVersions {
		if slices.Contains(slots, slot) || c.arranges(slot) {
			continue
		} else if tied := c.tiedTo(slot); !slices.ContainsFunc(tied, func(s Slot) bool { return slices.Contains(elsewhere, s) }) {
			slots = append(slots, tied...)
		}
	}
	return slots
}

// within returns the part of a path that follows the name of t, with a dot at its end, or "" if the path names all of t.
// A field of a union or of an entity can be named as an app knows it, or under one source.
func (t *Table) within(path string) (rest string, isNamed bool) {
	if strings.HasPrefix(t.Name+".", path+".") {
		return "", true
	} else if rest, isNamed = strings.CutPrefix(path+".", t.Name+"."); isNamed || t.Source == nil || t.Source.Kind == Items {
		return rest, isNamed
	}
	return strings.CutPrefix(path+".", t.Source.Collection+".")
}

// hasBelow reports whether a prefix is empty, or begins the path of a field or a list of t.
func (v *Version) hasBelow(t *Table, prefix string) bool {
	return prefix == "" || slices.ContainsFunc(t.Fields, func(f Field) bool { return strings.HasPrefix(f.Path, prefix) }) ||
		slices.ContainsFunc(v.ListsOf(t), func(list *Table) bool { return strings.HasPrefix(list.List.Path, prefix) })
}

// fieldsBelow returns the slots of the fields of t whose paths have a prefix, with those of such lists.
func (v *Version) fieldsBelow(t *Table, prefix string) (slots []Slot) {
	for _, field := range t.Fields {
		if strings.HasPrefix(field.Path, prefix) {
			slots = append(slots, field.Slot)
		}
	}
	for _, list := range v.ListsOf(t) {
		if strings.HasPrefix(list.List.Path, prefix) {
			slots = append(slots, v.fieldsBelow(list, "")...)
		}
	}
	return slots
}

// fieldsEver returns the fields of a table, or of its object at a prefix, in v and in each version to which it can be
// followed without going back to from. It follows an object that is renamed, and stops where the object is removed.
func (c *Catalog) fieldsEver(v, from *Version, t *Table, prefix string) []Slot {
	slots := v.fieldsBelow(t, prefix)
	for _, next := range c.Versions() {
		if next.Parent != v.Number && next.Number != v.Parent || from != nil && next.Number == from.Number {
			continue
		}
		same := next.TableBySlot(t.Identity())
		if same == nil || same.Identity() != t.Identity() {
			continue
		}
		// If the object has been renamed, another may have its name.
		here, there := c.members(v, t), c.members(next, same)
		renamed, formerly := here.renamed(there, prefix), there.renamed(here, prefix)
		switch stays := here.stays(there, prefix); {
		case !stays && renamed != "":
			slots = append(slots, c.fieldsEver(next, v, same, renamed)...)
		case next.hasBelow(same, prefix) && (stays || formerly == ""):
			slots = append(slots, c.fieldsEver(next, v, same, prefix)...)
		}
	}
	return slots
}

// A member is a field or a list of a table. In another version it has one of the slots that are tied to it.
type member struct {
	path string
	slot Slot
	tied []Slot
}

type members []member

func (c *Catalog) members(v *Version, t *Table) (all members) {
	for _, field := range t.Fields {
		all = append(all, member{field.Path, field.Slot, c.tiedTo(field.Slot)})
	}
	for _, list := range v.ListsOf(t) {
		all = append(all, member{list.List.Path, list.Identity(), []Slot{list.Identity()}})
	}
	return all
}

// stays reports whether another version's table shows some member of an object under the same prefix.
func (all members) stays(other members, prefix string) bool {
	return all.shownUnder(other, prefix, func(outer string) bool { return outer == prefix }) != ""
}

// renamed returns the prefix under which another version's table shows a member that this has under a prefix, or "".
// An object that stays does not count, since the member has then only moved into that.
func (all members) renamed(other members, prefix string) string {
	return all.shownUnder(other, prefix, func(outer string) bool { return !all.stays(other, outer) })
}

// shownUnder returns the first acceptable prefix under which another version's table shows, at the same depth and by any name, a
// member that this has under a prefix, or "".
func (all members) shownUnder(other members, prefix string, accepts func(outer string) bool) string {
	for _, m := range all {
		rest, inside := strings.CutPrefix(m.path, prefix)
		if !inside || prefix == "" {
			continue
		}
		for _, there := range other {
			names := strings.Split(there.path, ".")
			if n := len(names) - 1 - strings.Count(rest, "."); n > 0 && slices.Contains(m.tied, there.slot) && accepts(strings.Join(names[:n], ".")+".") {
				return strings.Join(names[:n], ".") + "."
			}
		}
	}
	return ""
}

// tiedTo returns some slots, and all that lenses tie to them, each once.
func (c *Catalog) tiedTo(first ...Slot) (slots []Slot) {
	add := func(more ...Slot) {
		for _, slot := range more {
			if !slices.Contains(slots, slot) {
				slots = append(slots, slot)
			}
		}
	}
	add(first...)
	for i := 0; i < len(slots); i++ {
		for _, v := range c.Versions() {
			for _, lens := range v.Lenses {
				if tied := slices.Concat(lens.Consumes, lens.Introduces); slices.Contains(tied, slots[i]) {
					add(tied...)
				}
			}
		}
	}
	return slots
}

// arranges reports whether any version links or orders records by a slot.
func (c *Catalog) arranges(slot Slot) bool {
	for _, v := range c.Versions() {
		for _, table := range v.Tables {
			if table.Position == slot || table.List != nil && table.List.Order == slot ||
				slices.ContainsFunc(table.Parents(), func(link Link) bool { return link.Slot == slot }) {
				return true
			}
		}
	}
	return false
}

func (c *Catalog) erase(slots []Slot) error {
	for _, slot := range slots {
		switch def := c.Slot(slot); {
		case def == nil || def.Table == slot || slices.Contains(c.erased, slot):
			return fmt.Errorf("slot %d is no field, or is erased already", slot)
		case c.arranges(slot):
			return fmt.Errorf("%s links or orders records, so it cannot be erased", def.Name)
		}
		c.erased = append(slices.Clip(c.erased), slot)
	}
	return nil
}

// Erasures returns a function that reports whether a slot's value depends on any that have been erased.
func (c *Catalog) Erasures() (dependsOnErased func(Slot) bool) {
	if len(c.erased) == 0 {
		return func(Slot) bool { return false }
	}
	gone := slices.DeleteFunc(slices.Clone(c.erased), func(s Slot) bool { return c.Slot(s).Table == s })
	needs := map[Slot][]Slot{} // the slots from which each can get its value
	for _, v := range c.Versions() {
		for _, lens := range v.Lenses {
			tied := slices.Concat(lens.Consumes, lens.Introduces)
			for _, slot := range tied {
				needs[slot] = append(needs[slot], tied...)
			}
		}
		for _, formula := range v.Formulas {
			for _, input := range formula.Inputs {
				needs[formula.Slot] = append(needs[formula.Slot], input.Slot, input.Via, input.Key)
				if c.hasErasedInside(input.Slot) {
					gone = append(gone, formula.Slot)
				}
			}
		}
	}
	return func(slot Slot) bool {
		found := []Slot{slot}
		for i := 0; i < len(found); i++ {
			for _, other := range needs[found[i]] {
				if !slices.Contains(found, other) {
					found = append(found, other)
				}
			}
		}
		return c.hasErasedInside(slot) || slices.ContainsFunc(found, func(s Slot) bool { return slices.Contains(gone, s) })
	}
}

// checkErased fails if a supported version, or a rule, depends on an erased slot. So it both refuses an erasure that
// comes too early, and keeps a later migration from bringing the field back.
func (c *Catalog) checkErased() error {
	if len(c.erased) == 0 {
		return nil
	}
	dependsOnErased := c.Erasures()
	var problems []error
	for _, v := range c.Versions() {
		if c.Retired(v.Number) {
			continue
		}
		for _, table := range v.Tables {
			for _, field := range table.Fields {
				if dependsOnErased(field.Slot) {
					problems = append(problems, fmt.Errorf("version %d is not retired, and its field %s.%s depends on the erased values", v.Number, table.Name, field.Path))
				}
			}
			if slices.ContainsFunc(table.Where, func(w Condition) bool { return dependsOnErased(w.Slot) }) {
				problems = append(problems, fmt.Errorf("version %d is not retired, and which %s it shows depends on the erased values", v.Number, table.Name))
			}
		}
		if slices.ContainsFunc(v.Narrows, dependsOnErased) {
			problems = append(problems, fmt.Errorf("version %d is not retired, and which records other versions show depends on the erased values", v.Number))
		}
	}
	for i := 0; c.rules != nil && i < len(c.rules.List); i++ {
		rule := &c.rules.List[i]
		if slices.ContainsFunc(rule.Fields, dependsOnErased) || slices.ContainsFunc(rule.Inputs, func(in RuleInput) bool { return dependsOnErased(in.Slot) }) {
			problems = append(problems, fmt.Errorf("the rule %s depends on the erased values", rule.Name))
		}
	}
	return errors.Join(problems...)
}

// CheckReadersErased fails if a scope, or the cut-off of former holders, depends on an erased slot. It is for new entries, and no part
// of [Catalog.Apply], since release 0.4 has stored such catalogs.
func (c *Catalog) CheckReadersErased() error {
	if c.rules == nil {
		return nil
	}
	dependsOnErased, v := c.Erasures(), c.Version(c.rules.Version)
	var problems []error
	for _, s := range c.rules.Scopes {
		table := v.TableBySlot(s.Table)
		isRead := slices.ContainsFunc(s.Terms(), func(t *Term) bool { return slices.ContainsFunc(t.Inputs, dependsOnErased) })
		if isRead || s.With == 0 && slices.ContainsFunc(c.Conditions(v, table), func(on Condition) bool { return dependsOnErased(on.Slot) }) {
			problems = append(problems, fmt.Errorf("the scope of %s depends on the erased values", table.Name))
		}
	}
	for _, rule := range c.rules.List {
		if slices.ContainsFunc(rule.FormerHolders.Slots(), dependsOnErased) {
			problems = append(problems, fmt.Errorf("the rule %s depends on the erased values", rule.Name))
		}
	}
	return errors.Join(problems...)
}
