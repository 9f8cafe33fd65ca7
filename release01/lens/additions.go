package lens

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// Bo adds "Seal replaced." in an edit that is rejected, and removes it again before he learns that. Ana has written the same words
// in the same place. His base is just what the record holds, so only the past can show that the words are hers.
//
// So a text remembers the words that each edit added, as a share whose pieces are a string: an addition. A text repeats its
// words, so a removal takes somebody's addition only if the numbers of copies say so.
//
// An old addition forgets its words. It can have written anew a word that Bo saw only if somebody has cut one since. So a text also
// remembers its last cuts, and whoever has missed both a cut and a forgotten addition cannot remove a word in silence.

const (
	// maxAdditions is how many a text keeps. Beyond that, two of one writer become one, but for the last few.
	maxAdditions    = 64
	recentAdditions = 16
	// maxGap keeps the cost of joining two additions exact in a float.
	maxGap = 1 << 32
	// cutPieces is the encoded true.
	cutPieces = value.Raw(rune(value.TagTrue))
)

// isAddition reports whether the share holds words, joined by spaces. It holds none if there was no room, and then stands for any.
func (s *Share) isAddition() bool { return s.Pieces.Tag() == value.TagString }

func (s Share) isForgotten() bool { return s.isAddition() && s.Pieces.Text() == "" }

// isCut reports whether the share says only that its write may have removed a word.
func (s *Share) isCut() bool { return s.Pieces == cutPieces }

// missedCut returns some shares without their cuts, and the latest of those that the write's author had not seen, if there is one.
func (w *write) missedCut(shares []Share) (others, missed []Share) {
	for _, share := range shares {
		if !share.isCut() {
			others = append(others, share)
		} else if missed == nil && !w.saw(&share.Stamp) {
			missed = []Share{share}
		}
	}
	return others, missed
}

// cutsLeft returns the cuts of a write's cell. One that cuts takes the place of those that its author had seen, since whoever has
// missed those has missed this one too.
func (w *write) cutsLeft(isCut bool, old, missed []Share) []Share {
	if isCut {
		return append([]Share{{w.cell.Stamp, w.slot.id, cutPieces}}, missed...)
	}
	return slices.DeleteFunc(old, func(s Share) bool { return !s.isCut() })
}

func (s *Share) setWords(words ...string) { s.Pieces, _ = value.Encode(strings.Join(words, " ")) }

// A rewording is the words that a write adds to a text and those that it removes, each as often as it does.
type rewording struct {
	added   []string
	removed map[any]int
}

// reword returns what a write does to a text, or nil if that is not known. It also reports whether the write may remove a word.
func (w *write) reword(cells []Cell, set *Set) (_ *rewording, isCut bool) {
	if w.rule(w.slot, &w.from) != Text {
		return nil, false
	}
	base, isKnown := w.knownBase(cells, set)
	if !isKnown {
		return nil, w.lastOverwritten(cells, w.slot) >= 0
	}
	change := rewordingOf(text(base), set.Value.Text())
	return change, len(change.removed) > 0
}

func rewordingOf(base, ours string) *rewording {
	was, is := changedWords(base, ours)
	r := &rewording{removed: count(was)}
	for _, word := range piecesOf(is) {
		if r.removed[word] > 0 {
			r.removed[word]--
		} else {
			r.added = append(r.added, word.(string))
		}
	}
	maps.DeleteFunc(r.removed, func(_ any, copies int) bool { return copies == 0 })
	return r
}

// changedWords returns two texts without the whole words that they share at each end.
func changedWords(a, b string) (_, _ string) {
	start, end := 0, 0
	for i := 0; i < min(len(a), len(b)) && a[i] == b[i]; i++ {
		if a[i] == ' ' {
			start = i + 1
		}
	}
	for n := 1; start+n <= min(len(a), len(b)) && a[len(a)-n] == b[len(b)-n]; n++ {
		if a[len(a)-n] == ' ' {
			end = n
		}
	}
	return a[start : len(a)-end], b[start : len(b)-end]
}

// A removal is the work of finding which unseen additions a write has removed.
type removal struct {
	write
	rule       Rule
	base, ours any
	// pieces has the key of each piece that it removes. That is true if the piece may be from a rejected edit.
	pieces map[any]bool
	// cutsOlder says that its own backlog did not add them all, and cutsOwn that it may have added some.
	cutsOlder, cutsOwn bool
	room               int          // for the values that it is compared with
	taken              map[any]bool // the words that it has removed from people who are told so
}

