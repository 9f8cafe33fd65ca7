package erasure

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An erasedPath is the dotted path of a field in a record's JSON. If only a field of its items is erased, inside leads to that.
// If it has a list, it is the path of that, whose items may have erased values.
type erasedPath struct {
	field  string
	inside []string
	list   *erasedList
}

type erasedList struct {
	*targets
	table schema.Slot
	paths []erasedPath // within an item
}

// pathsIn returns where a record of a table can have erased values.
func (g *targets) pathsIn(version *schema.Version, table *schema.Table) (paths []erasedPath) {
	isItem := table.Source != nil && table.Source.Kind == schema.Items
	for _, field := range table.Fields {
		if slices.Contains(g.fields, field.Slot) {
			paths = append(paths, erasedPath{field: field.Path})
		}
		for _, f := range g.inside.Fields {
			if f.Slot == field.Slot && isItem {
				paths = append(paths, erasedPath{field: f.Path[1], inside: f.Path[2:]})
			} else if f.Slot == field.Slot {
				paths = append(paths, erasedPath{field: field.Path, inside: f.Path})
			}
		}
	}
	for _, list := range version.ListsOf(table) {
		paths = append(paths, erasedPath{field: list.List.Path, list: &erasedList{g, list.Slot, g.pathsIn(version, list)}})
	}
	return paths
}

// blank returns a list, or one of its items, without its erased values. An erased item keeps its id.
func (l *erasedList) blank(encoded json.RawMessage, isBase bool) json.RawMessage {
	var items []json.RawMessage
	if json.Unmarshal(encoded, &items) == nil {
		isAltered := false
		for i, item := range items {
			items[i] = l.blank(item, isBase)
			isAltered = isAltered || !bytes.Equal(items[i], item)
		}
		if isAltered {
			encoded, _ = json.Marshal(items) // they were JSON
		}
		return encoded
	}
	var item draftOp
	isScalar := json.Unmarshal(encoded, &item) != nil
	switch id := item.text("id"); {
	case l.keys[lens.Key{Table: l.table, ID: id}]:
		encoded, _ = json.Marshal(map[string]string{"id": id}) // it is text
		return encoded
	// An item with no id may be any. In a base it is nobody's work, so it can go in doubt.
	case id == "" && isBase && l.tables[l.table], isScalar && slices.ContainsFunc(l.paths, erasedPath.isWhole):
		return json.RawMessage("null")
	}
	return withoutPaths(encoded, "", l.paths, isBase)
}

func (p erasedPath) isWhole() bool { return len(p.inside) == 0 && p.list == nil }

// withoutInside returns the value of a field without the erased values of its items, or as it is if it has none.
func withoutInside(encoded json.RawMessage, field string, paths []erasedPath, isBase bool) json.RawMessage {
	for _, p := range paths {
		var v any
		if p.field == field && p.list != nil {
			encoded = p.list.blank(encoded, isBase)
		} else if p.field == field && json.Unmarshal(encoded, &v) == nil && schema.Remove(v, p.inside) {
			encoded, _ = json.Marshal(v) // it was JSON
		}
	}
	return encoded
}

// withoutPaths returns an object without the members at some paths, or as it is if it has none. Its keys may nest or hold dots.
func withoutPaths(object json.RawMessage, prefix string, paths []erasedPath, isBase bool) json.RawMessage {
	var members draftOp
	if len(paths) == 0 || json.Unmarshal(object, &members) != nil {
		return object
	}
	isAltered := false
	for name, member := range members {
		if slices.ContainsFunc(paths, func(p erasedPath) bool { return p.isWhole() && strings.HasPrefix(prefix+name+".", p.field+".") }) {
			delete(members, name)
		} else {
			members[name] = withoutPaths(withoutInside(member, prefix+name, paths, isBase), prefix+name+".", paths, isBase)
		}
		isAltered = isAltered || !bytes.Equal(members[name], member)
	}
	if isAltered {
		object, _ = json.Marshal(members) // they were JSON
	}
	return object
}
