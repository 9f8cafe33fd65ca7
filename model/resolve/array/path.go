package array

import (
	"maps"
	"slices"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A step leads to an item of an array by its hidden id, or to an entry of a map by its key. This package calls both items.
type step struct {
	field string // of the object that holds the array or map, or "" if no object does
	key   string
}

// A path leads from the value of one form to an item.
type path []step

func (p path) to(field, key string) path { return append(slices.Clip(p), step{field, key}) }

func (p path) top() string { return p[0].key }

func (p path) last() step { return p[len(p)-1] }

func (p path) parent() path { return p[:len(p)-1] }

// paths returns the path to the same item in each form. It is nil in a form that does not have the item's array.
func (f *Family) paths(form int, p path) []path {
	all := make([]path, f.nForms)
	all[form] = p
	for _, h := range f.routes[form] {
		all[h.to[0]] = across(h, all[h.from[0]])
	}
	return all
}

// pathsTo is [Family.paths] for the author's form. The caller must not change them.
func (r *resolution) pathsTo(p path) []path {
	if r.lastPaths == nil || !slices.Equal(r.lastPaths[r.form], p) {
		r.lastPaths = r.paths(r.form, p)
	}
	return r.lastPaths
}

// pathsFrom is pathsTo for a path in any form.
func (r *resolution) pathsFrom(form int, p path) []path {
	if form == r.form || len(p) == 1 && p[0].field == "" { // the second is the same in every form
		return r.pathsTo(p)
	}
	return r.paths(form, p)
}

func across(h hop, p path) path {
	var names []string
	for _, s := range p {
		if s.field != "" {
			names = append(names, s.field)
		}
	}
	if len(names) == 0 {
		return p
	} else if names = items.Across(h.Lens, h.Up, names); names == nil {
		return nil
	}
	p = slices.Clone(p)
	for i := range p {
		if p[i].field != "" {
			p[i].field, names = names[0], names[1:]
		}
	}
	return p
}

// name returns what an item is called among those inside its outermost one, whichever form the path is in.
// That of the outermost item is empty, and each item's is a prefix of those inside it.
func (f *Family) name(form int, p path) string {
	if len(p) == 1 {
		return ""
	}
	oldest, paths := form, f.paths(form, p)
	for i := range paths {
		if paths[i] != nil && f.slots[i].ID < f.slots[oldest].ID {
			oldest = i
		}
	}
	last := paths[oldest].last()
	return f.name(form, p.parent()) + strconv.FormatUint(uint64(f.slots[oldest].ID), 36) + "." + last.field + strconv.Quote(last.key)
}

func list(v any) []any {
	array, _ := v.([]any)
	return array
}

// keysOf returns the hidden ids of an array in their order, or the sorted keys of a map.
func keysOf(v any) []string {
	if entries, ok := v.(map[string]any); ok {
		return slices.Sorted(maps.Keys(entries))
	}
	return items.IDs(v)
}

// A finder looks items up. It indexes a long array once it has searched as many times as that is worth.
type finder struct{ *findings }

type findings struct {
	indexes map[*any]map[string]int
	// last is where the last item was found. The forms of an array and its states mostly have an item in the same place.
	last     int
	searches int
}

func newFinder() finder { return finder{new(findings)} }

const (
	// searched is the length up to which an array is searched and not indexed.
	searched = 16
	// maxSearches is how often a finder searches longer ones. The id of a packed item is quicker to read.
	maxSearches, maxPackedSearches = 4, 16
)

func (f finder) index(array []any, id string) int {
	if f.last < len(array) && items.ID(array[f.last]) == id {
		return f.last
	}
	i := f.search(array, id)
	f.last = max(i, 0)
	return i
}

func (f finder) search(array []any, id string) int {
	if len(array) <= searched {
		return items.Index(array, id)
	} else if f.searches++; f.searches <= maxSearches || f.searches <= maxPackedSearches && items.IsPacked(array[0]) {
		return items.Index(array, id)
	} else if f.indexes == nil {
		f.indexes = map[*any]map[string]int{}
	}
	indexes := f.indexes[&array[0]]
	if len(indexes) != len(array) {
		indexes = indexesOf(items.IDs(array))
		f.indexes[&array[0]] = indexes
	}
	if i, ok := indexes[id]; ok {
		return i
	}
	return -1
}

// child returns an item of an array or a map, or nil.
func (f finder) child(v any, key string) any {
	array, ok := v.([]any)
	if !ok {
		return items.Field(v, key)
	} else if i := f.index(array, key); i >= 0 {
		return array[i]
	}
	return nil
}

// pick returns the items with some ids, each from the first of some arrays that has it.
func (f finder) pick(ids []string, from ...any) any {
	picked := make([]any, 0, len(ids))
	for _, id := range ids {
		for _, array := range from {
			if item := f.child(array, id); item != nil {
				picked = append(picked, item)
				break
			}
		}
	}
	return picked
}

// at returns the item at the end of a path, or nil.
func (f finder) at(v any, p path) any {
	if p == nil {
		return nil
	}
	for _, s := range p {
		v = f.child(inside(v, s.field), s.key)
	}
	return v
}

// holder returns the array or map in which a path ends.
func (f finder) holder(v any, p path) any {
	if len(p) > 1 {
		v = f.at(v, p.parent())
	}
	return inside(v, p.last().field)
}

func inside(v any, field string) any {
	if field == "" {
		return v
	}
	return items.Field(v, field)
}

func withInside(v any, field string, inner any) any {
	if field == "" {
		return inner
	}
	return items.With(v, field, inner)
}

// spine returns v without the other items of each array and map that a path goes through.
func (f finder) spine(v any, p path) any {
	if len(p) == 0 {
		return v
	}
	holder := inside(v, p[0].field)
	child := f.child(holder, p[0].key)
	if child == nil {
		return withInside(v, p[0].field, nil)
	} else if child = f.spine(child, p[1:]); items.Open(holder) != nil {
		return withInside(v, p[0].field, map[string]any{p[0].key: child})
	}
	return withInside(v, p[0].field, []any{child})
}

// replaceHolder returns v with the array or map in which a path ends replaced. If the way there is missing, v stays as it is.
func (f finder) replaceHolder(v any, p path, replace func(holder any) any) any {
	return f.replaceWith(f.withChild, v, p, replace)
}

// replaceWith is [finder.replaceHolder] with a given way to replace the items that the path goes through.
func (f finder) replaceWith(set func(holder any, key string, child any) any, v any, p path, replace func(holder any) any) any {
	holder := inside(v, p[0].field)
	if len(p) == 1 {
		return withInside(v, p[0].field, replace(holder))
	}
	child := f.child(holder, p[0].key)
	if child == nil {
		return v
	}
	return withInside(v, p[0].field, set(holder, p[0].key, f.replaceWith(set, child, p[1:], replace)))
}

// withChild returns an array or a map in which an item that it has is replaced.
func (f finder) withChild(holder any, key string, child any) any {
	return f.patch(nil).setChild(holder, key, child)
}

// withField returns v with one field of the item at a path set.
func (f finder) withField(v any, p path, name string, to any) any {
	patch := f.patch(v)
	patch.setField(p, name, to)
	return patch.value
}

// holderType returns the type of the array or map in which a path ends.
func holderType(t schema.Type, p path) schema.Type {
	for i, s := range p {
		if i > 0 {
			t = *t.Of
		}
		if s.field != "" {
			t = t.Fields[s.field]
		}
	}
	return t
}

// part returns a value of type t that has only the item at a path, inside items that have nothing but their ids.
// With no item, the array or map at the end of the path is empty.
func part(t schema.Type, p path, item any) any {
	for ; len(p) > 0; p = p.parent() {
		var holder any
		switch isMap := holderType(t, p).Kind == schema.Map; {
		case isMap:
			holder = items.With(nil, p.last().key, item)
		case item == nil:
			holder = []any{}
		default:
			holder = []any{items.With(item, items.IDKey, p.last().key)}
		}
		item = withInside(nil, p.last().field, holder)
	}
	return item
}

// union returns a value with the items and fields of two parts. Those of the second win, and its nulls stay.
func union(t schema.Type, a, b any) any {
	switch {
	case a == nil || b == nil || !items.IsCut(t) && t.Kind != schema.Object:
		return b
	case items.IsList(t):
		result, find := slices.Clone(list(a)), newFinder()
		for _, item := range list(b) {
			if i := find.index(list(a), items.ID(item)); i >= 0 {
				result[i] = union(*t.Of, result[i], item)
			} else {
				result = append(result, item)
			}
		}
		return result
	}
	result := maps.Clone(items.Open(a))
	for name, v := range items.Open(b) {
		result[name] = union(items.TypeAt(t, name), result[name], v)
	}
	return result
}

// unionOf returns the union of one or more parts. It goes by halves, so that no item is copied once for each part.
func unionOf(t schema.Type, parts []any) any {
	if len(parts) == 1 {
		return parts[0]
	}
	return union(t, unionOf(t, parts[:len(parts)/2]), unionOf(t, parts[len(parts)/2:]))
}

// withoutAll returns an array that lacks the items with some ids.
func withoutAll(array any, ids map[string]bool) any {
	if len(ids) == 0 || array == nil {
		return array
	}
	return slices.DeleteFunc(slices.Clone(list(array)), func(item any) bool { return ids[items.ID(item)] })
}
