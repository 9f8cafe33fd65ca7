package threeway

import (
	"iter"
	"slices"
	"strings"
	"unicode/utf8"
)

// Text merges word by word. If the base is "Valve leaks", one side makes it "Old valve leaks"
// and the other "Valve leaks badly", the result is "Old valve leaks badly".
//
// A word of the base is dropped if either side dropped it, and every word that either side added is
// kept. So where both changed the same word, both of the new ones appear, theirs first. A word is
// never cut, since "12.5" changed to "13.5" and to "12.7" must not give "13.7".
//
// clashed says that the result may have a word that one side removed, have a word twice, or lack one that they wrote anew: see [follow].
//
// Theirs may be far longer than the other two, which the writer has paid for. So it is only scanned, and never
// cut into a list of words.
func Text(base, theirs, ours any) (merged any, clashed, ok bool) {
	merged, clashed = mergeText(base, theirs, ours, false)
	return merged, clashed, true
}

// OtherText is [Text] with the other guess wherever both sides add words in one place: it keeps all of them, ours first.
func OtherText(base, theirs, ours any) any {
	merged, _ := mergeText(base, theirs, ours, true)
	return merged
}

// Adjoins reports whether both sides add words, and no word of the base settles which come first. One that a side has dropped
// does not, and nor does one that may have been taken for an added copy.
func Adjoins(base, theirs, ours string) bool {
	old := slices.Collect(words(base))
	isLoose, startsAt, added := make([]bool, len(old)+1), make([][2]bool, len(old)+1), map[string]bool{}
	for n, side := range []string{theirs, ours} {
		for _, h := range diffWords(old, side) {
			for i := h.from; i < h.to; i++ {
				isLoose[i] = true
			}
			for word := range words(h.text) {
				if !isSpace(word[0]) {
					startsAt[h.from][n], added[word] = true, true
				}
			}
		}
	}
	var adds [2]bool // since the last word that settles the order
	for i, starts := range startsAt {
		if adds = [2]bool{adds[0] || starts[0], adds[1] || starts[1]}; adds[0] && adds[1] {
			return true
		} else if i < len(old) && !isLoose[i] && !isSpace(old[i][0]) && !added[old[i]] {
			adds = [2]bool{}
		}
	}
	return false
}

func mergeText(base, theirs, ours any, isOther bool) (merged any, clashed bool) {
	old := slices.Collect(words(text(base)))
	sides := [2][]hunk{diffWords(old, text(theirs)), diffWords(old, text(ours))}
	slide(old, sides[0], sides[1])
	doubts := follow(old, sides)
	// agree notes that both sides have added these words in one place, so that they are put only once.
	agree := func(run string) {
		for word := range words(run) {
			if doubts[word] > 1 {
				doubts[word]--
			} else {
				delete(doubts, word)
			}
		}
	}
	out := joiner{text: make([]byte, 0, len(text(theirs))+len(text(ours))), sides: bothSides}
	var dropped [2]int // each side has replaced the words of the base before this one
	for i := 0; i <= len(old); i++ {
		out.indents = i == 0 || old[i-1] == "\n" || out.indents && isSpace(old[i-1][0])
		var here [2]hunk
		for n, hunks := range sides {
			if len(hunks) > 0 && hunks[0].from == i {
				here[n], sides[n] = hunks[0], hunks[1:]
				dropped[n] = max(dropped[n], here[n].to)
			}
		}
		switch their, our := here[0], here[1]; {
		case isOther && (their.to > i || our.to <= i):
			out.put(our.text, ourSide)
			out.put(their.text, theirSide)
		case !isOther && our.text == their.text:
			out.put(our.text, bothSides)
			agree(their.text)
		case !isOther && hasPrefix(our.text, their.text):
			out.put(our.text, ourSide)
			agree(their.text)
		case !isOther && hasPhrase(their.text, our.text):
			out.put(their.text, theirSide)
			agree(our.text)
		case their.to > i && our.to == i: // what was put before a word goes before what replaced it
			out.put(our.text, ourSide)
			out.put(their.text, theirSide)
		default:
			out.put(their.text, theirSide)
			out.put(our.text, ourSide)
		}
		switch {
		case i == len(old):
			out.trimAtSeam(bothSides)
		case i >= max(dropped[0], dropped[1]):
			if old[i] == " " && i+1 < len(old) && old[i+1] == " " && out.startsLine() {
				out.sides = bothSides // it indents the line, which [joiner.put] cannot see
			}
			out.put(old[i], bothSides)
		case i >= dropped[0]:
			out.sides &^= theirSide
		case i >= dropped[1]:
			out.sides &^= ourSide
		}
	}
	if clashed = len(doubts) > 0; len(out.text) == 0 && ours == nil {
		return nil, clashed
	}
	return string(out.text), clashed
}

