package lens

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A graph is every slot that the records of one table have ever had, and the lenses between them.
type graph struct {
	slots    []*Slot
	lenses   []*Hop     // upwards and oldest first, so a lens comes after those that introduce what it consumes
	formulas []*formula // oldest first
	// isReadInOrder says that a formula reads the table's records as children, and may depend on their order.
	isReadInOrder bool
}

// A Hop is a lens in one direction. Callers must not change it.
type Hop struct {
	Lens     *schema.Lens
	Up       bool // it leads from the slots that the lens consumes to those that it introduces
	From, To []*Slot
	Back     *Hop             // the same lens in the other direction
	Items    *items.Direction // set in a lens over items
	// Reads has, for each output, the inputs from which it is computed.
	Reads [][]*Slot

	run function
}

// A Slot is a [schema.Slot], compiled. Callers must not change it.
type Slot struct {
	ID    schema.Slot
	Def   *schema.SlotDef
	Index int // its place among the slots of its table, and so in [Values]

	graph *graph
	// What some version does with the slot: finds records by it, hides them with the one that it names, or orders a list by it.
	link, ties, order bool
	// tiedSince and orderSince are the first versions for which ties and order hold.
	tiedSince, orderSince uint32
	// origin is the oldest slot from which this one comes through lenses of one input and one output.
	// Slots with the same origin hold one value in different forms, as depth_cm and depth_m do.
	origin *Slot
	source *Slot // the next slot on the way to origin
	ruled  bool  // of an origin: some version gives one of its forms a merge setting
	// altered is set if an alter introduced the slot.
	altered bool
	// amendable is set if another kind of lens introduced it, or one that it is altered from.
	amendable bool
	// idle is set if the fold passes over a create's fill of the slot: see fill.go.
	idle bool
	// condition is the slot's formula, if a table has it among its conditions.
	condition *formula
	// hasItems is set if the slot's type has an array of objects, at any depth.
	hasItems bool
	keys     func() items.Keys
	// retiredAt is the revision from which the slot is no longer in use: see [Slot.IsInUse].
	retiredAt uint64

	// Both values are kept encoded, so that no two views share memory.
	Fallback value.Raw // the default, or null
	initial  value.Raw // before any cell

	route []*Hop  // empty for most slots
	marks slotSet // this slot and all that its route sets; nil if the route is empty
	field []*Slot // in ascending order

	// approaches are the ways in which a failure in one item can reach this slot, if it is an array or a map.
	approaches []*approach
	arrivals   []*Hop // those whose first output it is
}

// Route returns the hops that carry a write to s away from its writer, in the order in which they run.
func (s *Slot) Route() []*Hop { return s.route }

// Field returns the slots that lenses connect with s, in ascending order. s is among them.
func (s *Slot) Field() []*Slot { return s.field }

// Forms returns the slots that hold the value of s in other forms: s itself, and then those behind lenses of one input and
// one output, in the order of its route.
func (s *Slot) Forms() []*Slot {
	forms := []*Slot{s}
	for _, h := range s.route {
		if len(h.From) == 1 && len(h.To) == 1 && slices.Contains(forms, h.From[0]) {
			forms = append(forms, h.To[0])
		}
	}
	return forms
}

// Sets reports whether a write to s sets other, directly or along its route. other may be nil.
func (s *Slot) Sets(other *Slot) bool {
	return s == other || s.marks != nil && other != nil && s.graph == other.graph && s.marks.has(other)
}

// Initial returns what s holds in a record with no cells, if no formula gives it a value.
func (s *Slot) Initial() any { return s.initial.Decode() }

// HasItems reports whether the values of s may have items with hidden ids.
func (s *Slot) HasItems() bool { return s.hasItems }

// IsMemory reports whether s only holds a copy of the other side of a lens.
func (s *Slot) IsMemory() bool { return strings.HasSuffix(s.Def.Name, schema.MemorySuffix) }

// IsCondition reports whether s is one of the conditions by which a collection shows only some of a table's records.
func (s *Slot) IsCondition() bool { return s.condition != nil }

// IsOrder reports whether some version orders a list by s.
func (s *Slot) IsOrder() bool { return s.order }

// IsOrderAsOf is [Slot.IsOrder] for the time when the catalog had this latest version. Until a collection is embedded, its position is an ordinary field.
func (s *Slot) IsOrderAsOf(latest uint32) bool { return s.order && s.orderSince <= latest }

// IsParent reports whether some version hides a record together with the one that s names.
func (s *Slot) IsParent() bool { return s.ties }

