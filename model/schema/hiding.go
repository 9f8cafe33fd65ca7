package schema

import (
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
)

// Shows reports whether any table of v has a field with a slot.
func (v *Version) Shows(slot Slot) bool {
	return slices.ContainsFunc(v.Tables, func(t Table) bool { return t.PathOf(slot) != "" })
}

// FullPathOf returns the full path of a field of v that lenses connect to a slot, or "".
func (c *Catalog) FullPathOf(v *Version, slot Slot) string {
	connected := c.Connected(slot)
	for i := range v.Tables {
		for _, f := range v.Tables[i].Fields {
			if slices.Contains(connected, f.Slot) {
				return v.Tables[i].FullPath(f)
			}
		}
	}
	return ""
}

// Within returns the fields of one of some rules' hidings, and all that any version has in an object of which it has every field.
func (c *Catalog) Within(rules *Rules, h *Hiding) []Slot {
	v := c.Version(rules.Version)
	table, slots := v.TableBySlot(h.Table), slices.Clone(h.Fields)
	isServed := func(slot Slot) bool { return !slices.Contains(h.Fields, slot) }
	for _, slot := range h.Fields {
		names := strings.Split(table.PathOf(slot), ".")
		for depth := 1; depth < len(names); depth++ {
			if object := strings.Join(names[:depth], "."); !slices.ContainsFunc(v.fieldsBelow(table, object+"."), isServed) {
				slots = append(slots, c.SlotsOf(v.Number, table.Name+"."+object)...)
				break
			}
		}
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

// HiddenWith returns the slots that some rules hide from whomever one of their hidings binds.
func (c *Catalog) HiddenWith(rules *Rules, h *Hiding) []Slot {
	var fields []Slot
	for _, other := range rules.Hide {
		if other.Unless == nil || reflect.DeepEqual(other.Unless, h.Unless) {
			fields = append(fields, other.Fields...)
		}
	}
	return c.Revealing(fields...)
}

// Exposing returns the inputs from which a device could compute some fields, although it lacks the hidden slots. A field that follows a
// formula has no cell to withhold. One hidden input is enough to keep it, and those that a version no longer has are chosen first.
func (c *Catalog) Exposing(v *Version, fields, hidden []Slot) (inputs []Slot) {
	sources := slices.Clone(fields)
	for i := 0; i < len(sources); i++ {
		var more []Slot
		for _, l := range c.Version(sources[i].Version()).Lenses {
			if slices.Contains(l.Introduces, sources[i]) {
				more = append(more, l.Consumes...)
			}
		}
		read := c.fieldsReadFor(sources[i])
		kept := filter(read, func(slot Slot) bool { return slices.Contains(hidden, slot) || slices.Contains(inputs, slot) })
		if len(kept) == 0 {
			if kept = filter(read, func(slot Slot) bool { return c.FullPathOf(v, slot) == "" }); len(kept) == 0 {
				kept = read
			}
			inputs = append(inputs, kept...)
		}
		sources = append(sources, filter(append(more, kept...), func(slot Slot) bool { return !slices.Contains(sources, slot) })...)
	}
	return inputs
}

func filter(slots []Slot, keeps func(Slot) bool) []Slot {
	return slices.DeleteFunc(slices.Clone(slots), func(slot Slot) bool { return !keeps(slot) })
}

// fieldsReadFor returns the inputs of a slot's formula that could be hidden. It returns none if the slot has no formula.
func (c *Catalog) fieldsReadFor(slot Slot) (read []Slot) {
	if f := c.Formula(slot); f != nil {
		for _, in := range f.Inputs {
			if in.Slot != 0 && !c.arranges(in.Slot) {
				read = append(read, in.Slot)
			}
		}
	}
	return read
}

// Probed returns an input of a rule that is among some hidden slots, and that the rule compares with something which a writer chooses.
// A few verdicts would then give its value. It returns nil if each part of the test can say only a yes or no that its author has chosen.
func (c *Catalog) Probed(r *Rule, hidden []Slot) *RuleInput {
	isHidden := func(slot Slot) bool { return slices.Contains(hidden, slot) }
	if !slices.ContainsFunc(r.Inputs, func(in RuleInput) bool { return isHidden(in.Slot) }) {
		return nil
	}
	isChosen := func(index int) bool {
		in := r.Inputs[index]
		return in.From != FromToken && slices.ContainsFunc(c.Related(in.Slot), func(slot Slot) bool { return !isHidden(slot) })
	}
	for parts := []*expr.Node{r.Test}; len(parts) > 0; parts = parts[1:] {
		if slices.Contains([]string{"and", "or", "not", "if"}, parts[0].Op) {
			parts = append(parts, parts[0].Args...)
			continue
		}
		read := parts[0].Inputs()
		// In a new record she chooses the hidden fields too, though not its parent's.
		hasNew := slices.Contains(r.On, OnCreate) && slices.ContainsFunc(read, func(index int) bool { return r.Inputs[index].From == FromAfter })
		for _, index := range read {
			if in := &r.Inputs[index]; isHidden(in.Slot) && (slices.ContainsFunc(read, isChosen) || hasNew && in.From == FromParent) {
				return in
			}
		}
	}
	return nil
}
