package migration

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// The steps in this file change what counts as a record. Values stay where the first version stored
// them, since old apps write there, and the new version gets a view that it can also write through.

// sourceAlias ends the name of a composite's only source.
const sourceAlias = "source"

func (t *table) is(kind schema.SourceKind) bool { return t.source != nil && t.source.Kind == kind }

// named returns the collection with this name or, if that is a union, its sources.
func (s *shape) named(name string) []*table {
	return slices.DeleteFunc(slices.Clone(s.tables), func(t *table) bool { return t.list || t.name != name })
}

// foci returns the sources on each of which a step must run, if it is about a union, and else just nil.
func (c *compiler) foci(verb string, subject *node) []*table {
	if subject.kind == sequence && len(subject.items) > 0 {
		subject = subject.items[0]
	}
	name, _, nested := strings.Cut(subject.text, ".")
	if sources := c.named(name); len(sources) > 1 && (nested || verb != "rename" && verb != "union") {
		return sources
	}
	return []*table{nil}
}

// stored returns the collection that n names, which must not be a composite.
func (c *compiler) stored(n *node, fix string) *table {
	t := c.wholeCollection(n, fix)
	if t.source != nil {
		n.fail("do this before the step that makes it", "%s is made from other records, so this step cannot take it", t.name)
	}
	return t
}

// keyItems gives an id to each item of the array at p, unless they have one, and has concurrent
// writes merge item by item. An item that an older app writes keeps its id as long as it can be
// found again. Plain values become objects with one field.
func (c *compiler) keyItems(step *node, p place) {
	old := c.def(p.table.fields[p.path]).Type
	if old.Keyed {
		return
	}
	from, item := c.consume(step, p, schema.Array), *old.Of
	if item.Kind != schema.Object {
		item = schema.Type{Kind: schema.Object, Fields: map[string]schema.Type{schema.ScalarField: item}}
	}
	after := withFields(schema.Type{Kind: schema.Array, Of: &item, Keyed: true}, nil, maps.Clone(item.Fields))
	after.Of.Fields["id"] = stringType

	items := &schema.ItemsLens{}
	if key := step.get("key"); key != nil {
		items.Key = inside{field: p, fields: item.Fields}.has(key)
	}
	if id := item.Fields["id"].Kind; id == "" {
		items.Newer = []string{"id"}
	} else if id != schema.String {
		step.fail("rename or convert it in an earlier step", "the items of %s have an id that is not a string", p)
	}
	c.replaceWhole(step, p, schema.Lens{Kind: schema.Itemwise, Consumes: []schema.Slot{from}, Items: items}, after, true)
	c.rules[p.table.fields[p.path]] = schema.MergeSet
}

// extractItems makes a collection of the items of the array at p.
func (c *compiler) extractItems(step, name *node, p place) {
	if p.table.list || p.table.source != nil {
		name.fail("extract that first", "%s is in %s, which is not an ordinary collection", p, p.table.fullName())
	}
	c.keyItems(step, p)
	t := c.newPart(name, p.table)
	c.transfer(name, p, place{t, schema.ItemsField})
	t.source, t.alias = &schema.Source{Kind: schema.Items}, sourceAlias
	t.source.Parent = c.claimInItems(step.need("parent: inspection_id", "parent"), t)
	if position := step.get("position"); position != nil {
		t.source.Position = c.claimInItems(position, t)
	}
}

// claimInItems returns the name in n, and fails unless the records of a composite of items can have it.
func (c *compiler) claimInItems(n *node, t *table) string {
	n.must(schema.CheckName(n.string()), "choose another name, without dots")
	fields := c.def(t.fields[schema.ItemsField]).Type.Of.Fields
	if fields[n.text].Kind != "" || n.text == t.source.Parent || n.text == t.source.Position {
		n.fail("choose another name, or rename or remove that one in an earlier step", "%s.%s already exists", t.name, n.text)
	}
	return n.text
}

// renameExtra renames the parent or the position of a composite of items, and reports whether p was one.
func (c *compiler) renameExtra(p place, to *node) bool {
	if !p.table.is(schema.Items) {
		return false
	}
	for _, name := range []*string{&p.table.source.Parent, &p.table.source.Position} {
		if p.path == join(schema.ItemsField, *name) && *name != "" {
			*name = c.claimInItems(to, p.table)
			return true
		}
	}
	return false
}

// unwrapList shows only the first item of a list, or one field of that.
func (c *compiler) unwrapList(step *node, t *table) {
	step.refuse("required", "a list may be empty")
	step.refuse("default", "a list may be empty")
	if field := step.get("field"); field != nil {
		slot := t.fields[c.existing(field, place{t, field.string()}).path]
		if _, lists := c.contents(place{table: t}); slot == 0 || len(lists) > 0 {
			field.fail("leave it out, and the whole item shows", "the items of %s hold more than plain fields", t.fullName())
		}
		t.fields, t.scalar = map[string]schema.Slot{schema.ScalarField: slot}, true
	}
	if into := step.get("into"); into != nil {
		parent := t.parent
		to := c.target(into, place{table: parent})
		t.parent = nil // so that its own path is free
		c.claim(into, to)
		t.parent, t.name = parent, to.path
	}
	t.form = schema.AsFirst
}

