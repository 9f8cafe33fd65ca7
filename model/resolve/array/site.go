package array

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/items"
)

// A site is where changes are made: in the record's values, or in the ghost of a removed item.
// The walk builds the new value of the author's form, and notes here what must be done besides.
type site struct {
	before forms
	ghost  path // nil for the record's values

	writes []fieldWrite
	// grafts are the removed items that come back, with the values that the author cannot see.
	grafts []graft
	// forgets says that a memory may have an item by the key of a new one.
	forgets bool
	touched []string       // the outermost items
	gone    map[*node]bool // the items that are removed, and those inside them
}

// A fieldWrite sets one field of one item. The walk has made it already if it is in the author's form.
type fieldWrite struct {
	form  int
	path  path
	name  string
	value any
	isOwn bool
}

type graft struct {
	paths []path
	ghost forms
}

func (st *site) isPlain() bool {
	return len(st.grafts) == 0 && !st.forgets && !slices.ContainsFunc(st.writes, func(w fieldWrite) bool { return !w.isOwn })
}

func (st *site) touch(p path) {
	if n := len(st.touched); n == 0 || st.touched[n-1] != p.top() {
		st.touched = append(st.touched, p.top())
	}
}

// commit gives the author's form its new value, carries that to the other forms, and settles the claims on fields.
func (r *resolution) commit(st *site, value any) forms {
	after := r.put(r.grafted(st), r.form, value)
	for form := 0; form < r.nForms && !st.isPlain(); form++ {
		patch, isChanged := r.patch(after[form]), false
		for _, w := range st.writes {
			if w.form == form && !w.isOwn {
				patch.setField(w.path, w.name, w.value)
				isChanged = true
			}
		}
		if isChanged {
			after = r.put(after, form, patch.value)
		}
	}
	r.reportUnshownMembers(st, after)
	for _, id := range st.touched {
		r.endClaims(st, id, after)
	}
	for _, w := range st.writes {
		n := r.node(w.form, w.path)
		n.addBeside(claim{by: r.by, kind: wrote, slot: r.slots[w.form].ID, field: w.name}, r.outranksStrays(w.path))
		n.remember(w.name, r.at(st.before[w.form], w.path))
	}
	return after
}

// grafted returns the forms of a site with the items that come back, in all but the author's, and with memories that match.
func (r *resolution) grafted(st *site) forms {
	if len(st.grafts) == 0 && !st.forgets {
		return st.before
	}
	all := slices.Clone(st.before)
	for form := range r.nForms {
		patch := r.patch(all[form])
		for _, g := range st.grafts {
			if p := g.paths[form]; form != r.form && r.at(g.ghost[form], p) != nil {
				patch.add(p, r.at(g.ghost[form], p), items.IsList(holderType(r.typeOf(form), p)))
			}
		}
		all[form] = patch.value
	}
	r.memorize(all)
	return all
}

// endClaims drops the claims on the fields that have changed inside one outermost item, and notes those that were unseen.
func (r *resolution) endClaims(st *site, id string, after forms) {
	e, prefix := r.entry(id), ""
	if st.ghost != nil {
		prefix = r.name(r.form, st.ghost)
	}
	for _, name := range r.namesAt(e, prefix, len(st.ghost)) {
		n := e.nodes.get(name)
		if st.gone[n] || n.ghost != nil && (st.ghost == nil || name != prefix) {
			continue
		}
		paths := r.pathsOf(n)
		isEnded := func(c claim) bool { return c.kind == wrote && paths != nil && r.ends(&c, paths, st.before, after) }
		first := slices.IndexFunc(n.claims, isEnded)
		if first < 0 {
			continue
		}
		n = r.book.node(e, name)
		n.claims = n.claims[:first+len(slices.DeleteFunc(n.claims[first:], func(c claim) bool {
			if !isEnded(c) {
				return false
			} else if r.undoes(n, &c, paths, after) || !r.saw(st, paths, &c, false) {
				form, was, is := r.Family.form(c.slot), r.leaf(st.before, paths, &c), r.leaf(after, paths, &c)
				r.lose(c.by, r.by, form, paths[form], map[string]any{c.field: was}, map[string]any{c.field: is})
				return true
			}
			return !r.keepsHidden(&c, paths, after)
		}))]
	}
}

// leaf returns the value of the field that a claim is on.
func (r *resolution) leaf(state forms, paths []path, c *claim) any {
	if form := r.Family.form(c.slot); form >= 0 {
		return items.Field(r.at(state[form], paths[form]), c.field)
	}
	return nil
}

