package schema

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A Formula says what a slot holds until it is first written. The slot of a [Condition] never is.
// An amendment may change everything but Slot.
type Formula struct {
	Slot   Slot       `json:"slot"`
	Inputs []Operand  `json:"inputs"`
	Value  *expr.Node `json:"value"`
	// Then and Else are what a create writes, unless it is given other values, to make a condition
	// true and to make it false.
	Then []Constant `json:"then,omitempty"`
	Else []Constant `json:"else,omitempty"`
}

// A Constant is a value for a slot.
type Constant struct {
	Slot  Slot `json:"slot"`
	Value any  `json:"value"`
}

// An Operand is one input of a formula.
type Operand struct {
	From OperandSource `json:"from"`
	Slot Slot          `json:"slot,omitempty"`
	Via  Slot          `json:"via,omitempty"`
	// Key is a field of the record, whose value its children hold in place of its id.
	Key Slot `json:"key,omitempty"`
}

// OperandSource says where an operand's value is.
type OperandSource string

// The sources of an operand.
const (
	FromID     OperandSource = "id"     // the record's own id
	FromRecord OperandSource = "record" // Slot, in the record
	// FromReferenced is Slot, in the live record whose id this record's Via holds.
	FromReferenced OperandSource = "referenced"
	// FromChildren is an array of Slot, nulls aside, in the live records that hold this one's id, or
	// its Key, in their Via, in the order that they were created.
	FromChildren OperandSource = "children"
)

// checkFormulaSlots checks the part of v's formulas that no amendment changes, and the conditions.
func (c *Catalog) checkFormulaSlots(v *Version) error {
	var slots []Slot
	for _, f := range v.Formulas {
		def := c.Slot(f.Slot)
		introduces := func(l Lens) bool { return slices.Contains(l.Introduces, f.Slot) }
		if f.Slot.Version() != v.Number || def == nil || def.Table == f.Slot || slices.ContainsFunc(v.Lenses, introduces) {
			return fmt.Errorf("slot %d cannot have a formula: it is not a new field, or a lens introduces it", f.Slot)
		}
		slots = append(slots, f.Slot)
	}
	if hasDuplicates(slots) {
		return errors.New("a slot has two formulas")
	}
	for _, slot := range v.Narrows {
		if !slices.Contains(slots, slot) || c.Slot(slot).Type.Kind != Bool {
			return fmt.Errorf("slot %d is not a new condition", slot)
		}
	}
	return nil
}

func (c *Catalog) checkFormula(v *Version, f Formula) error {
	table := c.Slot(f.Slot).Table
	isField := func(slot Slot) bool { return slot.Version() <= v.Number && c.Slot(slot) != nil && !c.isTable(slot) }
	for _, in := range f.Inputs {
		var ok bool
		switch in.From {
		case FromID:
			ok = in.Slot == 0 && in.Via == 0
		case FromRecord:
			ok = isField(in.Slot) && c.isField(in.Slot, table) && in.Via == 0
		case FromReferenced:
			ok = isField(in.Slot) && isField(in.Via) && c.isField(in.Via, table)
		case FromChildren:
			ok = isField(in.Slot) && isField(in.Via) && c.isField(in.Via, c.Slot(in.Slot).Table)
			// Children are found by what is stored in Via, so no version may write it through a lens.
			if err := c.History(MaxVersion+1, 0).CanLink(in.Via); ok && err != nil {
				return fmt.Errorf("it reads records by %s, but %w", c.Slot(in.Via).Name, err)
			}
		}
		if !ok || in.Key != 0 && (in.From != FromChildren || !isField(in.Key) || !c.isField(in.Key, table)) {
			return errors.New("an input is malformed")
		}
	}
	for _, set := range slices.Concat(f.Then, f.Else) {
		raw, err := value.Encode(set.Value)
		if err != nil || !isField(set.Slot) || !c.isField(set.Slot, table) || !c.Slot(set.Slot).Type.Holds(raw) {
			return errors.New("it would have a create write something invalid")
		}
	}
	return checkExpressions([]*expr.Node{f.Value}, len(f.Inputs), 1, v.Level)
}

// Formula returns the formula of a slot, or nil.
func (c *Catalog) Formula(slot Slot) *Formula {
	if v := c.Version(slot.Version()); v != nil {
		if i := slices.IndexFunc(v.Formulas, func(f Formula) bool { return f.Slot == slot }); i >= 0 {
			return &v.Formulas[i]
		}
	}
	return nil
}

// Conditions returns all that must be true of a record for a table of v to show it: the table's own
// conditions, and those by which other versions narrow v.
func (c *Catalog) Conditions(v *Version, t *Table) []Condition {
	all := slices.Clip(t.Where)
	for _, other := range c.Versions() {
		for _, slot := range other.Narrows {
			if c.Slot(slot).Table == t.Slot && c.narrows(slot, v) {
				all = append(all, Condition{slot, true})
			}
		}
	}
	return all
}

// narrows reports whether a condition for older versions holds for v. It does not if v descends from the condition's
// version. Nor does it if v, or an ancestor, has restored a field that it reads, and so can tell the records apart itself.
func (c *Catalog) narrows(condition Slot, v *Version) bool {
	return !slices.ContainsFunc(c.Ancestry(v.Number), func(a *Version) bool {
		return a.Number == condition.Version() || slices.ContainsFunc(c.Formula(condition).Inputs, func(in Operand) bool { return slices.Contains(a.used(), in.Slot) })
	})
}

// used returns the slots that v shows, those that its lenses consume, and those that its formulas read.
func (v *Version) used() (slots []Slot) {
	for _, t := range v.Tables {
		for _, f := range t.Fields {
			slots = append(slots, f.Slot)
		}
	}
	for _, l := range v.Lenses {
		slots = append(slots, l.Consumes...)
	}
	for _, f := range v.Formulas {
		for _, in := range f.Inputs {
			if in.Slot != 0 {
				slots = append(slots, in.Slot)
			}
		}
	}
	return slots
}
