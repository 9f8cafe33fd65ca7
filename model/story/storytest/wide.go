package storytest

import (
	"maps"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// WideStepKinds are the steps that reach beyond the fields of one record.
var WideStepKinds = []string{
	"derive", "filter", "narrow", "partition", "union", "part", "ref", "position", "items", "entity", "form", "unite",
	"recompute", "join",
}

func (d drafter) wide(kind, name string) draft {
	table, other := d.table.Collection(), new(choose(d.Dice, d.version.Tables...)).Collection()
	switch kind {
	case "derive":
		result := choose(d.Dice, schema.String, schema.Number, schema.JSON)
		return d.computing(object{"add": table + "." + name, "type": result}, "from", result)
	case "recompute":
		field := append(d.columns(1), column{name, schema.String})[0]
		return func() object {
			return object{"alter": table + "." + field.name, "from": d.expression([]column{field}, field.kind)}
		}
	case "join":
		on := d.path(schema.String) + " == " + choose(d.Dice, append(names(d.columns(2, schema.String)), "id")...)
		return fixed(object{"add": table + "." + name, "type": "json", "from": "twins.id", "join": object{"twins": on}})
	case "filter":
		return d.computing(object{kind: table}, "where", schema.Bool)
	case "narrow":
		flags := names(d.columns(1, schema.Bool))
		return fixed(object{"filter": table, "for": "older", "where": append(flags, name)[0] + " != true"})
	case "partition":
		return d.computing(object{kind: table, "into": name}, "where", schema.Bool)
	case "union":
		return fixed(object{kind: []string{table, other}, "into": name})
	case "part":
		return fixed(choose(d.Dice,
			object{"extract": table, "fields": names(d.columns(2)), "into": name, "parent": "owner"},
			object{"embed": other, "into": table}))
	case "items":
		return fixed(object{"extract": d.path(schema.Array), "into": name, "parent": "owner", "position": "rank"})
	case "entity":
		return fixed(object{"extract": table, "key": names(d.columns(2)), "into": name, "reference": name})
	case "form":
		return fixed(choose(d.Dice, object{"unwrap": other}, object{"alter": other, "type": "array"},
			object{"alter": d.path(schema.Array), "type": "list"}))
	case "unite":
		return fixed(object{"union": []string{"c", "d"}, "into": "c", "by": name})
	case "ref":
		step := choose(d.Dice, object{"add": table + "." + name}, object{"alter": d.path(schema.String)})
		maps.Copy(step, object{"type": "ref", "to": other, "on_delete": choose(d.Dice, "cascade", "cascade", "keep")})
		return fixed(step)
	}
	return fixed(object{"add": table + "." + name, "type": "position"})
}

// computing returns a draft that draws a new expression for one key of a step each time.
func (d drafter) computing(shape object, key string, result schema.Kind) draft {
	inputs := append(d.columns(3), column{"id", schema.String})
	for _, ref := range d.table.Refs {
		if path := fieldOf(d.table, ref.Slot); path != "" {
			inputs = append(inputs, d.through(path, d.version.TableBySlot(ref.Table), "")...)
		}
	}
	if d.table.List != nil {
		inputs = append(inputs, d.through("parent", d.version.ParentOf(d.table), "")...)
	}
	for _, list := range d.version.ListsOf(d.table) {
		inputs = append(inputs, d.through(list.List.Path, list, schema.Array)...)
	}
	return func() object {
		step := maps.Clone(shape)
		step[key] = d.expression(inputs, result)
		return step
	}
}

// through returns a field of another table under a prefix, as being of some kind or else of its own.
func (d drafter) through(prefix string, other *schema.Table, kind schema.Kind) []column {
	picked := drafter{d.generator, d.version, other}.columns(1)
	for i := range picked {
		if picked[i].name = prefix + "." + picked[i].name; kind != "" {
			picked[i].kind = kind
		}
	}
	return picked
}

func fieldOf(t *schema.Table, slot schema.Slot) string {
	for _, f := range t.Fields {
		if f.Slot == slot {
			return f.Path
		}
	}
	return ""
}
