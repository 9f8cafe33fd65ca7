package migration

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// restore shows hidden slots again. It takes them from the first older version that had something
// at the path which is hidden now.
func (c *compiler) restore(step, subject *node) {
	var shownAs string
	var known []string
	for _, v := range c.restorable(step.get("from")) {
		if c.older[v.Number] == nil {
			c.older[v.Number] = newShape(v)
		}
		r := restoration{compiler: c, source: c.older[v.Number], subject: subject, to: step.get("to"), adopts: step.get("from") != nil}
		if r.run() {
			return
		}
		if shownAs == "" {
			shownAs = r.shownAs
		}
		known = append(known, r.known()...)
	}
	if shownAs != "" {
		subject.fail("remove the step, or use rename", "%s is not hidden: it shows as %s", subject.text, shownAs)
	}
	subject.fail(suggest(subject.string(), known), "no version that it can be restored from has %s", subject.text)
}

// restorable returns the versions to look in, nearest first: from and its ancestors, or else this
// version's ancestors and then the older versions on other branches.
func (c *compiler) restorable(from *node) []*schema.Version {
	if from != nil {
		n := from.number(1)
		if n >= c.version.Number || c.catalog.Version(n) == nil {
			from.fail("name an older version, and keep its file with the others even if it was rolled back",
				"version %d is not published before this one", n)
		}
		return c.catalog.Ancestry(n)
	}
	versions := c.catalog.Ancestry(c.version.Parent)
	for _, v := range slices.Backward(c.catalog.Versions()) {
		if v.Number < c.version.Number && !slices.Contains(versions, v) {
			versions = append(versions, v)
		}
	}
	return versions
}

// A restoration is one attempt to restore a path from one older shape.
type restoration struct {
	*compiler
	source      *shape
	subject, to *node  // to is nil if the name stays
	adopts      bool   // the step names a version, and so may take over its lenses
	shownAs     string // set if something at the path is not hidden
}

// run reports whether anything was restored.
func (r *restoration) run() bool {
	from := r.find()
	switch {
	case from.table == nil:
		return false
	case from.path == "":
		return r.collection(from.table)
	case !r.source.has(from):
		return false
	}
	to, name := place{r.byID(from.table.id), from.path}, r.subject
	if to.table == nil {
		r.subject.fail("restore that in an earlier step", "%s is hidden too", from.table.fullName())
	}
	if r.to != nil {
		to, name = r.target(r.to, place{table: to.table}), r.to
	}
	return r.copy(name, from, to)
}

// find returns the subject's place in the source. A collection may have been renamed since, so the
// path may use either its name now or its name then.
func (r *restoration) find() place {
	if now := r.locate(r.subject.string()); now.table != nil && now.path != "" {
		if then := (place{r.source.byID(now.table.id), now.path}); then.table != nil && r.source.has(then) {
			return then
		}
	}
	return r.source.locate(r.subject.text)
}

// known returns the full paths that the source has near the subject, for suggestions.
func (r *restoration) known() (paths []string) {
	if p := r.source.locate(r.subject.text); p.table != nil {
		for _, path := range r.source.paths(p.table) {
			paths = append(paths, place{p.table, path}.String())
		}
		return paths
	}
	for _, t := range r.source.tables {
		paths = append(paths, t.fullName())
	}
	return paths
}

func (r *restoration) collection(from *table) bool {
	if r.isShown(from) {
		return false
	}
	name := r.subject
	if r.to != nil {
		name = r.to
	}
	claimed := r.claimCollection(name)
	for _, source := range r.source.named(from.name) {
		var parent *table
		if source.parent != nil {
			parent = r.byID(source.parent.id)
		}
		r.table(name, source, claimed, parent)
	}
	return true
}

func (r *restoration) isShown(from *table) bool {
	t := r.byID(from.id)
	if t != nil {
		r.shownAs = t.fullName()
	}
	return t != nil
}

