// Package items gives the objects in an array an identity, and holds what devices and servers both do with it.
//
// An array is one value, and each object in it, at any depth, has a hidden id under the key [IDKey]. Writes, bases and cells
// carry those ids. Apps, expressions and rules never see them: [Strip] takes them out, and [Give] and [Derive] put them in.
//
// Values are decoded, as [value.Raw.Decode] gives them, except that the resolver leaves items [Packed]. No function changes its arguments, and a result may share parts with them.
//
// spec/arrays.md is the normative text.
package items

import (
	"hash/fnv"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

const (
	// IDKey is the key of an item's hidden id. No field can have that name.
	IDKey = "$id"
	// MaxIDBytes is the length of the longest hidden id. It has room for the id of the record in which an item began.
	MaxIDBytes = 512

	// chosenKey is the field in which an item of a keyed array has an id that an app chose.
	chosenKey = "id"
	// localMark starts an id that is unique only within its record, and contentMark one of those that was made from content.
	localMark   = "~"
	contentMark = "~_"
)

// An Item is an object in an array.
type Item = map[string]any

// IsList reports whether t is an array whose own items have hidden ids.
func IsList(t schema.Type) bool { return t.Kind == schema.Array && t.Of.Kind == schema.Object }

// HasIDs reports whether values of type t can have hidden ids, at any depth.
func HasIDs(t schema.Type) bool {
	if t.Of != nil {
		return IsList(t) || HasIDs(*t.Of)
	}
	for _, field := range t.Fields {
		if HasIDs(field) {
			return true
		}
	}
	return false
}

// ID returns the hidden id of an item, or "" if it has none.
func ID(item any) string {
	if p, ok := item.(*Packed); ok {
		return p.id
	}
	id, _ := Field(item, IDKey).(string)
	return id
}

// IDs returns the hidden ids of an array's own items, in order. The array may be null.
func IDs(array any) []string {
	ids := make([]string, len(list(array)))
	for i, item := range list(array) {
		ids[i] = ID(item)
	}
	return ids
}

// Index returns the index of the item with a hidden id, or -1.
func Index(array any, id string) int {
	for i, item := range list(array) {
		if ID(item) == id {
			return i
		}
	}
	return -1
}

// IsFromContent reports whether a hidden id was made from its item's content, in the record that now has the item.
func IsFromContent(id string) bool { return strings.HasPrefix(id, contentMark) && isLocal(id) }

func isLocal(id string) bool { return strings.LastIndex(id, localMark) == 0 }

// RowID returns the id of the row that an item of a record is. The id is one that [Strip] shows in a keyed array.
func RowID(record, id string) string {
	if isLocal(id) {
		return record + id
	}
	return id
}

// SplitRowID undoes [RowID] for an id that is local to its record.
func SplitRowID(row string) (record, id string) {
	at := max(strings.LastIndex(row, localMark), 0)
	return row[:at], row[at:]
}

// ContentRowIDsIn returns the texts in a value that may be the ids of rows which were made from their items' content.
func ContentRowIDsIn(r value.Raw) (ids []string) {
	switch tag := r.Tag(); {
	case !strings.Contains(string(r), contentMark):
	case tag == value.TagArray || tag == value.TagObject:
		for name, part := range r.Items {
			if name != IDKey {
				ids = append(ids, ContentRowIDsIn(part)...)
			}
		}
	default:
		if record, id := SplitRowID(r.Text()); record != "" && IsFromContent(id) {
			ids = append(ids, r.Text())
		}
	}
	return ids
}

// Rehome returns the id that an item has once it has moved from one record to another. Its [RowID] stays the same.
func Rehome(id, from, to string) string {
	id = RowID(from, id)
	if rest, ok := strings.CutPrefix(id, to); ok && isLocal(rest) {
		return rest
	}
	return id
}

// Holds is [schema.Type.Holds] for a value with hidden ids. Each item must have one that no other item of its array has.
// It allocates only for an array of more than 32 items.
func Holds(t schema.Type, r value.Raw) bool {
	if !HasIDs(t) {
		return t.Holds(r)
	}
	return holds(t, r)
}

func holds(t schema.Type, r value.Raw) bool {
	switch {
	case IsList(t):
		return r.Tag() == value.TagArray && holdsList(*t.Of, r)
	case t.Kind == schema.Object:
		id, ok := holdsObject(t, r)
		return ok && id == ""
	case t.Of == nil || t.Of.Kind == schema.JSON:
		return t.Holds(r)
	case t.Kind == schema.Array && r.Tag() != value.TagArray, t.Kind == schema.Map && r.Tag() != value.TagObject:
		return false
	}
	for _, entry := range r.Items {
		if !holds(*t.Of, entry) {
			return false
		}
	}
	return true
}

func holdsList(item schema.Type, array value.Raw) bool {
	count, _ := value.Uvarint(string(array[1:]))
	var few [32]string
	var many map[string]struct{}
	if count > uint64(len(few)) {
		many = make(map[string]struct{}, count)
	}
	n := 0
	for _, object := range array.Items {
		id, ok := holdsObject(item, object)
		if !ok || id == "" {
			return false
		}
		if n++; many != nil {
			if many[id] = struct{}{}; len(many) < n {
				return false
			}
			continue
		}
		for _, earlier := range few[:n-1] {
			if earlier == id {
				return false
			}
		}
		few[n-1] = id
	}
	return true
}

func holdsObject(t schema.Type, object value.Raw) (id string, ok bool) {
	if object.Tag() != value.TagObject {
		return "", false
	}
	for name, v := range object.Items {
		if name == IDKey {
			if id = v.Text(); id == "" || len(id) > MaxIDBytes {
				return "", false
			}
		} else if f, ok := t.Fields[name]; !ok || v != value.Null && !holds(f, v) {
			return "", false
		}
	}
	return id, true
}

// Strip returns v as apps, expressions and rules see it, without hidden ids. In a keyed array each item has its [ShownIDs] as its id.
func Strip(t schema.Type, v any) any {
	array, isArray := v.([]any)
	if !IsList(t) || !isArray {
		return mapInside(t, v, func(_ string, t schema.Type, v any) any { return Strip(t, v) })
	}
	var shown []string
	if t.Keyed {
		shown = ShownIDs(array)
	}
	nested, result := HasIDs(*t.Of), make([]any, len(array))
	for i, item := range array {
		if nested {
			item = Strip(*t.Of, item)
		}
		if object := Open(item); object != nil {
			object = with(maps.Clone(object), IDKey, nil)
			if item = object; t.Keyed && shown[i] != "" {
				object[chosenKey] = shown[i]
			}
		}
		result[i] = item
	}
	return result
}

// ShownIDs returns the ids that apps see in a keyed array. Each is the one that an app chose, if the item has one and no
// earlier item has the same, and else the hidden id.
func ShownIDs(array any) []string {
	ids, taken := IDs(array), map[string]bool{}
	for i, item := range list(array) {
		if chosen, ok := Field(item, chosenKey).(string); ok && !taken[chosen] {
			ids[i], taken[chosen] = chosen, true
		}
	}
	return ids
}

// Derive gives an id from its content to each item that has none, so that every reader finds the same one.
// It serves the items of a create, a default, and the results of expressions.
func Derive(t schema.Type, v any) any {
	if !lacksID(t, v) {
		return v
	}
	return derive(t, v, "")
}

func lacksID(t schema.Type, v any) bool {
	switch v := v.(type) {
	case []any:
		if !slices.ContainsFunc(v, func(part any) bool { return !IsPacked(part) }) {
			return false
		}
		nested := t.Of != nil && HasIDs(*t.Of)
		for _, part := range v {
			if IsList(t) && ID(part) == "" || nested && lacksID(*t.Of, part) {
				return true
			}
		}
	case map[string]any:
		for name, part := range v {
			if inner := TypeAt(t, name); HasIDs(inner) && lacksID(inner, part) {
				return true
			}
		}
	}
	return false
}

// derive hashes a scope with the content, so that equal items in different nested arrays have different ids.
func derive(t schema.Type, v any, scope string) any {
	inside := func(scope string) func(string, schema.Type, any) any {
		return func(name string, t schema.Type, v any) any { return derive(t, v, scope+name+".") }
	}
	array, isArray := v.([]any)
	if !IsList(t) || !isArray {
		return mapInside(t, v, inside(scope))
	}
	taken, repeats := make(map[string]bool, len(array)), map[string]int{}
	for _, item := range array {
		taken[ID(item)] = true
	}
	nested, result := HasIDs(*t.Of), make([]any, len(array))
	for i, item := range array {
		if object, ok := item.(Item); ok && ID(item) == "" {
			stem := contentMark + hash(scope+Content(*t.Of, object))
			id := stem
			for ; taken[id]; id = stem + "-" + strconv.Itoa(repeats[stem]) {
				repeats[stem]++
			}
			item, taken[id] = with(maps.Clone(object), IDKey, id), true
		}
		if nested {
			item = mapInside(*t.Of, item, inside(ID(item)+"."))
		}
		result[i] = item
	}
	return result
}

// Content returns the JSON of an item of type t, without its hidden ids and its own null fields.
func Content(t schema.Type, item Item) string {
	fields := make(Item, len(item))
	for name, v := range item {
		if v != nil && name != IDKey {
			fields[name] = Strip(t.Fields[name], v)
		}
	}
	return expr.ToJSON(fields)
}

func hash(text string) string {
	h := fnv.New32a()
	h.Write([]byte(text))
	return strconv.FormatUint(uint64(h.Sum32()), 36)
}

// mapInside replaces each direct part of v whose type has ids. A part's name is its field, its key in a map, or its index.
// A value that does not have the form of its type is left as it is.
func mapInside(t schema.Type, v any, f func(name string, t schema.Type, part any) any) any {
	if !HasIDs(t) {
		return v
	}
	switch v := v.(type) {
	case []any:
		if t.Kind == schema.Array {
			result := make([]any, len(v))
			for i, part := range v {
				result[i] = f(strconv.Itoa(i), *t.Of, part)
			}
			return result
		}
	case map[string]any:
		if t.Kind != schema.Array {
			result := maps.Clone(v)
			for _, name := range sortedKeys(v) {
				if part := TypeAt(t, name); v[name] != nil && HasIDs(part) {
					result[name] = f(name, part, v[name])
				}
			}
			return result
		}
	}
	return v
}
