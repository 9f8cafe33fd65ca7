package lenstest

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

type object = map[string]any

// A draft is one step of a random migration. Each call draws its lens functions afresh and keeps
// its shape, so calling the drafts of a version again gives an amendment.
type draft func() object

func fixed(step object) draft { return func() object { return step } }

// A drafter makes up a step for one table of a shape. The step may not compile; then it is dropped.
type drafter struct {
	*generator
	version *schema.Version
	table   *schema.Table
}

// A column is a field, as an expression sees it.
type column struct {
	name string
	kind schema.Kind
}

// StepKinds are the steps that random migrations are made of, lenses more often than the others.
var StepKinds = []string{
	"add", "split", "convert", "merge", "enum", "wrap", "unwrap", "convert", "split", "unwrap", "convert",
	"create", "drop", "remove", "restore", "restore", "rename", "extract", "embed", "alter", "alter",
}

func (d drafter) draft(kind string) draft {
	table, name := d.table.Name, d.name()
	if kind == "identify" {
		return fixed(d.identify())
	} else if step := d.inItems(kind, name); step != nil || d.itemized {
		return fixed(step)
	} else if slices.Contains(WideStepKinds, kind) {
		return d.wide(kind, name)
	}
	switch kind {
	case "create":
		return fixed(object{kind: name, "fields": d.fields(3, 1)})
	case "drop":
		return fixed(object{kind: table})
	case "add":
		step := d.definition(1)
		step[kind] = table + "." + name
		return fixed(step)
	case "remove":
		return fixed(object{kind: d.path()})
	case "restore":
		return fixed(d.restore())
	case "rename":
		return fixed(choose(d.Dice,
			object{kind: d.path(), "to": name}, object{kind: d.path(), "to": "box." + name},
			object{kind: table, "to": name}))
	case "extract", "embed":
		return fixed(d.move(name))
	case "alter":
		return d.alter()
	case "wrap":
		return fixed(object{kind: d.path(), "into": name})
	case "unwrap":
		return fixed(object{kind: d.path(schema.Array), "into": name})
	case "split":
		parts := []string{name, d.name(), d.name()}[:2+d.Dice(2)]
		return d.textStep(object{kind: d.path(schema.String), "into": parts}, parts)
	case "merge":
		parts := names(d.columns(2+d.Dice(2), schema.String))
		return d.textStep(object{kind: table, "from": parts, "into": name}, parts)
	case "enum":
		return d.enum()
	}
	return d.convert()
}

// columns picks up to n fields, of these kinds or of any.
func (d drafter) columns(n int, kinds ...schema.Kind) (picked []column) {
	var all []column
	for _, f := range d.table.Fields {
		if kind := d.def(f.Slot).Type.Kind; len(kinds) == 0 || slices.Contains(kinds, kind) {
			all = append(all, column{f.Path, kind})
		}
	}
	for len(picked) < n && len(all) > 0 {
		i := d.Dice(len(all))
		picked = append(picked, all[i])
		all = slices.Delete(all, i, i+1)
	}
	return picked
}

func (d drafter) def(slot schema.Slot) *schema.SlotDef {
	if slot.Version() == d.version.Number {
		return &d.version.Slots[slot.Ordinal()]
	}
	return d.catalog.Slot(slot)
}

func (d drafter) path(kinds ...schema.Kind) string {
	return d.table.Name + "." + strings.Join(names(d.columns(1, kinds...)), "")
}

func names(columns []column) (all []string) {
	for _, c := range columns {
		all = append(all, c.name)
	}
	return all
}

func sortedKeys[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }

// move extracts a list, or embeds a collection that was extracted.
func (d drafter) move(name string) object {
	table := choose(d.Dice, d.version.Tables...)
	if table.Link == nil || table.List != nil {
		return object{"extract": table.Name, "into": name, "parent": "owner"}
	}
	return object{"embed": table.Name, "into": d.version.TableBySlot(table.Link.Table).Name + "." + name, "parent": "owner"}
}

