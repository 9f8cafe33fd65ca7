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
	var authors map[string][]*Actor
	var unclaimed []string
	for _, rivalry := range threeway.Rivalries(text(c.base), now, text(c.value)) {
		if authors == nil {
			authors = r.unseenAuthors(c.slot)
		}
		var removers []*Actor
		for _, word := range distinct(rivalry.Replaced) {
			for _, gone := range r.book.lastRemovals(hashOf(r.slots[c.slot].ID, word)) {
				removers = withActor(removers, gone.by)
			}
		}
		var rivals []*Actor
		for _, word := range rivalry.Theirs {
			for _, author := range authors[word] {
				rivals = withActor(rivals, author)
			}
		}
		for _, rival := range rivals {
			// Words that were merely added beside one which somebody else has cut are no replacement of it.
			if removers == nil && (r.w.Provisional || r.wroteWholeText(rival)) || slices.ContainsFunc(removers, func(by *Actor) bool { return !by.IsColleague(rival) }) {
				losses = addPieceLoss(losses, rival, c.slot, rivalry.Ours)
			}
		}
		if removers == nil && !r.w.By.CrossesRestore() { // the words may have come from a rejected edit
			unclaimed = append(unclaimed, rivalry.Theirs...)
		}
	}
	if isUnclaimed := setOf(unclaimed); unclaimed != nil && !r.missesAny() {
		r.lose(r.w.By, c.slot, encode(undo(c.rule, c.value, merged, func(word string) bool { return isUnclaimed[word] })))
	}
	for _, l := range losses {
		r.lose(l.by, c.slot, encode(undo(c.rule, now, merged, func(word string) bool { return l.pieces[word] })))
	}
}

// unseenAuthors returns, for each word of a text, the ops that claim it and that the author had not seen.
func (r *resolution) unseenAuthors(slot int) map[string][]*Actor {
	now, authors := text(r.now[slot].Value), map[string][]*Actor{}
	for i := range r.book.claims {
		if c := &r.book.claims[i]; c.kind == words && c.slot == r.slots[slot].ID && int(c.to) <= len(now) && r.misses(c) {
			for _, word := range threeway.Words(now[c.from:c.to]) {
				authors[word.Text] = withActor(authors[word.Text], c.by)
			}
		}
	}
	return authors
}

// wroteWholeText reports whether an op's words come from a write of the whole text, which notes no cut.
func (r *resolution) wroteWholeText(by *Actor) bool {
	return slices.ContainsFunc(r.book.claims, func(c claim) bool { return c.by == by && c.kind == words && c.ofWhole })
}

func withActor(all []*Actor, by *Actor) []*Actor {
	if slices.Contains(all, by) {
		return all
	}
	return append(all, by)
}
