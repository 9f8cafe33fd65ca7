package field

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/threeway"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A claim on words is a range of bytes, which follows its words as the text changes. Only the part of a text that has changed is ever
// cut into words, so a keystroke costs little however long the text is.

// A rewording is the difference between two texts.
type rewording struct {
	oldText, newText string
	// The texts share the bytes before start, and those from oldEnd and newEnd on. old and new are the words between.
	start, oldEnd, newEnd int
	old, new              []threeway.Word
	// oldAt and newAt have the offset of each word. moved has the index of each old word among the new ones, or -1.
	oldAt, newAt, moved []int
	// added has the indexes of the new words that are not old ones.
	added []int
	cut   map[string]bool // see [rewording.cuts]
}

// A room is the memory for the lists of words that one resolution makes. The zero room is ready for use.
type room struct {
	words   []threeway.Word
	numbers []int
}

// maxRoomWords bounds the room that is kept for the next resolution.
const maxRoomWords = 1 << 12

// emptied returns a room for the next resolution.
func (m *room) emptied() room {
	if cap(m.words) > maxRoomWords {
		return room{}
	}
	clear(m.words)
	return room{m.words[:0], m.numbers[:0]}
}

// mark returns how much of the room is taken.
func (m *room) mark() [2]int { return [2]int{len(m.words), len(m.numbers)} }

func (m *room) freeSince(mark [2]int) { m.words, m.numbers = m.words[:mark[0]], m.numbers[:mark[1]] }

// repeat returns a list with so many copies of a number.
func (m *room) repeat(number, count int) []int {
	start := len(m.numbers)
	for m.numbers = slices.Grow(m.numbers, count); count > 0; count-- {
		m.numbers = append(m.numbers, number)
	}
	return slices.Clip(m.numbers[start:])
}

// wordsIn returns the words of a part of a text, and their offsets in the whole.
func (m *room) wordsIn(text string, from, to int) (words []threeway.Word, offsets []int) {
	start := len(m.words)
	m.words = threeway.AppendWords(m.words, text[from:to])
	if words = slices.Clip(m.words[start:]); len(words) > 0 && words[len(words)-1].Text == "" {
		words = words[:len(words)-1]
	}
	offsets = m.repeat(0, len(words))
	for i, word := range words {
		offsets[i] = from + len(word.Spaces)
		from = offsets[i] + len(word.Text)
	}
	return words, offsets
}

// reword follows the words of one text into another. A word that has only moved is still there.
func (m *room) reword(old, new string) *rewording {
	start, end := value.SharedWords(old, new)
	r := m.rewordBetween(old, new, start, end)
	next, _, _ := strings.Cut(strings.TrimSpace(new[r.newEnd:]), " ")
	if end > 0 && slices.ContainsFunc(r.added, func(j int) bool { return strings.HasPrefix(next, r.new[j].Text) }) {
		return m.rewordBetween(old, new, start, 0) // an addition may slide into the words that the texts end with
	}
	return r
}

func (m *room) rewordBetween(old, new string, start, end int) *rewording {
	r := &rewording{oldText: old, newText: new, start: start, oldEnd: len(old) - end, newEnd: len(new) - end}
	r.old, r.oldAt = m.wordsIn(old, start, r.oldEnd)
	r.new, r.newAt = m.wordsIn(new, start, r.newEnd)
	r.moved = m.repeat(-1, len(r.old))
	pairs := threeway.PairWords(r.new, r.old)
	slide(pairs, r.new)
	for j, i := range pairs {
		if i >= 0 {
			r.moved[i] = j
		}
	}
	if slide(r.moved, r.old); slices.Contains(r.moved, -1) {
		threeway.PairLeftovers(r.moved, r.old, pairs, r.new)
	}
	isOld := m.repeat(0, len(r.new))
	for _, j := range r.moved {
		if j >= 0 {
			isOld[j] = 1
		}
	}
	r.added = isOld[:0]
	for j, is := range isOld {
		if is == 0 {
			r.added = append(r.added, j)
		}
	}
	return r
}

