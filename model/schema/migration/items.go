package migration

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/expr/cel"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/itemwise"
)

// An array or a map is one slot, so a step on the fields of its items is a lens of the whole, which package
// itemwise runs. Where one side may hold what the other cannot, the lens remembers that side's array.

// An inside is the objects that a path leads to within one array or map.
type inside struct {
	field  place
	route  []string               // the fields that lead there from the outermost items
	fields map[string]schema.Type // of those objects
}

// insideOf returns the objects that the full path in n names, if they are in an array or a map.
func (c *compiler) insideOf(n *node) (in inside, ok bool) {
	if n.kind != scalar {
		return in, false
	}
	p := c.place(n)
	if p.path == "" && p.table.is(schema.Items) {
		p.path = schema.ItemsField
	}
	names := strings.SplitN(p.path, ".", 2*schema.MaxNesting)
	for i := range names {
		in = inside{field: place{p.table, strings.Join(names[:i+1], ".")}, route: names[i+1:]}
		if slot := p.table.fields[in.field.path]; slot != 0 {
			t := itemType(c.def(slot).Type)
			for _, name := range in.route {
				t = itemType(t.Fields[name])
			}
			in.fields = t.Fields
			return in, t.Kind == schema.Object
		}
	}
	return in, false
}

// itemField is insideOf for a path that ends with the name of one of the objects' fields.
func (c *compiler) itemField(n *node) (in inside, name *node, ok bool) {
	if dot := strings.LastIndex(n.string(), "."); dot > 0 {
		in, ok = c.insideOf(n.at(n.text[:dot]))
		name = n.at(n.text[dot+1:])
	}
	return in, name, ok
}

// itemType returns what is inside all the arrays and maps of t.
func itemType(t schema.Type) schema.Type {
	for t.Of != nil {
		t = *t.Of
	}
	return t
}

func (in inside) String() string { return in.field.child(strings.Join(in.route, ".")).String() }

// has returns the name in n, and fails unless the objects have such a field.
func (in inside) has(n *node) string {
	if _, ok := in.fields[n.string()]; !ok {
		n.fail(suggest(n.text, slices.Collect(maps.Keys(in.fields))), "the items of %s have no field %q", in, n.text)
	}
	return n.text
}

// An itemChange is what a step does to each of the objects.
type itemChange struct {
	// older and newer are the fields that only that side has.
	older, newer map[string]schema.Type
	// up and down have an expression for each of those, over the other side's. All are in order of name.
	// With none, an item keeps what it had before, or else gets what start says.
	up, down []*expr.Node
	start    *expr.Node // over all the fields; may be nil
	renames  bool       // so each side holds all that the other does
}

func (c *compiler) addToItems(step *node, in inside, name *node) {
	s := parseTyped(name, step)
	var change itemChange
	if s.def.Default != nil {
		change.start, s.def.Default = literal(s.def.Default), nil
	}
	change.newer = map[string]schema.Type{name.text: s.valueType()}
	if from := step.get("from"); from != nil {
		change.start = c.expressions(from, itemOperands(in.fields), itemOperands(change.newer))[0]
		change.start = nullWithoutInputs(change.start)
	}
	c.changeItems(step, in, change)
}

func (c *compiler) removeFromItems(step *node, in inside, name *node) {
	older := map[string]schema.Type{in.has(name): in.fields[name.text]}
	c.changeItems(step, in, itemChange{older: older})
}

func (c *compiler) renameInItems(step *node, in inside, name, to *node) {
	t, target := in.fields[in.has(name)], strings.TrimPrefix(to.string(), in.String()+".")
	c.changeItems(step, in, itemChange{
		older: map[string]schema.Type{name.text: t}, down: []*expr.Node{expr.Input(0)},
		newer: map[string]schema.Type{target: t}, up: []*expr.Node{expr.Input(0)}, renames: true,
	})
}

func (c *compiler) convertItems(step *node, in inside) {
	change := itemChange{older: map[string]schema.Type{}, newer: map[string]schema.Type{}}
	for _, name := range step.get("from").list() {
		change.older[in.has(name)] = in.fields[name.text]
	}
	for _, target := range parseMembers(step.need("to: {depth_m: number}", "to")) {
		change.newer[target.name.text] = target.valueType()
	}
	if len(change.older) == 0 || max(len(change.older), len(change.newer)) > MaxConvertFields {
		step.fail("list them in from and to", "a convert has from 1 to %d fields on each side", MaxConvertFields)
	}
	direction := func(n *node, from, to map[string]schema.Type) (nodes []*expr.Node) {
		for _, compiled := range c.expressions(n, itemOperands(from), itemOperands(to)) {
			nodes = append(nodes, nullUnlessGiven(len(from), compiled))
		}
		return nodes
	}
	change.up = direction(step.need("up: {depth_m: depth_cm / 100.0}", "up"), change.older, change.newer)
	change.down = direction(step.need("down: {depth_cm: depth_m * 100.0}", "down"), change.newer, change.older)
	c.changeItems(step, in, change)
}

