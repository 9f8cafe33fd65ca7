package migration

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A spec is a field as a file declares it. An object or a list has members; anything else will be
// one slot.
type spec struct {
	name    *node
	def     schema.SlotDef
	merge   *node // the rule that it names, or nil
	members []spec
	list    bool
	scalar  bool  // a list whose one member is the item itself
	ref     *node // the mapping that declares a reference
	ordinal bool  // it shows the record's position
}

var (
	specKeys  = []string{"type", "required", "default", "merge", "values", "of", "fields", "to", "on_delete", "description"}
	typeNames = []string{
		"string", "int", "number", "bool", "timestamp", "date", "decimal", "bytes", "file", "enum", "json",
		"object", "array", "map", "list", "ref", "position",
	}
	// typeSynonyms are JSON Schema's words.
	typeSynonyms = map[string]string{"integer": "int", "boolean": "bool"}
)

// parseMembers reads a mapping from names to fields.
func parseMembers(n *node) (members []spec) {
	for name, item := range n.pairs {
		members = append(members, parseSpec(name, item))
	}
	if len(members) == 0 {
		n.fail("list them, as in {city: string}", "there are no fields")
	}
	return members
}

// parseSpec reads a type's name, a mapping with a type, or a mapping of an object's fields.
func parseSpec(name, n *node) spec {
	name.must(schema.CheckPath("field."+name.text), "choose another name")
	switch {
	case n.kind == sequence:
		n.fail("write {type: enum, values: [a, b]} or {type: array, of: string}", "a type is not a list")
	case n.kind == scalar:
		return parseTyped(name, &node{kind: mapping, line: n.line, keys: []*node{n.at("type")}, items: []*node{n}})
	case n.get("type") == nil:
		return spec{name: name, members: parseMembers(n)}
	}
	n.allow(specKeys...)
	return parseTyped(name, n)
}

// parseTyped reads the keys in specKeys from a mapping, which may be an add step.
func parseTyped(name, n *node) spec {
	typ := n.need("type: string", "type")
	s := spec{name: name}
	if typ.kind != scalar {
		s = parseSpec(name, typ)
		s.constrain(n)
		return s
	}
	var used []string
	switch kind := typeName(typ); kind {
	case "enum":
		used = []string{"values", "of"}
		values := n.need("values: [open, done]", used...).expect(sequence)
		s.def.Type = enumType(values, values.items)
	case "object":
		used = []string{"fields", "of"}
		s.members = parseMembers(n.need("fields: {city: string}", used...))
	case "array", "map":
		used = []string{"of", "fields"}
		item := parseItem(n)
		item.def.Required = false // as every item is
		of := item.valueType()
		s.def.Type = schema.Type{Kind: schema.Kind(kind), Of: &of}
	case "list":
		used = []string{"of", "fields"}
		s.setItem(parseItem(n))
	case "ref":
		used = []string{"to", "on_delete"}
		s.def.Type, s.ref = stringType, n
	case "position":
		s.def.Type, s.ordinal = stringType, true
	default:
		s.def.Type.Kind = schema.Kind(kind)
	}
	for _, key := range []string{"values", "of", "fields", "to", "on_delete"} {
		if stray := n.get(key); stray != nil && !slices.Contains(used, key) {
			stray.fail("remove it, or change the type", "the type %s takes no %q", typ.text, key)
		}
	}
	s.constrain(n)
	return s
}

func typeName(n *node) string {
	if name, ok := typeSynonyms[n.text]; ok {
		return name
	}
	if !slices.Contains(typeNames, n.text) {
		n.fail(suggest(n.text, typeNames), "unknown type %q", n.text)
	}
	return n.text
}

// enumType returns the enum of these values, which n lists.
func enumType(n *node, values []*node) schema.Type {
	if len(values) == 0 || len(values) > schema.MaxEnumValues {
		n.fail("list its values, as in [open, done]", "an enum has from 1 to %d values", schema.MaxEnumValues)
	}
	t := schema.Type{Kind: schema.Enum}
	for _, v := range values {
		if slices.Contains(t.Values, v.string()) {
			v.fail("keep one of them", "%q appears twice", v.text)
		}
		t.Values = append(t.Values, v.text)
	}
	return t
}

// parseItem reads what an array or a list holds.
func parseItem(n *node) spec {
	item := n.need("of: string", "of", "fields")
	name := item.at(schema.ScalarField)
	if n.get("fields") != nil || item.kind == mapping && namesFields(item) {
		return spec{name: name, members: parseMembers(item)}
	}
	return parseSpec(name, item)
}

