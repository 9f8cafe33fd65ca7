package migration

import (
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// field returns the place of the one slot that the full path in n names. A list of scalars stands
// for its items.
func (c *compiler) field(n *node) place {
	p := c.existing(n, c.place(n))
	if list := c.listAt(p); c.isScalar(list) {
		return place{list, schema.ScalarField}
	}
	return p
}

// consume takes the field at p out of the shape, for a lens, and returns its slot. If any kinds
// are given, the field must be of one of them.
func (c *compiler) consume(n *node, p place, kinds ...schema.Kind) schema.Slot {
	slot := p.table.fields[p.path]
	switch {
	case slot == 0:
		n.fail("name one of the fields inside it", "%s is an object or a list", p)
	case len(kinds) > 0 && !slices.Contains(kinds, c.def(slot).Type.Kind):
		n.fail("use convert, which takes any type", "%s is of type %s, not %s", p, c.def(slot).Type, kinds[0])
	case slot == p.table.link || slot == p.table.order || p.table.refs[slot].Cascade:
		n.fail("leave it as it is, or rename it", "%s ties each record to its parent, so no lens may consume it", p)
	case p.table.source != nil && slices.Contains(p.table.source.Fixed, slot):
		n.fail("add another field that starts from it", "%s says which record this is, so no lens may consume it", p)
	case slices.ContainsFunc(c.version.Formulas, func(f schema.Formula) bool { return findsBy(f, slot) }):
		n.fail("leave it as it is, or rename it", "a formula finds records by %s, so no lens may consume it", p)
	case !c.isNew(slot):
		if err := c.history.CanConsume(slot); err != nil {
			n.fail("leave it as it is, or rename it", "%s: %v", p, err)
		}
	}
	delete(p.table.fields, p.path)
	return slot
}

// introduce adds the one field that replaces the field at p: at the step's target if it has one,
// and with whatever required and default the step gives in place of def's.
func (c *compiler) introduce(step *node, p place, def schema.SlotDef) schema.Slot {
	name := step
	if into := step.get("into"); into != nil {
		name, p = into, c.target(into, place{table: p.table})
	}
	s := spec{def: def}
	s.constrain(step)
	slot := c.newField(name, p, s.def)
	if step.mentions("wrap", "unwrap") { // in other steps, merge would be the verb
		c.setRule(step.get("merge"), p)
	}
	return slot
}

func (c *compiler) addLens(l schema.Lens) {
	l.Units = c.measure(&l)
	c.version.Lenses = append(c.version.Lenses, l)
	c.carryRule(l)
}

// A scope is where a step that reads several fields finds them, and where it puts what it makes.
type scope struct {
	place
	from []*node // paths from the place
}

// scope reads a subject that is a collection, a list or an object, with from naming fields inside
// it; or a subject that is itself the field, or a list of the fields, to read.
func (c *compiler) scope(step, subject *node) scope {
	if subject.kind == sequence || step.get("from") == nil {
		return c.scopeOfPaths(step, subject)
	}
	s := scope{c.place(subject), step.get("from").list()}
	if list := c.listAt(s.place); list != nil {
		s.place = place{table: list}
	} else if s.path != "" && s.table.fields[c.existing(subject, s.place).path] != 0 {
		subject.fail(fmt.Sprintf("write %s here, and name the field in from", s.table.fullName()),
			"%s is a field, so nothing is inside it", s.place)
	}
	if len(s.from) == 0 {
		step.get("from").fail("name them, as in [first, last]", "there are no fields to read")
	}
	return s
}

func (c *compiler) scopeOfPaths(step, subject *node) (s scope) {
	if from := step.get("from"); from != nil {
		from.fail("remove it", "the step already lists its fields")
	}
	for _, n := range subject.list() {
		if c.place(n).path == "" {
			step.need("from: [first, last]", "from")
		}
		p := c.field(n)
		if s.table != nil && s.table != p.table {
			n.fail("a lens sees one record at a time", "%s is not in %s", p, s.table.fullName())
		}
		s.table, s.from = p.table, append(s.from, n.at(p.path))
	}
	if len(s.from) == 0 {
		subject.fail("name them, as in [people.first, people.last]", "there are no fields to read")
	}
	return s
}

// source returns the place of something that a scope reads. If nothing is at that path within the
// scope, it may be a full path.
func (c *compiler) source(s scope, n *node) place {
	p := s.child(n.string())
	if full := c.locate(n.text); full.table == p.table && full.path != "" && !c.has(p) {
		p = full
	}
	if other := c.locate(p.String()); other.table != p.table {
		n.fail(fmt.Sprintf("a lens sees one record at a time: give %s its own step", other.table.fullName()),
			"%s is in a list", p)
	}
	return c.existing(n, p)
}

func (c *compiler) wrap(step, subject *node) {
	p := c.field(subject)
	head := c.consume(subject, p)
	old := c.def(head)
	array := schema.SlotDef{Type: schema.Type{Kind: schema.Array, Of: &old.Type}, Required: old.Required}
	if old.Default != nil {
		if array.Default = []any{old.Default}; !holds(array.Type, array.Default) {
			subject.fail("give it a simpler default in an earlier step", "the default of %s is too deep to go in an array", p)
		}
	}
	c.addLens(schema.Lens{
		Kind:       schema.Wrap,
		Consumes:   []schema.Slot{head, c.hiddenSlot(subject, p, "tail", schema.SlotDef{Type: array.Type})},
		Introduces: []schema.Slot{c.introduce(step, p, array)},
	})
}

func (c *compiler) unwrap(step, subject *node) {
	p := c.existing(subject, c.place(subject))
	if list := c.listAt(p); list != nil {
		c.unwrapList(step, list)
		return
	}
	step.refuse("field", "only the items of a list have fields to choose from")
	array := c.consume(subject, p, schema.Array)
	old := c.def(array)
	if old.Type.Of.Kind == schema.Object {
		subject.fail("use convert, and give each field of the first item an expression", "%s holds objects", p)
	}
	head := schema.SlotDef{Type: *old.Type.Of, Required: old.Required}
	if items, _ := old.Default.([]any); len(items) > 0 {
		head.Default = items[0]
	}
	c.addLens(schema.Lens{
		Kind:     schema.Unwrap,
		Consumes: []schema.Slot{array},
		Introduces: []schema.Slot{
			c.introduce(step, p, head),
			c.hiddenSlot(subject, p, "tail", schema.SlotDef{Type: old.Type}),
		},
	})
}
