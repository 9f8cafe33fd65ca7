package migration

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// References and positions are string fields to which a version gives a meaning.

func cascades(n *node) bool {
	onDelete := n.get("on_delete")
	if choices := []string{"keep", "cascade"}; onDelete != nil && !slices.Contains(choices, onDelete.string()) {
		onDelete.fail(suggest(onDelete.text, choices), "a reference cannot %q on delete", onDelete.text)
	}
	return onDelete != nil && onDelete.text == "cascade"
}

// refer makes the field at p the reference that the mapping n describes. If it is one already, n
// need not name its target again.
func (c *compiler) refer(n *node, p place) {
	slot := p.table.fields[p.path]
	if c.def(slot).Type.Kind != schema.String || slot == p.table.order {
		n.fail("convert it to a string in an earlier step", "%s cannot hold an id", p)
	}
	ref := p.table.refs[slot]
	if slot == p.table.link {
		ref = schema.Ref{Table: p.table.parent.slot, Cascade: true}
	}
	was := ref
	if ref.Table == 0 || n.get("to") != nil {
		target := c.wholeCollection(n.need("to: patients", "to"), "name a collection")
		if ref.Table = target.slot; target.is(schema.Items) || target.is(schema.Union) {
			n.fail("use a string", "%s is made from other records, so nothing can refer to it", target.name)
		}
	}
	if ref.Slot = slot; n.get("on_delete") != nil {
		ref.Cascade = cascades(n)
	}
	if slot == p.table.link && ref.Cascade && ref.Table == was.Table {
		return
	}
	if ref.Cascade {
		c.checkLinkable(n, p)
	}
	for _, t := range c.unlink(p) {
		t.refs[slot] = ref
	}
}

// unlink ends whatever ties the field at p has, and returns the tables that this was done to: all
// those of the same records, since the server judges an edit without knowing which one made it.
func (c *compiler) unlink(p place) []*table {
	slot, tables := p.table.fields[p.path], append(c.wholes(p.table.slot), p.table)
	for _, t := range tables {
		if delete(t.refs, slot); t.link == slot {
			t.parent, t.link = nil, 0
		}
	}
	return tables
}

// checkLinkable fails unless the server can read the field at p without running a lens.
func (c *compiler) checkLinkable(n *node, p place) {
	const fix = "add a new field for the parent's id, and use that"
	slot := p.table.fields[p.path]
	if !c.isNew(slot) {
		n.must(c.history.CanLink(slot), fix)
	}
	if c.isLensed(slot) {
		n.fail(fix, "an earlier step translates %s, so it cannot tie records to their parent", p)
	}
}

// isLensed reports whether this version computes a slot, or consumes it for another collection of the same records.
func (c *compiler) isLensed(slot schema.Slot) bool {
	return c.isComputed(slot) || slices.ContainsFunc(c.version.Lenses, func(l schema.Lens) bool { return slices.Contains(l.Consumes, slot) })
}

// showPosition shows, at p, the order that the records had as a list or would have as one.
func (c *compiler) showPosition(s spec, p place) {
	t := p.table
	switch {
	case t.list:
		s.name.fail("remove it", "%s is a list, which is in order already", t.fullName())
	case s.def.Required || s.def.Default != nil:
		s.name.fail("remove required and default", "every record has a position, whether or not it is given one")
	case t.order != 0 && shows(t, t.order) != "":
		s.name.fail("rename that instead", "the position already shows as %s", shows(t, t.order))
	}
	c.claim(s.name, p)
	if t.order == 0 {
		c.resumeOrder(s.name, t)
	}
	t.fields[p.path] = t.order
}
