package importer

import (
	"fmt"
	"iter"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A row and a stored record are both read as a tree: a record, with the items of its lists below it, at any depth.
// So one rule compares and writes them all.

// A shape is what a version shows of the records of a collection, or of the items of a list.
type shape struct {
	name string
	// table is nil if the collection is made from others.
	table *schema.Table
	// source is set if it is made from the items of arrays.
	source *schema.Source
	// isUnion says that each record is stored in one of several tables. Each of those has a shape among the kinds, which has it as storedIn.
	isUnion  bool
	kinds    []*shape
	storedIn *schema.Table
	// tag is the value that tells such a kind, at tagPath. It is nil if the version does not show it.
	tag     any
	tagPath string
	fields  map[string]*field // by path
	lists   map[string]*shape // those of objects, by path
	inner   []*shape          // all its lists
	// implied has the paths of the fields that follow from where a record is, and so are never empty.
	implied []string
	// computed has the paths of the fields that start from formulas.
	computed []string
}

// A field is a part of a record that is written as one value.
type field struct {
	schema.Type
	fallback any // the default
	// slot is nil for a list, and for a field of an array's item.
	slot *lens.Slot
	// list is set for a list of plain values, whose items show no ids.
	list *schema.Table
	// reads has the slots that its formulas read.
	reads map[schema.Slot]bool
	// readsOthers says that any of those is in another record. A cell that such a formula gives is not said, since it must be written
	// if another row changes that record.
	readsOthers bool
}

func newShape(name string) *shape {
	return &shape{name: name, fields: map[string]*field{}, lists: map[string]*shape{}}
}

// shapeOf returns the shape of a collection.
func shapeOf(t *lens.Translator, version *schema.Version, collection string) *shape {
	s := newShape(collection)
	for i := range version.Tables {
		if table := &version.Tables[i]; table.List == nil && table.Collection() == collection {
			s.add(t, version, table)
		}
	}
	for _, column := range t.Catalog().Columns(version, collection) {
		if f := s.fields[column.Path]; s.lists[column.Path] == nil && (f == nil || f.list == nil && f.Kind != column.Kind) {
			s.fields[column.Path] = &field{Type: schema.Type{Kind: column.Kind}}
		}
	}
	if s.isUnion {
		s.addKinds(t, version)
	}
	return s
}

func (s *shape) add(t *lens.Translator, version *schema.Version, table *schema.Table) *shape {
	if s.isUnion = table.Source != nil && table.Source.Kind == schema.Union; table.Source == nil {
		s.table = table
	} else if table.Source.Kind == schema.Items {
		s.source, s.implied = table.Source, []string{table.Source.Position}
		for name, kind := range t.Slot(table.Fields[0].Slot).Def.Type.Of.Fields {
			s.fields[name] = &field{Type: kind}
		}
		return s
	}
	for _, f := range table.Fields {
		slot := t.Slot(f.Slot)
		s.fields[f.Path] = &field{Type: slot.Def.Type, fallback: slot.Def.Default, slot: slot, reads: addInputs(map[schema.Slot]bool{}, t, slot)}
		if f.Slot == table.Position || table.Source != nil && slices.Contains(table.Source.Fixed, f.Slot) {
			s.implied = append(s.implied, f.Path)
		}
		if s.fields[f.Path].isComputed() {
			s.computed = append(s.computed, f.Path)
			s.fields[f.Path].readsOthers = slices.ContainsFunc(slot.Field(), func(form *lens.Slot) bool { _, isLocal := t.Sources(form); return !isLocal })
		}
	}
	for _, list := range version.ListsOf(table) {
		item := newShape(list.Name).add(t, version, list)
		if s.inner = append(s.inner, item); !list.List.Scalar {
			s.lists[list.List.Path] = item
		} else if value := item.fields[list.Fields[0].Path]; showsFirst(list) {
			s.fields[list.List.Path] = &field{Type: value.Type, list: list}
		} else {
			s.fields[list.List.Path] = &field{Type: schema.Type{Kind: schema.Array, Of: &value.Type}, fallback: []any{}, list: list}
		}
	}
	return s
}

// showsFirst reports whether a version shows only the first item of a list.
func showsFirst(list *schema.Table) bool { return list.List.Form == schema.AsFirst }

// paths returns those of the fields and the lists, in order.
func (s *shape) paths() []string {
	paths := slices.AppendSeq(slices.Collect(maps.Keys(s.fields)), maps.Keys(s.lists))
	slices.Sort(paths)
	return paths
}

// named returns the shape of a collection, or of one of its lists at any depth, or nil.
func (s *shape) named(name string) *shape {
	if s.name == name {
		return s
	}
	for _, list := range s.inner {
		if found := list.named(name); found != nil {
			return found
		}
	}
	return nil
}

func (s *shape) isList(path string) bool { return s.lists[path] != nil || s.fields[path].list != nil }

// A node is a record or an item. That of a row has only what the row speaks of, with nil for an empty cell.
type node struct {
	*shape
	// id is empty for an item to which its row gives none.
	id     string
	values map[string]any     // by path
	items  map[string][]*node // by the path of their list
	// nulls has the paths at which nil stands for a null, where an empty cell would give a default or a formula's value.
	nulls map[string]bool
	// defaulted has the paths of the nulls that their fields cannot hold. A row is bad if it would write one.
	defaulted []string
	// change is set in a merged row, and base in a stored item that such a row does not list where imports had put it.
	change
	base *node
}

func (s *shape) newNode(id string) *node {
	return &node{shape: s, id: id, values: map[string]any{}, items: map[string][]*node{}}
}

func (n *node) key() recordID { return recordID{n.name, n.id} }

// clone returns a copy of n, which may be nil, to whose lists items can be added.
func (n *node) clone() *node {
	if n == nil {
		return nil
	}
	copied := *n
	copied.items = map[string][]*node{}
	for path, items := range n.items {
		copied.items[path] = make([]*node, len(items))
		for i, item := range items {
			copied.items[path][i] = item.clone()
		}
	}
	return &copied
}

// read makes a tree of an object that may nest, and whose keys may hold dots.
func (s *shape) read(id string, object map[string]any) (*node, error) {
	n := s.newNode(id)
	return n, n.takeAll("", object)
}

func (n *node) takeAll(prefix string, object map[string]any) error {
	for _, key := range slices.Sorted(maps.Keys(object)) {
		if err := n.take(prefix+key, object[key]); err != nil {
			return err
		} else if object[key] == nil {
			n.noteNull(prefix + key)
		}
	}
	return nil
}

// take sets a field, a list or an object. Null for an object stands for null in each of its fields.
func (n *node) take(path string, v any) error {
	object, isObject := v.(map[string]any)
	id, isText := v.(string)
	switch {
	case path == "id" && isText:
		n.id = id
	case path == "id" && v != nil:
		return fmt.Errorf("the id of an item of %s must be text, not %.60v", n.name, v)
	case path == "id":
	case n.fields[path] != nil:
		if old := n.values[path]; old == nil {
			n.values[path] = v
		} else if v != nil && !reflect.DeepEqual(old, v) {
			return fmt.Errorf("%s is set twice", path)
		}
	case n.lists[path] != nil:
		return n.takeList(path, v)
	default:
		inner := slices.DeleteFunc(n.paths(), func(other string) bool { return !strings.HasPrefix(other, path+".") })
		if len(inner) == 0 {
			return fmt.Errorf("%s has no field %.60q; it has %s", n.name, path, strings.Join(n.paths(), ", "))
		} else if isObject {
			return n.takeAll(path+".", object)
		} else if v != nil {
			return fmt.Errorf("%s must be an object", path)
		}
		for _, path := range inner {
			_ = n.take(path, nil) // any field or list may be null
		}
	}
	return nil
}

func (n *node) takeList(path string, v any) error {
	list := n.lists[path]
	if showsFirst(list.table) && v != nil {
		v = []any{v}
	}
	objects, isList := v.([]any)
	if !isList && v != nil {
		return fmt.Errorf("%s must be a list", path)
	} else if len(n.items[path]) > 0 {
		return fmt.Errorf("%s is set twice", path)
	}
	n.items[path] = make([]*node, len(objects))
	for i := range objects {
		object, isObject := objects[i].(map[string]any)
		if n.items[path][i] = list.newNode(""); !isObject {
			return fmt.Errorf("%s.%d must be an object", path, i)
		} else if err := n.items[path][i].takeAll("", object); err != nil {
			return err
		}
	}
	return nil
}

// below ranges over the items of n, which may be nil, at any depth.
func (n *node) below() iter.Seq[*node] {
	return func(yield func(*node) bool) {
		if n != nil {
			n.visit(yield)
		}
	}
}

func (n *node) visit(yield func(*node) bool) bool {
	for _, path := range slices.Sorted(maps.Keys(n.items)) {
		for _, item := range n.items[path] {
			if !yield(item) || !item.visit(yield) {
				return false
			}
		}
	}
	return true
}

func (n *node) speaksOf(path string) bool {
	_, isField := n.values[path]
	return isField || n.items[path] != nil
}

// leaveOutEmpty has a row say nothing of those of some fields whose cells are empty.
func (n *node) leaveOutEmpty(paths ...string) {
	maps.DeleteFunc(n.values, func(path string, v any) bool { return v == nil && !n.nulls[path] && slices.Contains(paths, path) })
}

// filled returns the values but for those of empty cells. A create leaves those to their defaults and formulas.
func (n *node) filled() map[string]any {
	set := maps.Clone(n.values)
	maps.DeleteFunc(set, func(path string, v any) bool { return v == nil && !n.nulls[path] })
	return set
}

// whole returns the set that creates n with its lists.
func (n *node) whole() map[string]any {
	set := n.filled()
	for path, items := range n.items {
		objects := make([]any, len(items))
		for i, item := range items {
			object := item.whole()
			if objects[i] = object; item.id != "" {
				object["id"] = item.id
			}
		}
		if !showsFirst(n.lists[path].table) {
			set[path] = objects
		} else if len(objects) > 0 {
			set[path] = objects[0]
		}
	}
	return set
}

// content returns what n says, by path, however that is spelled. It has no default, and no empty list.
func (n *node) content(withIDs bool) map[string]any {
	content := map[string]any{}
	for path, v := range n.filled() {
		if f := n.fields[path]; v != nil && !same(f.Type, v, f.fallback) {
			content[path] = respell(f.Type, v)
		}
	}
	for path, items := range n.items {
		if len(items) > 0 {
			content[path] = expr.MapItems(items, func(item *node) any { return item.content(withIDs) })
		}
	}
	if withIDs && n.id != "" {
		content["id"] = n.id
	}
	return content
}

// wanted returns what a field is to hold, given what it has and what a row says. doubt is that of an [overlay].
func (f *field) wanted(have, given any, doubt *error) any {
	if given == nil {
		return f.fallback
	}
	return f.overlay(doubt).value(f.Type, have, given)
}

// wasDefault reports whether a value is one that an empty cell has given a field, which may be nil, in some version.
func (f *field) wasDefault(v any) bool {
	return f != nil && f.slot != nil && slices.ContainsFunc(f.slot.Field(), func(form *lens.Slot) bool {
		return form.Def.Type.Kind == f.Kind && form.Def.Default != nil && same(f.Type, form.Def.Default, v)
	})
}

func (f *field) overlay(doubt *error) overlay {
	o := overlay{doubt: doubt}
	if f.slot != nil && f.slot.HasItems() {
		o.keys = f.slot.Keys()
	}
	return o
}

// differences returns the paths at which a stored record or item lacks what a row says of it.
func (n *node) differences(stored *node) (paths []string) {
	for path, given := range n.values {
		if !n.fields[path].has(stored.values[path], given) {
			paths = append(paths, path)
		}
	}
	paths = slices.AppendSeq(paths, maps.Keys(n.rebased))
	for path, items := range n.items {
		if !slices.EqualFunc(items, stored.items[path], (*node).agrees) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

func (n *node) agrees(stored *node) bool {
	return (n.id == "" || n.id == stored.id) && len(n.differences(stored)) == 0
}
