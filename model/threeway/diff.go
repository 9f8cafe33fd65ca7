package threeway

import (
	"slices"
	"sync"
)

// A hunk replaces the words of the base from one index up to another.
type hunk struct {
	from, to int
	text     string
}

// maxDiffSteps bounds the search for the fewest changes. Texts that differ by more words than this
// are lined up by the words that they share, or else taken to differ everywhere but at their ends.
const maxDiffSteps = 512

// diffWords returns the hunks that turn a into b, in order. Only real words are lined up. If spaces
// were too, two rewrites of a sentence would be shuffled together word by word.
func diffWords(a []string, b string) (hunks []hunk) {
	// trim sets aside the words that a[x:toX] and b[y:toY] share at their start, and then at their end.
	trim := func(x, toX, y, toY int) (int, int, int, int) {
		for x < toX && y+len(a[x]) <= toY && hasAt(b, y, a[x]) {
			x, y = x+1, y+len(a[x])
		}
		for x < toX && y+len(a[toX-1]) <= toY && hasAt(b, toY-len(a[toX-1]), a[toX-1]) {
			toX, toY = toX-1, toY-len(a[toX-1])
		}
		return x, toX, y, toY
	}
	x, endX, y, endY := trim(0, len(a), 0, len(b))
	starts := make([]int, 0, 16) // of each hunk in b
	gap := func(toX, toY int) {
		if x, toX, y, toY := trim(x, toX, y, toY); x < toX || y < toY {
			hunks, starts = append(hunks, hunk{x, toX, b[y:toY]}), append(starts, y)
		}
	}
	d := newAligner()
	defer aligners.Put(d)
	for i := x; i < endX; i++ {
		if !isSpace(a[i][0]) {
			d.a.add(a[i], i)
		}
	}
	var found [][2]int
	if count := len(d.a.words); count > 0 {
		d.b.addFrom(b, y, endY, count+maxDiffSteps+1) // with so many, nothing can be matched
		if found = d.matches(); len(found) == 0 && count+len(d.b.words) > maxDiffSteps {
			d.keepShared(b, endY)
			found = d.matches()
		}
	}
	for _, m := range found {
		gap(d.a.places[m[0]], d.b.places[m[1]])
		x, y = d.a.places[m[0]]+1, d.b.places[m[1]]+len(d.b.words[m[1]])
	}
	gap(endX, endY)
	for i, limit := len(hunks)-1, len(a); i >= 0; i, limit = i-1, hunks[i].from-1 {
		hunks[i].settle(a, limit, b, starts[i])
	}
	return hunks
}

// settle moves a hunk that only removes or only adds as far on as it can, up to a word of a. Its text starts at b[y].
//
// To cut the second sentence of "Pump not ok. Seal not ok." is also to cut "not ok. Seal". Both sides must see it in one
// way, whatever else they have changed, or the merge would make both cuts.
func (h *hunk) settle(a []string, limit int, b string, y int) {
	end := y + len(h.text)
	for (h.from == h.to || y == end) && h.to < limit && hasAt(b, y, a[h.from]) {
		y, end = y+len(a[h.from]), end+len(a[h.to])
		h.from, h.to = h.from+1, h.to+1
	}
	h.text = b[y:end]
}

// A wordList is some words, each with its place in a text.
type wordList struct {
	words    []string
	sketches []uint32
	places   []int
}

func (l *wordList) clear() { *l = wordList{l.words[:0], l.sketches[:0], l.places[:0]} }

func (l *wordList) add(word string, place int) {
	l.words = append(l.words, word)
	l.sketches = append(l.sketches, sketch(word))
	l.places = append(l.places, place)
}

// addFrom adds the words of s[from:to] that are not spaces, up to a limit.
func (l *wordList) addFrom(s string, from, to, limit int) {
	for at := from; at < to && len(l.words) < limit; at++ {
		if !isSpace(s[at]) {
			word := firstWord(s[at:])
			l.add(word, at)
			at += len(word) - 1
		}
	}
}

func (l *wordList) keep(isKept func(string) bool) {
	all := *l
	l.clear()
	for i, word := range all.words {
		if isKept(word) {
			l.add(word, all.places[i])
		}
	}
}

// An aligner lines up two lists of words. It is pooled for the sake of its memory.
type aligner struct {
	a, b   wordList
	reach  []int32 // see [aligner.row]
	width  int
	tally  wordTable
	common commonTable
	found  [][2]int
}

