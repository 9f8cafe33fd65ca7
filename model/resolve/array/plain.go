package array

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// unseen returns the colleagues' claims of one kind on an item that the author had not seen.
func (l *listing) unseen(id string, kind claimKind) (found []claim) {
	p := l.path(id)
	for _, c := range l.node(l.form, p).claims {
		if c.kind == kind && c.by.IsColleague(l.by) && !l.saw(l.site, l.pathsTo(p), &c, false) {
			found = append(found, c)
		}
	}
	return found
}

// replacers returns the later ops that have made the list differ from the author's, without knowing of hers.
func (l *listing) replacers(order []string) (later []*field.Actor) {
	var against []claim
	isWanted, isReordered := setOf(l.wanted), !l.isAsWanted(order)
	for _, id := range order {
		if !isWanted[id] {
			against = append(against, l.unseen(id, added)...)
		}
	}
	for _, id := range l.wanted {
		if p := l.path(id); l.item(id) == nil && l.hasGhost(p) {
			against = append(against, l.unseen(id, removed)...)
		} else if l.item(id) != nil && isReordered && l.peek(l.form, p) != nil {
			against = append(append(against, l.unseen(id, placed)...), l.unseen(id, added)...)
		}
	}
	for _, c := range against {
		if l.isLater(&c) && !l.isMeant(&c) && !slices.Contains(later, c.by) {
			later = append(later, c.by)
		}
	}
	return later
}

// losesToLater notes the author's loss to each of the replacers of her list, and reports whether there are any.
func (l *listing) losesToLater(order []string) bool {
	later := l.replacers(order)
	for _, rival := range later {
		l.loseList(lens.Relisted, l.by, rival, func(now any) any { return l.pick(l.wanted, now) })
	}
	return len(later) > 0
}

// isAsWanted reports whether the items that an order shares with the author's list are in her order.
func (l *listing) isAsWanted(order []string) bool {
	return slices.Equal(among(order, l.wanted), among(l.wanted, order))
}

// overrule undoes the additions, removals and reorderings in a plain array that the author of another had not seen.
// A list that a later one has replaced undoes nothing, since the later one may rest on what it would undo.
func (l *listing) overrule(order []string) []string {
	if l.losesToLater(order) {
		return order
	}
	var rivals []*field.Actor
	isOverruled := func(id string, kind claimKind) (found bool) {
		isBlocked := false
		for _, c := range l.unseen(id, kind) {
			if l.isLater(&c) {
				isBlocked = true
			} else if found = true; !slices.Contains(rivals, c.by) {
				rivals = append(rivals, c.by)
			}
		}
		return found && !isBlocked
	}
	isWanted := setOf(l.wanted)
	for _, id := range order {
		if !isWanted[id] && isOverruled(id, added) && l.remove(l.site, l.path(id), nil, l.around(id)) {
			l.changed[id] = nil
		}
	}
	// An item returns to its former place first, since that may be a colleague's choice too.
	stood, placing, rest := l.earlier, []string{}, []string(nil)
	for _, id := range l.wanted {
		if p := l.path(id); l.item(id) == nil && l.hasGhost(p) && isOverruled(id, removed) {
			l.bringBack(p, true)
			placing = append(placing, id)
			if former := l.node(l.form, p).among; l.item(id) == nil || !slices.Contains(former, id) {
				continue
			} else if len(placing) > l.maxPasses() {
				rest = append(rest, id)
			} else {
				order, stood = beside(order, id, former), beside(stood, id, former)
			}
		}
	}
	if rest != nil {
		order, stood = items.Place(order, rest, l.wanted), items.Place(stood, rest, l.wanted)
	}
	isReordered, relisters := !l.isAsWanted(order), len(rivals)
	if len(placing) > 0 && l.losesToLater(order) { // a later op has chosen those places
		isPlaced := setOf(order)
		placing, isReordered = slices.DeleteFunc(placing, func(id string) bool { return isPlaced[id] }), false
		for _, id := range among(stood, l.entering) {
			delete(l.placed, id)
		}
	}
	for _, id := range l.wanted {
		if p := l.path(id); l.item(id) != nil && isReordered && l.peek(l.form, p) != nil && (isOverruled(id, placed) || isOverruled(id, added)) {
			l.node(l.form, p).drop(placed)
			l.node(l.form, p).add(claim{by: l.by, kind: placed})
			placing, l.placed[id] = append(placing, id), false
		}
	}
	for _, rival := range rivals {
		theirs := stood
		if slices.ContainsFunc(rivals[:relisters], func(other *field.Actor) bool { return !other.IsColleague(rival) }) {
			theirs = l.earlier
		}
		l.loseList(lens.Relisted, rival, l.by, func(now any) any { return l.pick(theirs, now, l.present) })
	}
	isGone := func(id string) bool { return l.item(id) == nil }
	return items.Place(slices.DeleteFunc(slices.Clone(order), isGone), slices.DeleteFunc(slices.Clone(placing), isGone), l.wanted)
}

// placeGhost notes the place that the author has given an item which is removed, since another list may yet bring that back.
func (l *listing) placeGhost(id string) {
	n := l.node(l.form, l.path(id))
	if !slices.ContainsFunc(n.claims, func(c claim) bool { return c.kind == placed && l.isLater(&c) }) {
		n.among = neighbourhood(l.wanted, slices.Index(l.wanted, id))
		n.add(claim{by: l.by, kind: placed})
	}
}

// displace remembers each reordering that an order undoes with a conflict. A colleague's list may bring that back,
// and its author may then dismiss the conflict. So she is told again unless it is next undone on purpose.
func (l *listing) displace(order []string) {
	stayed := among(l.earlier, order)
	if slices.Equal(stayed, among(order, stayed)) {
		return
	}
	var losers []*field.Actor
	for _, loss := range l.losses {
		if loss.relist != nil && loss.won == l.by && slices.Equal(loss.path, l.path("")) {
			losers = append(losers, loss.lost)
		}
	}
	a, before, after, isReordered := l.arrangement(), indexesOf(stayed), indexesOf(order), setOf(l.reordered)
	for _, id := range stayed {
		if l.peek(l.form, l.path(id)) == nil {
			continue
		}
		n := l.node(l.form, l.path(id))
		n.claims = slices.DeleteFunc(n.claims, func(c claim) bool {
			if c.kind != displaced {
				return false
			} else if !reverses(before, after, id, c.passed) {
				return !c.by.IsColleague(l.by) && isReordered[id] // she has chosen anew
			}
			isLost := c.by.IsColleague(l.by) && (len(losers) > 0 || l.isBystander(&c))
			if isLost {
				l.losePlace(c.by, l.by, id, l.earlier)
			}
			return !isLost
		})
		if p := a.placementOf(id); a.moves(p, id) && slices.Contains(losers, p.by) {
			passed, wanted := []string{id}, &a.indexOf(p.wish).wanted
			for other := range a.passedBy(p, id) {
				passed = append(passed, other)
			}
			slices.SortFunc(passed, func(x, y string) int { return cmp.Compare(wanted.At(x), wanted.At(y)) })
			if reverses(before, after, id, passed) {
				n.add(claim{by: p.by, kind: displaced, passed: passed})
			}
		}
	}
}

// reverses reports whether an item stood to any other as wanted has them, and does so no longer. Each item of before is in after.
func reverses(before, after map[string]int, id string, wanted []string) bool {
	own := slices.Index(wanted, id)
	for i, other := range wanted {
		if at, ok := before[other]; ok && own >= 0 && (at < before[id]) == (i < own) && (after[other] < after[id]) != (i < own) {
			return true
		}
	}
	return false
}
