package migration

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// The steps in this file say which records a collection shows. No record moves: each stays in the
// table where it was created, and a condition on its fields decides where it appears.

// filter hides the records of a collection or list for which a condition is false.
func (c *compiler) filter(step, subject *node) {
	t := c.records(subject)
	f := c.condition(step, t, true)
	audience := step.get("for")
	if audience == nil {
		t.where = append(t.where, schema.Condition{Slot: f.Slot, Is: true})
		return
	}
	if audience.string() != "older" {
		audience.fail("write `for: older`, or remove it", "a filter cannot be for %q", audience.text)
	}
	step.refuse("set", "older versions write what they always have")
	c.checkNarrowing(step.get("where"), f)
	c.version.Narrows = append(c.version.Narrows, f.Slot)
}

// records returns the collection or the list that n names.
func (c *compiler) records(n *node) *table {
	if list := c.listAt(c.place(n)); list != nil {
		return list
	}
	if t := c.wholeCollection(n, "name a collection or a list"); !t.is(schema.Items) {
		return t
	}
	return c.stored(n, "")
}

// checkNarrowing fails unless a condition is true of every record that older versions have made.
func (c *compiler) checkNarrowing(n *node, f schema.Formula) {
	if c.repeatsNarrowing(f) {
		return
	}
	var defaults []any
	for _, in := range f.Inputs {
		if in.From != schema.FromRecord || !c.isNew(in.Slot) || c.isComputed(in.Slot) {
			n.fail("let it read only fields that this version adds, without `from`",
				"the filter could hide records that older apps show today")
		}
		defaults = append(defaults, c.def(in.Slot).Default)
	}
	program, _ := expr.Compile(f.Value) // it has just been checked
	if shown, _ := program.Eval(defaults); shown == false {
		n.fail("give the fields defaults that pass it", "the filter would hide every record that older apps have made")
	}
}

// repeatsNarrowing reports whether an earlier version, such as one that was rolled back, has the same filter for older versions.
func (c *compiler) repeatsNarrowing(f schema.Formula) bool {
	return slices.ContainsFunc(c.catalog.Versions(), func(v *schema.Version) bool {
		return v.Number < c.version.Number && slices.ContainsFunc(v.Narrows, func(slot schema.Slot) bool {
			earlier := c.catalog.Formula(slot)
			was, _ := json.Marshal(earlier.Value) // both have been compiled
			is, _ := json.Marshal(f.Value)
			return slices.Equal(earlier.Inputs, f.Inputs) && bytes.Equal(was, is)
		})
	})
}

// isComputed reports whether a lens or a formula of this version gives a slot its value.
func (c *compiler) isComputed(slot schema.Slot) bool {
	return slices.ContainsFunc(c.version.Lenses, func(l schema.Lens) bool { return slices.Contains(l.Introduces, slot) }) ||
		slices.ContainsFunc(c.version.Formulas, func(f schema.Formula) bool { return f.Slot == slot })
}

// partition moves the records for which a condition is true to a new collection.
func (c *compiler) partition(step, subject *node) {
	t := c.stored(subject, "extract the list first")
	into := step.need("into: relations", "into")
	if t.part != nil {
		subject.fail("use filter, or partition the collection that it is part of", "%s has no records of its own", t.name)
	}
	f := c.condition(step, t, false)
	twin := c.duplicate(into, t, c.claimCollection(into), t.parent)
	twin.where = append(twin.where, schema.Condition{Slot: f.Slot, Is: true})
	t.where = append(t.where, schema.Condition{Slot: f.Slot, Is: false})
}

// duplicate adds another table of the records of t, and of each of its lists.
func (c *compiler) duplicate(n *node, t *table, name string, parent *table) *table {
	twin := t.clone()
	twin.name, twin.parent = name, parent
	twin.id = c.newTable(n, twin.fullName()).id
	c.insert(n, twin)
	_, lists := c.contents(place{table: t})
	for _, list := range lists {
		c.duplicate(n, list, list.name, twin)
	}
	return twin
}

