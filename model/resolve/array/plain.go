package array

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// overrule undoes the additions, removals and reorderings in a plain array that the author of another had not seen.
func (l *listing) overrule(order []string) []string {
	var rivals, later []*field.Actor
	isOverruled := func(id string, kind claimKind) (found bool) {
		p, isBlocked := l.path(id), false
		for _, c := range l.node(l.form, p).claims {
			switch {
			case c.kind != kind || !c.by.IsColleague(l.by) || l.saw(l.site, l.paths(l.form, p), &c, false):
			case !l.isLater(&c):
				found, rivals = true, append(rivals, c.by)
			case l.isMeant(&c):
				isBlocked = true
			default:
				isBlocked, later = true, append(later, c.by)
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
	stood, placing := l.earlier, []string{}
	for _, id := range l.wanted {
		if p := l.path(id); l.item(id) == nil && l.hasGhost(p) && isOverruled(id, removed) {
			l.bringBack(p, true)
			placing = append(placing, id)
			if former := l.node(l.form, p).among; l.item(id) != nil && slices.Contains(former, id) {
				order, stood = beside(order, id, former), beside(stood, id, former)
			}
		}
	}
	isReordered, relisters := !slices.Equal(among(order, l.wanted), among(l.wanted, order)), len(rivals)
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
	for _, rival := range later {
		l.loseList(lens.Relisted, l.by, rival, func(now any) any { return l.pick(l.wanted, now) })
	}
	isGone := func(id string) bool { return l.item(id) == nil }
	return items.Place(slices.DeleteFunc(slices.Clone(order), isGone), slices.DeleteFunc(slices.Clone(placing), isGone), l.wanted)
}