func (r *restoration) table(n *node, from *table, name string, parent *table) {
	t := from.clone()
	t.name, t.parent, t.fields = name, parent, map[string]schema.Slot{}
	if parent == nil {
		t.link = 0
	}
	if others := r.wholes(t.slot); len(others) == 0 && t.is(schema.Items) {
		n.fail("restore that in an earlier step", "the collection whose records hold those of %s is hidden too", name)
	} else if len(others) == 0 {
		t.part = nil
	} else if t.part == nil && (others[0].link != t.link || others[0].list != t.list) {
		n.fail("restore it before changing that", "%s has the same records, under another parent", others[0].fullName())
	}
	r.insert(n, t)
	r.copy(n, place{table: from}, place{table: t})
}

// copy shows at to whatever is hidden of what the source has at from, and reports whether there
// was any.
func (r *restoration) copy(n *node, from, to place) (restored bool) {
	fields, lists := r.source.contents(from)
	for _, path := range fields {
		slot := from.table.fields[path]
		if shownAs := shows(to.table, slot); shownAs != "" {
			r.shownAs = shownAs
			continue
		} else if to.table.list && (slot == to.table.order || slot == to.table.link) {
			r.shownAs = "an item's place in " + to.table.fullName()
			continue
		}
		r.adopt(place{from.table, path}, slot)
		r.checkRestorable(place{from.table, path}, slot)
		r.rules[slot] = r.source.rules[slot]
		to.table.fields[r.moved(n, path, from.path, to)], restored = slot, true
		if slot == from.table.order && to.table.order == 0 {
			to.table.order = slot
		}
		if ref, ok := from.table.refs[slot]; ok {
			to.table.refs[slot] = ref
		}
	}
	for _, list := range lists {
		if !r.isShown(list) {
			r.table(n, list, r.moved(n, list.name, from.path, to), to.table)
			restored = true
		}
	}
	return restored
}

// canShow returns an error if a lens has taken the place of a slot.
func (c *compiler) canShow(slot schema.Slot) error {
	if slices.ContainsFunc(c.version.Lenses, func(l schema.Lens) bool { return slices.Contains(l.Consumes, slot) }) {
		return errors.New("an earlier step consumed it")
	}
	return c.history.CanShow(slot)
}

// adopt takes over the lenses of a rolled-back version that a slot comes through, and hides the fields that they consume.
func (r *restoration) adopt(p place, slot schema.Slot) {
	if !r.history.IsForeign(slot) {
		return
	} else if !r.adopts {
		r.subject.fail(fmt.Sprintf("add `from: %d` to bring that lens back with it, in place of the fields that it was made from", slot.Version()),
			"%s cannot be restored by itself: %v", p, r.history.CanShow(slot))
	}
	consumed, err := r.history.Adopt(slot)
	for _, input := range consumed {
		if slices.ContainsFunc(r.version.Lenses, func(l schema.Lens) bool { return slices.Contains(l.Consumes, input) }) {
			err = fmt.Errorf("it is made from %s, and an earlier step consumed that", r.def(input).Name)
		}
		for _, t := range r.tables {
			if t.is(schema.Items) && shows(t, input) != "" {
				err = fmt.Errorf("it is made from %s, whose items are a collection now", r.def(input).Name)
			}
			// Another side of a partition keeps the field, as it did then.
			if then := r.source.byID(t.id); then == nil || shows(then, input) == "" {
				maps.DeleteFunc(t.fields, func(_ string, s schema.Slot) bool { return s == input })
				delete(t.refs, input)
			}
		}
	}
	if err != nil {
		r.subject.fail("restore it in place of the step that translates the same field", "%s cannot be restored: %v", p, err)
	}
}

func (r *restoration) checkRestorable(p place, slot schema.Slot) {
	if err := r.canShow(slot); err != nil {
		r.subject.fail("its values live on in the fields on the other side of that lens: convert those instead",
			"%s cannot be restored: %v", p, err)
	}
}
