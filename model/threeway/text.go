package threeway

import (
	"slices"
	"strings"
	"unsafe"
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
	words, clashed := NewTexts(text(base), text(theirs), text(ours)).Merge()
	return orNull(words, ours), clashed, true
}

// orNull returns a merged text, or null if that is empty and ours was null.
func orNull(merged string, ours any) any {
	if merged == "" && ours == nil {
		return nil
	}
	return merged
}

// Texts are a base and the two sides' changes to it. Each side is lined up with the base only once, whatever is asked.
type Texts struct {
	old     []string // the words of the base
	sides   [2]string
	changes [2][]hunk
	isKnown [2]bool
}

// NewTexts returns three texts to compare.
func NewTexts(base, theirs, ours string) *Texts {
	return &Texts{old: slices.AppendSeq(make([]string, 0, 2*strings.Count(base, " ")+2), words(base)), sides: [2]string{theirs, ours}}
}

// hunks returns the changes of theirs, which is side 0, or of ours. The caller must not change them.
func (t *Texts) hunks(side int) []hunk {
	if !t.isKnown[side] {
		t.changes[side], t.isKnown[side] = diffWords(t.old, t.sides[side]), true
	}
	return t.changes[side]
}

// Merge is [Text].
func (t *Texts) Merge() (merged string, clashed bool) { return t.merge(false) }

// OtherText is [Text] with the other guess wherever both sides add words in one place: it keeps all of them, ours first.
func OtherText(base, theirs, ours any) any {
	merged, _ := NewTexts(text(base), text(theirs), text(ours)).merge(true)
	return orNull(merged, ours)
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

func (t *Texts) merge(isOther bool) (merged string, clashed bool) {
	old, sides := t.old, [2][]hunk{slices.Clone(t.hunks(0)), slices.Clone(t.hunks(1))}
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
	out := joiner{text: make([]byte, 0, len(t.sides[0])+len(t.sides[1])), sides: bothSides}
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
	return unsafe.String(unsafe.SliceData(out.text), len(out.text)), len(doubts) > 0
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
	if phrase == "" || !strings.Contains(all, phrase) {
		return false
	}
	var real wordList
	if real.addFrom(phrase, 0, len(phrase), 2); len(real.words) < 2 {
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
		if h.to == h.from+1 && strings.HasPrefix(firstWord(h.text), old[h.from]) {
			grown[h.to] = true
		}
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

// text returns the string that v holds, or "" for null.
func text(v any) string {
	s, _ := v.(string)
	return s
}
