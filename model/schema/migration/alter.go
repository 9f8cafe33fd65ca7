package migration

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

var alterKeys = []string{"required", "default", "older", "merge", "type", "to", "on_delete", "key", "from"}

// alter changes what a field promises, or corrects its values, and leaves its name and its type alone.
func (c *compiler) alter(step, subject *node) {
	if typ := step.get("type"); typ != nil && (typ.text == "list" || typ.text == "array") {
		c.alterForm(step, subject, typ.text == "array")
		return
	}
	step.refuse("key", "it goes with `type: list`")
	if p := c.place(subject); p.path != "" && step.get("merge") != nil {
		if _, _, isInItems := c.itemField(subject.at(p.String())); isInItems {
			subject.fail("keep it in a collection or a list that was created as one, or add an item for each addition",
				"%s is stored in an array's items, whose fields cannot have a merge rule", p)
		}
	}
	p := c.field(subject)
	if p.table.fields[p.path] == 0 {
		subject.fail("name one of the fields inside it", "%s is an object or a list", p)
	}
	if !step.mentions(alterKeys...) {
		step.fail("say what changes, as in `required: true` or `default: 3`", "the step alters nothing")
	}
	if step.get("from") != nil {
		c.recompute(step, subject, p)
	}
	switch typ := step.get("type"); {
	case isRef(step) || typ == nil && step.mentions("to", "on_delete"):
		c.alterConstraints(step, subject, p)
		c.refer(step, p)
	case typ == nil:
		c.alterConstraints(step, subject, p)
	case typ.text == "string" && c.def(p.table.fields[p.path]).Type.Kind == schema.String:
		c.unlink(p)
		c.alterConstraints(step, subject, p)
	default:
		typ.fail("use convert, which says what becomes of each value", "alter cannot make %s a %s", p, typ.text)
	}
	c.setRule(step.get("merge"), p)
}

// alterConstraints gives the field a new slot behind a lens that copies values. Older versions
// keep the constraints that they shipped with, and later lenses receive the new default.
func (c *compiler) alterConstraints(step, subject *node, p place) {
	old := c.def(p.table.fields[p.path])
	s := spec{def: old}
	if step.mentions("default") {
		s.def.Default = nil // `default: null` takes it away
	}
	s.constrain(step)
	l := schema.Lens{Kind: schema.Alter}
	if older := step.get("older"); older != nil {
		if !s.def.Nullable() {
			older.fail("remove it, or add `required: false` and `default: null`",
				"%s is never null, so older versions need no value in place of null", p)
		}
		l.Older = parseValue(older, old.Type)
	} else if s.def.Required == old.Required && reflect.DeepEqual(s.def.Default, old.Default) && !c.rulesOneSide(step, p) {
		return
	}
	l.Consumes = []schema.Slot{c.consume(subject, p)}
	l.Introduces = []schema.Slot{c.newField(subject, p, s.def)}
	c.addLens(l)
	if ref, ok := p.table.refs[l.Consumes[0]]; ok {
		p.table.refs[l.Introduces[0]] = ref
	}
}

// rulesOneSide reports whether a step changes the rule of a field that another side of a partition shows too. An edit
// names slots and not sides, so the field then needs a slot of its own.
func (c *compiler) rulesOneSide(step *node, p place) bool {
	slot, rule := p.table.fields[p.path], step.get("merge")
	return rule != nil && rule.text != cmp.Or(string(c.rules[slot]), lastWins) &&
		slices.ContainsFunc(c.tables, func(t *table) bool { return t != p.table && shows(t, slot) != "" })
}

// alterForm makes a list of an array, or the reverse. The values stay where they are stored.
func (c *compiler) alterForm(step, subject *node, toArray bool) {
	step.allow("alter", "type", "key", "description")
	p := c.existing(subject, c.place(subject))
	switch list := c.listAt(p); {
	case list != nil && toArray:
		list.form = schema.AsArray
	case list != nil:
		list.form = ""
	case p.table.fields[p.path] == 0 || c.def(p.table.fields[p.path]).Type.Kind != schema.Array:
		subject.fail("use wrap or convert", "%s is neither a list nor an array", p)
	case !toArray && c.def(p.table.fields[p.path]).Type.Of.Kind == schema.Object:
		c.keyItems(step, p)
	case !toArray:
		c.rules[p.table.fields[p.path]] = schema.MergeList
	}
}
