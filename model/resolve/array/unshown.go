package array

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// Nobody has seen what her version cannot show. Whoever removes an item may go on to paste it elsewhere, without its hidden values,
// and nothing in either edit says so. So such a removal is always a conflict, whose lost side brings the item back.

// mayCut reports whether an op's removals may be cuts. Those of a settlement or a revert only go back to an earlier value.
func mayCut(by *field.Actor) bool { return by.Kept.Position == 0 && !by.IsRevert() }

// reportUnshown tells the authors of the hidden values of an item that the author has just removed, unless it was gone already.
func (r *resolution) reportUnshown(st *site, p path) {
	item := r.at(st.before[r.form], p)
	if item == nil || st.ghost != nil || !mayCut(r.by) {
		return
	}
	owners := r.ownersOfUnshown(st, p)
	for _, owner := range owners {
		r.losses = append(r.losses, loss{kind: lens.Hidden, lost: owner, won: r.by, form: r.form, path: p, lostItem: item})
	}
	for _, inner := range r.within(p) { // they are told again if the item returns, and a settlement then repeats the removal
		for i, c := range inner.claims {
			inner.claims[i].waived = c.waived && !slices.Contains(owners, c.by)
		}
	}
}

// wasUnshownTo reports whether the author, whose op has returned from a restore, has a value in a removed item that the item's
// remover could not see.
func (r *resolution) wasUnshownTo(removal *claim, p path) bool {
	form := r.Family.form(removal.slot)
	if form < 0 || r.pathsTo(p)[form] == nil || !mayCut(removal.by) {
		return false
	}
	ghost, at := r.load(r.node(r.form, p).ghost), r.pathsTo(p)[form]
	remover := r.resolution(r.Family, r.before, form)
	remover.by, remover.base = removal.by, ghost[form]
	return slices.Contains(remover.ownersOfUnshown(&site{before: ghost, ghost: at}, at), r.by)
}

// ownersOfUnshown returns the ops that wrote the values of an item, at any depth, which the author's form does not determine.
// If later writes have kept the values and ended those claims, the array's last writer in another version stands in.
func (r *resolution) ownersOfUnshown(st *site, p path) (owners []*field.Actor) {
	if !r.remembers {
		return nil
	}
	implied := r.alone(r.form, r.spine(st.before[r.form], p))
	hides := func(form int, at path) bool {
		return at != nil && r.isRead(form) && r.hidesIn(form, at, r.at(st.before[form], at), r.at(implied[form], at))
	}
	isHidden := false
	for form, at := range r.pathsTo(p) {
		isHidden = isHidden || hides(form, at)
	}
	if !isHidden {
		return nil
	}
	for _, inner := range r.within(p) {
		paths := r.pathsOf(inner)
		for _, c := range inner.claims {
			isUnshown := c.kind == wrote && paths != nil && items.Hides(r.leaf(st.before, paths, &c), r.leaf(implied, paths, &c))
			if isUnshown && !slices.Contains(owners, c.by) {
				owners = append(owners, c.by)
			}
		}
	}
	if owners == nil {
		return []*field.Actor{r.Past.LastWriter()}
	}
	return owners
}

// keepsHidden reports whether the field that a claim is on, in another form, still holds something inside it that the author's does not give.
func (r *resolution) keepsHidden(c *claim, paths []path, after forms) bool {
	if !r.remembers || c.slot == r.slots[r.form].ID || paths[r.form] == nil {
		return false
	}
	v := r.leaf(after, paths, c)
	if items.Open(v) == nil && list(v) == nil {
		return false
	}
	return items.Hides(v, r.leaf(r.alone(r.form, r.spine(after[r.form], paths[r.form])), paths, c))
}

// hidesIn is [items.Hides] for an item in a form. The id of a row is no value of its own.
func (r *resolution) hidesIn(form int, p path, item, implied any) bool {
	if len(p) == 1 && r.typeOf(form).Keyed && item != nil {
		item = items.With(item, "id", nil)
	}
	return items.Hides(item, implied)
}

// isRead reports whether a form is in use, or a convert computes from it a slot that is.
func (r *resolution) isRead(form int) bool {
	return r.slots[form].IsInUse(r.Revision) || slices.ContainsFunc(r.field.slots, func(s *lens.Slot) bool {
		if r.Family.form(s.ID) >= 0 || !s.IsInUse(r.Revision) {
			return false
		}
		_, entered := r.entrance(s)
		return entered == form
	})
}

// reportUnshownMembers reports the author's writes of maps, in the fields of items, that remove members with hidden values.
func (r *resolution) reportUnshownMembers(st *site, after forms) {
	for _, w := range st.writes {
		if w.isOwn && st.ghost == nil && r.remembers && mayCut(r.by) && r.hasMembers(w) {
			r.reportMembersOf(st, w, after)
		}
	}
}

// hasMembers reports whether a field is written as one value, although it holds objects.
func (r *resolution) hasMembers(w fieldWrite) bool {
	return items.HoldsObjects(holderType(r.typeOf(w.form), w.path).Of.Fields[w.name])
}

// hasMembersUnshownTo reports whether a late write of such a field has values that the author of a later claim could not see.
// trial has the item after the write.
func (r *resolution) hasMembersUnshownTo(later *claim, w fieldWrite, trial forms) bool {
	form := r.Family.form(later.slot)
	return r.hasMembers(w) && form >= 0 && items.Hides(w.value, items.Field(r.at(r.alone(form, trial[form])[w.form], w.path), w.name))
}

func (r *resolution) reportMembersOf(st *site, w fieldWrite, after forms) {
	p, own := w.path, holderType(r.typeOf(r.form), w.path).Of.Fields
	implied := r.alone(r.form, r.spine(st.before[r.form], p))
	for form, at := range r.pathsTo(p) {
		if at == nil || !r.isRead(form) {
			continue
		}
		was, shown, is := items.Open(r.at(st.before[form], at)), items.Open(r.at(implied[form], at)), items.Open(r.at(after[form], at))
		for _, name := range keysOf(was) {
			t := holderType(r.typeOf(form), at).Of.Fields[name]
			// A field that the author has cut into items has had each removal reported.
			if lost, hasLost := items.PutBack(t, was[name], shown[name], is[name]); hasLost && !items.IsCut(own[name]) {
				r.lose(r.lastWriter(form, at, name), r.by, form, at, map[string]any{name: lost}, map[string]any{name: is[name]})
			}
		}
	}
}

// lastWriter returns the last op that has a claim on an item's field in another form than the author's.
// A write that keeps the hidden values ends that claim too, so the last writer of the whole array in another version stands in.
func (r *resolution) lastWriter(form int, p path, name string) *field.Actor {
	for _, c := range slices.Backward(r.node(form, p).claims) {
		if c.kind == wrote && c.field == name && c.slot != r.slots[r.form].ID {
			return c.by
		}
	}
	return r.Past.LastWriter()
}
