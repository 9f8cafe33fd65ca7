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
// formula's value, at each reading, and so total would follow price for ever. If the formula reads what the merge
// writes, as it does after `alter` with `from`, it would also count the write twice.
func (c *Catalog) checkMergedFormulas() error {
	for _, v := range c.Versions() {
		for _, f := range v.Formulas {
			family := c.Descendants(v.Number)
			slots := c.mergedWith(f, family)
			if len(slots) == 0 {
				continue
			}
			for _, number := range append(family, v.Parent) {
				if name, rule := c.Version(number).ruleAmong(slots); rule != "" {
					return fmt.Errorf("%s has `merge: %s` in version %d, and %w in version %d", name, rule, number, ErrMergedFormula, v.Number)
				}
			}
		}
	}
	return nil
}

// mergedWith returns the slots that f gives their values in a family of versions, and the field that it recomputes, if any.
// It returns none unless a write to another field can set them while f still holds.
func (c *Catalog) mergedWith(f Formula, family []uint32) []Slot {
	slots, shared := []Slot{f.Slot}, false
	isOther := func(s Slot) bool { return !slices.Contains(slots, s) && !strings.HasSuffix(c.Slot(s).Name, ")") }
	var recomputed []Slot
	for _, number := range family {
		lenses := c.Version(number).Lenses
		for _, l := range lenses {
			if !slices.ContainsFunc(l.Consumes, func(s Slot) bool { return slices.Contains(slots, s) }) {
				continue
			}
			if slices.Contains(l.Consumes, f.Slot) && strings.HasSuffix(c.Slot(f.Slot).Name, MemorySuffix) {
				if f.ReadsOnly(l.Consumes[0]) {
					return nil // the lens computes the value itself
				}
				recomputed = madeFrom(lenses, l.Consumes[0])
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
	return append(slots, recomputed...)
}

// madeFrom returns a slot and all that some lenses make it from.
func madeFrom(lenses []Lens, slot Slot) []Slot {
	slots := []Slot{slot}
	for _, l := range slices.Backward(lenses) {
		if slices.ContainsFunc(l.Introduces, func(s Slot) bool { return slices.Contains(slots, s) }) {
			slots = append(slots, l.Consumes...)
		}
	}
	return slots
}

// ruleAmong returns the first field of v that has a rule and one of the slots. v may be nil.
func (v *Version) ruleAmong(slots []Slot) (name string, rule MergeRule) {
	for i := 0; v != nil && i < len(v.Tables); i++ {
		for _, field := range v.Tables[i].Fields {
			if field.Merge != "" && slices.Contains(slots, field.Slot) {
				return v.Tables[i].Name + "." + field.Path, field.Merge
			}
		}
	}
	return "", ""
}

// ReadsOnly reports whether the formula has no input but one field of its own record.
func (f *Formula) ReadsOnly(slot Slot) bool {
	return !slices.ContainsFunc(f.Inputs, func(in Operand) bool { return in != Operand{From: FromRecord, Slot: slot} })
}
