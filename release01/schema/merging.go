package schema

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ErrMergedFormula refuses a merge rule that could not give the right answer.
var ErrMergedFormula = errors.New("a merge would go on following the values that `from` reads")

// checkMergedFormulas fails if a merge could start from a formula's value.
//
// Say that total starts from price, that a later convert reads both, and that total is a sum. A write to price then
// sets the new total, without ending its formula. A write to total that had not seen it would be merged with the
// formula's value, at each reading, and so total would follow price for ever.
func (c *Catalog) checkMergedFormulas() error {
	for _, v := range c.Versions() {
		for _, f := range v.Formulas {
			family := c.Descendants(v.Number)
			slots := c.mergedWith(f, family)
			if len(slots) == 0 {
				continue
			}
			for _, number := range family {
				if name, rule := c.Version(number).ruleAmong(slots); rule != "" {
					return fmt.Errorf("%s has `merge: %s` in version %d, and %w in version %d", name, rule, number, ErrMergedFormula, v.Number)
				}
			}
		}
	}
	return nil
}

// mergedWith returns the slots that f gives their values in a family of versions.
// It returns none unless a write to another field can set them while f still holds.
func (c *Catalog) mergedWith(f Formula, family []uint32) []Slot {
	slots, shared := []Slot{f.Slot}, false
	isOther := func(s Slot) bool { return !slices.Contains(slots, s) && !strings.HasSuffix(c.Slot(s).Name, ")") }
	for _, number := range family {
		for _, l := range c.Version(number).Lenses {
			if !slices.ContainsFunc(l.Consumes, func(s Slot) bool { return slices.Contains(slots, s) }) {
				continue
			}
			shared = shared || slices.ContainsFunc(l.Consumes, isOther)
			for i, out := range l.Introduces {
				if l.Kind != Convert || slices.ContainsFunc(l.Up[i].Inputs(), func(in int) bool { return slices.Contains(slots, l.Consumes[in]) }) {
					slots = append(slots, out)
				}
			}
		}
	}
	if !shared {
		return nil
	}
	return slots
}

// ruleAmong returns the first field of v that has a rule and one of the slots.
func (v *Version) ruleAmong(slots []Slot) (name string, rule MergeRule) {
	for _, table := range v.Tables {
		for _, field := range table.Fields {
			if field.Merge != "" && slices.Contains(slots, field.Slot) {
				return table.Name + "." + field.Path, field.Merge
			}
		}
	}
	return "", ""
}
