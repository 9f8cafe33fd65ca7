package schema

import (
	"fmt"
	"maps"
	"slices"
)

// Connected returns, in order, some slots and all that any version's lenses connect to them.
func (c *Catalog) Connected(slots ...Slot) []Slot {
	return c.closure(slots, func(*Formula, map[Slot]bool) {})
}

// Related returns, in order, some slots and all that lenses or their formulas tie them to in one record. No cell of any other slot of
// that record has a say in their values.
func (c *Catalog) Related(slots ...Slot) []Slot {
	return c.closure(slots, func(f *Formula, set map[Slot]bool) {
		for _, in := range f.Inputs {
			if set[f.Slot] && in.From == FromRecord {
				set[in.Slot] = true
			}
		}
	})
}

// Revealing returns, in order, some slots and all from which their values could be told: those that any version's lenses connect to
// them, and those that formulas compute from any of these, in whichever table.
func (c *Catalog) Revealing(slots ...Slot) []Slot {
	return c.closure(slots, func(f *Formula, set map[Slot]bool) {
		if slices.ContainsFunc(f.Inputs, func(in Operand) bool { return set[in.Slot] || set[in.Via] || set[in.Key] }) {
			set[f.Slot] = true
		}
	})
}

// closure adds to some slots all that lenses connect to them, and what follow adds for each formula, until that adds nothing.
func (c *Catalog) closure(slots []Slot, follow func(*Formula, map[Slot]bool)) []Slot {
	set := map[Slot]bool{}
	add := func(slots []Slot) {
		for _, slot := range slots {
			set[slot] = true
		}
	}
	add(slots)
	for size := 0; size < len(set); {
		size = len(set)
		for _, v := range c.Versions() {
			for _, l := range v.Lenses {
				if ends := slices.Concat(l.Consumes, l.Introduces); slices.ContainsFunc(ends, func(s Slot) bool { return set[s] }) {
					add(ends)
				}
			}
			for i := range v.Formulas {
				follow(&v.Formulas[i], set)
			}
		}
	}
	return slices.Sorted(maps.Keys(set))
}

// ReadsOtherRecords reports whether a formula over other records has a say in a slot's value.
func (c *Catalog) ReadsOtherRecords(slot Slot) bool {
	return slices.ContainsFunc(c.Related(slot), func(related Slot) bool {
		f := c.Formula(related)
		return f != nil && slices.ContainsFunc(f.Inputs, func(in Operand) bool { return in.Via != 0 })
	})
}

// NeedOf says why a device that lacks some slots could not tell which records to show, or where. It is empty if the device could.
// Only the versions that are in use count.
func (c *Catalog) NeedOf(slots []Slot) string {
	for _, v := range c.Versions() {
		for i := 0; i < len(v.Tables) && !c.Retired(v.Number) && !c.Withdrawn(v.Number); i++ {
			t := &v.Tables[i]
			if slices.ContainsFunc(t.Parents(), func(l Link) bool { return slices.Contains(slots, l.Slot) }) {
				return fmt.Sprintf("version %d ties %s to their parents by it", v.Number, t.Name)
			} else if slices.ContainsFunc(c.Conditions(v, t), func(on Condition) bool { return slices.Contains(slots, on.Slot) }) {
				return fmt.Sprintf("version %d chooses the records of %s by it", v.Number, t.Name)
			}
		}
	}
	return ""
}
