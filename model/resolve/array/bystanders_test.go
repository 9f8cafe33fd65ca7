package array_test

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A removal is an op that has taken an item out of sight.
type removal struct {
	*actor
	winner lens.OpKey // against which it kept a side, if it did
	// isChosen is false for a keep, and for a plain list that replaced another.
	isChosen bool
	// unshown are the ops whose values its author could not see.
	unshown []lens.OpKey
}

// tellsBystander reports whether a keep that removes some work may tell its author, and whether it must, even if the keeper had seen it.
// It must, unless that is the winner's work, or somebody has knowingly removed it before.
func (e *edit) tellsBystander(work owner) (may, must bool) {
	if e.winner.IsZero() || work.key == e.winner || work.author == e.by.author {
		return false, false
	}
	removals := slices.Concat(e.truths[work.item].removals, e.truths[topOf(work.item)].removals)
	isAddedAgain := work.holds == nil && slices.ContainsFunc(e.truths[work.item].owners["added"], func(o owner) bool {
		return o.key == e.winner && o.author == work.author
	})
	may, must = len(removals) == 0, !isAddedAgain
	for _, r := range removals {
		may = may || slices.Contains(r.unshown, work.key) || !r.isChosen || r.isCopy || !r.isSure(work.change)
		must = must && r.author != work.author && r.winner != work.key && !(r.isChosen && e.couldSee(r.actor, work))
	}
	return may || must, must
}

// undoesBystander reports whether a keep takes back a removal that a colleague had asked for, in another op than the winning one.
func (e *edit) undoesBystander(o owner) bool {
	return !e.winner.IsZero() && o.key != e.winner && o.author != e.by.author &&
		slices.ContainsFunc(e.truths[o.item].removals, func(r removal) bool { return r.key == o.key && (r.isChosen || !r.winner.IsZero()) })
}