// takenAdditions returns the shares, latest first, of which the write may have removed a piece that its author took for another copy.
// It also returns those words. The last cell is the write's, and old is the shares that have passed to it, but for the cuts.
func (w *write) takenAdditions(cells []Cell, set *Set, index int, old []Share, hasMissedCut bool) (found []Share, words map[any]bool) {
	c, rule := &cells[len(cells)-1], w.rule(w.slot, &w.from)
	if !c.merges() || w.from.Launch == 0 || rule != Text && (rule != Members || !w.isOnTop()) {
		return nil, nil
	}
	missed := slices.DeleteFunc(slices.Clone(old), func(s Share) bool { return w.saw(&s.Stamp) || s.isAddition() != (rule == Text) })
	if len(missed) == 0 {
		return nil, nil
	}
	change := set
	if c.contested() {
		change = &c.Set
	}
	r := removal{write: *w, rule: rule, base: change.Base.Apply(change.Value).Decode(), ours: change.Value.Decode(), taken: map[any]bool{}}
	r.room = slackOf(index) + bulk(r.base) + 2*bulk(r.ours)
	if r.findPieces(set, change, old); len(r.pieces) == 0 {
		return nil, nil
	}
	// Each addition is counted in the first cell that includes it.
	byCell, order := map[int][]Share{}, []int(nil)
	for _, share := range missed {
		i := w.holderOf(cells, &share)
		if byCell[i] == nil && i < len(cells)-1 {
			order = append(order, i)
		}
		byCell[i] = append(byCell[i], share)
	}
	for _, i := range order {
		found = append(found, r.takenFrom(&cells[i], byCell[i])...)
	}
	// A word of its own may be one that a colleague added too. The merge has then given both a share, unless only a lens could tell.
	mayBeShared := func(s *Share) bool {
		return r.cutsOwn && c.contested() && (w.stray != nil || w.Translator.slot(s.Slot).unaltered() != w.slot.unaltered())
	}
	if i := slices.IndexFunc(missed, func(s Share) bool { return s.isForgotten() && (hasMissedCut && r.cutsOlder || mayBeShared(&s)) }); i >= 0 {
		found = append(found, missed[i])
	}
	return found, r.taken
}

// holderOf returns the index of the first cell that includes a share, or else that of the last cell, which is the write's.
func (w *write) holderOf(cells []Cell, share *Share) int {
	i, _ := slices.BinarySearchFunc(cells[:len(cells)-1], share.Position, func(c Cell, p uint64) int { return cmp.Compare(c.Position, p) })
	for i < len(cells)-1 && !w.overwrites(&cells[i]) {
		i++
	}
	return i
}

// findPieces finds the pieces that both a set and the change that its cell makes remove. It leaves out unseen words that a merge
// has kept once, which have shares of their own.
func (r *removal) findPieces(set, change *Set, old []Share) {
	had, has := count(set.Base.Apply(set.Value).Decode()), count(set.Value.Decode())
	own, agreed, forgetsOwn := map[any]int{}, map[any]int{}, false
	for _, share := range old {
		counts, isAgreed := own, !share.isAddition() && r.rule == Text
		if share.Position <= r.from.Seen || isAgreed == r.saw(&share.Stamp) {
			continue
		} else if isAgreed {
			counts = agreed
		}
		forgetsOwn = forgetsOwn || share.isForgotten()
		for _, p := range piecesOf(share.Pieces.Decode()) {
			counts[keyOf(p)]++
		}
	}
	r.pieces = map[any]bool{}
	for key := range removedBy(change) {
		if had[key] > has[key] && agreed[key] == 0 {
			isOlder := had[key] > has[key]+own[key]
			r.pieces[key], r.cutsOlder = r.isOnTop() && isOlder, r.cutsOlder || isOlder
			r.cutsOwn = r.cutsOwn || own[key] > 0 || forgetsOwn
		}
	}
}

