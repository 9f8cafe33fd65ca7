package resolve

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/array"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A fieldKey names a slot's field as one write finds it.
type fieldKey struct {
	slot    schema.Slot
	era     *era
	version uint32 // the writer's
	// side is 0, or else it is 1 more than the index of the side of a partition that shows the record.
	side int
}

// A compiledField is a field with the lenses and merge settings of one era. Its lenses' functions are the present ones.
type compiledField struct {
	*field.Graph
	key fieldKey
	t   *lens.Translator
	// slots are in ascending order, and have the graph's indexes. The field of [lens.DeletedSlot] has none.
	slots []*lens.Slot
	// ups are its lenses, oldest first.
	ups []*lens.Hop
	// formulas are the indexes of the slots that follow a formula until they are written.
	formulas []int
	// sides are the collections into which a partition has cut the table, if they give the field different merge settings.
	sides []*schema.Table
	// items is nil unless the field is resolved item by item.
	items *array.Field
	// packs says that its items stay encoded while a write is resolved.
	packs bool
	// families has, by index, the family of items that each slot is in, or nil.
	families []*array.Family
	// conceals says, by index, that a write to the slot may destroy what its author cannot see.
	conceals []bool
	// goesByWriter says that its merge settings may be others for another version's write.
	goesByWriter bool
}

var deletedField = &compiledField{Graph: field.NewGraph([]field.Slot{{ID: uint32(lens.DeletedSlot), Type: &schema.Type{Kind: schema.Bool}}}, nil)}

// field returns a field, or nil if the catalog lacks the slot.
func (res *Resolver) field(key fieldKey) *compiledField {
	if key.slot == lens.DeletedSlot {
		return deletedField
	}
	if key.side != 0 || key.era != res.era(res.revision) {
		return res.findField(key)
	}
	recent := &res.recent[(uint32(key.slot)<<8+key.version)*0x9e3779b1>>(32-recentBits)]
	if last := recent.Load(); last != nil && last.key == key {
		return last.field
	}
	f := res.findField(key)
	recent.Store(&recentField{key, f})
	return f
}

// recentBits gives the number of recent fields, as a power of two.
const recentBits = 9

// A recentField is an answer of [Resolver.field] about the present era, which every core can read without taking a lock.
type recentField struct {
	key   fieldKey
	field *compiledField
}

func (res *Resolver) findField(key fieldKey) *compiledField {
	writer := key.version
	key.version = 0
	f := res.compiled(key)
	if key.version = writer; f != nil && f.goesByWriter {
		return res.compiled(key)
	}
	return f
}

// maxFieldsSize bounds [Resolver.fieldsSize]. A history can need a long field as it was in every era.
const maxFieldsSize = 4 << 20

// compiled returns a field from those that the resolver keeps. All of its slots share it.
func (res *Resolver) compiled(key fieldKey) *compiledField {
	res.mu.RLock()
	f := res.fields[key]
	res.mu.RUnlock()
	if f != nil || res.t.Slot(key.slot) == nil {
		return f
	}
	f = res.compile(key)
	res.mu.Lock()
	defer res.mu.Unlock()
	if now := res.era(res.revision); key.era != now {
		if res.fieldsSize > maxFieldsSize {
			maps.DeleteFunc(res.fields, func(key fieldKey, _ *compiledField) bool { return key.era != now })
			res.fieldsSize = 0
		}
		res.fieldsSize += len(f.slots) * len(f.slots)
	}
	res.fields[key] = f
	for i := 0; i < len(f.slots) && f.key.slot.Version() <= key.era.latest; i++ {
		key.slot = f.slots[i].ID
		res.fields[key] = f
	}
	return f
}

func (res *Resolver) compile(key fieldKey) *compiledField {
	f := &compiledField{key: key, t: res.t}
	f.connect(res.t.Slot(key.slot), max(key.era.latest, key.slot.Version()))
	f.findSides()
	initial := res.t.FoldField(f.slots[0], nil)
	slots := make([]field.Slot, len(f.slots))
	for i, s := range f.slots {
		slots[i] = field.Slot{ID: uint32(s.ID), Type: &s.Def.Type, Initial: initial[s.Index], Rule: f.ruleOf(s), Memory: s.IsMemory(), Quiet: s.IsOrderAsOf(key.era.latest)}
		if s.HasFormula() {
			f.formulas = append(f.formulas, i)
		}
	}
	f.markWithdrawn(slots)
	lenses := make([]field.Lens, len(f.ups))
	for i, up := range f.ups {
		lenses[i] = field.Lens{Def: up.Lens, Older: f.indexes(up.From), Newer: f.indexes(up.To), Up: f.runner(up), Down: f.runner(up.Back)}
	}
	f.Graph = field.NewGraph(slots, lenses)
	f.items = array.Compile(res.t.Catalog(), f.slots, key.era.head, key.era.latest)
	f.packs = f.items != nil && f.items.CanPack() && !res.opensItems
	f.findConcealing()
	return f
}

// markWithdrawn marks the slots that no version shows, or reads through a lens, but those which had been rolled back by the field's era.
func (f *compiledField) markWithdrawn(slots []field.Slot) {
	for i, s := range f.slots {
		if f.t.IsWithdrawnAsOf(f.key.era.head, s) {
			slots[i].KnownTo = func(version uint32) bool { return f.t.Catalog().IsAncestor(s.ID.Version(), version) }
		}
	}
	for _, up := range slices.Backward(f.ups) {
		if slices.ContainsFunc(f.indexes(up.To), func(i int) bool { return slots[i].KnownTo == nil }) {
			for _, i := range f.indexes(slices.Concat(up.From, up.To)) {
				slots[i].KnownTo = nil
			}
		}
	}
}