var aligners = sync.Pool{New: func() any { return new(aligner) }}

func newAligner() *aligner {
	d := aligners.Get().(*aligner)
	d.a.clear()
	d.b.clear()
	return d
}

// keepShared narrows two texts that differ too much to the words by which they can still be lined up. Those are the words of a
// that b has too, but not more often. b has the first words of a part of a text, which ends at to.
func (d *aligner) keepShared(text string, to int) {
	if len(d.b.words) == 0 {
		return
	}
	tally := &d.tally
	tally.reset(len(d.a.words))
	for _, word := range d.a.words {
		tally.add(word).counts[0]++
	}
	isWanted := func(word string) bool {
		n := tally.find(word)
		if n != nil {
			n.counts[1]++
		}
		return n != nil && n.counts[1] <= n.counts[0]
	}
	last := len(d.b.words) - 1
	at := d.b.places[last] + len(d.b.words[last])
	for d.b.keep(isWanted); at < to; at++ {
		if !isSpace(text[at]) {
			word := firstWord(text[at:])
			if isWanted(word) {
				d.b.add(word, at)
			}
			at += len(word) - 1
		}
	}
	isUseful := func(word string) bool { n := tally.find(word).counts; return 0 < n[1] && n[1] <= n[0] }
	d.a.keep(isUseful)
	d.b.keep(isUseful)
}

// matches returns a longest common subsequence of a and b, as pairs of indexes in order. It is the
// greedy algorithm of Myers (1986), and gives nothing if that takes too long. The pairs are valid until the next call.
//
// A path that ends has as many more insertions than deletions as b has more words. So the paths are tried by their deletions, as
// Wu, Manber, Myers and Miller (1990) do, and a few words that a long text still has are found in one pass.
func (d *aligner) matches() [][2]int {
	gained := len(d.b.words) - len(d.a.words)
	fewest := max(-gained, 0)
	most := min(len(d.a.words), (maxDiffSteps-gained)>>1)
	if min(len(d.a.words), len(d.b.words)) == 0 || most < fewest {
		return nil
	} else if min(len(d.a.words), len(d.b.words)) <= maxShortWords {
		return d.shortMatches(most)
	}
	d.width = most + gained + 2
	d.reach = slices.Grow(d.reach[:0], (most+2)*d.width)[:(most+2)*d.width]
	for j := range d.row(-1) {
		d.reach[j] = -1
	}
	for deletions := fewest; deletions <= most; deletions++ {
		insertions := deletions + gained
		for i := range deletions + 1 {
			if i == deletions || deletions == fewest {
				d.row(i)[0] = -1
				d.extend(i, 0, insertions)
			} else {
				d.extend(i, insertions, insertions)
			}
		}
		if int(d.row(deletions)[insertions+1]) == len(d.a.words) {
			return d.retrace(deletions, insertions)
		}
	}
	return nil
}

// row has, at j+1, how far along a the best path of so many deletions and j insertions gets. Row -1 and the start of each have -1.
func (d *aligner) row(deletions int) []int32 { return d.reach[(deletions+1)*d.width:][:d.width] }

// extend works out the paths of some deletions, from one number of insertions to another.
func (d *aligner) extend(deletions, from, to int) {
	a, b := d.a.sketches, d.b.sketches
	above, row := d.row(deletions - 1)[from+1:to+2], d.row(deletions)[from+1:to+2]
	x, lead := int(d.row(deletions)[from]), from-deletions
	for j, before := range above {
		x = max(x, int(before)+1)
		for y := x + lead + j; x < len(a) && y < len(b) && a[x] == b[y] && d.a.words[x] == d.b.words[y]; y++ {
			x++
		}
		row[j] = int32(x)
	}
}

// retrace returns the matches on the best path of i deletions and j insertions.
func (d *aligner) retrace(i, j int) [][2]int {
	for d.found = d.found[:0]; i+j >= 0; {
		above, before := d.row(i - 1)[j+1], d.row(i)[j]
		for x := int(d.row(i)[j+1]) - 1; x >= int(max(above+1, before)); x-- {
			d.found = append(d.found, [2]int{x, x + j - i})
		}
		if above >= before {
			i--
		} else {
			j--
		}
	}
	slices.Reverse(d.found)
	return d.found
}
