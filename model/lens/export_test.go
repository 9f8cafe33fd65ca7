package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// ErrNoValue fails an output.
var ErrNoValue = errNoValue

// FellBack returns the value in an output that is an enum's fallback for free text.
func FellBack(output any) (any, bool) {
	standIn, ok := output.(fellBack)
	return standIn.value, ok
}

// Functions returns the functions of a lens, for a model of the fold to call.
func Functions(c *schema.Catalog, l *schema.Lens) (up, down func(in, out []any)) {
	older, newer := []*slot{{def: c.Slot(l.Consumes[0])}}, []*slot{{def: c.Slot(l.Introduces[0])}}
	e := edge{&hop{from: older, to: newer}, &hop{from: newer, to: older}}
	if err := compileHops(l, e.up, e.down); err != nil {
		panic(err)
	}
	return e.up.run, e.down.run
}

// ReplaceFunctions makes every lens of t compute each output with f.
func (t *Translator) ReplaceFunctions(f func(in []any, out schema.Slot) any) {
	for _, e := range t.eras {
		for id, units := range e.units {
			units.Scale = 0 // f does not merely multiply
			e.units[id] = units
		}
	}
	for g := range t.graphs() {
		for _, l := range g.lenses {
			for _, h := range []*hop{l.up, l.down} {
				h.run = func(in, out []any) {
					for i, s := range h.to {
						out[i] = f(in, s.id)
					}
				}
			}
		}
		for _, s := range g.slots {
			s.route = nil
		}
		g.compile()
	}
}

// EchoWrites plants a bug: after going down a lens, a write comes back up through it.
func (t *Translator) EchoWrites() {
	for g := range t.graphs() {
		for _, s := range g.slots {
			for _, l := range g.lenses {
				if slices.Contains(s.route, l.down) {
					s.route = append(s.route, l.up)
				}
			}
		}
	}
}

// IgnoreForks plants a bug: a write goes up only through the descendants of its slot's version.
func (t *Translator) IgnoreForks() {
	for _, s := range t.slots() {
		s.route = slices.DeleteFunc(s.route, func(h *hop) bool {
			up := slices.ContainsFunc(s.graph.lenses, func(l edge) bool { return l.up == h })
			from, to := s.id.Version(), h.to[0].id.Version()
			return up && !t.catalog.IsAncestor(from, to) && !t.catalog.IsAncestor(to, from)
		})
	}
}

func (t *Translator) slots() (all []*slot) {
	for _, v := range t.catalog.Versions() {
		all = append(all, t.version(v.Number).slots...)
	}
	return slices.DeleteFunc(all, func(s *slot) bool { return s == nil })
}

func (t *Translator) graphs() map[*graph]bool {
	all := map[*graph]bool{}
	for _, s := range t.slots() {
		all[s.graph] = true
	}
	return all
}

// Join is Apply for one op's sets, without the pruning.
func (t *Translator) Join(cells []Cell, op *Op, from *Origin) []Cell {
	cells = slices.Clone(cells)
	for i := range op.Sets {
		cells, _ = t.join(cells, &op.Sets[i], op, 0, from, listing{}, nil)
	}
	return cells
}

// Idle reports whether the fold passes over c.
func (t *Translator) Idle(c Cell) bool { return t.slot(c.Slot).isIdle(&c) }

// Tracked reports whether c is a tracked cell.
func Tracked(c *Cell) bool { return c.tracked() }

// BeyondMemories returns the slots whose values, after some sets, depend on a memory that a contested one of them has read, or on
// the parts that one of them has recut.
func (t *Translator) BeyondMemories(sets []Set, recut map[schema.Slot][]schema.Slot, contested func(schema.Slot) bool) map[schema.Slot]bool {
	beyond := map[schema.Slot]bool{}
	for _, set := range sets {
		delete(beyond, set.Slot)
		for _, h := range t.slot(set.Slot).route {
			depends := h.remembers() && contested(set.Slot) || slices.ContainsFunc(h.from, func(s *slot) bool { return beyond[s.id] })
			for _, s := range h.to {
				beyond[s.id] = depends || slices.Contains(recut[set.Slot], s.id)
			}
		}
	}
	return beyond
}

// IsUntranslated reports whether a lens failed on the way to a slot's value.
func (t *Translator) IsUntranslated(id schema.Slot, cells []Cell) bool {
	s := t.slot(id)
	f := t.foldSlots([]*slot{s}, cells)
	defer f.release()
	return f.states[s.index].untranslated
}

// Rebased reports whether c makes only its difference from its base.
func Rebased(c *Cell) bool { return c.rebased() }

// Survey returns the survey that r has, for a test to tell one from the next.
func Survey(r *Record) any { return r.survey }

// Keeping returns the write that makes one side of an overwrite stand.
func Keeping(t *Translator, cells []Cell, c *Conflict, side *Cell) []Set {
	return t.keeping(cells, c, side)
}

// RecutParts returns the parts into which one of some cells cuts a text: all, or only those that the lens would not have made before it.
func (t *Translator) RecutParts(cells []Cell, at int, onlyOdd bool) (slots []schema.Slot) {
	for _, h := range t.slot(cells[at].Slot).route {
		var parts []any
		for _, part := range t.statesOf(h.to, cells[:at]) {
			parts = append(parts, part.value)
		}
		for i := 0; i < len(h.to) && h.cutter != nil && (!onlyOdd || h.cutter.isOdd(parts)); i++ {
			slots = append(slots, h.to[i].id)
		}
	}
	return slots
}
