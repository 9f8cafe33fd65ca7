package field

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A State is the value of each slot of a [Graph], by index. The values in it are shared, and are never changed in place.
type State []lens.Value

// A Slot is one form or one part of a field.
type Slot struct {
	// ID names the slot in a [Book]. It must stay the same when the graph grows, and an older slot must have a lower one.
	ID   uint32
	Type *schema.Type
	// Initial is what the slot holds before any write.
	Initial lens.Value
	// Rule is the slot's merge setting. It holds for the slot's other forms too.
	Rule schema.MergeRule
	// Memory says that the slot only holds a copy of the other side of a lens.
	Memory bool
	// Quiet says that writes to the slot never conflict, as is so for the order of a list.
	Quiet bool
	// KnownTo is nil unless the slot has been rolled back. It then reports whether a version still depends on the slot.
	KnownTo func(version uint32) bool
}

// A Lens joins some older slots to some newer ones, by their indexes.
type Lens struct {
	// Def gives the kind of lens, and its separator or units. Its slots and expressions are not read.
	Def          *schema.Lens
	Older, Newer []int
	// Up and Down set the slots of one side from those of the other.
	Up, Down func(State)
}

// A Graph is a field, compiled. It never changes, and is safe for concurrent use.
type Graph struct {
	slots   []slot
	ups     []*hop // oldest first
	initial State
	indexes []int   // of all the slots
	sums    [][]int // the forms of each sum, oldest first
	cutters []*hop
	// remembers says that some lens keeps what its other side cannot show.
	remembers bool
}

type slot struct {
	Slot
	route   []*hop
	reach   []int // the slot, and all that its route sets
	forms   []int // the slot, and those behind lenses of one input and one output
	rule    schema.MergeRule
	isRest  bool // it is the hidden rest of a wrap, in which null and [] mean the same
	isPart  bool // a lens cuts another slot into it and others
	fansOut bool // its route cuts it into parts
}

// A hop is a lens in one direction.
type hop struct {
	def      *schema.Lens
	up       bool
	from, to []int
	run      func(State)
	back     *hop
	fansOut  bool   // its outputs are parts
	rebuild  []*hop // is the route of a cell that sets all the parts
	// literals is the text before each part and after the last, if the hop cuts a text at places that can be counted.
	literals []string
}

// NewGraph compiles a field. The lenses are oldest first, so each comes after those that introduce what it consumes.
func NewGraph(slots []Slot, lenses []Lens) *Graph {
	g := &Graph{slots: make([]slot, len(slots)), initial: make(State, len(slots))}
	for i, s := range slots {
		g.slots[i].Slot, g.initial[i], g.indexes = s, s.Initial, append(g.indexes, i)
		g.remembers = g.remembers || s.Memory
	}
	for _, l := range lenses {
		up := &hop{def: l.Def, up: true, from: l.Older, to: l.Newer, run: l.Up}
		up.back = &hop{def: l.Def, from: l.Newer, to: l.Older, run: l.Down, back: up}
		g.ups = append(g.ups, up)
	}
	for _, up := range g.ups {
		g.compileHop(up)
		g.compileHop(up.back)
	}
	for i := range g.slots {
		g.compileSlot(i)
	}
	for i := range g.slots {
		if s := &g.slots[i]; s.rule == schema.MergeSum && g.oldestForm(i) == i {
			g.sums = append(g.sums, s.forms)
		}
	}
	return g
}

func (g *Graph) compileHop(h *hop) {
	remembers := slices.ContainsFunc(slices.Concat(h.from, h.to), func(s int) bool { return g.slots[s].Memory })
	if h.fansOut = len(h.to) > 1 && !remembers; !h.fansOut {
		return
	}
	for _, s := range h.to {
		g.slots[s].isPart = true
	}
	h.rebuild = g.route(h.to...)
	if h.wraps() {
		g.slots[h.to[1]].isRest = true
	} else if h.literals = literalsOf(h.def.Text, len(h.to)); h.literals != nil {
		g.cutters = append(g.cutters, h)
	}
}

func (h *hop) wraps() bool { return h.def.Kind == schema.Wrap || h.def.Kind == schema.Unwrap }

func (g *Graph) compileSlot(i int) {
	s := &g.slots[i]
	s.route, s.reach, s.forms = g.route(i), []int{i}, []int{i}
	isForm := make([]bool, len(g.slots))
	isForm[i] = true
	for _, h := range s.route {
		s.reach, s.fansOut = append(s.reach, h.to...), s.fansOut || h.fansOut
		if len(h.from) == 1 && len(h.to) == 1 && isForm[h.from[0]] {
			s.forms, isForm[h.to[0]] = append(s.forms, h.to[0]), true
		}
	}
	for _, form := range s.forms {
		if s.rule == "" {
			s.rule = g.slots[form].Rule
		}
	}
}

