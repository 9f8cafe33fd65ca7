package cells

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	oldexpr "github.com/shapeshift-sync/shapeshift/release01/expr"
)

// derivedMark is in every id that release 0.1 made for an item, and in none that an app chose.
const derivedMark = "~"

// identified returns what a slot holds after the write, with hidden ids.
func (f *fieldReading) identified(s *lens.Slot) any {
	v := f.after[s].Value
	if list, ok := v.([]any); ok && items.IsList(s.Def.Type) {
		return withIDs(s.Def.Type, list, f.ids(s, list))
	}
	return withNestedIDs(s.Def.Type, v, derivedMark)
}

// ids returns the hidden ids of a slot's items. They are those that apps have seen in any form of the array. If no version shows
// them, an item keeps the one that it had before the write, or else takes the one that an extract would have shown.
func (f *fieldReading) ids(s *lens.Slot, list []any) []string {
	if len(list) == 0 {
		return nil
	}
	shown := s
	for _, form := range f.written.Field() {
		if other, _ := f.after[form].Value.([]any); form.Def.Type.Keyed && !s.Def.Type.Keyed && !form.IsMemory() && f.isReached(form) && len(other) == len(list) {
			shown = form
		}
	}
	ids, taken := make([]string, len(list)), map[string]bool{}
	if !shown.Def.Type.Keyed && s != f.written && items.IsList(f.written.Def.Type) {
		if written, _ := f.after[f.written].Value.([]any); len(written) == len(list) {
			return f.ids(f.written, written)
		}
	}
	if before, _ := f.before[s.Index].Value.([]any); !shown.Def.Type.Keyed && len(before) > 0 {
		for i, at := range expr.Align(list, s.Bare(before).([]any), s.Keys().At(s.Def.Type, nil)) {
			if at >= 0 && !taken[items.RowID(f.record, items.ID(before[at]))] {
				ids[i] = items.ID(before[at])
				taken[items.RowID(f.record, ids[i])] = true
			}
		}
	}
	for i, item := range oldexpr.Identify(f.after[shown].Value, "").([]any) {
		if ids[i] != "" {
			continue
		}
		id := shownID(item)
		if id == "" || len(id) > items.MaxIDBytes {
			id = derivedMark + strconv.Itoa(i)
		}
		for taken[items.RowID(f.record, id)] {
			id += "+"
		}
		ids[i], taken[items.RowID(f.record, id)] = id, true
	}
	return ids
}

// withIDs returns the items of an array of type t with some hidden ids. A keyed array stores only the ids that apps chose.
func withIDs(t schema.Type, list []any, ids []string) []any {
	result := slices.Clone(list)
	for i, item := range list {
		object, ok := withNestedIDs(*t.Of, item, ids[i]).(items.Item)
		if !ok {
			continue
		}
		object = maps.Clone(object)
		shown, _ := object["id"].(string)
		if object[items.IDKey] = ids[i]; t.Keyed && strings.Contains(shown, derivedMark) && (strings.HasPrefix(ids[i], shown) || slices.Contains(ids, shown)) {
			delete(object, "id")
		}
		result[i] = object
	}
	return result
}

// withNestedIDs gives ids to the items of the arrays inside a value. No app has seen those, and forms of the value may name its
// fields differently. So they go by the item's place below the item whose id is scope.
func withNestedIDs(t schema.Type, v any, scope string) any {
	if !items.HasIDs(t) {
		return v
	}
	switch v := v.(type) {
	case []any:
		const longestScope = items.MaxIDBytes / 2
		ids, parts := make([]string, len(v)), make([]any, len(v))
		for i := range v {
			if ids[i] = scope[max(len(scope)-longestScope, 0):] + "." + strconv.Itoa(i); !items.IsList(t) {
				parts[i] = withNestedIDs(*t.Of, v[i], ids[i])
			}
		}
		if items.IsList(t) {
			return withIDs(t, v, ids)
		}
		return parts
	case map[string]any:
		parts := make(map[string]any, len(v))
		for name, part := range v {
			parts[name] = withNestedIDs(items.TypeAt(t, name), part, scope)
		}
		return parts
	}
	return v
}

// ReadsAlike reports whether a value of a record is what release 0.1 read. That release could show an item with no id, or with the same
// as another item of its array. Such an item now shows an id of its own.
func ReadsAlike(record string, was, is any) bool {
	switch was := was.(type) {
	case map[string]any:
		is, ok := is.(map[string]any)
		return ok && maps.EqualFunc(was, is, func(a, b any) bool { return ReadsAlike(record, a, b) })
	case []any:
		is, ok := is.([]any)
		return ok && slices.EqualFunc(was, is, func(a, b any) bool {
			return ReadsAlike(record, a, b) || strings.Contains(shownID(b), derivedMark) && !hasOwnID(record, a, was) && ReadsAlike(record, withoutID(a), withoutID(b))
		})
	}
	return was == is
}

func shownID(item any) string {
	object, _ := item.(items.Item)
	id, _ := object["id"].(string)
	return id
}

func hasOwnID(record string, item any, list []any) bool {
	isNamesake := func(other any) bool { return items.RowID(record, shownID(other)) == items.RowID(record, shownID(item)) }
	return shownID(item) != "" && !slices.ContainsFunc(list[slices.IndexFunc(list, isNamesake)+1:], isNamesake)
}

func withoutID(item any) any {
	object, ok := item.(items.Item)
	if !ok {
		return item
	}
	object = maps.Clone(object)
	delete(object, "id")
	return object
}
