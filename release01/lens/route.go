package lens

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/schema/itemwise"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A graph is every slot that the records of one table have ever had, and the lenses between them.
type graph struct {
	slots    []*slot
	lenses   []edge     // oldest first, so a lens comes after those that introduce what it consumes
	formulas []*formula // oldest first
}

type graphs map[schema.Slot]*graph

// An edge is a lens, in both directions.
type edge struct{ up, down *hop }

// A hop is a lens in one direction.
type hop struct {
	from, to []*slot
	run      function
	back     *hop                // is the lens in the other direction
	reads    [][]*slot           // for each output, the inputs from which it is computed
	sources  []*slot             // for each output, the one input from which it is computed, or nil if there are more
	items    *itemwise.Direction // is what run runs, in a lens over items
	forms    []form              // that a lens over items has had
	cutter   *cutter             // is set if run cuts a text into parts
	lens     schema.Slot         // the lowest slot that its lens introduces
	contest  *contest            // is set instead of run, in the hop that stands for a contested cell
}

// A slot is a [schema.Slot], compiled.
type slot struct {
	id    schema.Slot
	def   *schema.SlotDef
	graph *graph
	index int // in graph.slots
	// What some version does with the slot: shows it as a field, finds records by it, hides them with
	// the one that it names, or orders a list by it.
	shown, link, ties, order bool
	// origin is the oldest slot from which this one comes through lenses of one input and one output.
	// Slots with the same origin are the same field to people, as depth_cm and depth_m are.
	origin *slot
	source *slot // the next slot on the way to origin
	ruled  bool  // of an origin: some version gives the field a rule for merging
	// tiedSince is the first version that ties records to their parents by the slot, or 0.
	tiedSince uint32
	// altered is set if an alter introduced the slot.
	altered bool
	// amendable is set if another kind of lens introduced it, or one that it is altered from.
	amendable bool
	// part is set if the slot has a default and is one part of an older field. idle is set if, besides, that field
	// starts empty and the slot starts with its default.
	part, idle bool
	// condition is the slot's formula, if a table has it among its conditions.
	condition *formula

	// Both values are kept encoded, so that no two views share memory.
	fallback value.Raw // the default, or null
	initial  value.Raw // before any cell

	route []*hop  // empty for most slots
	marks slotSet // this slot and all that its route sets; nil if the route is empty

	// approaches are the ways in which a failure in one item can reach this slot, if it is an array or a map.
	approaches []approach

	contests [keptContests]atomic.Pointer[contest] // filled in order, as they are first needed
}

func (all graphs) of(table schema.Slot) *graph {
	if all[table] == nil {
		all[table] = &graph{}
	}
	return all[table]
}

func (g *graph) addSlot(id schema.Slot, def *schema.SlotDef) (*slot, error) {
	fallback, err := value.Encode(def.Default)
	s := &slot{id: id, def: def, graph: g, index: len(g.slots), fallback: fallback}
	g.slots, s.origin = append(g.slots, s), s
	return s, err
}

func (g *graph) addLens(up, down *hop) {
	g.lenses, up.back, down.back = append(g.lenses, edge{up, down}), down, up
	if len(up.from) == 1 && len(up.to) == 1 {
		up.to[0].origin, up.to[0].source = up.from[0].origin, up.from[0]
	}
}

// findSources fills in the reads and the sources of a hop, given its expressions if it has any.
func (h *hop) findSources(expressions []*expr.Node) {
	h.reads, h.sources = make([][]*slot, len(h.to)), make([]*slot, len(h.to))
	for i := range h.to {
		if h.reads[i] = h.from; h.items == nil && i < len(expressions) {
			h.reads[i] = nil
			for _, input := range expressions[i].Inputs() {
				h.reads[i] = append(h.reads[i], h.from[input])
			}
		}
		if len(h.from) == 1 {
			h.sources[i] = h.from[0]
		} else if len(h.reads[i]) == 1 {
			h.sources[i] = h.reads[i][0]
		}
	}
}

// compile gives each slot its initial value and its route.
func (g *graph) compile() {
	f := newFold(g)
	defer f.release()
	for _, s := range g.slots {
		f.states[s.index] = state{value: s.fallback.Decode()}
	}
	for _, l := range g.lenses {
		f.run(l.up)
	}
	for _, s := range g.slots {
		s.initial, _ = value.Encode(f.states[s.index].value) // run lets only values through
		g.plot(s)
		s.findPart()
		s.approaches = g.approaches(s, nil)
	}
}

// plot finds the route of s: down through each lens that introduces a marked slot, newest first,
// then up through each other lens that consumes one, oldest first.
//
// It need not know who wrote s. Every version that can see s has the lenses that made s in its
// ancestry, and no other lens of that ancestry consumes a slot that they mark.
func (g *graph) plot(s *slot) {
	marks := g.newSet()
	marks.add(s)
	take := func(h *hop) {
		s.route = append(s.route, h)
		marks.add(h.to...)
	}
	for _, l := range slices.Backward(g.lenses) {
		if marks.hasAny(l.down.from) {
			take(l.down)
		}
	}
	descent := s.route
	for _, l := range g.lenses {
		if marks.hasAny(l.up.from) && !slices.Contains(descent, l.down) {
			take(l.up)
		}
	}
	if len(s.route) > 0 {
		s.marks = marks
	}
}

// sets reports whether a write to s sets other, directly or along its route.
func (s *slot) sets(other *slot) bool {
	return s == other || s.marks != nil && other != nil && s.graph == other.graph && s.marks.has(other)
}

// A slotSet is a set of the slots of one graph, a bit each.
type slotSet []uint64

func (g *graph) words() int      { return (len(g.slots) + 63) / 64 }
func (g *graph) newSet() slotSet { return make(slotSet, g.words()) }

func (set slotSet) has(s *slot) bool { return set[s.index/64]&(1<<(s.index%64)) != 0 }

func (set slotSet) hasAny(slots []*slot) bool {
	for _, s := range slots {
		if set.has(s) {
			return true
		}
	}
	return false
}

func (set slotSet) add(slots ...*slot) {
	for _, s := range slots {
		set[s.index/64] |= 1 << (s.index % 64)
	}
}

// remove takes slots out of the set, and reports whether any was in it.
func (set slotSet) remove(slots ...*slot) bool {
	found := set.hasAny(slots)
	for _, s := range slots {
		set[s.index/64] &^= 1 << (s.index % 64)
	}
	return found
}

// fill puts every slot in the set.
func (set slotSet) fill() {
	for i := range set {
		set[i] = ^uint64(0)
	}
}

// indexes ranges over the indexes of the slots in the set.
func (set slotSet) indexes(yield func(int) bool) {
	for i, word := range set {
		for ; word != 0; word &= word - 1 {
			if !yield(i*64 + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

// rewind turns the slots that are wanted after h into those wanted before it, and reports whether
// h has to run. Reading, pruning and blame are all this one step, taken backwards along routes.
func (wanted slotSet) rewind(h *hop) bool {
	if !wanted.remove(h.to...) {
		return false
	}
	wanted.add(h.from...)
	return true
}

// rewindWrite rewinds a whole write to s, and reports whether any wanted slot depends on it.
func (wanted slotSet) rewindWrite(s *slot) bool {
	for _, h := range slices.Backward(s.route) {
		wanted.rewind(h)
	}
	return wanted.remove(s)
}
