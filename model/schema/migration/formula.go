package migration

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/expr/cel"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// derive adds a field that shows the value of an expression until it is first written.
func (c *compiler) derive(step *node, p place, s spec) {
	from := step.get("from")
	if s.members != nil || s.ordinal || s.ref != nil && cascades(s.ref) {
		from.fail("remove it, or add each field in a step of its own",
			"an object, a list, a position or a reference that cascades cannot start from other values")
	}
	f := c.formula(from, step.get("join"), p.table, p.path, expressionType(s.def.Type))
	c.declare(p, s)
	f.Slot, f.Value = p.table.fields[p.path], nullWithoutInputs(f.Value)
	c.version.Formulas = append(c.version.Formulas, f)
}

// recompute gives the field at p a new slot, which holds the value of an expression over the old one. It is a
// convert whose way down copies the value.
func (c *compiler) recompute(step, subject *node, p place) {
	old, from := p.table.fields[p.path], step.get("from")
	def := c.def(old)
	f := c.formula(from, nil, p.table, p.path, expressionType(def.Type))
	if !slices.Equal(f.Inputs, []schema.Operand{{From: schema.FromRecord, Slot: old}}) {
		from.fail("`add` a new field with this `from`, and `remove` the old one",
			"an alter's expression must read %s, and nothing else", p)
	}
	c.consume(subject, p)
	slot := c.newField(subject, p, def)
	c.addLens(schema.Lens{
		Kind: schema.Convert, Consumes: []schema.Slot{old}, Introduces: []schema.Slot{slot},
		Up: []*expr.Node{f.Value}, Down: []*expr.Node{expr.Input(0)},
	})
	if ref, ok := p.table.refs[old]; ok {
		p.table.refs[slot] = ref
	}
}

// formula compiles an expression over a record of t and its relatives. The result has no slot yet,
// and only the inputs that the expression reads.
func (c *compiler) formula(n, joins *node, t *table, name string, result expr.Type) (f schema.Formula) {
	if c.expressionBytes += len(n.string()); c.expressionBytes > MaxExpressionBytes {
		n.fail("spread them over several versions", "a file has at most %d bytes of expressions", MaxExpressionBytes)
	}
	inputs, operands := c.formulaInputs(n, joins, t)
	tree := compileExpression(n, inputs, operand{Input: cel.Input{Name: name, Type: result}})
	read := tree.Inputs()
	f.Inputs = make([]schema.Operand, len(read))
	for i, index := range read {
		f.Inputs[i] = operands[index]
	}
	f.Value = tree.Inside(0, func(i int) *expr.Node { return expr.Input(slices.Index(read, i)) })
	return f
}