// unite makes one composite of collections that are stored apart.
func (c *compiler) unite(step *node, names []*node, tables []*table) {
	first := c.describe(tables[0])
	for i, t := range tables {
		if t.part != nil || slices.ContainsFunc(tables[:i], func(other *table) bool { return other.slot == t.slot }) {
			names[i].fail("join the two sides of a partition in a step of their own", "%s has no records of its own", t.name)
		}
		other := c.describe(t)
		for _, path := range slices.Sorted(maps.Keys(merged(first, other))) {
			if first[path] != other[path] {
				names[i].fail("add, remove, rename or convert fields in earlier steps, until both have the same",
					"%s and %s differ at %s", tables[0].name, t.name, path)
			}
		}
	}
	tag := schema.Type{Kind: schema.Enum}
	for _, t := range tables {
		tag.Values, t.alias, t.name = append(tag.Values, t.name), t.name, ""
	}
	name, by := c.claimCollection(step.need("into: geometries", "into")), step.need("by: kind", "by")
	for _, t := range tables {
		t.name = name
		slot := c.newField(by, place{t, by.string()}, schema.SlotDef{Type: tag, Default: t.alias})
		t.source = &schema.Source{Kind: schema.Union, Fixed: []schema.Slot{slot}}
	}
}

func merged(a, b map[string]string) map[string]string {
	all := maps.Clone(a)
	maps.Copy(all, b)
	return all
}

// describe says what is at each path within the records of t, in so far as an app's types would.
func (c *compiler) describe(t *table) map[string]string {
	described := map[string]string{}
	for path, slot := range t.fields {
		def := c.def(slot)
		described[path] = asJSON([]any{def.Type, def.Nullable()})
	}
	_, lists := c.contents(place{table: t})
	for _, list := range lists {
		described[list.name] = asJSON([]any{c.describe(list), list.form, c.isScalar(list)})
	}
	return described
}

// extractEntity replaces some fields of t with a reference to a record that has them. That record's
// id is their values as JSON, so all who name the same values mean the same record, even offline.
// A key of one string is its own id. It then needs no lens, so the entity can read those that refer to it.
func (c *compiler) extractEntity(step *node, t *table) {
	into, reference := step.need("into: visits", "into"), step.need("reference: visit_id", "reference")
	step.refuse("fields", "only the key's fields move; add others in later steps, perhaps with `from`")
	entity := c.newTable(into, c.claimCollection(into))
	entity.source, entity.alias = &schema.Source{Kind: schema.Entity}, sourceAlias
	c.insert(into, entity)
	l, values := schema.Lens{Kind: schema.Convert}, expr.Call("list")
	keys, plain := step.get("key").list(), false
	if len(keys) == 0 || len(keys) > MaxConvertFields {
		step.fail("name them, as in [patient, day]", "a key has from 1 to %d fields", MaxConvertFields)
	}
	for i, name := range keys {
		p := c.existing(name, place{t, name.string()})
		slot, part := t.fields[p.path], expr.Input(0)
		if plain = len(keys) == 1 && slot != 0 && c.def(slot).Type.Kind == schema.String; plain {
			c.checkKey(name, p)
			delete(t.fields, p.path)
		} else {
			slot = c.consume(name, p)
			part = expr.Call("index", expr.Call("parseJson", part), expr.Constant(float64(i)))
		}
		l.Consumes, l.Down = append(l.Consumes, slot), append(l.Down, part)
		values.Args = append(values.Args, expr.Input(i))

		copied := c.newField(name, place{entity, p.path}, schema.SlotDef{Type: c.def(slot).Type})
		if ref, ok := t.refs[slot]; ok {
			entity.refs[copied] = ref
		}
		entity.source.Fixed = append(entity.source.Fixed, copied)
		c.version.Formulas = append(c.version.Formulas,
			schema.Formula{Slot: copied, Inputs: []schema.Operand{{From: schema.FromID}}, Value: part})
	}
	slot, to := l.Consumes[0], c.target(reference, place{table: t})
	if plain {
		c.claim(reference, to)
		t.fields[to.path] = slot
	} else {
		slot = c.newField(reference, to, schema.SlotDef{Type: stringType})
		l.Introduces, l.Up = []schema.Slot{slot}, []*expr.Node{expr.Call("toJson", values)}
		c.addLens(l)
	}
	t.refs[slot] = schema.Ref{Slot: slot, Table: entity.slot}
}

// checkKey fails if the field at p already ties its record to another, and so cannot name an entity.
func (c *compiler) checkKey(n *node, p place) {
	if slot := p.table.fields[p.path]; slot == p.table.link || slot == p.table.order || p.table.refs[slot].Cascade {
		n.fail("for one record beside each parent, extract `fields: []` from the parent", "%s ties each record to its parent", p)
	}
}