// checkAlone fails if t shares its records with another table that can create them.
func (c *compiler) checkAlone(n *node, t *table) {
	for _, other := range c.tables {
		if other != t && other.slot == t.slot {
			n.fail("do this before the step that splits them, or after one that joins them again",
				"%s and %s show the same records", t.fullName(), other.fullName())
		}
	}
}

// condition adds the formula for a step's where. A record for which that fails counts as unsure.
func (c *compiler) condition(step *node, t *table, unsure bool) schema.Formula {
	where := step.need(`where: 'kind == "way"'`, "where")
	f := c.formula(where, step.get("join"), t, "where", expr.Bool)
	f.Slot = c.hiddenSlot(where, place{table: t}, "condition", schema.SlotDef{Type: schema.Type{Kind: schema.Bool}, Default: unsure})
	if step.get("for") == nil {
		f.Then = c.constants(step.get("set"), t, c.implied(f, f.Value, true))
	}
	if !unsure {
		f.Else = c.constants(step.get("otherwise"), t, c.implied(f, f.Value, false))
	}
	c.version.Formulas = append(c.version.Formulas, f)
	return f
}

// constants returns what a mapping gives some fields of t, or else what the condition implies.
func (c *compiler) constants(n *node, t *table, implied []schema.Constant) (all []schema.Constant) {
	if n == nil {
		return implied
	}
	for path, item := range n.pairs {
		slot := t.fields[c.existing(path, place{t, path.text}).path]
		if slot == 0 {
			path.fail("name one of the fields inside it", "%s is an object or a list", path.text)
		}
		all = append(all, schema.Constant{Slot: slot, Value: parseValue(item, c.def(slot).Type)})
	}
	return all
}

// implied returns values that give part of a condition the wanted truth, where it plainly asks for
// them: `kind == "way"` is true of a record whose kind is "way".
func (c *compiler) implied(f schema.Formula, n *expr.Node, want bool) []schema.Constant {
	switch n.Op {
	case "not":
		return c.implied(f, n.Args[0], !want)
	case "and", "or":
		first := c.implied(f, n.Args[0], want)
		if want == (n.Op == "and") || first == nil {
			return append(first, c.implied(f, n.Args[1], want)...)
		}
		return first
	case "input":
		return c.settle(f, n, true, want)
	case "eq":
		return append(c.settle(f, n.Args[0], n.Args[1].Value, want), c.settle(f, n.Args[1], n.Args[0].Value, want)...)
	}
	return nil
}

// settle returns the value for a field that makes it equal to v, or the only one that does not.
func (c *compiler) settle(f schema.Formula, field *expr.Node, v any, equal bool) []schema.Constant {
	if field.Op != "input" || f.Inputs[field.Inputs()[0]].From != schema.FromRecord {
		return nil
	}
	slot := f.Inputs[field.Inputs()[0]].Slot
	t := c.def(slot).Type
	if !holds(t, v) {
		return nil
	}
	switch {
	case equal:
	case t.Kind == schema.Bool:
		v = v == false
	case len(t.Values) == 2:
		v = t.Values[1-slices.Index(t.Values, v.(string))]
	default:
		return nil
	}
	return []schema.Constant{{Slot: slot, Value: v}}
}

// union makes one collection of several. Of the two sides of a partition, it undoes that.
func (c *compiler) union(step, subject *node) {
	names := subject.list()
	if len(names) < 2 || len(names) > schema.MaxEnumValues {
		subject.fail("name them, as in [ways, relations]", "a union joins two collections or more")
	}
	var tables []*table
	for _, name := range names {
		tables = append(tables, c.stored(name, "name a collection"))
	}
	a, b := tables[0], tables[1]
	if len(tables) > 2 || a.slot != b.slot {
		c.unite(step, names, tables)
		return
	}
	step.refuse("by", "the condition that split them still tells them apart")
	shared := slices.DeleteFunc(slices.Clone(a.where), func(w schema.Condition) bool { return !slices.Contains(b.where, w) })
	opposite := func(w schema.Condition) bool {
		return slices.Contains(b.where, schema.Condition{Slot: w.Slot, Is: !w.Is})
	}
	if a.part != nil || b.part != nil || len(a.where) != len(shared)+1 || len(b.where) != len(a.where) || !slices.ContainsFunc(a.where, opposite) {
		subject.fail("join them in the reverse of the order in which they were split",
			"%s and %s are not the two sides of one partition", a.name, b.name)
	}
	if b.id == b.slot {
		a, b = b, a // the table keeps the identity that it had before
	}
	c.absorb(subject, a, b)
	a.where, a.name = shared, ""
	a.name = c.claimCollection(step.need("into: geometries", "into"))
}

