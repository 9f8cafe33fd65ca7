package field

import "slices"

// A removal of one copy of a word can return from a restore before any of the copies. The words on either side then tell them apart.

// maxPairs bounds what a removal remembers of a common word. Beyond it, each returning copy is kept out with a conflict.
const maxPairs = 32

// pairsWith returns each copy of a word together with the word before it, and with the word after it.
func pairsWith(v any, word string) (pairs []string) {
	all, _ := wordsIn(text(v), 0, len(text(v)))
	for i := 1; i < len(all); i++ {
		if all[i-1].Text == word || all[i].Text == word {
			pairs = append(pairs, all[i-1].Text+" "+all[i].Text)
		}
	}
	return pairs
}

// notePairs notes the pairs of a word whose copy to cut was absent. Those that its author left keep nothing out, like a present copy.
func (r *resolution) notePairs(c change, word string) {
	pairs := pairsWith(c.base, word)
	if len(pairs) > maxPairs {
		return
	}
	cut := surplus(pairs, pairsWith(c.value, word), true)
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
	for _, pair := range surplus(pairsWith(c.value, word), pairsWith(c.base, word), true) {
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
