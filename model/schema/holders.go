package schema

import "slices"

// MaxHoldingSeconds is the longest that a rule may allow a former holder: the 90 days for which histories are kept by default.
const MaxHoldingSeconds = 90 * 24 * 60 * 60

// FormerHolders lets a rule allow whoever it would have allowed before the record was reassigned.
type FormerHolders struct {
	// By are the fields that say who holds the record. They are its parent's if OfParent is set, and so is CutOff.
	By       []Slot `json:"by"`
	OfParent bool   `json:"ofParent,omitempty"`
	// Seconds is for how long after the reassignment.
	Seconds uint32 `json:"seconds"`
	// CutOff, unless it is 0, is a field any change to which cuts off all former holders.
	CutOff Slot `json:"cutOff,omitempty"`
}

// Slots returns By, followed by any CutOff. It returns none for nil.
func (f *FormerHolders) Slots() []Slot {
	if f == nil {
		return nil
	} else if f.CutOff == 0 {
		return f.By
	}
	return append(slices.Clip(f.By), f.CutOff)
}

// fits reports whether it is sound for a rule on a table.
func (f *FormerHolders) fits(v *Version, table *Table, r *Rule) bool {
	if f.OfParent {
		table = v.ParentOf(table)
	}
	isRead := func(in RuleInput) bool {
		return slices.Contains(f.By, in.Slot) && (in.From == FromParent) == f.OfParent
	}
	if table == nil || r.Valid || !slices.ContainsFunc(r.Inputs, isRead) || f.Seconds == 0 || f.Seconds > MaxHoldingSeconds {
		return false
	}
	return !slices.ContainsFunc(f.Slots(), func(slot Slot) bool { return table.PathOf(slot) == "" })
}
