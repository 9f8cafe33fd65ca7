package array

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
)

// guess notes that an item was matched by a guess. That matters if the item has values which its author cannot see, or work
// which its author had not seen.
func (r *resolution) guess(st *site, p path, isRemoval bool) {
	n := r.node(r.form, p)
	if r.at(st.before[r.form], p) == nil {
		st = &site{before: r.load(n.ghost), ghost: p}
	}
	r.checkPresumed(st, p)
	for _, inner := range r.within(p) {
		for _, c := range inner.claims {
			if paths := r.pathsOf(inner); (c.isWork() || c.kind == removed || c.kind == placed) && paths != nil && r.crosses(st, paths, &c) {
				r.doubt(c.by, p)
			}
		}
	}
	if !isRemoval { // a removal of hidden values is a conflict, guessed or not
		for _, owner := range r.ownersOfUnshown(st, p) {
			r.doubt(owner, p)
		}
	}
	n.add(claim{by: r.by, kind: guessed})
}

// checkPresumed doubts a change that rests on a guess which the record lacks. Ana replaces Seal with Vent in a copy, her device takes
// that for a rewording, and she ticks Vent. If her first edit is rejected, the tick lands on Seal.
func (r *resolution) checkPresumed(st *site, p path) {
	if !r.presumed[p.last().key] {
		return
	}
	delete(r.presumed, p.last().key)
	if r.lacksGuess(st.before, p, r.at(r.base, p)) {
		r.doubt(r.by, p)
	}
}

// lacksGuess reports whether the record lacks the guess by which the author had an item on show.
func (r *resolution) lacksGuess(state forms, p path, shown any) bool {
	n, item := r.node(r.form, p), r.at(state[r.form], p)
	if item == nil {
		item = r.at(r.load(n.ghost)[r.form], p)
	}
	hasGuessed := slices.ContainsFunc(n.claims, func(c claim) bool { return c.kind == guessed && !c.by.IsColleague(r.by) })
	// A claim may be that of an older guess. She then saw a value that the item never had.
	return !hasGuessed || !n.hasHeld(*holderType(r.typeOf(r.form), p).Of, item, shown)
}

// crossGuesses notes the guesses at an item that the author of a change to it had not seen.
func (r *resolution) crossGuesses(st *site, p path) {
	r.checkPresumed(st, p)
	for _, c := range r.node(r.form, p).claims {
		if c.kind == guessed && r.crosses(st, r.pathsTo(p), &c) {
			r.doubt(c.by, p)
		}
	}
}

// crossPlaces notes the guesses and placements that had not seen each other. If a write that guesses also adds, removes or reorders,
// a wrong guess leaves the id in another place than its item. That misleads whoever places an item beside it, too.
func (l *listing) crossPlaces() {
	cross := func(id, doubted string, kinds ...claimKind) {
		for _, c := range l.node(l.form, l.path(id)).claims {
			if slices.Contains(kinds, c.kind) && !c.vague && c.by.IsColleague(l.by) && l.crosses(l.site, l.pathsTo(l.path(id)), &c) {
				l.doubt(c.by, l.path(doubted))
			}
		}
	}
	near := func(order []string, i int) []string { return order[max(i-1, 0):min(i+2, len(order))] }
	for i, id := range l.wanted {
		if _, ok := l.placed[id]; !ok || l.item(id) == nil {
			continue
		}
		if l.at(l.base, l.path(id)) != nil {
			l.checkPresumed(l.site, l.path(id))
		}
		for _, other := range near(l.wanted, i) {
			if isKnown := l.peek(l.form, l.path(other)) != nil; isKnown && other == id {
				cross(id, id, guessed)
			} else if isKnown {
				cross(other, other, guessedPlace)
			}
		}
	}
	for i, id := range l.earlier {
		if !l.guessed[id] {
			continue
		}
		for _, other := range near(l.earlier, i) {
			cross(other, id, placed, added)
		}
		l.node(l.form, l.path(id)).add(claim{by: l.by, kind: guessedPlace})
	}
}

// doubtStranger notes a change to an item that its author would not recognise. A copy may have given a new item the id of one that
// it replaced. If that edit is rejected, the next one names the old item and means the new.
func (l *listing) doubtStranger(p path, old, new, item any) {
	if l.t.Keyed || !items.IsList(l.t) || l.sight != byCursorOrBase || l.mode == following || l.mode == landing || l.by.First.IsLost {
		return
	}
	isText := func(v any) bool { text, _ := v.(string); return text != "" }
	isUnheardOf := func(name string) bool {
		// A text that a lens computes proves nothing, since an amendment changes it with no trace.
		isWritten := slices.ContainsFunc(l.node(l.form, p).claims, func(c claim) bool { return c.kind == wrote && c.field == name })
		return isWritten && isText(items.Field(old, name)) && isText(items.Field(item, name)) && !l.mayHaveHeld(p, name, items.Field(old, name))
	}
	if !slices.ContainsFunc(items.Differing(*l.t.Of, old, item), isUnheardOf) || !isWork(*l.t.Of, old, new) || l.wasShownByKeep(p) {
		return
	}
	for name, v := range items.Open(old) {
		if name == items.IDKey || !isText(v) {
			continue
		}
		others := l.holdersOf(name, v)
		if items.Field(l.child(l.present, p.last().key), name) == v {
			others--
		}
		if others == 0 && (items.Field(item, name) == v || slices.Contains(l.node(l.form, p).past, hashOf(name, v))) {
			return
		}
	}
	l.doubt(l.by, p)
}

// wasShownByKeep reports whether the author's own pending keep had brought an item back. She then saw the conflict's copy of it,
// which may be in a form that lacks some of its values.
func (l *listing) wasShownByKeep(p path) bool {
	view := l.view(l.by)
	return view.SawNothing() && slices.ContainsFunc(l.node(l.form, p).claims, func(c claim) bool {
		return c.kind == added && c.by.Kept.Position != 0 && !c.by.IsColleague(l.by)
	})
}

// holdersOf counts the present items that have a text in a field.
func (l *listing) holdersOf(name string, text any) int {
	if l.texts == nil {
		l.texts = map[[2]any]int{}
		for _, item := range list(l.present) {
			for name, v := range items.Open(item) {
				if _, isText := v.(string); isText {
					l.texts[[2]any{name, v}]++
				}
			}
		}
	}
	return l.texts[[2]any{name, text}]
}

// mayHaveHeld reports whether an item's field has held a value, or has been changed in a way that leaves no trace under its name.
func (l *listing) mayHaveHeld(p path, name string, v any) bool {
	n, paths := l.node(l.form, p), l.pathsTo(p)
	return slices.Contains(n.past, hashOf(name, v)) || slices.ContainsFunc(n.claims, func(c claim) bool {
		isTraceless := c.vague || len(n.past) == maxPast || l.t.Of.Fields[c.field].Kind == ""
		return c.kind == wrote && isTraceless && !l.saw(l.site, paths, &c, false) && !l.shows(l.site, p.top(), paths, &c, false)
	})
}