// The sides of a merge, as a set.
const (
	theirSide = 1 << iota
	ourSide
	bothSides = theirSide | ourSide
)

// A joiner puts runs of words together. Two that are neighbours on neither side meet at a seam, where each may have brought
// the space between them, or neither. If one side cuts "old " and the other " seal", then "the old seal" must not become "the ".
type joiner struct {
	text    []byte
	sides   int  // those that have the last run, and no word after it that has been left out
	indents bool // only spaces come before this place on its line of the base, so a space here parts no two words
}

// put appends a run of words that some sides have.
func (j *joiner) put(run string, sides int) {
	if j.sides&sides == 0 && j.startsLine() && !j.indents && !strings.HasPrefix(run, "  ") {
		run = strings.TrimPrefix(run, " ")
	}
	if run == "" {
		return
	}
	if first, n := firstWord(run), len(j.text); !isContent(first) {
		j.trimAtSeam(sides)
	} else if n > 0 && !isSpace(j.text[n-1]) && !standsApart(first, 0) {
		j.text = append(j.text, ' ')
	}
	j.text, j.sides = append(j.text, run...), sides
}

func (j *joiner) startsLine() bool { return len(j.text) == 0 || j.text[len(j.text)-1] == '\n' }

// trimAtSeam drops a single space at the end, unless one of some sides has it before what comes next.
func (j *joiner) trimAtSeam(sides int) {
	if n := len(j.text); j.sides&sides == 0 && n > 1 && j.text[n-1] == ' ' && !isSpace(j.text[n-2]) {
		j.text = j.text[:n-1]
	}
}

// hasPhrase reports whether a run of words has another in it, which has at least two real words. One
// word would prove nothing: "a" may be the first key of "all", and the next key would then change it.
func hasPhrase(all, phrase string) bool {
	if len(phrase) > len(all) || len(realWords(phrase, 0, len(phrase), 2)) < 2 || !strings.Contains(all, phrase) {
		return false
	}
	marked := func(s string) string {
		const mark = 0xff // which no text has
		b := append(make([]byte, 0, 2*len(s)+1), mark)
		for word := range words(s) {
			b = append(append(b, word...), mark)
		}
		return string(b)
	}
	return strings.Contains(marked(all), marked(phrase))
}

// slide settles which of two equal words somebody is still typing. The base is "a", theirs is "a leak a"
// and ours is "al". Their words were put before ours by an earlier merge, so the "a" that has grown is
// the last one. slide moves their insertion to before the word.
func slide(old []string, theirs, ours []hunk) {
	grown := map[int]bool{}
	for _, h := range ours {
		grown[h.to] = grown[h.to] || h.to == h.from+1 && strings.HasPrefix(firstWord(h.text), old[h.from])
	}
	for i, h := range theirs {
		if free := i == 0 || theirs[i-1].to < h.from-1; h.from != h.to || !grown[h.to] || !free {
			continue
		}
		word := old[h.from-1]
		if rest := len(h.text) - len(word); hasAt(h.text, rest, word) {
			theirs[i] = hunk{h.from - 1, h.from - 1, word + h.text[:rest]}
		}
	}
}

// words ranges over the words of a text, and each space counts as one. Punctuation that ends a word is a word of
// its own, and so is each Chinese or Japanese character, as those are written without spaces. No cut falls
// inside a letter with its accents, or inside an emoji.
func words(s string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for s != "" {
			word := firstWord(s)
			if s = s[len(word):]; !yield(word) {
				return
			}
		}
	}
}

// ContentWords ranges over the words of a text, but for spaces and punctuation marks.
func ContentWords(s string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for word := range words(s) {
			if isContent(word) && !yield(word) {
				return
			}
		}
	}
}

func firstWord(s string) string {
	end := min(1, len(s))
	for !isCut(s, end) {
		end++
	}
	return s[:end]
}

// isCut reports whether a word of s starts or ends at i.
func isCut(s string, i int) bool {
	return i == 0 || i == len(s) || isSpace(s[i-1]) || standsApart(s, i)
}

// hasAt reports whether s has these words at i.
func hasAt(s string, i int, words ...string) bool {
	for _, word := range words {
		end := i + len(word)
		if i < 0 || !strings.HasPrefix(s[i:], word) || !isCut(s, i) || !isCut(s, end) {
			return false
		}
		i = end
	}
	return true
}

