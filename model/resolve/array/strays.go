package array

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// landStrays makes the changes that have waited for the items which have arrived, in the order in which they came to each item.
func (r *resolution) landStrays(state forms) (_ forms, landed bool) {
	for waiting := slices.Compact(slices.Clone(r.arrived)); len(waiting) > 0; {
		if strays := r.takeStrays(state, waiting); len(strays) > 0 { // one that adds an item lands others itself
			state, landed = r.land(state, strays), true
		} else {
			waiting = waiting[1:]
		}
	}
	return state, landed
}

// landRemovals makes the colleagues' removals that have waited for an item which a kept stray has added under a new id. Nothing else would make them,
// and one that has been kept has no conflict any longer.
func (r *resolution) landRemovals(state forms) (_ forms, landed bool) {
	isRemoval := func(s stray) bool {
		isOfWhole := s.to.ID == "" && len(s.path) == 1 && r.Family.form(s.slot) >= 0
		return isOfWhole && r.at(s.value, s.path) == nil && s.by.IsColleague(r.by)
	}
	for key := r.keyOf(r.adopted); r.adopted != ""; landed = true {
		waiting := r.book.get(key).strays
		i := slices.IndexFunc(waiting, isRemoval)
		if i < 0 {
			break
		}
		removal := waiting[i]
		r.leaveStrays(key, slices.Delete(slices.Clone(waiting), i, i+1), &removal)
		state = r.land(state, []stray{removal})
	}
	return state, landed
}

// takeStrays closes and returns the next change that can land in the first of some outermost items, with the like changes of its op that are
// next in any of them. To land costs a pass over the whole value, so those share one.
func (r *resolution) takeStrays(state forms, ids []string) (taken []stray) {
	canLand := func(s *stray) bool {
		form := r.Family.form(s.slot)
		return s.to.ID == "" && form >= 0 && len(s.path) > r.landing[s.by] && r.hasItem(state, form, s.path)
	}
	wasShown := func(s *stray) bool { return r.at(s.base, s.path) != nil } // to return items together would ask for an order of them
	for _, id := range ids {
		var left []stray
		first, isNext := len(taken), true
		for _, s := range r.book.get(r.keyOf(id)).strays {
			lands := isNext && canLand(&s)
			if lands && len(taken) > 0 {
				like := &taken[0]
				isNext = s.by == like.by && s.slot == like.slot && len(s.path) == len(like.path) && wasShown(&s) && wasShown(like)
			}
			if lands && isNext {
				taken = append(taken, s)
			} else {
				left = append(left, s)
			}
		}
		if len(taken) == 0 {
			break
		} else if len(taken) > first {
			r.leaveStrays(r.keyOf(id), left, &taken[first])
		}
	}
	return taken
}

// land makes some changes of one op. They count as made now, and as no earlier than their items.
func (r *resolution) land(state forms, strays []stray) forms {
	by, form := *strays[0].by, r.Family.form(strays[0].slot)
	by.Epoch, by.Position, by.First = r.by.Epoch, r.by.Position, field.Later(by.First, r.by.First)
	r.landing = orNew(r.landing)
	r.landing[&by] = len(strays[0].path)
	late := r.resolution(r.Family, state, form)
	late.by, late.mode = &by, landing
	var bases, values []any
	for _, s := range strays {
		key := s.path.last().key
		late.strayed, late.guessed[key], late.presumed[key], late.returned[key] = &s.by.First, s.isGuess, s.isPresumed, true
		bases, values = append(bases, s.base), append(values, s.value)
	}
	state, _ = late.resolve(unionOf(r.typeOf(form), bases), unionOf(r.typeOf(form), values))
	return state
}

// hasItem reports whether the record has an item, even if that is removed.
func (r *resolution) hasItem(state forms, form int, p path) bool {
	for at := p; len(at) > 0 && r.at(state[form], at) == nil; at = at.parent() {
		if n := r.peek(form, at); n != nil && n.ghost != nil {
			return true
		}
	}
	return len(p) > 0 && r.at(state[form], p) != nil
}

// leaveStrays gives an item the changes that still wait, and closes the conflict of one that is done unless that has others.
func (s *session) leaveStrays(key entryKey, left []stray, done *stray) {
	s.book.entry(key).strays = left
	if !slices.ContainsFunc(left, func(other stray) bool { return other.by.Op == done.by.Op }) {
		s.result.Closed = append(s.result.Closed, done.conflict())
		s.result.Opened = slices.DeleteFunc(s.result.Opened, func(c lens.Conflict) bool { return c.ID() == done.conflict() })
	}
}

// outranksStrays returns nil unless a stray is landing in an item for which others still wait. It then tells the claims to which those may
// have to give way. The stray's own claim cannot stand in for them, since strays do not give way to each other.
func (r *resolution) outranksStrays(p path) func(*claim) bool {
	if r.strayed == nil {
		return nil
	}
	waiting := r.book.get(r.keyOf(p.top())).strays
	return func(c *claim) bool {
		return slices.ContainsFunc(waiting, func(s stray) bool { return r.cameAfter(c, s.by.First) })
	}
}

// cameAfter reports whether a claim was made elsewhere after a stray began to wait.
func (r *resolution) cameAfter(c *claim, strayed field.Rank) bool {
	return !c.atBirth && r.landing[c.by] == 0 && strayed.Before(c.by.First)
}
