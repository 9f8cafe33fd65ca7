package schema

import (
	"errors"
	"fmt"
	"slices"
)

// Erased returns the slots whose values have been erased, in the order of their erasure.
func (c *Catalog) Erased() []Slot { return slices.Clip(c.erased) }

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

// checkErased fails if a supported version, or a rule, depends on an erased slot. So it both refuses an erasure that
// comes too early, and keeps a later migration from bringing the field back.
func (c *Catalog) checkErased() error {
	if len(c.erased) == 0 {
		return nil
	}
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
			}
		}
	}
	dependsOnErased := func(slot Slot) bool {
		found := []Slot{slot}
		for i := 0; i < len(found); i++ {
			for _, other := range needs[found[i]] {
				if !slices.Contains(found, other) {
					found = append(found, other)
				}
			}
		}
		return slices.ContainsFunc(found, func(s Slot) bool { return slices.Contains(c.erased, s) })
	}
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