// slide moves each run of unpaired words as far on as it can go. To add "Hose not ok." after "Seal not ok." is also to add
// "not ok. Hose" after "Seal", and the merge sees it in the first way.
func slide(pairs []int, words []threeway.Word) {
	start := 0
	for i := range pairs {
		if pairs[i] >= 0 && start < i && words[start].Text == words[i].Text {
			pairs[start], pairs[i] = pairs[i], -1
			start++
		} else if pairs[i] >= 0 {
			start = i + 1
		}
	}
}

// within returns the indexes of the first of the old words that a claim has, and of the first after those.
func (r *rewording) within(c *claim) (from, to int) {
	if int(c.to) <= r.start || int(c.from) >= r.oldEnd {
		return 0, 0
	}
	from, _ = slices.BinarySearch(r.oldAt, int(c.from))
	to, _ = slices.BinarySearch(r.oldAt, int(c.to))
	return from, to
}

// lost returns the claimed words that have gone.
func (r *rewording) lost(c *claim) (words []string) {
	for i, to := r.within(c); i < to; i++ {
		if r.moved[i] < 0 {
			words = append(words, r.old[i].Text)
		}
	}
	return words
}

// loses reports whether any claimed word has gone.
func (r *rewording) loses(c *claim) bool {
	from, to := r.within(c)
	return from < to && slices.Contains(r.moved[from:to], -1)
}

// cuts reports whether any copy of a word has gone.
func (r *rewording) cuts(word string) bool {
	if r.cut == nil {
		r.cut = setOf(r.lost(&claim{to: int32(len(r.oldText))}))
	}
	return r.cut[word]
}

// appendMoved appends the runs of claimed words that are still there, at their new places.
func (r *rewording) appendMoved(claims []claim, c *claim) []claim {
	shift := int32(r.newEnd - r.oldEnd)
	if int(c.to) <= r.start {
		return append(claims, *c)
	} else if int(c.from) >= r.oldEnd && int(c.to) <= len(r.oldText) {
		claims = append(claims, *c)
		claims[len(claims)-1].from, claims[len(claims)-1].to = c.from+shift, c.to+shift
		return claims
	}
	if int(c.to) > len(r.oldText) { // the text is not the one that was claimed, as after an amendment that came too late to repair it
		return claims
	}
	runs := runs{claims: claims, first: len(claims), like: *c, text: r.newText}
	runs.add(int(c.from), r.start)
	for i, to := r.within(c); i < to; i++ {
		if j := r.moved[i]; j >= 0 {
			runs.add(r.newAt[j], r.newAt[j]+len(r.new[j].Text))
		}
	}
	runs.add(r.newEnd, int(c.to+shift))
	return runs.claims
}

// runs collects claims on parts of a text, from first on. It joins those that only spaces divide.
type runs struct {
	claims []claim
	first  int
	like   claim
	text   string
}

func (r *runs) add(from, to int) {
	if from >= to || isBlank(r.text[from:to]) {
		return
	} else if n := len(r.claims); n > r.first && int(r.claims[n-1].to) <= from && isBlank(r.text[r.claims[n-1].to:from]) {
		r.claims[n-1].to = int32(to)
		return
	}
	r.like.from, r.like.to = int32(from), int32(to)
	r.claims = append(r.claims, r.like)
}

func isBlank(s string) bool { return strings.TrimLeft(s, " \t\n\v\f\r") == "" }

// wordDifference returns the words that a change to a text adds, and those that it removes.
func wordDifference(base, ours string) (added, removed []string) {
	start, end := value.SharedWords(base, ours)
	was, is := base[start:len(base)-end], ours[start:len(ours)-end]
	return threeway.Surplus(is, was), threeway.Surplus(was, is)
}
