package array

import (
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Field is the slots that lenses connect, compiled. It never changes, and is safe for concurrent use.
type Field struct {
	slots    []*lens.Slot
	families []*Family
	packs    bool
}

// A Family is the slots that alters and lenses over items connect. A convert ends a family, since it computes new items.
type Family struct {
	field *Field
	// slots has the forms, oldest first, and then their memories. A [forms] is in the same order.
	slots   []*lens.Slot
	nForms  int
	copies  []int               // by memory: the form that it copies
	routes  [][]hop             // by form
	keys    []func() items.Keys // by form
	depth   int                 // the length of the longest path to an item
	rule    schema.MergeRule
	isKeyed bool
	// remembers says that some form has values which another cannot show, and cutsParts that a lens makes several fields of one.
	remembers, cutsParts bool
}

// A hop is a lens within a family, with the indexes of its slots.
type hop struct {
	*lens.Hop
	from, to []int
}

// forms has a value for each slot of a family.
type forms []any

// Compile returns the field that has these slots, in ascending order, or nil if none of them has items. It leaves out the lenses
// of any other slot. head is the version whose merge settings hold, and latest the last whose keys do.
func Compile(catalog *schema.Catalog, slots []*lens.Slot, head, latest uint32) *Field {
	f := &Field{slots: slots}
	for _, first := range f.slots {
		if items.IsCut(first.Def.Type) && !first.IsMemory() && f.FamilyOf(first) == nil {
			family := f.compileFamily(first)
			for _, s := range family.slots[:family.nForms] {
				family.keys = append(family.keys, sync.OnceValue(func() items.Keys { return items.KeysAsOf(catalog, s.ID, latest) }))
			}
			family.rule, f.families = family.findRule(catalog, head), append(f.families, family)
		}
	}
	if len(f.families) == 0 {
		return nil
	}
	f.packs = len(f.families) == 1 && !slices.ContainsFunc(slots[0].Field(), needsOpenItems)
	return f
}

// CanPack reports whether the values that [Field.Write] is given may have [items.Packed] items. The field then has only lists with no
// items inside theirs, and lenses that keep hidden ids, in every version of the catalog.
func (f *Field) CanPack() bool { return f.packs }

// KeepsIDs reports whether a slot's items have the same hidden ids whatever the functions of its lenses are.
func (f *Field) KeepsIDs(s *lens.Slot) bool { return f.Has(s) && !computesIDs(s) }

func needsOpenItems(s *lens.Slot) bool { return !items.CanPack(s.Def.Type) || computesIDs(s) }

func computesIDs(s *lens.Slot) bool {
	return slices.ContainsFunc(s.Route(), func(h *lens.Hop) bool { return !keepsIDs(h) })
}

// FamilyOf returns the family that has a slot as a form, or nil.
func (f *Field) FamilyOf(s *lens.Slot) *Family {
	for _, family := range f.families {
		if family.form(s.ID) >= 0 {
			return family
		}
	}
	return nil
}

// Has reports whether a write to a slot is cut by id. The other slots of the field hold what converts make of the items.
func (f *Field) Has(s *lens.Slot) bool { return f.FamilyOf(s) != nil }

func keepsIDs(h *lens.Hop) bool {
	return h.Lens.Kind == schema.Alter || h.Items != nil && !h.Items.Wraps() && !h.Back.Items.Wraps()
}

// hopsWithin returns the start of a slot's route, as far as it keeps hidden ids.
func (f *Field) hopsWithin(s *lens.Slot) (hops []*lens.Hop) {
	isReached := map[*lens.Slot]bool{s: true}
	for _, h := range s.Route() {
		_, isOwn := slices.BinarySearchFunc(f.slots, h.To[0], func(a, b *lens.Slot) int { return int(a.ID) - int(b.ID) })
		if keepsIDs(h) && isReached[h.From[0]] && isOwn && items.IsCut(h.To[0].Def.Type) {
			hops, isReached[h.To[0]] = append(hops, h), true
		}
	}
	return hops
}

func (f *Field) compileFamily(first *lens.Slot) *Family {
	family, hops := &Family{field: f, slots: []*lens.Slot{first}}, f.hopsWithin(first)
	for _, h := range hops {
		family.slots = append(family.slots, h.To[0])
	}
	family.nForms = len(family.slots)
	for _, h := range hops {
		for _, h := range []*lens.Hop{h, h.Back} {
			if len(h.To) > 1 {
				family.slots, family.copies = append(family.slots, h.To[1]), append(family.copies, family.form(h.From[0].ID))
			}
			family.cutsParts = family.cutsParts || cutsParts(h)
		}
	}
	family.remembers = len(family.copies) > 0
	places := map[*lens.Slot]int{}
	for i, s := range slices.Backward(family.slots) {
		places[s] = i + 1
	}
	indexes := func(slots []*lens.Slot) (all []int) {
		for _, s := range slots {
			all = append(all, places[s]-1)
		}
		return all
	}
	for _, s := range family.slots[:family.nForms] {
		var route []hop
		for _, h := range f.hopsWithin(s) {
			route = append(route, hop{h, indexes(h.From), indexes(h.To)})
		}
		family.routes = append(family.routes, route)
		family.depth, family.isKeyed = max(family.depth, depthOf(s.Def.Type)), family.isKeyed || s.Def.Type.Keyed
	}
	return family
}

func cutsParts(h *lens.Hop) bool {
	if h.Items == nil || !h.Items.Computes() {
		return false
	}
	from, to := h.Items.Older, h.Items.Newer
	if !h.Up {
		from, to = to, from
	}
	return len(from) == 1 && len(to) > 1
}

func depthOf(t schema.Type) (depth int) {
	if t.Of != nil && items.IsCut(t) {
		return 1 + depthOf(*t.Of)
	}
	for _, inner := range t.Fields {
		depth = max(depth, depthOf(inner))
	}
	return depth
}

// findRule returns the merge setting of the first version that shows a form, among one and its ancestors.
func (f *Family) findRule(catalog *schema.Catalog, head uint32) schema.MergeRule {
	for _, v := range catalog.Ancestry(head) {
		for _, table := range v.Tables {
			for _, shown := range table.Fields {
				if f.form(shown.Slot) >= 0 {
					return shown.Merge
				}
			}
		}
	}
	return ""
}

// merges reports whether two changes to the outermost list are combined. Otherwise it is plain, and the later wins.
// An array that has been extracted merges even after a rollback, since apps have added rows to it.
func (f *Family) merges() bool { return f.isKeyed || f.rule != "" }

// needsIDs reports whether the items must keep their ids when a convert computes them again.
func (f *Family) needsIDs() bool { return f.merges() || f.remembers }

// form returns the index of a slot among the forms, or -1.
func (f *Family) form(id schema.Slot) int {
	return slices.IndexFunc(f.slots[:f.nForms], func(s *lens.Slot) bool { return s.ID == id })
}

func (f *Family) typeOf(form int) schema.Type { return f.slots[form].Def.Type }

func (f *Family) formsIn(values lens.Values) forms {
	all := make(forms, len(f.slots))
	for i, s := range f.slots {
		all[i] = values[s.Index].Value
	}
	return all
}

// put returns the forms after one has been set, as a cell would leave them.
func (f *Family) put(before forms, form int, v any) forms {
	after := slices.Clone(before)
	after[form] = v
	for _, h := range f.routes[form] {
		h.run(after)
	}
	return after
}

// itemType returns the type of the item at a path in a form.
func (f *Family) itemType(form int, p path) *schema.Type {
	if len(p) == 1 && p[0].field == "" {
		return f.slots[form].Def.Type.Of
	}
	return holderType(f.typeOf(form), p).Of
}

// alone returns the forms that a value gives where nothing else has been written.
func (f *Family) alone(form int, v any) forms { return f.put(make(forms, len(f.slots)), form, v) }

func (h hop) run(all forms) {
	var in, out [2]any
	for i, from := range h.from {
		in[i] = all[from]
	}
	if out[0] = in[0]; h.Items != nil {
		h.Items.Run(in[:len(h.from)], out[:len(h.to)])
	}
	for i, to := range h.to {
		all[to] = out[i]
	}
}

// memorize sets each memory to the form that it copies, so that the next write keeps whatever the other forms hold now.
func (f *Family) memorize(all forms) {
	for i, form := range f.copies {
		all[f.nForms+i] = all[form]
	}
}

// A savedForm is a form of a removed or moving item, in a shape that outlasts the publishing of further lenses.
type savedForm struct {
	slot  schema.Slot
	value any
}

func (f *Family) save(all forms) []savedForm {
	saved := make([]savedForm, f.nForms)
	for i := range saved {
		saved[i] = savedForm{f.slots[i].ID, all[i]}
	}
	return saved
}

// load undoes save, and opens the items, since a later version may have given the field a convert. A form that has been published since comes from the lens that introduces it.
func (f *Family) load(saved []savedForm) forms {
	all, isKnown := make(forms, len(f.slots)), make([]bool, len(f.slots))
	for _, s := range saved {
		if i := f.form(s.slot); i >= 0 {
			all[i], isKnown[i] = items.OpenAll(s.value), true
		}
	}
	for _, h := range f.routes[0] {
		if !isKnown[h.to[0]] {
			h.run(all)
		}
	}
	f.memorize(all)
	return all
}
