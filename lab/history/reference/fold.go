// Package reference is a second, plain statement of what a space holds and what each version reads
// of it. The history checker holds the real system to it.
//
// Its fold was written from the spec, without sight of that in package lens, and imports none of it. It
// shares only the compiled schema, the expression evaluator, the lens over items and the three-way merges of one value. It
// reads from every cell that was ever written,
// compiles no routes, works on decoded values, and tries every lens for every cell. Slow and
// obvious is the point: do not make it clever.
package reference

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/itemwise"
)

// A Translator is a set of versions with their lens functions. It never changes.
type Translator struct {
	versions   map[uint32]*schema.Version
	lenses     []lens               // oldest first
	former     [][]lens             // as they were before each amendment
	formulas   []formula            // oldest first
	links      map[schema.Slot]bool // hold a parent's id in some version
	shown      map[schema.Slot]bool // as a field, by some version
	conditions map[schema.Slot]bool // of some table
}

type lens struct {
	*schema.Lens
	version  uint32
	up, down []*expr.Program
	// itemsUp and itemsDown are set in a lens over items.
	itemsUp, itemsDown *itemwise.Direction
}

// New returns a translator for these versions.
func New(versions []*schema.Version) (*Translator, error) {
	t := &Translator{versions: map[uint32]*schema.Version{}, links: map[schema.Slot]bool{}, shown: map[schema.Slot]bool{}, conditions: map[schema.Slot]bool{}}
	for _, v := range versions {
		t.versions[v.Number] = v
		for _, table := range v.Tables {
			for _, parent := range table.Parents() {
				t.links[parent.Slot] = true
			}
			for _, c := range table.Where {
				t.conditions[c.Slot] = true
			}
			for _, f := range table.Fields {
				t.shown[f.Slot] = true
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(t.versions)) {
		for i := range t.versions[number].Lenses {
			l := lens{Lens: &t.versions[number].Lenses[i], version: number}
			var err error
			if l.up, err = compile(l.Up); err == nil {
				l.down, err = compile(l.Down)
			}
			if err == nil && l.Kind == schema.Itemwise {
				l.itemsUp, l.itemsDown, err = itemwise.Compile(l.Lens, t.slot(l.Consumes[0]).Type, t.slot(l.Introduces[0]).Type)
			}
			if err != nil {
				return nil, fmt.Errorf("version %d: %w", number, err)
			}
			t.lenses = append(t.lenses, l)
		}
		for i, f := range t.versions[number].Formulas {
			program, err := expr.Compile(f.Value)
			if err != nil {
				return nil, fmt.Errorf("version %d: %w", number, err)
			}
			t.formulas = append(t.formulas, formula{&t.versions[number].Formulas[i], number, program})
		}
	}
	return t, nil
}

func compile(nodes []*expr.Node) (programs []*expr.Program, err error) {
	programs = make([]*expr.Program, len(nodes))
	for i := 0; i < len(nodes) && err == nil; i++ {
		programs[i], err = expr.Compile(nodes[i])
	}
	return programs, err
}

// Amended returns a translator that has v in place of the version with its number.
func (t *Translator) Amended(v *schema.Version) (*Translator, error) {
	amended, err := New(append(slices.Collect(maps.Values(t.versions)), v))
	if err == nil {
		amended.former = append(slices.Clip(t.former), t.lenses)
	}
	return amended, err
}

// OfCatalog returns a translator for the versions of a catalog, which knows the lenses that its amendments have replaced.
func OfCatalog(entries []schema.Entry) (*Translator, error) {
	var published []*schema.Version
	for _, e := range entries {
		if e.Kind == schema.Publish {
			published = append(published, e.Version)
		}
	}
	t, err := New(published)
	for _, e := range entries {
		if err == nil && e.Kind != schema.Publish && e.Version != nil {
			t, err = t.Amended(e.Version)
		}
	}
	return t, err
}

// Version returns the version with this number, or nil.
func (t *Translator) Version(number uint32) *schema.Version { return t.versions[number] }

func (t *Translator) slot(s schema.Slot) *schema.SlotDef {
	return &t.versions[s.Version()].Slots[s.Ordinal()]
}

func (t *Translator) descends(version, from uint32) bool {
	for version > from {
		version = t.versions[version].Parent
	}
	return version == from
}

// slots are the values of one record, in every version at once.
type slots map[schema.Slot]held

type held struct {
	value        any
	untranslated bool // a lens failed on the way here, so nothing may be concluded from the value
	// If it is untranslated, these are the lens that made it so, the direction, and the inputs that it had.
	by     *schema.Lens
	up     bool
	inputs []held
	// rest is the remainder that a sum has left in it, besides what a lens made of the slot from.
	rest float64
	from schema.Slot
}

// same compares two values, or the values and flags of two slots.
func same(a, b any) bool {
	if a, ok := a.(held); ok {
		return a.untranslated == b.(held).untranslated && same(a.value, b.(held).value)
	}
	return reflect.DeepEqual(a, b)
}

// blank returns the slots of a record to which nothing has been written.
func (t *Translator) blank(table schema.Slot) slots {
	s := slots{}
	for _, v := range t.versions {
		for ordinal, def := range v.Slots {
			if def.Table == table && def.Default != nil {
				s[schema.MakeSlot(v.Number, ordinal)] = held{value: def.Default}
			}
		}
	}
	for _, l := range t.lenses {
		if t.slot(l.Introduces[0]).Table == table {
			t.run(l, true, s)
		}
	}
	for slot, h := range s {
		s[slot] = held{value: h.value}
	}
	return s
}

// write sets one cell's slot, and carries the change away from its writer.
func (t *Translator) write(s slots, c *cell) {
	if c.contested != nil {
		t.settle(s, c)
		return
	} else if c.fill && t.idle(c.slot) {
		return
	}
	t.set(s, c.slot, held{value: c.value})
	t.carry(c.slot, func(l lens, up bool) { t.run(l, up, s) })
}

// carry calls hop for each lens that a write passes through, and returns the slots that it marks.
func (t *Translator) carry(slot schema.Slot, hop func(l lens, up bool)) []schema.Slot {
	marked := []schema.Slot{slot}
	isMarked := func(s schema.Slot) bool { return slices.Contains(marked, s) }
	var passed []*schema.Lens
	for _, l := range slices.Backward(t.lenses) {
		if slices.ContainsFunc(l.Introduces, isMarked) {
			hop(l, false)
			marked, passed = append(marked, l.Consumes...), append(passed, l.Lens)
		}
	}
	for _, l := range t.lenses {
		if slices.ContainsFunc(l.Consumes, isMarked) && !slices.Contains(passed, l.Lens) {
			hop(l, true)
			marked = append(marked, l.Introduces...)
		}
	}
	return marked
}

// sides returns the inputs and the outputs of one direction of a lens.
func (l lens) sides(up bool) (from, to []schema.Slot) {
	if up {
		return l.Consumes, l.Introduces
	}
	return l.Introduces, l.Consumes
}

// run runs one lens one way.
func (t *Translator) run(l lens, up bool, s slots) {
	from, to := l.sides(up)
	in, out, inputs := make([]any, len(from)), make([]any, len(to)), make([]held, len(from))
	for i, slot := range from {
		in[i], inputs[i] = s[slot].value, s[slot]
	}
	if slices.ContainsFunc(in, func(v any) bool { return v != nil }) {
		l.call(up, in, out)
	} else {
		l.callOnNulls(up, in, out)
	}
	for i, slot := range to {
		h, reads := held{value: out[i]}, l.reads(up, i)
		returns := len(reads) > 0
		for j, input := range inputs {
			goesBack, isRead := input.by == l.Lens && input.up != up, slices.Contains(reads, j)
			h.untranslated = h.untranslated || input.untranslated && (isRead || !goesBack)
			returns = returns && (goesBack || !isRead)
		}
		if returns {
			s[slot] = inputs[reads[0]].inputs[i]
			continue
		}
		if standIn, ok := h.value.(fallback); ok {
			h = held{value: string(standIn), untranslated: true}
		} else if h.value != nil && !holds(t.slot(slot).Type, h.value) {
			h = held{untranslated: true}
		}
		if h.untranslated {
			h.by, h.up, h.inputs = l.Lens, up, inputs
		}
		t.set(s, slot, h)
	}
}

// reads returns the indexes of the inputs from which one output is computed.
func (l lens) reads(up bool, output int) (all []int) {
	if l.Kind == schema.Convert && up {
		return l.Up[output].Inputs()
	} else if l.Kind == schema.Convert {
		return l.Down[output].Inputs()
	}
	from, _ := l.sides(up)
	for i := range from {
		all = append(all, i)
	}
	return all
}

func (t *Translator) set(s slots, slot schema.Slot, h held) {
	if h.value == nil {
		h.value = t.slot(slot).Default
	}
	s[slot] = h
}
