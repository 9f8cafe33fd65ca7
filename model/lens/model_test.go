package lens_test

import (
	"maps"
	"slices"
	"strings"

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
		m.run(r, l.up, l.Consumes, l.Introduces)
	}
	for slot, s := range r {
		r[slot] = modelSlot{value: s.value}
	}
	for i, c := range cells {
		r[c.Slot] = modelSlot{value: c.Value.Decode(), cells: map[int]bool{i: true}}
		marked, own := []schema.Slot{c.Slot}, m.lensesOf(c.Version)
		carry := func(f func(in, out []any), from, to []schema.Slot) {
			if slices.ContainsFunc(from, func(s schema.Slot) bool { return slices.Contains(marked, s) }) {
				m.run(r, f, from, to)
				marked = append(marked, to...)
			}
		}
		for _, l := range slices.Backward(m.lenses) {
			if own[l.Lens] {
				carry(l.down, l.Introduces, l.Consumes)
			}
		}
		for _, l := range m.lenses {
			if !own[l.Lens] {
				carry(l.up, l.Consumes, l.Introduces)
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

func (m *model) run(r modelRecord, f func(in, out []any), from, to []schema.Slot) {
	in, out := make([]any, len(from)), make([]any, len(to))
	carried := modelSlot{cells: map[int]bool{}}
	for i, slot := range from {
		in[i] = r[slot].value
		carried.untranslated = carried.untranslated || r[slot].untranslated
		maps.Copy(carried.cells, r[slot].cells)
	}
	f(in, out)
	for i, slot := range to {
		def, s := m.catalog.Slot(slot), carried
		if standIn, ok := lens.FellBack(out[i]); ok {
			s.value, s.untranslated = standIn, true
		} else if s.value = out[i]; s.value != nil && !holds(def, s.value) {
			s.value, s.untranslated = nil, true
		}
		if s.value == nil {
			s.value = def.Default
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