// formulaInputs returns what an expression over a record of t can read:
//
//	id, title       its id and its own fields
//	site_id.town    a field of the record that a reference names; in a list, parent.town
//	visits.at       a field of each item of a list, or of each record of a collection that refers to it
//	twins.id        a field of each record that one of the step's joins finds
//
// There can be very many of the last three, so it leaves out those that the source does not mention.
func (c *compiler) formulaInputs(n, joins *node, t *table) (inputs []cel.Input, operands []schema.Operand) {
	source := n.text
	add := func(name string, typ expr.Type, o schema.Operand) {
		if !slices.ContainsFunc(inputs, func(in cel.Input) bool { return in.Name == name }) {
			inputs, operands = append(inputs, cel.Input{Name: name, Type: typ}), append(operands, o)
		}
	}
	addFields := func(prefix string, of *table, o schema.Operand) {
		c.visits += len(of.fields)
		for _, path := range slices.Sorted(maps.Keys(of.fields)) {
			typ := expressionType(c.def(of.fields[path]).Type)
			if o.From == schema.FromChildren {
				typ = expr.ListOf(typ)
			}
			if name := join(prefix, path); prefix == "" || strings.Contains(source, name) {
				o.Slot = of.fields[path]
				add(name, typ, o)
			}
		}
	}
	addChildren := func(prefix string, of *table, via, key schema.Slot) {
		o := schema.Operand{From: schema.FromChildren, Via: via, Key: key}
		addFields(prefix, of, o)
		if mentions, _ := regexp.MatchString(`\b`+regexp.QuoteMeta(prefix)+`\.id\b`, source); mentions {
			o.Slot = c.idSlot(n, of)
			add(prefix+".id", expr.ListOf(expr.String), o)
		}
	}
	add("id", expr.String, schema.Operand{From: schema.FromID})
	addFields("", t, schema.Operand{From: schema.FromRecord})
	if joins != nil {
		for name, test := range joins.pairs {
			other, via, key := c.join(name, test, t)
			addChildren(name.text, other, via, key)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(t.fields)) {
		if slot := t.fields[path]; slot == t.link {
			addFields(path, t.parent, schema.Operand{From: schema.FromReferenced, Via: slot})
		} else if ref, ok := t.refs[slot]; ok && len(c.wholes(ref.Table)) > 0 {
			addFields(path, c.wholes(ref.Table)[0], schema.Operand{From: schema.FromReferenced, Via: slot})
		}
	}
	if t.list {
		addFields("parent", t.parent, schema.Operand{From: schema.FromReferenced, Via: t.link})
	}
	for _, child := range c.tables {
		via := child.tiesTo(t, true)
		if via == nil {
			via = slices.DeleteFunc(child.tiesTo(t, false), func(slot schema.Slot) bool {
				return c.isComputed(slot) || !c.isNew(slot) && c.history.CanLink(slot) != nil
			})
		}
		if len(via) != 1 || child.source != nil && !child.is(schema.Entity) {
			continue
		}
		addChildren(child.name, child, via[0], 0)
	}
	return inputs, operands
}

// join reads `twins: tags.name == name`. It returns the collection, its field, and that of t, which is 0 for the id.
func (c *compiler) join(name, test *node, t *table) (other *table, via, key schema.Slot) {
	name.must(schema.CheckName(name.string()), "choose another name, without dots")
	if c.has(place{t, name.text}) || c.collection(name.text) != nil || name.text == "id" || name.text == "parent" {
		name.fail("choose another name", "%s already means something in this expression", name.text)
	}
	left, right, ok := strings.Cut(test.string(), "==")
	left, right = strings.TrimSpace(left), strings.TrimSpace(right)
	if !ok || !strings.Contains(left, ".") {
		test.fail("write a field of a collection and then one of this record, as in `tags.name == name`", "%q is not a join", test.text)
	}
	text := func(p place) schema.Slot {
		slot := p.table.fields[c.existing(test, p).path]
		if slot == 0 || c.def(slot).Type.Kind != schema.String {
			test.fail("join by fields of type string or ref", "%s is not a string", p)
		}
		return slot
	}
	p := c.place(test.at(left))
	if p.path == "id" {
		test.fail("alter "+right+" to `type: ref`, and read through it", "a join cannot find a record by its id")
	}
	if other, via = p.table, text(p); other.list || other.source != nil {
		test.fail("join a collection that stores its own records", "%s is a list, or is made from other records", other.fullName())
	}
	if c.def(via).Default != nil || c.isLensed(via) || !c.isNew(via) && c.history.CanLink(via) != nil {
		test.fail("join by another field",
			"records are found by what is stored in them, but %s has a default, starts from other values or is translated", p)
	}
	if right != "id" {
		key = text(place{t, right})
	}
	return other, via, key
}

func findsBy(f schema.Formula, slot schema.Slot) bool {
	return slices.ContainsFunc(f.Inputs, func(in schema.Operand) bool { return in.From == schema.FromChildren && in.Via == slot })
}

// idSlot returns a new hidden slot that holds the id of each record of t, for other records to read.
func (c *compiler) idSlot(n *node, t *table) schema.Slot {
	slot := c.hiddenSlot(n, place{table: t}, "id", schema.SlotDef{Type: stringType})
	c.version.Formulas = append(c.version.Formulas,
		schema.Formula{Slot: slot, Inputs: []schema.Operand{{From: schema.FromID}}, Value: expr.Input(0)})
	return slot
}

// tiesTo returns the slots by which the records of t name those of parent: those that hide them with
// it, or those that do not.
func (t *table) tiesTo(parent *table, cascade bool) (slots []schema.Slot) {
	if t.parent == parent || !t.list && t.parent != nil && t.parent.slot == parent.slot {
		return []schema.Slot{t.link}
	}
	for _, slot := range t.fields {
		if ref := t.refs[slot]; ref.Cascade == cascade && ref.Table == parent.slot && !t.list {
			slots = append(slots, slot)
		}
	}
	return slots
}

func renumberFormula(f *schema.Formula, renumber func(schema.Slot) schema.Slot) {
	f.Slot = renumber(f.Slot)
	for i, in := range f.Inputs {
		f.Inputs[i] = schema.Operand{From: in.From, Slot: renumber(in.Slot), Via: renumber(in.Via), Key: renumber(in.Key)}
	}
	for _, constants := range [][]schema.Constant{f.Then, f.Else} {
		for i := range constants {
			constants[i].Slot = renumber(constants[i].Slot)
		}
	}
}