// connect finds the slots and the lenses that are joined to a slot, among those of the versions up to latest.
func (f *compiledField) connect(first *lens.Slot, latest uint32) {
	f.slots = []*lens.Slot{first}
	for i := 0; i < len(f.slots); i++ {
		for _, h := range f.slots[i].Route() {
			up := h
			if !h.Up {
				up = h.Back
			}
			if up.To[0].ID.Version() > latest || !slices.Contains(h.From, f.slots[i]) || slices.Contains(f.ups, up) {
				continue
			}
			f.ups = append(f.ups, up)
			for _, s := range slices.Concat(h.From, h.To) {
				if !slices.Contains(f.slots, s) {
					f.slots = append(f.slots, s)
				}
			}
		}
	}
	slices.SortFunc(f.slots, func(a, b *lens.Slot) int { return cmp.Compare(a.ID, b.ID) })
	place := func(up *lens.Hop) schema.Slot {
		v := f.t.Catalog().Version(up.To[0].ID.Version())
		return schema.MakeSlot(v.Number, slices.IndexFunc(v.Lenses, func(l schema.Lens) bool { return slices.Contains(l.Introduces, up.To[0].ID) }))
	}
	slices.SortFunc(f.ups, func(a, b *lens.Hop) int { return cmp.Compare(place(a), place(b)) })
}

func (f *compiledField) findSides() {
	head := f.t.Catalog().Version(f.key.era.head)
	var first schema.MergeRule
	differ := false
	for i := 0; head != nil && i < len(head.Tables); i++ {
		table, rule, shows := &head.Tables[i], schema.MergeRule(""), false
		for _, column := range table.Fields {
			if f.has(column.Slot) && len(table.Where) > 0 {
				rule, shows = cmp.Or(rule, column.Merge), true
			}
		}
		if shows && len(f.sides) == 0 {
			first = rule
		}
		if shows {
			f.sides, differ = append(f.sides, table), differ || rule != first
		}
	}
	if !differ {
		f.sides = nil
	}
}

func (f *compiledField) ruleOf(s *lens.Slot) schema.MergeRule {
	if f.key.side > 0 && f.key.side <= len(f.sides) {
		for _, column := range f.sides[f.key.side-1].Fields {
			if column.Slot == s.ID && !s.IsParentAsOf(f.key.era.latest) {
				return column.Merge
			}
		}
	}
	if f.sides != nil {
		return ""
	}
	rule, goesByWriter := f.t.MergeRuleAsOf(f.key.era.head, f.key.era.latest, s, f.key.version)
	f.goesByWriter = f.goesByWriter || goesByWriter
	return rule
}

var scratch = sync.Pool{New: func() any { return new(lens.Values) }}

// runner returns a function that runs a hop on the field's own state.
func (f *compiledField) runner(h *lens.Hop) func(field.State) {
	from, to, size := f.indexes(h.From), f.indexes(h.To), f.slots[len(f.slots)-1].Index+1
	return func(state field.State) {
		values := scratch.Get().(*lens.Values)
		defer scratch.Put(values)
		*values = slices.Grow((*values)[:0], size)[:size]
		for i, s := range h.From {
			(*values)[s.Index] = state[from[i]]
		}
		h.Run(*values)
		for i, s := range h.To {
			state[to[i]] = (*values)[s.Index]
		}
	}
}

func (f *compiledField) indexes(slots []*lens.Slot) []int {
	indexes := make([]int, len(slots))
	for i, s := range slots {
		indexes[i] = slices.Index(f.slots, s)
	}
	return indexes
}

// index returns the index of a slot in the field's graph, or -1.
func (f *compiledField) index(slot schema.Slot) int { return f.Index(uint32(slot)) }

func (f *compiledField) id(index int) schema.Slot {
	if f == deletedField {
		return lens.DeletedSlot
	}
	return f.slots[index].ID
}

func (f *compiledField) has(slot schema.Slot) bool {
	if f.slots == nil {
		return slot == lens.DeletedSlot
	}
	return slices.ContainsFunc(f.slots, func(s *lens.Slot) bool { return s.ID == slot })
}

func (f *compiledField) kind(index int) Kind {
	switch {
	case f.IsDelicate(index) || f.sides != nil || f.items != nil || f != deletedField && f.conceals[index]: // a change may be waiting for an item that a write adds
		return Delicate
	case f.Merges(index):
		return Merging
	case len(f.slots) > 1:
		return Lensed
	}
	return Plain
}

// fold returns the field's state after some cells of its record.
func (f *compiledField) fold(cells []lens.Cell) field.State {
	if len(f.slots) <= 1 {
		if c := (&lens.Record{Cells: cells}).Last(f.id(0)); c == nil {
			return f.Initial()
		} else if f == deletedField || len(f.slots[0].Field()) == 1 && !f.slots[0].HasItems() {
			return field.State{{Value: c.Value.Decode()}}
		}
	}
	return f.t.FoldEach(f.slots, cells)
}

// cell returns a cell with no stamp that gives some slots the values which they have in a state.
func (f *compiledField) cell(state field.State, indexes []int) lens.Cell {
	if len(indexes) == 1 {
		return lens.Cell{Set: lens.Set{Slot: f.id(indexes[0]), Value: encode(state[indexes[0]].Value)}}
	}
	values, slots := make(lens.Values, f.slots[len(f.slots)-1].Index+1), make([]*lens.Slot, len(indexes))
	for i, index := range indexes {
		slots[i] = f.slots[index]
		values[slots[i].Index] = state[index]
	}
	return values.Cell(slots...)
}

// count returns how many of a record's cells are the field's.
func (f *compiledField) count(cells []lens.Cell) (n int) {
	for i := range cells {
		if f.has(cells[i].Slot) {
			n++
		}
	}
	return n
}