func itemOperands(fields map[string]schema.Type) (operands []operand) {
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		operands = append(operands, operand{Input: cel.Input{Name: name, Type: expressionType(fields[name])}})
	}
	return operands
}

// literal returns an expression for a value.
func literal(v any) *expr.Node { return expr.Call("parseJson", expr.Constant(asJSON(v))) }

// changeItems replaces the array or map with one whose objects have been changed.
func (c *compiler) changeItems(step *node, in inside, change itemChange) {
	fields := maps.Clone(in.fields)
	maps.DeleteFunc(fields, func(name string, _ schema.Type) bool { return change.older[name].Kind != "" })
	for _, name := range slices.Sorted(maps.Keys(change.newer)) {
		step.must(schema.CheckName(name), "choose another name, without dots")
		if in.field.table.is(schema.Items) && len(in.route) == 0 && change.older[name].Kind == "" {
			c.claimInItems(step.at(name), in.field.table)
		}
		if _, taken := fields[name]; taken {
			step.fail("choose another name", "the items of %s already have a field %q", in, name)
		}
		fields[name] = change.newer[name]
	}
	if len(fields) == 0 {
		step.fail("remove the whole field instead", "the items of %s would have no fields", in)
	}
	items := &schema.ItemsLens{
		Route: in.route, Start: change.start,
		Older: slices.Sorted(maps.Keys(change.older)), Newer: slices.Sorted(maps.Keys(change.newer)),
	}
	if key := step.get("key"); key != nil {
		if items.Key = in.has(key); fields[items.Key].Kind == "" {
			key.fail("choose a field that both versions have", "%q is the field that the step removes", key.text)
		}
	}

	from := c.consume(step, in.field)
	old := c.def(from)
	if old.Type.Keyed && len(in.route) == 0 && change.older["id"].Kind != "" {
		step.fail("leave it as it is", "the items of %s are known by their id", in)
	}
	l := schema.Lens{Kind: schema.Itemwise, Consumes: []schema.Slot{from}, Items: items, Up: change.up, Down: change.down}
	c.replaceWhole(step, in.field, l, withFields(old.Type, in.route, fields), !change.renames)
}

// replaceWhole finishes a lens that takes one field to another at the same place. If it remembers, each side
// whose items have fields of their own gets a memory on the other.
func (c *compiler) replaceWhole(step *node, p place, l schema.Lens, t schema.Type, remembers bool) {
	old := c.def(l.Consumes[0])
	def := schema.SlotDef{Type: t, Required: old.Required}
	if len(l.Items.Route) == 0 {
		l.Items.Route = nil // as it is once it has been through JSON
	}
	up, _, err := itemwise.Compile(&l, old.Type, t)
	step.must(err, "use shorter expressions")
	if converted := make([]any, 1); old.Default != nil {
		if up.Run([]any{old.Default}, converted); holds(t, converted[0]) {
			def.Default = converted[0]
		}
	}
	l.Introduces = []schema.Slot{c.newField(step, p, def)}
	c.carryRule(l) // before it has any memory
	if remembers && len(l.Items.Newer) > 0 {
		l.Consumes = append(l.Consumes, c.memorySlot(step, l.Introduces[0]))
	}
	if remembers && len(l.Items.Older) > 0 {
		l.Introduces = append(l.Introduces, c.memorySlot(step, l.Consumes[0]))
	}
	c.addLens(l)
}

// withFields returns t with other fields in the objects at the end of a route.
func withFields(t schema.Type, route []string, fields map[string]schema.Type) schema.Type {
	switch {
	case t.Of != nil:
		t.Of = new(withFields(*t.Of, route, fields))
	case len(route) == 0:
		t.Fields = fields
	default:
		t.Fields = maps.Clone(t.Fields)
		t.Fields[route[0]] = withFields(t.Fields[route[0]], route[1:], fields)
	}
	return t
}
