package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/threeway"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// Ana adds "very" in an edit that is rejected, and then a second "very" on top of that. If she retries the first, the merge keeps one
// copy, as it should had she noticed that the word was missing and typed it again. Nor can it tell which of her words came first.
//
// So a text remembers its last stray: a write that was on top of an edit which the record may lack. Only if one has come
// since is a retry in doubt, or a word that a backlog has typed and cut again.

// strayPieces is the encoded false.
const strayPieces = value.Raw(rune(value.TagFalse))

// isStray reports whether the share says only that its write may have been on top of a rejected edit.
func (s Share) isStray() bool { return s.Pieces == strayPieces }

// strays reports whether the write is on top of a text that none of some cells holds.
func (w *write) strays(cells []Cell, set *Set) bool {
	if set.Base == "" || !w.isOnTop() || w.rule(w.slot, &w.from) != Text {
		return false
	}
	base := set.Base.Apply(set.Value)
	for i := len(cells) - 1; i >= 0; i-- {
		if c := &cells[i]; c.Slot == set.Slot && c.Value == base {
			return false
		} else if w.overwrites(c) && (c.Slot == set.Slot || c.Position <= w.from.Seen) {
			break
		}
	}
	return true
}

// takeStray returns some shares without their strays, and the latest of those, if there is one. It notes that one if it has come since the write's cursor.
func (w *write) takeStray(shares []Share) (others, last []Share) {
	i := slices.IndexFunc(shares, Share.isStray)
	if i < 0 {
		return shares, nil
	}
	if last = []Share{shares[i]}; last[0].Position > w.from.Seen {
		w.stray = &last[0]
	}
	return slices.DeleteFunc(shares, Share.isStray), last
}

// findRetried appends the conflict of a retry with a stray, if their merge has to guess. The lost side is then the other guess, if there is one to show.
// The write's conflicts start at first.
func (w *write) findRetried(cells []Cell, set *Set, index int, conflicts []Conflict, first int) []Conflict {
	if w.stray == nil || set.Base == "" || w.op.Repeats() == 0 || w.from.Launch == RetryLaunch || w.rule(w.slot, &w.from) != Text || tellsOf(conflicts[first:], w.stray.Position) {
		return conflicts
	}
	base, ours := text(set.Base.Apply(set.Value).Decode()), set.Value.Text()
	if base == ours {
		return conflicts
	}
	conflict := w.takenFrom(w.stray, set)
	theirs, isKnown := w.textSince(cells, base, slackOf(index)+bulk(base)+2*bulk(ours))
	if !isKnown {
		return append(conflicts, conflict)
	}
	merged, _, _ := threeway.Text(base, theirs, ours)
	if other := threeway.OtherText(base, theirs, ours); other != merged {
		conflict.Lost.Value, _ = value.Encode(other) // any text can be encoded
		conflict.Won.Value, _ = value.Encode(merged)
		return append(conflicts, conflict)
	} else if threeway.Adjoins(base, theirs, ours) {
		return append(conflicts, conflict)
	}
	had, left := count(theirs), count(merged)
	for word, copies := range rewordingOf(base, ours).removed {
		if left[word] > max(had[word]-copies, 0) { // both have cut the same copy, and there is another
			return append(conflicts, conflict)
		}
	}
	return conflicts
}

// textSince returns what the cells after the write's cursor make of a text. It leaves out those that only a lens can read, and
// reports false if the stray is in such a slot, or if the others take more than so many bytes.
func (w *write) textSince(cells []Cell, base string, room int) (_ string, isKnown bool) {
	isAlike := func(id schema.Slot) bool { return w.Translator.slot(id).unaltered() == w.slot.unaltered() }
	if !isAlike(w.stray.Slot) {
		return "", false
	}
	theirs := base
	for i := range cells {
		c := &cells[i]
		if c.Position <= w.from.Seen || !w.overwrites(c) || !isAlike(c.Slot) {
			continue
		} else if room -= len(c.Value); room < 0 {
			return "", false
		} else if c.contested() && !c.tracked() {
			merged, _, _ := threeway.Text(c.Base.Apply(c.Value).Decode(), theirs, c.Value.Decode())
			theirs = text(merged)
		} else {
			theirs = c.Value.Text()
		}
	}
	return theirs, true
}