// takenFrom returns those that the write has taken of some unseen shares, which a cell includes.
//
// A word is surely taken if the merge leaves fewer copies than were added unseen. One that may be from a rejected edit is also
// taken if the base has more copies than the cell had before those additions. Where a lens may spell it otherwise, all pieces count as one.
func (r *removal) takenFrom(holder *Cell, shares []Share) (found []Share) {
	added, adder := map[any]int{}, map[any]int{}
	for i, share := range slices.Backward(shares) {
		for _, p := range piecesOf(share.Pieces.Decode()) {
			added[keyOf(p)]++
			adder[keyOf(p)] = i
		}
	}
	unnamed := slices.IndexFunc(shares, Share.isForgotten)
	mayRespell := r.Translator.slot(holder.Slot).unaltered() != r.slot.unaltered()
	suspects := maps.Clone(r.pieces)
	maps.DeleteFunc(suspects, func(key any, mayBeRejected bool) bool {
		return !(r.rule == Text && added[key] > 0 || mayBeRejected && (mayRespell || unnamed >= 0))
	})
	if len(suspects) == 0 {
		return nil
	}
	var t, m map[any]int
	if r.room -= len(holder.Value); r.room >= 0 {
		theirs := holder.Value.Decode()
		if t = count(theirs); r.rule == Text && text(theirs) != "" {
			merged, _, _ := r.rule.merge(r.slot, r.base, theirs, r.ours)
			m = count(merged)
		}
	}
	b, told := count(r.base), map[int]bool{}
	hasFewer := total(t) < total(b)+total(added)
	for key, mayBeRejected := range suspects {
		i, copies := adder[key], added[key]
		if copies == 0 {
			i, copies = unnamed, 1
		}
		isTaken := t == nil || m[key] < t[key] && t[key] < b[key]+copies && (mayBeRejected || m[key] < copies)
		if r.rule == Text && i >= 0 && isTaken {
			told[i], r.taken[key] = true, true
		} else if mayBeRejected && mayRespell && t[key] == 0 && hasFewer {
			told[0] = true
		}
	}
	for _, i := range slices.Sorted(maps.Keys(told)) {
		found = append(found, shares[i])
	}
	return found
}

func total(counts map[any]int) (sum int) {
	for _, n := range counts {
		sum += n
	}
	return sum
}

// additionsLeft returns the additions of a write's cell: its own, and what is left of the old. fresh are its other new shares, and
// taken the words that it has removed from people who are told so.
func (w *write) additionsLeft(c *Cell, change *rewording, fresh, old []Share, taken map[any]bool) (left []Share) {
	var has map[any]int
	if change == nil && len(old) > 0 {
		has = count(c.Value.Decode())
	} else if change != nil {
		added := change.added
		for _, share := range fresh {
			agreed := count(share.Pieces.Decode())
			added = slices.DeleteFunc(added, func(word string) bool { return agreed[word] > 0 })
		}
		if len(added) > 0 {
			left = append(left, Share{Stamp: c.Stamp, Slot: c.Slot})
			left[0].setWords(added...)
		}
	}
	for _, share := range old {
		isGone := func(word string) bool {
			if change == nil {
				return share.Slot == c.Slot && has[word] == 0
			} else if change.removed[word] == 0 || !taken[word] && !w.saw(&share.Stamp) {
				return false
			}
			change.removed[word]--
			return true
		}
		if words := share.Pieces.Text(); words != "" && (change == nil || len(change.removed) > 0) {
			kept := slices.DeleteFunc(strings.Split(words, " "), isGone)
			if len(kept) == 0 {
				continue
			}
			share.setWords(kept...)
		}
		left = append(left, share)
	}
	for len(left) > maxAdditions {
		left = joinTwo(left)
	}
	// The additions that the write has missed have room of their own, so that a long backlog does not make the text forget them.
	bytes := map[bool]int{}
	for i := range left {
		isSeen := left[i].Position == c.Position || w.saw(&left[i].Stamp)
		if bytes[isSeen] += len(left[i].Pieces); bytes[isSeen] > maxShareBytes {
			left[i].setWords()
		}
	}
	return left
}

// joinTwo gives the words of an addition to the next one by the same writer. Whoever saw only the first is then taken to have
// missed both, so it chooses two that are short and close together. If no two can be joined, the oldest lose their words.
func joinTwo(all []Share) []Share {
	older, later, least := -1, -1, uint64(0)
	for i := recentAdditions; i < len(all); i++ {
		a, j := &all[i], i-1
		for j >= 0 && (all[j].Subject != a.Subject || all[j].Author != a.Author || all[j].Slot != a.Slot) {
			j--
		}
		if j < 0 || (a.Pieces.Text() == "") != (all[j].Pieces.Text() == "") || all[j].Position < a.Position {
			continue
		}
		words := 2 + strings.Count(a.Pieces.Text(), " ") + strings.Count(all[j].Pieces.Text(), " ")
		if cost := uint64(words) * min(all[j].Position-a.Position, maxGap); older < 0 || cost <= least {
			older, later, least = i, j, cost
		}
	}
	if last := len(all) - 1; older < 0 {
		all[last-2].setWords() // two, since one may be the remover's own
		all[last-1].setWords()
		return all[:last]
	} else if words := all[older].Pieces.Text(); words != "" {
		all[later].setWords(all[later].Pieces.Text(), words)
	}
	return slices.Delete(all, older, older+1)
}