// restore names something that some version shows and this one does not.
func (d drafter) restore() object {
	options := []object{{"restore": d.table.Name}}
	for _, v := range d.catalog.Versions() {
		for _, table := range v.Tables {
			here := d.version.TableBySlot(table.Slot)
			if here == nil {
				options = append(options, object{"restore": table.Name, "from": v.Number})
				continue
			}
			for _, f := range table.Fields {
				if !slices.ContainsFunc(here.Fields, func(shown schema.Field) bool { return shown.Slot == f.Slot }) {
					options = append(options, object{"restore": table.Name + "." + f.Path, "from": v.Number})
				}
			}
		}
	}
	return choose(d.Dice, options...)
}

// inItems now and then aims a step at the items of an array or a map of objects, if there is one.
func (d drafter) inItems(kind, name string) object {
	for _, f := range d.table.Fields {
		if of := d.def(f.Slot).Type.Of; of != nil && of.Kind == schema.Object && (d.itemized || d.oneIn(2)) {
			path := d.table.Name + "." + f.Path + "."
			if d.table.Source != nil && d.table.Source.Kind == schema.Items && d.itemized {
				path = d.table.Collection() + "."
			}
			old := choose(d.Dice, sortedKeys(of.Fields)...)
			from, to := []column{{old, of.Fields[old].Kind}}, []column{{name, choose(d.Dice, schema.Int, schema.String)}}
			return map[string]object{
				"convert": {kind: strings.TrimSuffix(path, "."), "from": names(from), "to": object{name: string(to[0].kind)},
					"up": d.expressions(from, to), "down": d.expressions(to, from)},
				"add":    {kind: path + name, "type": "string"},
				"remove": {kind: path + choose(d.Dice, sortedKeys(of.Fields)...)},
				"rename": {kind: path + choose(d.Dice, sortedKeys(of.Fields)...), "to": name},
			}[kind]
		}
	}
	return nil
}

func (d drafter) alter() draft {
	picked := d.columns(1)
	if len(picked) == 0 {
		return fixed(object{})
	}
	typ := d.def(d.table.Field(picked[0].name).Slot).Type
	shape := choose(d.Dice, object{"required": true}, object{"default": d.Value(typ)}, object{"required": false, "default": nil})
	if rule := ruleFor(typ.Kind); rule != "" && !d.oneIn(3) {
		shape = object{"merge": choose(d.Dice, rule, rule, rule, "last")}
	}
	shape["alter"] = d.table.Name + "." + picked[0].name
	return func() object {
		step := maps.Clone(shape)
		if step["required"] == false {
			step["older"] = d.Value(typ)
		}
		return step
	}
}

func (d drafter) textStep(shape object, parts []string) draft {
	return func() object {
		step := maps.Clone(shape)
		if len(parts) > 0 {
			step["rest"] = choose(d.Dice, parts...)
		}
		if !d.oneIn(3) {
			step["separator"] = choose(d.Dice, ", ", " ", "-", "aa", "😀")
			return step
		}
		var groups []string
		for _, part := range parts {
			groups = append(groups,
				fmt.Sprintf("(?P<%s>%s)", part, choose(d.Dice, `.*`, `.*?`, `\d*`, `\S+`, `[^,]*`, `\pL+`, `.`)))
		}
		step["pattern"] = strings.Join(groups, choose(d.Dice, `-`, `\s+`, `, ?`, ``))
		return step
	}
}

func (d drafter) enum() draft {
	spellings := []string{"open", "done", "a", " B", "İ", "k", "__proto__"}
	from := d.columns(1, schema.String, schema.Enum)
	if len(from) > 0 && from[0].kind == schema.Enum {
		spellings = d.def(d.table.Field(from[0].name).Slot).Type.Values
	}
	path := d.table.Name + "." + strings.Join(names(from), "")
	return func() object {
		values, first := object{}, d.Dice(len(spellings))
		for i, v := range []string{"open", "a", "constructor"} {
			values[v] = []string{spellings[(first+i)%len(spellings)]}
		}
		step := object{"enum": path, "values": values}
		if !d.oneIn(3) {
			step["fallback"] = choose(d.Dice, sortedKeys(values)...)
		}
		return step
	}
}

