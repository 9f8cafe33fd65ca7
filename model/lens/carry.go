package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A Projection reads some fields of the items in one array, from the bytes of the last write, and runs no lens. That is possible because
// a lens over items keeps their number and their order, and copies every field that it does not name.
type Projection struct {
	t      *Translator
	target *Slot
	fields []string
}

// Projection prepares to read some fields of a slot's items. It returns nil unless the slot is an array of objects, all the
// lenses of its field are over items, and those fields have no ids in them.
func (t *Translator) Projection(slot schema.Slot, fields []string) *Projection {
	target := t.Slot(slot)
	if !items.IsList(target.Def.Type) || !t.Reading([]schema.Slot{slot}).IsPlain() {
		return nil
	}
	for _, name := range fields {
		if of, ok := target.Def.Type.Of.Fields[name]; !ok || name == "id" || items.HasIDs(of) {
			return nil
		}
	}
	for _, s := range target.field {
		if !items.IsList(s.Def.Type) || slices.ContainsFunc(s.arrivals, func(h *Hop) bool { return h.Items == nil }) {
			return nil
		}
	}
	return &Projection{t, target, fields}
}

// Reads reports whether a cell is of the array's field.
func (p *Projection) Reads(c *Cell) bool {
	return slices.ContainsFunc(p.target.field, func(s *Slot) bool { return s.ID == c.Slot })
}

// OfLast returns an array whose items have those fields as the slot's items have them, in any record that ends with some cells, and
// that has no untranslated cell which it [Projection.Reads]. Their other fields may differ. It fails unless the last write decides that.
func (p *Projection) OfLast(cells []Cell) (_ value.Raw, ok bool) {
	for i := len(cells) - 1; i >= 0; i-- {
		if c := &cells[i]; p.Reads(c) {
			array := p.after(c)
			return array, array != "" && array.Tag() == value.TagArray // null is replaced by a default
		}
	}
	return "", false
}

// after returns the value of a cell that its route copies to the slot, or "".
func (p *Projection) after(c *Cell) value.Raw {
	var room [8]*Slot
	slots := room[:0]
	for set := range c.All {
		s := p.t.slotIn(p.target.graph, set.Slot)
		if s == nil || s.isIdle(c) || c.failure(set.Slot) != nil {
			return ""
		}
		slots = append(slots, s)
	}
	source := p.target
	for _, h := range slices.Backward(RouteOf(slots...)) {
		if !slices.Contains(h.To, source) {
			continue
		} else if source != h.To[0] || h.Items == nil || slices.ContainsFunc(p.fields, h.Items.MayChange) {
			return ""
		}
		source = h.From[0]
	}
	for set := range c.All {
		if set.Slot == source.ID {
			return set.Value
		}
	}
	return ""
}
