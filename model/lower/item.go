package lower

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// This file applies the Set and the Base of an op on a row to the item that the row shows. As for a record, they name only the
// fields that they are about, may nest, and may have dots in their keys.

// An itemValue is what an op gives one field of an item, or of an object inside it.
type itemValue struct {
	path string
	t    schema.Type
	raw  value.Raw
}

// itemValuesOf returns, in order, those of some values of a row that belong to its item. The error is about any that it cannot have.
func itemValuesOf(sh *lens.Shape, values map[string]any) ([]itemValue, error) {
	own := maps.Clone(values)
	maps.DeleteFunc(own, func(name string, _ any) bool {
		return name == "id" || name == sh.Source.Parent || name != "" && name == sh.Source.Position
	})
	return valuesInside(*sh.Shown[0].Def.Type.Of, "", own)
}

func valuesInside(object schema.Type, prefix string, values map[string]any) (all []itemValue, problem error) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		t := object
		for name := range strings.SplitSeq(key, ".") {
			t = t.Fields[name]
		}
		inner, _ := values[key].(map[string]any)
		raw, err := value.Encode(values[key])
		var found []itemValue
		switch {
		case t.Kind == "":
			err = fmt.Errorf("there is no field %s to set", lens.Quote(prefix+key))
		case err != nil:
			err = fmt.Errorf("%s: %w", prefix+key, err)
		case t.Kind == schema.Object && len(inner) > 0:
			found, err = valuesInside(t, prefix+key+".", inner)
		default:
			found = []itemValue{{prefix + key, t, raw}}
		}
		if all = append(all, found...); problem == nil {
			problem = err
		}
	}
	return all, problem
}

// isIn reports whether an item has the value. An empty object names no field, so any object has that.
func (v *itemValue) isIn(item items.Item) bool {
	has, _ := lens.LookUp(item, v.path)
	return v.raw == lens.Encoded(items.Strip(v.t, has)) || v.t.Kind == schema.Object && v.raw != value.Null && has != nil
}

// withValue returns a copy of an object with a value at a path. Null is left out.
func withValue(object map[string]any, path string, v any) map[string]any {
	name, rest, isNested := strings.Cut(path, ".")
	if inner, _ := object[name].(map[string]any); isNested {
		v = withValue(inner, rest, v)
	}
	if object = lens.With(maps.Clone(object), name, v); v == nil {
		delete(object, name)
	}
	return object
}

// goneItem returns an item that its record no longer has, as far as the op's Base says what it was.
func (b *builder) goneItem(holder string) items.Item {
	item := items.Item{items.IDKey: items.Rehome(b.name.ID, holder, holder)}
	if !lens.IsDerived(b.name.ID) {
		item["id"] = b.name.ID
	}
	said, _ := itemValuesOf(b.shape, b.name.Base)
	return b.asSaid(item, said)
}

// asSaid returns an item with some values of the op's Base.
func (b *builder) asSaid(item items.Item, said []itemValue) items.Item {
	for _, v := range said {
		if has, _ := lens.LookUp(item, v.path); !v.isIn(item) {
			was, _ := items.Give(v.t, has, v.raw.Decode(), items.Save{Seed: b.nextSeed()})
			item = withValue(item, v.path, was)
		}
	}
	return item
}

// recallItem returns an item as the op's Base says it was, in the fields that the op sets or removes.
func (b *builder) recallItem(item items.Item, set []itemValue) items.Item {
	said, _ := itemValuesOf(b.shape, b.name.Base)
	if b.kind == lens.Delete {
		set, _ = itemValuesOf(b.shape, item)
	} else {
		said = slices.DeleteFunc(said, func(was itemValue) bool {
			return !slices.ContainsFunc(set, func(v itemValue) bool { return strings.HasPrefix(was.path+".", v.path+".") })
		})
	}
	// A base speaks for the whole array, so it may do so only if it has every value that the op replaces.
	isWhole := true
	for _, v := range set {
		if was, isSaid := lens.LookUp(b.name.Base, v.path); isSaid && was == nil { // perhaps its whole object was null
			said = append(said, itemValue{v.path, v.t, value.Null})
		} else if has, _ := lens.LookUp(item, v.path); !isSaid && has != nil && (b.kind == lens.Delete || !v.isIn(item)) {
			isWhole = false
		}
	}
	if len(said) > 0 && (isWhole || !b.Program) {
		b.sawOnlyBase(slices.ContainsFunc(said, func(v itemValue) bool { return !v.isIn(item) }), b.shape.Shown[0].ID)
	}
	return b.asSaid(item, said)
}

// setFields returns an item with the values of the named op.
func (b *builder) setFields(item items.Item, set []itemValue) items.Item {
	for _, v := range set {
		if v.isIn(item) {
			b.repeats = true
		} else {
			item = withValue(item, v.path, v.raw.Decode())
		}
	}
	return item
}

// newItem returns the item that a create adds. To create a row as it was when its author deleted it is to put it back.
func (b *builder) newItem(c *lens.Composite, item items.Item) items.Item {
	if s := b.shape.Shown[0].Slot; b.Former != nil && !b.OnlyNew {
		for cells := range b.Former(b.op.Key, lens.Name{Collection: c.Name, ID: b.name.ID}) {
			array, _ := b.FoldField(s, cells)[s.Index].Value.([]any)
			for i, id := range items.ShownIDs(array) {
				was := array[i].(items.Item)
				if items.RowID(b.op.ID, id) == b.name.ID && showsAs(s, []any{withValue(was, "id", b.name.ID)}, []any{item}) {
					return was
				}
			}
		}
	}
	return b.withDefaults(item)
}

// withDefaults returns a new item with what the lenses would give the fields that its op leaves out, had the oldest version added it.
func (b *builder) withDefaults(item items.Item) items.Item {
	s := b.shape.Shown[0].Slot
	oldest := s.Field()[slices.IndexFunc(s.Field(), func(form *lens.Slot) bool { return items.IsList(form.Def.Type) })]
	translate := func(from, to *lens.Slot, v any) any {
		return b.FoldField(s, []lens.Cell{{Set: lens.Set{Slot: from.ID, Value: lens.Encoded(v)}}})[to.Index].Value
	}
	array := items.Derive(s.Def.Type, []any{item})
	if !s.Holds(array) {
		return item
	}
	implied, _ := translate(oldest, s, translate(s, oldest, array)).([]any)
	for _, fields := range implied {
		for name, v := range fields.(items.Item) {
			if _, isGiven := b.name.Set[name]; !isGiven && item[name] == nil && name != items.IDKey {
				item = withValue(item, name, items.Strip(s.Def.Type.Of.Fields[name], v))
			}
		}
	}
	return item
}