// absorb gives t the fields and lists that only its twin has, and hides the twin.
func (c *compiler) absorb(n *node, t, twin *table) {
	for _, path := range slices.Sorted(maps.Keys(twin.fields)) {
		if slot := twin.fields[path]; t.fields[path] != slot {
			if shows(t, slot) != "" || t.fields[path] != 0 {
				n.fail("rename or remove one of them in an earlier step", "the two have different fields at %s", path)
			}
			c.claim(n, place{t, path})
			t.fields[path] = slot
		}
	}
	for _, path := range slices.Sorted(maps.Keys(t.fields)) {
		n.must(c.canShow(t.fields[path]), "only one of them has converted "+path+": remove the other's in an earlier step")
	}
	maps.Copy(t.refs, twin.refs)
	_, lists := c.contents(place{table: twin})
	for _, list := range lists {
		if same := c.listAt(place{t, list.name}); same != nil && same.slot == list.slot {
			c.absorb(n, same, list)
		} else {
			c.claim(n, place{t, list.name})
			list.parent = t
		}
	}
	c.hide(twin)
}

// extractFields moves some fields of t to a collection with one record for each of t's.
func (c *compiler) extractFields(step *node, t *table) {
	into := step.need("into: downloads", "into")
	step.refuse("position", "only a list has an order")
	part := c.newPart(into, t)
	if fields := step.need("fields: [status, error]", "fields"); fields.kind != sequence || len(fields.items) > 0 {
		for _, name := range fields.list() {
			from := c.existing(name, place{t, name.string()})
			c.transfer(name, from, place{part, from.path})
		}
	}
	if owner := step.get("parent"); owner != nil {
		c.showOwner(owner, part)
	}
}

// newPart adds a collection of the same records as t, with no fields yet.
func (c *compiler) newPart(name *node, t *table) *table {
	part := emptyTable(t.slot, c.claimCollection(name))
	part.id, part.part, part.where = c.newTable(name, part.name).id, &schema.Part{}, slices.Clone(t.where)
	c.insert(name, part)
	return part
}

func (c *compiler) showOwner(n *node, t *table) {
	t.part = &schema.Part{}
	n.must(schema.CheckName(n.string()), "choose another name, without dots")
	c.claim(n, place{t, n.text})
	t.part = &schema.Part{Owner: n.text}
}

// embedFields moves all the fields of a part back to its records' own collection, or into an object there.
func (c *compiler) embedFields(part *table, into *node) {
	to := c.place(into)
	if to.table.slot != part.slot || to.table == part || to.table.is(schema.Items) {
		into.fail("embed it there", "%s is part of the records of %s", part.name, c.wholes(part.slot)[0].fullName())
	}
	from := place{table: part}
	if part.is(schema.Items) {
		from.path, to.path = schema.ItemsField, cmp.Or(to.path, part.name)
	}
	c.transfer(into, from, to)
	c.hide(part)
}

// transfer moves what is at one place to another, in a table of the same records.
func (c *compiler) transfer(n *node, from, to place) {
	fields, lists := c.contents(from)
	for _, path := range fields {
		slot := from.table.fields[path]
		if slot == from.table.link || slot == from.table.order || from.table.refs[slot].Cascade {
			n.fail("leave it where it is", "%s ties each record to its parent", place{from.table, path})
		}
		if shownAs := shows(to.table, slot); shownAs != "" {
			n.fail("remove one of them", "%s already shows as %s", place{from.table, path}, shownAs)
		}
		delete(from.table.fields, path)
		to.table.fields[c.moved(n, path, from.path, to)] = slot
		if ref, ok := from.table.refs[slot]; ok {
			to.table.refs[slot] = ref
		}
	}
	for _, list := range lists {
		list.name, list.parent = c.moved(n, list.name, from.path, to), to.table
	}
}