// hasPrefix reports whether a run of words begins with all the words of another.
func hasPrefix(all, start string) bool {
	return strings.HasPrefix(all, start) && hasAt(all, 0, slices.Collect(words(start))...)
}

const (
	spaces      = "\t\n\v\f\r "
	punctuation = ".,;:!?"
)

func isSpace(b byte) bool { return b == ' ' || '\t' <= b && b <= '\r' }

// standsApart reports whether what starts at s[i] needs no space before it to be a word of its own.
//
// A punctuation mark does, unless it leads into more of a word, as in "12.5". So no longer word ends with a mark. If
// "worn.," had the word "worn.", a merge that put a space after it would cut it in two, and the next merge would not find it.
func standsApart(s string, i int) bool {
	if isMark(s[i]) {
		return i+1 == len(s) || isMark(s[i+1]) || isAlwaysApart(s[i+1:])
	}
	return isAlwaysApart(s[i:])
}

func isMark(b byte) bool { return b <= '?' && strings.IndexByte(punctuation, b) >= 0 }

// isAlwaysApart reports whether s starts with a space, or with a Chinese or Japanese character.
func isAlwaysApart(s string) bool {
	if s[0] < utf8.RuneSelf {
		return isSpace(s[0])
	}
	r, _ := utf8.DecodeRuneInString(s)
	return 0x3041 <= r && r <= 0x3096 || 0x30a1 <= r && r <= 0x30fa || 0x4e00 <= r && r <= 0x9fff
}

// A hunk replaces the words of the base from one index up to another.
type hunk struct {
	from, to int
	text     string
}

// maxDiffSteps bounds the search for the fewest changes. Texts that differ by more words than this
// are taken to differ everywhere but at their ends.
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
	var starts []int // of each hunk in b
	gap := func(toX, toY int) {
		if x, toX, y, toY := trim(x, toX, y, toY); x < toX || y < toY {
			hunks, starts = append(hunks, hunk{x, toX, b[y:toY]}), append(starts, y)
		}
	}
	var wordsA, wordsB []string
	var atA []int
	for i := x; i < endX; i++ {
		if !isSpace(a[i][0]) {
			wordsA, atA = append(wordsA, a[i]), append(atA, i)
		}
	}
	atB := realWords(b, y, endY, len(wordsA)+maxDiffSteps+1) // with so many, nothing can be matched
	for _, at := range atB {
		wordsB = append(wordsB, firstWord(b[at:]))
	}
	for _, m := range matches(wordsA, wordsB) {
		gap(atA[m[0]], atB[m[1]])
		x, y = atA[m[0]]+1, atB[m[1]]+len(wordsB[m[1]])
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

// realWords returns where the words of s[from:to] start that are not spaces, up to a limit.
func realWords(s string, from, to, limit int) (starts []int) {
	for at := from; at < to && len(starts) < limit; at += len(firstWord(s[at:])) {
		if !isSpace(s[at]) {
			starts = append(starts, at)
		}
	}
	return starts
}

// matches returns a longest common subsequence of a and b, as pairs of indexes in order. It is the
// greedy algorithm of Myers (1986), and gives nothing if that takes too long.
func matches(a, b []string) (found [][2]int) {
	// reach[d][i] is how far along a the best path of d changes gets, if i of them are deletions.
	var reach [][]int
	enter := func(d, i int) (x, before int) {
		if d == 0 {
			return 0, 0
		} else if i == 0 || i < d && reach[d-1][i-1] < reach[d-1][i] {
			return reach[d-1][i], i
		}
		return reach[d-1][i-1] + 1, i - 1
	}
	if min(len(a), len(b)) == 0 || len(b)-len(a) > maxDiffSteps {
		return nil
	}
	for d := 0; d <= maxDiffSteps; d++ {
		reach = append(reach, make([]int, min(d, len(a))+1))
		for i := range reach[d] {
			x, _ := enter(d, i)
			y := x + d - 2*i
			for x < len(a) && y < len(b) && a[x] == b[y] {
				x, y = x+1, y+1
			}
			if reach[d][i] = x; x != len(a) || y != len(b) {
				continue
			}
			for ; d >= 0; d-- {
				from, before := enter(d, i)
				for x := reach[d][i] - 1; x >= from; x-- {
					found = append(found, [2]int{x, x + d - 2*i})
				}
				i = before
			}
			slices.Reverse(found)
			return found
		}
	}
	return nil
}

// text returns the string that v holds, or "" for null.
func text(v any) string {
	s, _ := v.(string)
	return s
}
