package array

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// A write that counts as one value has all that its author had on show, so it brings back an item that a colleague has removed unseen.
// The item is computed afresh, and looks like an addition.

// An unseenRemoval is an item, at any depth, that is gone from the author's form by the wish of an op which she had not seen.
type unseenRemoval struct {
	by   *field.Actor
	path path
	item any
}

func (r *resolution) unseenRemovals() (found []unseenRemoval) {
	view := r.view(r.by)
	for key, e := range r.book.entries() {
		if key.family != r.slots[0].ID {
			continue
		}
		for _, n := range e.below("") {
			if n.ghost == nil || r.pathsOf(n) == nil || r.pathsOf(n)[r.form] == nil {
				continue
			}
			p := slices.Clone(r.pathsOf(n)[r.form])
			for _, c := range n.claims {
				if c.kind == removed && !view.Saw(c.by) && !(view.NoCursor && r.sight != byCursor) {
					found = append(found, unseenRemoval{c.by, p, r.at(r.load(n.ghost)[r.form], p)})
				}
			}
		}
	}
	return found
}

// reportReturns reports those of some removals whose items are back. Each remover's side is the result without hers.
func (r *resolution) reportReturns(removals []unseenRemoval, after forms) {
	var removers []*field.Actor
	sides := map[lens.OpKey]any{}
	for _, removal := range removals {
		id := r.returnedAs(removal, after[r.form])
		if id == "" {
			continue
		}
		side, isKnown := sides[removal.by.Op]
		if !isKnown {
			side, removers = after[r.form], append(removers, removal.by)
		}
		sides[removal.by.Op] = r.replaceHolder(side, removal.path, func(holder any) any { return without(holder, id) })
	}
	for _, by := range removers {
		r.open(lens.Conflict{
			Lost: lens.Side{Stamp: by.Stamp, Sets: []lens.Set{r.set(r.form, sides[by.Op])}},
			Won:  lens.Side{Stamp: r.by.Stamp, Sets: []lens.Set{r.set(r.form, after[r.form])}},
		})
	}
}

// returnedAs returns the id of the new item of a value that matches a removed one, or "".
func (r *resolution) returnedAs(removal unseenRemoval, v any) string {
	t, before := holderType(r.typeOf(r.form), removal.path), r.finder.holder(r.before[r.form], removal.path)
	if !items.IsList(t) || removal.item == nil {
		return ""
	}
	fresh := slices.DeleteFunc(slices.Clone(list(r.finder.holder(v, removal.path))), func(item any) bool { return r.child(before, items.ID(item)) != nil })
	var how items.Save
	if len(removal.path) == 1 {
		how.Keys = r.keys[r.form]()
	}
	given, _ := items.Give(t, []any{removal.item}, bare(t, fresh), how)
	if i := items.Index(given, items.ID(removal.item)); i >= 0 && items.AreAlike(*t.Of, removal.item, fresh[i]) {
		return items.ID(fresh[i])
	}
	return ""
}