func (d drafter) convert() draft {
	from, to := d.columns(1+d.Dice(3)), d.fields(1+d.Dice(2), -1)
	var made []column
	for _, name := range sortedKeys(to) {
		made = append(made, column{name, schema.Kind(to[name].(object)["type"].(string))})
	}
	return func() object {
		return object{"convert": d.table.Name, "from": names(from), "to": to,
			"up": d.expressions(from, made), "down": d.expressions(made, from)}
	}
}

func (d Dice) expressions(inputs, outputs []column) object {
	all := object{}
	for i := 0; i < len(outputs) && len(inputs) > 0; i++ {
		all[outputs[i].name] = d.expression(inputs, outputs[i].kind)
	}
	return all
}

// expression returns one that may well fail, or give the wrong type, for some inputs.
func (d Dice) expression(inputs []column, result schema.Kind) string {
	a, b := choose(d, inputs...), choose(d, inputs...)
	either := fmt.Sprintf("%s == null ? dyn(%s) : dyn(%[1]s)", a.name, b.name)
	switch result {
	case schema.String:
		return choose(d, d.asText(a)+` + "," + `+d.asText(b), d.asText(a)+`.split(",")[0]`, either)
	case schema.Number:
		return choose(d, asNumber(a)+" * 6.894757 + "+asNumber(b), asNumber(a)+" / "+asNumber(b), "-"+asNumber(a), either)
	case schema.Int:
		return choose(d, "size("+d.asText(a)+")", "int("+asNumber(a)+")", either)
	case schema.Bool:
		return d.asText(a) + " < " + d.asText(b)
	case schema.Timestamp:
		return "timestamp(" + d.asText(a) + ")"
	case schema.JSON, schema.Array:
		return choose(d, fmt.Sprintf("dyn([dyn(%s), dyn(%s)])", a.name, b.name), "dyn("+d.asText(a)+`.split(" "))`, either)
	}
	return either
}

func (d Dice) asText(c column) string {
	text := "string(dyn(" + c.name + "))"
	if c.kind == schema.Array {
		text = "string(size(" + c.name + "))"
	}
	return choose(d, fmt.Sprintf(`(%s == null ? "?" : %s)`, c.name, text), text)
}

func asNumber(c column) string { return "double(dyn(" + c.name + "))" }

// fields defines n fields. They may be lists while depth is above 0, and objects while it is 0.
func (g *generator) fields(n, depth int) object {
	all := object{}
	for range n {
		all[g.name()] = g.definition(depth)
	}
	return all
}

func (g *generator) definition(depth int) object {
	kind := choose(g.Dice, "string", "string", "string", "string", "number", "number", "int", "bool",
		"timestamp", "enum", "json", "array", "array", "object", "list", choose(g.Dice, "date", "decimal", "bytes", "map"))
	def := object{"type": kind}
	switch {
	case kind == "list" && depth > 0:
		def["of"] = choose[any](g.Dice, g.fields(2, depth-1), "string")
		return def
	case kind == "object" && depth >= 0:
		def["fields"] = g.fields(2, -1)
		return def
	case kind == "list" || kind == "object":
		def["type"] = "string"
	case kind == "enum":
		def["values"] = []string{"open", "done", "a"}
	case kind == "array" || kind == "map":
		def["of"] = choose[any](g.Dice, "string", "number", "json", object{"n": "int", "s": "string"})
	}
	if rule := ruleFor(schema.Kind(kind)); rule != "" && g.oneIn(3) {
		def["merge"] = rule
	}
	defaults := object{"string": "a, 12", "number": 2.5, "int": 3, "bool": false, "enum": "done"}
	if v, ok := defaults[kind]; ok && g.oneIn(4) {
		def["default"] = v
	} else if g.oneIn(6) {
		def["required"] = true
	}
	return def
}

// ruleFor returns the rule for merging that suits a kind of field, or "".
func ruleFor(kind schema.Kind) string {
	return map[schema.Kind]string{schema.String: "text", schema.Int: "sum", schema.Number: "sum", schema.Array: "set"}[kind]
}
