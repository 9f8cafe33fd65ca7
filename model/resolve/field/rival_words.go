package field

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// reportRivalWords reports the words that a change to a text replaces, and that have been replaced already. The merge has both
// replacements, and "Valve is safe unsafe" is what neither author meant.
func (r *resolution) reportRivalWords(c change, merged any) {
	now := text(r.now[c.slot].Value)
	if c.rule != schema.MergeText || r.w.Keeps || text(c.base) == now {
		return
	}
	var losses []pieceLoss
	for _, rivalry := range threeway.Rivalries(text(c.base), now, text(c.value)) {
		var removers []*Actor
		for _, word := range rivalry.Replaced {
			for _, gone := range r.book.lastRemovals(hashOf(r.slots[c.slot].ID, word)) {
				removers = append(removers, gone.by)
			}
		}
		for i := range r.book.claims {
			other := &r.book.claims[i]
			if other.kind != words || other.slot != r.slots[c.slot].ID || !r.misses(other) || !claimsAny(other, now, rivalry.Theirs) {
				continue
			}
			// Words that were merely added beside one which somebody else has cut are no replacement of it.
			if slices.ContainsFunc(removers, func(by *Actor) bool { return !by.IsColleague(other.by) }) {
				losses = addPieceLoss(losses, other.by, c.slot, rivalry.Ours)
			}
		}
		if removers == nil && !r.w.By.crossesRestore() { // the words came from a rejected edit, or the whole text has been replaced
			r.lose(r.w.By, c.slot, encode(undo(c.rule, c.value, merged, func(word string) bool { return slices.Contains(rivalry.Theirs, word) })))
		}
	}
	for _, l := range losses {
		r.lose(l.by, c.slot, encode(undo(c.rule, now, merged, func(word string) bool { return l.pieces[word] })))
	}
}

// claimsAny reports whether a claim on a run of a text has any of some words.
func claimsAny(c *claim, text string, some []string) bool {
	return int(c.to) <= len(text) && slices.ContainsFunc(some, func(word string) bool { return threeway.HasWord(text[c.from:c.to], word) })
}
