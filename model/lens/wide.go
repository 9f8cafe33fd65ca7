package lens

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// All ranges over the slots that c sets, with their values.
func (c *Cell) All(yield func(Set) bool) {
	if yield(c.Set) && c.Wide != nil {
		slices.Values(c.Wide.Sets)(yield)
	}
}

// failure returns how c marks a slot as untranslated, or nil.
func (c *Cell) failure(slot schema.Slot) *Failure {
	for i := 0; c.Wide != nil && i < len(c.Wide.Untranslated); i++ {
		if f := &c.Wide.Untranslated[i]; f.Slot == slot {
			return f
		}
	}
	return nil
}

// Cell returns a cell with no stamp that gives some slots these values, and marks those that are untranslated.
// There must be at least one slot, and each value must be null or of its slot's type.
func (values Values) Cell(slots ...*Slot) Cell {
	var wide Wide
	for _, s := range slices.SortedFunc(slices.Values(slots), func(a, b *Slot) int { return cmp.Compare(a.ID, b.ID) }) {
		v := values[s.Index]
		raw := Encoded(v.Value)
		if raw == "" { // a lens checks each item by itself, so their array can be nested too deeply
			raw, v = value.Null, Value{Untranslated: true}
		}
		if wide.Sets = append(wide.Sets, Set{s.ID, raw}); v.Untranslated {
			wide.Untranslated = append(wide.Untranslated, Failure{s.ID, v.crossing.offer()})
		}
	}
	c := Cell{Set: wide.Sets[0]}
	if wide.Sets = wide.Sets[1:]; len(wide.Sets)+len(wide.Untranslated) > 0 {
		c.Wide = &wide
	}
	return c
}

// Encoded returns the bytes of a value, or "" if v is not one.
func Encoded(v any) value.Raw {
	raw, _ := value.Encode(v)
	return raw
}

// offer returns the inputs of the first hop that failed on the way. c may be nil.
func (c *crossing) offer() (sets []Set) {
	for i := 0; c != nil && i < len(c.inputs); i++ {
		if input := c.inputs[i]; input.crossing != nil && !input.returnsBy(c.hop) {
			return input.crossing.offer()
		}
		sets = append(sets, Set{c.hop.From[i].ID, Encoded(c.inputs[i].Value)})
	}
	return sets
}

// Apply does to the values of a stored table what one cell does.
func (t *Translator) Apply(table schema.Slot, values Values, c *Cell) {
	g := t.graphs[table]
	slots := t.slotsOf(g, c)
	if len(slots) == 0 || slots[0].isIdle(c) {
		return
	}
	t.setWide(g, values, c)
	var r runner
	for _, h := range RouteOf(slots...) {
		r.run(h, values)
	}
}

// setWide sets the slots of a cell. An untranslated one remembers the hop by which its offer reaches it, as if that had just run.
func (t *Translator) setWide(g *graph, values Values, c *Cell) {
	slots := t.slotsOf(g, c)
	for set := range c.All {
		if s := t.slotIn(g, set.Slot); s != nil {
			values[s.Index] = Value{Value: s.identified(set.Value.Decode()), Untranslated: c.failure(s.ID) != nil}
		}
	}
	for i := 0; c.Wide != nil && i < len(c.Wide.Untranslated); i++ {
		f := &c.Wide.Untranslated[i]
		if len(f.Offer) == 0 || t.slotIn(g, f.Offer[0].Slot) == nil {
			continue
		}
		for _, h := range t.Slot(f.Offer[0].Slot).route {
			if slices.ContainsFunc(h.From, func(s *Slot) bool { return !slices.Contains(slots, s) }) {
				continue
			}
			for _, s := range h.To {
				if other := c.failure(s.ID); other != nil && slices.Equal(other.Offer, f.Offer) {
					values[s.Index].crossing = values.crossing(h)
				}
			}
		}
	}
}
