package lens_test

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A model is the fold and pruning as first defined, with no thought for speed. It shares only the
// lens functions with the real thing: it goes by the writer's ancestry where that goes by the slot,
// runs every hop where that runs only the needed ones, and carries sets of cells forwards where
// that carries sets of slots backwards.
type model struct {
	catalog *schema.Catalog
	lenses  []modelLens // oldest first
}

type modelLens struct {
	*schema.Lens
	version  uint32
	up, down func(in, out []any)
}

type modelSlot struct {
	value        any
	untranslated bool
	cells        map[int]bool // the indexes of those that it depends on
	// An untranslated slot remembers the run of a lens that left it so.
	by     *schema.Lens
	up     bool
	inputs []modelSlot
}

type modelRecord map[schema.Slot]modelSlot

// newModel uses the lenses' own functions unless it is given a replacement for them all.
func newModel(c *schema.Catalog, replacement func(in []any, out schema.Slot) any) *model {
	m := &model{catalog: c}
	each := func(slots []schema.Slot) func(in, out []any) {
		return func(in, out []any) {
			for i, slot := range slots {
				out[i] = replacement(in, slot)
			}
		}
	}
	for _, v := range c.Versions() {
		for i := range v.Lenses {
			l := modelLens{Lens: &v.Lenses[i], version: v.Number}
			if l.up, l.down = lens.Functions(c, l.Lens); replacement != nil {
				l.up, l.down = each(l.Introduces), each(l.Consumes)
			}
			m.lenses = append(m.lenses, l)
		}
	}
	return m
}

func (m *model) fold(cells []lens.Cell) modelRecord {
	r := modelRecord{}
	for _, v := range m.catalog.Versions() {
		for i, def := range v.Slots {
			r[schema.MakeSlot(v.Number, i)] = modelSlot{value: def.Default}
		}
	}
	for _, l := range m.lenses {
		m.run(r, l, true)
	}
	for slot, s := range r {
		r[slot] = modelSlot{value: s.value}
	}
	for i, c := range cells {
		r[c.Slot] = modelSlot{value: c.Value.Decode(), cells: map[int]bool{i: true}}
		marked, own := []schema.Slot{c.Slot}, m.lensesOf(c.Version)
		carry := func(l modelLens, up bool) {
			if _, _, from, to := l.direction(up); slices.ContainsFunc(from, func(s schema.Slot) bool { return slices.Contains(marked, s) }) {
				m.run(r, l, up)
				marked = append(marked, to...)
			}
		}
		for _, l := range slices.Backward(m.lenses) {
			if own[l.Lens] {
				carry(l, false)
			}
		}
		for _, l := range m.lenses {
			if !own[l.Lens] {
				carry(l, true)
			}
		}
	}
	return r
}

// lensesOf returns the lenses of a version's ancestry, and those that it has adopted by restoring what they introduce.
func (m *model) lensesOf(version uint32) map[*schema.Lens]bool {
	own, used := map[*schema.Lens]bool{}, map[schema.Slot]bool{}
	for _, v := range m.catalog.Ancestry(version) {
		for _, table := range v.Tables {
			for _, f := range table.Fields {
				used[f.Slot] = true
			}
		}
	}
	for _, l := range slices.Backward(m.lenses) {
		own[l.Lens] = m.catalog.IsAncestor(l.version, version) || slices.ContainsFunc(l.Introduces, func(s schema.Slot) bool { return used[s] })
		for _, slot := range l.Consumes {
			used[slot] = used[slot] || own[l.Lens]
		}
	}
	return own
}

func (l modelLens) direction(up bool) (f func(in, out []any), expressions []*expr.Node, from, to []schema.Slot) {
	if up {
		return l.up, l.Up, l.Consumes, l.Introduces
	}
	return l.down, l.Down, l.Introduces, l.Consumes
}

func (m *model) run(r modelRecord, l modelLens, up bool) {
	f, expressions, from, to := l.direction(up)
	in, out, inputs, cells := make([]any, len(from)), make([]any, len(to)), make([]modelSlot, len(from)), map[int]bool{}
	for i, slot := range from {
		in[i], inputs[i] = r[slot].value, r[slot]
		maps.Copy(cells, r[slot].cells)
	}
	f(in, out)
	for i, slot := range to {
		def, s := m.catalog.Slot(slot), modelSlot{cells: cells}
		var read, goingBack []modelSlot
		for j, input := range inputs {
			isRead, goesBack := l.Kind != schema.Convert || slices.Contains(expressions[i].Inputs(), j), input.by == l.Lens && input.up != up
			s.untranslated = s.untranslated || input.untranslated && (isRead || !goesBack)
			if isRead {
				read = append(read, input)
			}
			if isRead && goesBack {
				goingBack = append(goingBack, input)
			}
		}
		if len(read) > 0 && len(goingBack) == len(read) {
			s = read[0].inputs[i]
			s.cells = cells
			r[slot] = s
			continue
		}
		if standIn, ok := lens.FellBack(out[i]); ok {
			s.value, s.untranslated = standIn, true
		} else if s.value = out[i]; s.value != nil && !holds(def, s.value) {
			s.value, s.untranslated = nil, true
		}
		if s.value == nil {
			s.value = def.Default
		}
		if s.untranslated {
			s.by, s.up, s.inputs = l.Lens, up, inputs
		}
		r[slot] = s
	}
}

func holds(def *schema.SlotDef, v any) bool {
	raw, err := value.Encode(v)
	return err == nil && def.Type.Holds(raw)
}

// survivors returns the cells that some slot depends on.
func (r modelRecord) survivors(cells []lens.Cell) (kept []lens.Cell) {
	needed := map[int]bool{}
	for _, s := range r {
		maps.Copy(needed, s.cells)
	}
	for _, i := range slices.Sorted(maps.Keys(needed)) {
		kept = append(kept, cells[i])
	}
	return kept
}

// at returns the value at a path in a view.
func at(view map[string]any, path string) any {
	var v any = view
	for key := range strings.SplitSeq(path, ".") {
		object, _ := v.(map[string]any)
		v = object[key]
	}
	return v
}