// ends reports whether the field that a claim is on differs between two states, the first of which has its item.
func (r *resolution) ends(c *claim, paths []path, before, after forms) bool {
	form := r.Family.form(c.slot)
	if form < 0 {
		return false
	}
	item := r.at(before[form], paths[form])
	return item != nil && !items.SameField(r.itemType(form, paths[form]), item, r.at(after[form], paths[form]), c.field)
}

// spines returns each form with only the item at a path, inside the items that hold it.
func (r *resolution) spines(state forms, p path) forms {
	result := make(forms, len(r.slots))
	for form, at := range r.pathsTo(p) {
		if at == nil { // the form has only what a lens makes of the item
			at = p[:1]
		}
		result[form] = r.spine(state[form], at)
	}
	r.memorize(result)
	return result
}

func (f *Family) keyOf(id string) entryKey { return entryKey{f.slots[0].ID, id} }

// pathsOf returns the paths of a node's item, or nil if the family lacks the node's form. The caller must not change them.
func (r *resolution) pathsOf(n *node) []path {
	if form := r.Family.form(n.slot); form >= 0 {
		return r.pathsFrom(form, n.path)
	}
	return nil
}

// entry returns the entry of an outermost item, which may be changed. It first cuts the claims of the item's birth.
func (r *resolution) entry(id string) *entry {
	e := r.book.entry(r.keyOf(id))
	if e.isCut {
		return e
	}
	p := path{{key: id}}
	born, isKnown := e.born, e.born.by != nil
	if w := r.book.wholes[r.slots[0].ID]; !isKnown && w.by != nil {
		born.by = w.by
	} else if !isKnown {
		born = r.book.origin
	}
	e.born, e.isCut = birth{}, true
	first := max(r.Family.form(born.slot), 0)
	if born.by == nil || r.at(r.before[first], p) == nil {
		return e
	}
	like := claim{by: born.by, atBirth: true, vague: !isKnown || born.by.Create}
	r.claimAll(e, first, p, r.at(r.before[first], p), like)
	for form := 0; !isKnown && !born.by.Create && form < r.nForms; form++ { // nobody knows through which forms it was written
		r.claimAll(e, form, p, r.at(r.before[form], p), like)
	}
	return e
}

// usualFields is for how many fields of an item room is made in advance.
const usualFields = 8

// claimAll gives the author of an item a claim on it, on each of its fields, and on each item inside it.
func (r *resolution) claimAll(e *entry, form int, p path, item any, like claim) {
	n, t := r.nodeIn(e, form, p), r.itemType(form, p)
	like.kind, n.claims = added, slices.Grow(n.claims, min(len(t.Fields), usualFields)+2)
	n.add(like)
	claimInside := func(name string, holder any) {
		for _, key := range keysOf(holder) {
			r.claimAll(e, form, p.to(name, key), r.child(holder, key), like)
		}
	}
	if t.Of != nil {
		claimInside("", item)
		return
	}
	for _, name := range items.AppendNames(make([]string, 0, usualFields), item) {
		switch {
		case !items.IsPacked(item) && items.IsCut(t.Fields[name]):
			claimInside(name, items.Field(item, name))
		case !slices.ContainsFunc(n.claims, func(c claim) bool { return c.field == name && c.by == like.by }):
			c := like
			c.kind, c.slot, c.field = wrote, r.slots[form].ID, name
			n.add(c)
		}
	}
}

// node returns the node of an item, which may be changed.
func (r *resolution) node(form int, p path) *node { return r.nodeIn(r.entry(p.top()), form, p) }

func (r *resolution) nodeIn(e *entry, form int, p path) *node {
	n := r.book.node(e, r.name(form, p))
	if n.path == nil {
		n.slot, n.path = r.slots[form].ID, p
	}
	return n
}

// peek returns the node of an item if it has one, without cutting any claims.
func (r *resolution) peek(form int, p path) *node {
	if e := r.book.get(r.keyOf(p.top())); e != nil && e.isCut {
		return e.nodes.get(r.name(form, p))
	}
	return nil
}

// within returns the node of an item, and then those of the items inside it that are not removed. They may be changed.
func (r *resolution) within(p path) []*node {
	all := []*node{r.node(r.form, p)}
	if len(p) == r.depth {
		return all
	}
	e, own, skipped := r.entry(p.top()), r.name(r.form, p), ""
	for name, n := range e.below(own) {
		switch {
		case name == own || skipped != "" && strings.HasPrefix(name, skipped):
		case n.ghost != nil:
			skipped = name
		default:
			all = append(all, r.book.node(e, name))
		}
	}
	return all
}

// namesAt is [byName.below] for the nodes of an item at some depth. It does not search inside one that can have none.
func (f *Family) namesAt(e *entry, name string, depth int) []string {
	if name != "" && depth == f.depth && e.nodes.get(name) != nil {
		return []string{name}
	}
	return e.nodes.below(name)
}
