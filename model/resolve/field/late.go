package field

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An op is late if it was held, if a restore lost it, or if it settles a conflict. It must not undo the work that came after it.

// giveWay drops the changes that would end a later claim, and reports whether all are left.
func (r *resolution) giveWay() (isWhole bool) {
	if !r.w.By.mayGiveWay() && !slices.ContainsFunc(r.made, r.retriesMembers) {
		return true
	}
	isWhole = true
	var allowed []change
	for _, c := range r.made {
		var kept bool
		if c.rule == "" || c.rule == schema.MergeSum {
			kept = r.mayMake(c) && !r.wasOverruled(c)
		} else {
			c, kept = r.withoutLaterPieces(c)
		}
		if isWhole = isWhole && kept; kept || c.rule != "" && c.rule != schema.MergeSum {
			allowed = append(allowed, c)
		}
	}
	r.made = allowed
	return isWhole
}

// retriesMembers reports whether a change to a set comes again. Its author may since have removed a member that it adds.
func (r *resolution) retriesMembers(c change) bool {
	return r.w.By.Repeats && c.rule == schema.MergeSet
}

// cameSince reports whether an op was made after the write that is retried. A later launch does not name its device's rejected
// edits, so there only the cursors speak. They are no proof, and what gives way to such an op is a conflict.
func (r *resolution) cameSince(other *Actor) bool {
	by := r.w.By
	return r.w.SeenBy(other) || !by.IsColleague(other) && !r.w.View.made(other) && compareCursors(by.Seen.Cursor, other.Seen.Cursor) <= 0
}

func (r *resolution) isLater(other *Actor) bool { return r.w.By.GivesWayTo(other) }

// mayMake reports whether a change leaves every later claim standing.
func (r *resolution) mayMake(c change) bool {
	trial, may := snapshot{Graph: r.Graph, state: r.make(r.now, c)}, true
	for i := range r.book.claims {
		if later := &r.book.claims[i]; r.isLater(later.by) && r.ends(later, &trial, []change{c}) {
			may = false
			r.yield(later, Side{r.w.By, c.slot, trial.raw(c.slot)}, false)
		}
	}
	return may
}

// yield reports a change that has given way, unless the later op's author had seen it, and surely meant to replace it.
func (r *resolution) yield(later *claim, lost Side, isGuess bool) {
	if isSure := later.by.WholeCopy || !r.w.SeenBy(later.by); isSure || isGuess {
		won := Side{By: later.by, Slot: lost.Slot}
		if s := r.Index(later.slot); r.isForm(lost.Slot, s) {
			won.Slot = s
		}
		r.report(Loss{Lost: lost, Won: won, IsGuess: !isSure})
	}
}

// keepsOut reports whether a removal was meant for a piece that a change adds only now.
func (r *resolution) keepsOut(gone removal, c change, piece string) bool {
	if gone.extent == presentCopy || !r.isLater(gone.by) && !(r.retriesMembers(c) && r.cameSince(gone.by)) {
		return false
	} else if gone.extent == absentCopy && r.spares(gone.by, c, piece) {
		return false
	}
	return !r.before.has(c.slot, piece) || c.rule == schema.MergeText && (r.w.SeenBy(gone.by) || gone.extent == absentCopy && gone.by.mayRestOn(r.w.By))
}

// removalAgainst returns the last removal that keeps a piece out. An op that is merely retried gives way only to the last of all.
func (r *resolution) removalAgainst(c change, piece string) (_ removal, ok bool) {
	removals := r.book.lastRemovals(hashOf(r.slots[c.slot].ID, piece))
	for i, gone := range slices.Backward(removals) {
		if (i == len(removals)-1 || r.isLater(gone.by)) && r.keepsOut(gone, c, piece) {
			return gone, true
		}
	}
	return removal{}, false
}

// withoutLaterPieces returns a change to a text or a set without the words or members that later ops have decided otherwise.
func (r *resolution) withoutLaterPieces(c change) (_ change, isWhole bool) {
	id, trial := r.slots[c.slot].ID, snapshot{Graph: r.Graph, state: r.make(r.now, c)}
	added, removed := difference(c)
	var revived []string // to move a word that has gone is to add it
	if c.rule == schema.MergeText {
		gained, _ := wordDifference(text(r.now[c.slot].Value), text(trial.state[c.slot].Value))
		revived = slices.DeleteFunc(surplus(gained, added, false), func(word string) bool { return r.before.has(c.slot, word) })
		added = append(added, revived...)
	}
	type decided struct {
		by    *Actor
		piece string
	}
	var blocked []decided
	var guessed []*Actor
	isRevived := setOf(revived)
	for _, piece := range distinct(added) {
		gone, ok := r.removalAgainst(c, piece)
		if !ok && r.w.Keeps && isRevived[piece] { // both sides had it, so its removal came after the conflict, whatever its rank
			gone, ok = r.book.removed.last(hashOf(id, piece))
		}
		if ok {
			if blocked = append(blocked, decided{gone.by, piece}); gone.extent == absentCopy {
				guessed = append(guessed, gone.by)
			}
		}
	}
	for i := range r.book.claims {
		later := &r.book.claims[i]
		if !r.isLater(later.by) || later.kind == share || !r.ends(later, &trial, []change{c}) {
			continue
		}
		lost := slices.Concat(added, removed) // a claim in another form has no pieces in common with the change
		if later.slot == id && later.kind > share {
			lost = r.lostPieces(later, &trial)
		}
		for _, piece := range lost {
			blocked = append(blocked, decided{later.by, piece})
		}
	}
	leavingOut := func(except *Actor) change {
		less, out := c, map[string]bool{}
		for _, b := range blocked {
			out[b.piece] = out[b.piece] || b.by != except
		}
		isOut := func(piece string) bool { return out[piece] }
		if less.value = undo(c.rule, c.base, c.value, isOut); slices.ContainsFunc(revived, isOut) {
			less.value = undo(c.rule, "", less.value, func(word string) bool { return isOut(word) && isRevived[word] })
		}
		return less
	}
	isTold := map[*Actor]bool{}
	for _, b := range blocked {
		if !isTold[b.by] {
			isTold[b.by] = true
			wanted, _ := merge(leavingOut(b.by), r.now[c.slot].Value)
			r.yield(&claim{by: b.by, slot: id}, Side{r.w.By, c.slot, encode(wanted)}, slices.Contains(guessed, b.by))
		}
	}
	if len(blocked) == 0 {
		return c, true
	}
	return leavingOut(nil), false
}
