package field

import (
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/threeway"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// passedMark goes before a word in the book's removals, if that has not been removed but has changed sides with another. No word has a space.
const passedMark = " "

// notePassed notes the words that a change moves past a neighbour which the text lacks, as it does a rejected one. The text keeps no trace of that.
func (r *resolution) notePassed(c change) {
	change := r.room.reword(text(c.base), text(c.value))
	missing := sync.OnceValue(func() []string {
		base, now := text(c.base), text(r.now[c.slot].Value)
		start, end := value.SharedWords(base, now)
		return slices.Sorted(slices.Values(threeway.Surplus(base[start:len(base)-end], now[start:len(now)-end])))
	})
	isMissing := func(word string) bool { _, ok := slices.BinarySearch(missing(), word); return ok }
	for i := 1; i < len(change.old); i++ {
		if to := change.moved[i]; to < 0 || to > change.moved[i-1] {
			continue
		}
		present := slices.DeleteFunc([]string{change.old[i-1].Text, change.old[i].Text}, isMissing)
		if len(present) == 1 {
			r.book.removed.add(removal{hash: hashOf(r.slots[c.slot].ID, passedMark+present[0]), by: r.w.By})
		}
	}
}

// checkRetyped reports a retried addition beside a word that its writer has since moved, or cut and typed again, perhaps on the other side.
// Ana's "the very seal" is rejected, and she makes it "very the seal". The server has "the seal" both before and after that.
func (r *resolution) checkRetyped(c change, merged any, later *Actor) {
	id, op, now := r.slots[c.slot].ID, r.w.By.Op, text(r.now[c.slot].Value)
	isSince := func(by *Actor) bool { return by.Op.Writer == op.Writer && by.Op.Seq > op.Seq }
	isNoted := func(piece string) bool {
		gone, ok := r.book.removed.last(hashOf(id, piece))
		return ok && isSince(gone.by)
	}
	isRetyped := func(word string) bool {
		return isNoted(passedMark+word) || isNoted(word) && slices.ContainsFunc(r.book.claims, func(typed claim) bool {
			return typed.kind == words && typed.slot == id && isSince(typed.by) && int(typed.to) <= len(now) && threeway.HasWord(now[typed.from:typed.to], word)
		})
	}
	base, ours := undoWords(nil, threeway.Words(text(c.base)), true, isRetyped), undoWords(nil, threeway.Words(text(c.value)), true, isRetyped)
	if base == text(c.base) || !threeway.Adjoins(base, now, ours) {
		return
	}
	other, _, _ := threeway.Text(base, now, ours)
	added, _ := difference(c)
	if since, _ := wordDifference(text(c.base), now); len(surplus(added, since, true)) == 0 { // the move has brought the words along
		other = now
	} else if other == merged {
		other = threeway.OtherText(base, now, ours)
	}
	if other != merged {
		r.lose(later, c.slot, encode(other))
	}
}
