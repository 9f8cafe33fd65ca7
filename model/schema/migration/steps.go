package migration

import (
	"fmt"
	"maps"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// The steps in this file change only the shape: no value is translated, and none moves.

func (c *compiler) create(step, subject *node) {
	t := c.newTable(subject, c.claimCollection(subject))
	c.insert(subject, t)
	fields := step.get("fields")
	if fields == nil {
		return
	}
	for name, field := range fields.pairs {
		c.declare(place{t, name.text}, parseSpec(name, field))
	}
}

func (c *compiler) drop(_, subject *node) {
	c.hide(c.wholeCollection(subject, "use remove for a field or a list"))
}

func (c *compiler) wholeCollection(n *node, fix string) *table {
	p := c.place(n)
	if p.path != "" {
		n.fail(fix, "%s is not a collection", p)
	}
	return p.table
}

func (c *compiler) add(step, subject *node) {
	p := c.place(subject)
	if p.path == "" {
		subject.fail(fmt.Sprintf("name the new field, as in %s.title", p), "%s is a whole collection", p)
	}
	if in, name, ok := c.itemField(subject); ok {
		step.refuse("join", "an item of an array can read only its own fields")
		c.addToItems(step, in, name)
		return
	}
	step.refuse("key", "only the items of an array need a key")
	s := parseTyped(subject, step)
	if step.get("from") != nil {
		c.derive(step, p, s)
	} else {
		step.refuse("join", "it goes with `from`")
		c.declare(p, s)
	}
}

func (c *compiler) remove(step, subject *node) {
	if in, name, ok := c.itemField(subject); ok {
		c.removeFromItems(step, in, name)
		return
	}
	step.refuse("key", "only the items of an array need a key")
	p := c.place(subject)
	if p.path == "" {
		subject.fail("use drop for a collection", "%s is a whole collection", p)
	}
	if p.table.part != nil && p.path == p.table.part.Owner {
		p.table.part = &schema.Part{}
		return
	}
	fields, lists := c.contents(c.existing(subject, p))
	for _, path := range fields {
		if p.table.fields[path] == p.table.link {
			subject.fail("embed the collection, or drop it", "%s ties each record to its parent", place{p.table, path})
		}
		delete(p.table.fields, path)
	}
	for _, list := range lists {
		c.hide(list)
	}
}

func (c *compiler) rename(step, subject *node) {
	p, to := c.place(subject), step.need("to: new_name", "to")
	if p.path == "" {
		name := c.claimCollection(to)
		for _, t := range c.named(p.table.name) {
			t.name = name
		}
		return
	}
	if c.renameExtra(p, to) {
		return
	}
	if in, name, ok := c.itemField(subject); ok {
		c.renameInItems(step, in, name, to)
		return
	}
	if p.table.part != nil && p.path == p.table.part.Owner {
		c.showOwner(to, p.table)
		return
	}
	// Everything is lifted out before anything is put down, so that site can become site.address.
	fields, lists := c.contents(c.existing(subject, p))
	target, slots := c.target(to, place{table: p.table}), maps.Clone(p.table.fields)
	for _, path := range fields {
		delete(p.table.fields, path)
	}
	for _, list := range lists {
		list.parent = nil
	}
	for _, path := range fields {
		p.table.fields[c.moved(to, path, p.path, target)] = slots[path]
	}
	for _, list := range lists {
		list.name = c.moved(to, list.name, p.path, target)
		list.parent = p.table
	}
}

// moved claims and returns the path that something has once what is around it, from, is at to.
func (c *compiler) moved(n *node, path, from string, to place) string {
	rest, _ := within(path, from)
	c.claim(n, to.child(rest))
	return to.child(rest).path
}

func (c *compiler) extract(step, subject *node) {
	if p := c.place(subject); p.path == "" && step.get("key") != nil {
		c.extractEntity(step, c.stored(subject, ""))
		return
	}
	step.refuse("reference", "it goes with a collection and a key")
	if p := c.place(subject); p.path == "" {
		c.extractFields(step, c.stored(subject, ""))
		return
	}
	step.refuse("fields", "items keep all their fields")
	p := c.existing(subject, c.place(subject))
	t := c.listAt(p)
	name := subject.at(lastName(p.path))
	if into := step.get("into"); into != nil {
		name = into
	}
	if slot := p.table.fields[p.path]; slot != 0 && c.def(slot).Type.Kind == schema.Array {
		c.extractItems(step, name, p)
		return
	} else if t == nil {
		subject.fail("wrap a single value first; for some fields, name the collection and give `fields`",
			"%s is neither a list nor an array", p)
	}
	step.refuse("key", "the items of a list have ids already")
	c.checkAlone(subject, t)
	t.form = ""
	t.name, t.list, t.parent = c.claimCollection(name), false, c.wholes(t.parent.slot)[0]

	reference := step.need("parent: inspection_id", "parent")
	c.claim(reference, place{t, reference.string()})
	t.fields[reference.text] = t.link
	if position := step.get("position"); position != nil {
		c.showPosition(spec{name: position}, place{t, position.string()})
	}
}

func (c *compiler) embed(step, subject *node) {
	t := c.wholeCollection(subject, "name the collection, and say where its list goes with into")
	into := step.need("into: inspections.photos", "into")
	if t.part != nil {
		c.embedFields(t, into)
		return
	}
	c.checkAlone(subject, c.stored(subject, ""))
	p := c.embedding(t, into)
	if p.table.is(schema.Items) || p.table.is(schema.Union) {
		into.fail("choose another parent", "%s is made from other records, so it cannot be a parent", p.table.name)
	}
	for outer := p.table; outer != nil; outer = c.wholes(outer.slot)[0].parent {
		if outer.slot == t.slot {
			into.fail("choose another parent", "%s cannot go inside itself", t.name)
		}
	}
	c.claim(into, p)

	link := c.reference(t, step)
	if t.parent != nil && t.link != link { // the records go on being hidden with their first parent too
		t.refs[t.link] = schema.Ref{Slot: t.link, Table: t.parent.slot, Cascade: true}
	}
	t.link = link
	delete(t.refs, link)
	maps.DeleteFunc(t.fields, func(_ string, slot schema.Slot) bool { return slot == link || slot == t.order })
	t.name, t.parent, t.list = p.path, p.table, true
	for _, other := range c.tables {
		other.checkDepth(into)
	}
	if t.order == 0 {
		c.resumeOrder(subject, t)
	}
}

// embedding returns where the list goes. into is a full path, or only the parent collection, or,
// if t already has a parent, a path within that.
func (c *compiler) embedding(t *table, into *node) place {
	if p := c.locate(into.string()); t.parent != nil && (p.table == nil || p.table == t) {
		return place{t.parent, into.text}
	}
	p := c.place(into)
	if p.path == "" {
		p.path = t.name
	}
	return p
}

// reference returns the slot that will tie the records of t to their parent.
func (c *compiler) reference(t *table, step *node) schema.Slot {
	if t.parent != nil && step.get("parent") == nil {
		return t.link
	}
	n := step.need("parent: inspection_id", "parent")
	p := c.existing(n, place{t, n.string()})
	slot := t.fields[p.path]
	if slot == 0 || c.def(slot).Type.Kind != schema.String {
		n.fail("name the string field that holds the parent's id", "%s is not a string", p)
	}
	c.checkLinkable(n, p)
	return slot
}

// resumeOrder gives t the positions that it had when it was last a list, so that versions on both
// sides of an extract and an embed see one order. A table that never was a list gets new ones.
func (c *compiler) resumeOrder(n *node, t *table) {
	for _, v := range c.catalog.Ancestry(c.version.Parent) {
		if was := v.TableBySlot(t.slot); was != nil && was.List != nil {
			t.order, t.scalar = was.List.Order, was.List.Scalar
			return
		} else if was != nil && was.Position != 0 {
			t.order = was.Position
			return
		}
	}
	t.order = c.newOrder(n, t)
}
