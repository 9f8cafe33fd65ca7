package field

import "slices"

// A removal of one copy of a word can return from a restore before any of the copies. The words on either side then tell them apart.

// maxPairs bounds what a removal remembers of a common word. Beyond it, each returning copy is kept out with a conflict.
const maxPairs = 32

// notePairs notes the pairs of a word whose copy to cut was absent. Those that its author left keep nothing out, like a present copy.
func (r *resolution) notePairs(c change, word string) {
	pairs := r.lexiconOf(c.base).pairsWith(word)
	if len(pairs) > maxPairs {
		return
	}
	cut := surplus(pairs, r.lexiconOf(c.value).pairsWith(word), true)
	for _, pair := range pairs {
		gone := removal{hashOf(r.slots[c.slot].ID, pair), r.w.By, presentCopy}
		if slices.Contains(cut, pair) {
			gone.extent = absentCopy
		}
		r.book.removed.add(gone)
	}
}

// spares reports whether a change adds a copy of a word that a remover had left: it has a neighbour of such a copy, and none of a cut one.
func (r *resolution) spares(remover *Actor, c change, word string) (isLeft bool) {
	for _, pair := range surplus(r.lexiconOf(c.value).pairsWith(word), r.lexiconOf(c.base).pairsWith(word), true) {
		for _, gone := range r.book.lastRemovals(hashOf(r.slots[c.slot].ID, pair)) {
			if gone.by.Op != remover.Op {
				continue
			} else if gone.extent != presentCopy {
				return false
			}
			isLeft = true
		}
	}
	return isLeft
}