// route returns the hops that follow a cell which sets these slots, in the order in which a reader runs them.
func (g *Graph) route(given ...int) (route []*hop) {
	isMarked, isDescended := make([]bool, len(g.slots)), make([]bool, len(g.ups))
	mark := func(slots []int) {
		for _, s := range slots {
			isMarked[s] = true
		}
	}
	mark(given)
	isOther := func(s int) bool { return !slices.Contains(given, s) }
	take := func(h *hop) bool {
		isReached := slices.ContainsFunc(h.from, func(s int) bool { return isMarked[s] })
		if !isReached || !slices.ContainsFunc(h.from, isOther) && !slices.ContainsFunc(h.to, isOther) {
			return false
		}
		route = append(route, h)
		mark(h.to)
		return true
	}
	for i, up := range slices.Backward(g.ups) {
		isDescended[i] = take(up.back)
	}
	for i, up := range g.ups {
		if !isDescended[i] {
			take(up)
		}
	}
	return route
}

func (g *Graph) oldestForm(s int) int {
	return slices.MinFunc(g.slots[s].forms, func(a, b int) int { return int(g.slots[a].ID) - int(g.slots[b].ID) })
}

// Index returns the index of the slot with this id, or -1.
func (g *Graph) Index(id uint32) int {
	for i := range g.slots {
		if g.slots[i].ID == id {
			return i
		}
	}
	return -1
}

// Initial returns the state before any write. The caller must not change it.
func (g *Graph) Initial() State { return g.initial }

// Rule returns the merge setting that holds for a slot, which may be that of another of its forms.
func (g *Graph) Rule(slot int) schema.MergeRule { return g.slots[slot].rule }

// Reaches reports whether a write to one slot sets another, or the slot itself.
func (g *Graph) Reaches(slot, other int) bool { return slices.Contains(g.slots[slot].reach, other) }

func (g *Graph) isForm(slot, other int) bool { return slices.Contains(g.slots[slot].forms, other) }

// IsDelicate reports whether a write to a slot, read as a plain cell, could change more than its author did.
func (g *Graph) IsDelicate(slot int) bool {
	s := &g.slots[slot]
	return s.fansOut || s.rule == schema.MergeSum && len(s.forms) > 1
}

// Merges reports whether a write to a slot can be combined with a value that is not its base.
func (g *Graph) Merges(slot int) bool {
	s := &g.slots[slot]
	return s.rule != "" || isComposite(s.Type) || g.wrappedSet(slot) >= 0
}

// MergesWords reports whether any slot of the field merges as text.
func (g *Graph) MergesWords() bool {
	return slices.ContainsFunc(g.indexes, func(s int) bool { return g.slots[s].rule == schema.MergeText })
}

func isComposite(t *schema.Type) bool {
	return t.Of != nil || t.Kind == schema.JSON || t.Kind == schema.Object
}

// wrappedSet returns the set whose first member is in this slot, or -1.
func (g *Graph) wrappedSet(slot int) int {
	for _, h := range g.slots[slot].route {
		if h.wraps() && len(h.from) > 1 && g.isForm(slot, h.from[0]) && g.slots[h.to[0]].rule == schema.MergeSet {
			return h.to[0]
		}
	}
	return -1
}

// same reports whether two states agree on one slot.
func (g *Graph) same(slot int, a, b State) bool {
	return a[slot].Untranslated == b[slot].Untranslated && g.equal(slot, a[slot].Value, b[slot].Value)
}

func (g *Graph) agree(slots []int, a, b State) bool {
	return !slices.ContainsFunc(slots, func(s int) bool { return !g.same(s, a, b) })
}

func (g *Graph) agreeWholly(a, b State) bool {
	for s := range a {
		if !g.same(s, a, b) {
			return false
		}
	}
	return true
}

// equal compares two values of a slot.
func (g *Graph) equal(slot int, a, b any) bool {
	return equal(a, b) || g.slots[slot].isRest && isEmptyArray(a) && isEmptyArray(b)
}

func isEmptyArray(v any) bool {
	array, _ := v.([]any)
	return len(array) == 0
}

func equal(a, b any) bool {
	switch a := a.(type) {
	case []any:
		b, ok := b.([]any)
		return ok && slices.EqualFunc(a, b, equal)
	case map[string]any:
		b, ok := b.(map[string]any)
		return ok && maps.EqualFunc(a, b, equal)
	}
	return a == b
}