// namesFields tells {type: string, url: string}, an item that has a field called type, from
// {type: string, required: true}, an item that is a string.
func namesFields(n *node) bool {
	for key, item := range n.pairs {
		isType := slices.Contains(typeNames, item.text) || typeSynonyms[item.text] != ""
		switch key.text {
		case "type":
			isType = item.kind == mapping
		case "default", "of", "fields", "items":
			isType = false
		case "to":
			isType = (isType || item.kind == mapping) && !isRef(n)
		default:
			isType = isType || item.kind == mapping
		}
		if isType {
			return true
		}
	}
	return false
}

func isRef(n *node) bool { return n.get("type") != nil && n.get("type").text == "ref" }

func (s *spec) setItem(item spec) {
	if item.list {
		item.name.fail("give the inner list a name, as in of: {cells: {type: list, of: int}}",
			"a list's items cannot themselves be lists")
	}
	s.list, s.members = true, item.members
	if item.members == nil {
		item.def.Required = true
		s.scalar, s.members = true, []spec{item}
	}
}

// valueType returns the type of s as part of an array, where nothing has a slot of its own.
func (s spec) valueType() schema.Type {
	if s.list || s.def.Required || s.def.Default != nil || s.merge != nil {
		s.name.fail("make the outer field a list, or leave this out",
			"an array is one value, so nothing inside it can be a list, be required, or have a default or a merge rule")
	}
	if s.ordinal || s.ref != nil && cascades(s.ref) {
		s.name.fail("make the outer field a list", "an array is one value, so nothing inside it has a position or cascades")
	}
	if s.members == nil {
		return s.def.Type
	}
	t := schema.Type{Kind: schema.Object, Fields: map[string]schema.Type{}}
	for _, member := range s.members {
		member.name.must(schema.CheckName(member.name.text), "choose another name")
		t.Fields[member.name.text] = member.valueType()
	}
	return t
}

// constrain reads required and default from a mapping. Objects and lists are always there, so
// required asks nothing more of them.
func (s *spec) constrain(n *node) {
	if required := n.get("required"); required != nil {
		s.def.Required = required.bool()
	}
	if fallback := n.get("default"); fallback != nil {
		s.setDefault(fallback)
	}
	if rule := n.get("merge"); rule != nil && n.get("type") != nil { // in a step, merge may be the verb
		s.merge = rule
	}
}

func (s *spec) setDefault(n *node) {
	switch {
	case s.list:
		if n.kind != sequence || len(n.items) > 0 {
			n.fail("remove the default, or make the field an array", "a list always starts empty")
		}
	case s.members != nil:
		var names []string
		for _, member := range s.members {
			names = append(names, member.name.text)
		}
		n.allow(names...)
		for key, item := range n.pairs {
			if i := slices.Index(names, key.text); i >= 0 && !item.isNull() {
				s.members[i].setDefault(item)
			}
		}
	default:
		s.def.Default = parseValue(n, s.def.Type)
	}
}

func parseValue(n *node, t schema.Type) any {
	var v any
	fix := "give a value of that type, such as " + asJSON(t.Zero())
	if t.Kind == schema.Enum {
		v, fix = n.string(), suggest(n.text, t.Values)
	} else if t.Kind == schema.Decimal {
		v = n.string() // as written, since YAML would make a float of it
	} else {
		v = n.json()
	}
	if !holds(t, v) {
		n.fail(fix, "the value is not of type %s", t)
	}
	raw, _ := value.Encode(v)
	return raw.Decode()
}

func holds(t schema.Type, v any) bool {
	raw, err := value.Encode(v)
	return err == nil && t.Holds(raw)
}

// declare adds the field that s declares at p, with any members.
func (c *compiler) declare(p place, s spec) {
	if s.ordinal {
		c.showPosition(s, p)
		return
	}
	if s.members == nil {
		c.newField(s.name, p, s.def)
		if s.ref != nil {
			c.refer(s.ref, p)
		}
		c.setRule(s.merge, p)
		return
	}
	c.setRule(s.merge, p) // which refuses one
	c.claim(s.name, p)
	if s.list {
		t := c.newTable(s.name, p.String())
		t.name, t.parent, t.list, t.scalar = p.path, p.table, true, s.scalar
		c.insert(s.name, t)
		p = place{table: t}
		t.link = c.hiddenSlot(s.name, p, "parent", schema.SlotDef{Type: stringType, Required: true})
		t.order = c.newOrder(s.name, t)
	}
	for _, member := range s.members {
		c.declare(p.child(member.name.text), member)
	}
}

var stringType = schema.Type{Kind: schema.String}

func (c *compiler) newTable(n *node, name string) *table {
	slot := c.newSlot(n, schema.SlotDef{Name: name, Type: schema.Type{Kind: schema.TableKind}})
	return emptyTable(slot, name)
}

func (c *compiler) newOrder(n *node, t *table) schema.Slot {
	return c.hiddenSlot(n, place{table: t}, "position", schema.SlotDef{Type: stringType})
}