// IsParentAsOf is [Slot.IsParent] for the time when the catalog had this latest version.
func (s *Slot) IsParentAsOf(latest uint32) bool { return s.ties && s.tiedSince <= latest }

// HasFormula reports whether s is the slot of a formula.
func (s *Slot) HasFormula() bool {
	return slices.ContainsFunc(s.graph.formulas, func(f *formula) bool { return f.slot == s })
}

// IsStarted reports whether a formula gives s its value until it is written, directly or through lenses.
func (s *Slot) IsStarted() bool {
	return slices.ContainsFunc(s.graph.formulas, func(f *formula) bool { return f.Slot.Version() <= s.ID.Version() && s.Sets(f.slot) })
}

// Keys returns the fields that migrations have named as telling the items of s apart.
func (s *Slot) Keys() items.Keys { return s.keys() }

func (g *graph) addSlot(c *schema.Catalog, id schema.Slot, def *schema.SlotDef) (*Slot, error) {
	s := &Slot{ID: id, Def: def, Index: len(g.slots), graph: g, hasItems: items.HasIDs(def.Type)}
	g.slots, s.origin, s.field = append(g.slots, s), s, []*Slot{s}
	s.keys = sync.OnceValue(func() items.Keys { return items.KeysOf(c, id) })
	var err error
	s.Fallback, err = value.Encode(s.identified(def.Default))
	return s, err
}

func (g *graph) addLens(up, down *Hop) {
	g.lenses, up.Back, down.Back = append(g.lenses, up), down, up
	for _, h := range [...]*Hop{up, down} {
		h.To[0].arrivals = append(h.To[0].arrivals, h)
	}
	if len(up.From) == 1 && len(up.To) == 1 {
		up.To[0].origin, up.To[0].source = up.From[0].origin, up.From[0]
	}
	var field []*Slot
	for _, s := range slices.Concat(up.From, up.To) {
		field = append(field, s.field...)
	}
	slices.SortFunc(field, func(a, b *Slot) int { return cmp.Compare(a.ID, b.ID) })
	field = slices.Clip(slices.Compact(field))
	for _, s := range field {
		s.field = field
	}
}

// findReads fills in what each output of a hop reads, given its expressions if it has any.
func (h *Hop) findReads(expressions []*expr.Node) {
	h.Reads = make([][]*Slot, len(h.To))
	for i := range h.To {
		if h.Reads[i] = h.From; h.Items == nil && i < len(expressions) {
			h.Reads[i] = nil
			for _, input := range expressions[i].Inputs() {
				h.Reads[i] = append(h.Reads[i], h.From[input])
			}
		}
	}
}

// compile gives each slot its initial value and its route.
func (g *graph) compile() {
	values := make(Values, len(g.slots))
	for _, s := range g.slots {
		values[s.Index].Value = s.Fallback.Decode()
	}
	for _, up := range g.lenses {
		up.Run(values)
	}
	for _, s := range g.slots {
		s.initial, _ = value.Encode(values[s.Index].Value) // Run lets only values through
		if s.route = g.route(s); len(s.route) > 0 {
			s.marks = g.newSet()
			s.marks.add(s)
			for _, h := range s.route {
				s.marks.add(h.To...)
			}
		}
		s.findIdle()
		s.approaches = s.appendApproaches(nil, nil)
	}
}

// RouteOf returns the hops that follow a cell which sets these slots of one table. A lens whose slots the cell all sets is not run.
func RouteOf(slots ...*Slot) []*Hop {
	if len(slots) == 1 {
		return slots[0].route
	}
	return slots[0].graph.route(slots...)
}

// route goes down through each lens that introduces a marked slot, newest first, and then up through each other lens
// that consumes one, oldest first.
//
// It need not know who wrote a slot. Every version that can see the slot has the lenses that made it in its
// ancestry, and no other lens of that ancestry consumes a slot that they mark.
func (g *graph) route(slots ...*Slot) (route []*Hop) {
	given, marks := g.newSet(), g.newSet()
	given.add(slots...)
	marks.add(slots...)
	take := func(h *Hop) {
		if marks.hasAny(h.From) && !(given.hasAll(h.From) && given.hasAll(h.To)) {
			route = append(route, h)
			marks.add(h.To...)
		}
	}
	for _, up := range slices.Backward(g.lenses) {
		take(up.Back)
	}
	descent := route
	for _, up := range g.lenses {
		if last := len(descent) - 1; last >= 0 && descent[last] == up.Back {
			descent = descent[:last]
		} else {
			take(up)
		}
	}
	return route
}
