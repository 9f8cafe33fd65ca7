package threeway

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"
)

// A Word is a word or a punctuation mark of a text, with the spaces before it. Spaces that end the text come before an empty word.
type Word struct{ Spaces, Text string }

// Words cuts a text as [Text] does.
func Words(s string) []Word {
	if s == "" {
		return nil
	}
	return AppendWords(make([]Word, 0, strings.Count(s, " ")+2), s)
}

// AppendWords appends the [Words] of a text.
func AppendWords(all []Word, s string) []Word {
	start := 0
	for at := 0; at < len(s); at++ {
		if !isSpace(s[at]) {
			word := firstWord(s[at:])
			all, start = append(all, Word{s[start:at], word}), at+len(word)
			at = start - 1
		}
	}
	if start < len(s) {
		all = append(all, Word{s[start:], ""})
	}
	return all
}

// PairWords returns, for each word, its index among the former ones, or -1 if it is new.
func PairWords(words, former []Word) []int {
	pairs := make([]int, len(words))
	start, end := 0, 0
	for ; start < min(len(words), len(former)) && words[start].Text == former[start].Text; start++ {
		pairs[start] = start
	}
	for ; start+end < min(len(words), len(former)) && words[len(words)-1-end].Text == former[len(former)-1-end].Text; end++ {
		pairs[len(words)-1-end] = len(former) - 1 - end
	}
	d := newAligner()
	defer aligners.Put(d)
	for i := start; i < len(words)-end; i++ {
		d.a.add(words[i].Text, i)
		pairs[i] = -1
	}
	for i := start; i < len(former)-end; i++ {
		d.b.add(former[i].Text, i)
	}
	for _, m := range d.matches() {
		pairs[start+m[0]] = start + m[1]
	}
	return pairs
}

// PairLeftovers gives each former word whose place is -1 that of the first equal word which has no pair, and has not been given away.
func PairLeftovers(places []int, former []Word, pairs []int, words []Word) {
	d := newAligner()
	defer aligners.Put(d)
	d.tally.reset(len(words))
	// The first count of a word is 1 more than the index of its first such copy, and next leads from each to the one after it.
	next := append(make([]int, 0, 64), make([]int, len(words))...)
	for j, word := range slices.Backward(words) {
		if pairs[j] < 0 {
			first := &d.tally.add(word.Text).counts[0]
			next[j], *first = *first, j+1
		}
	}
	for i, word := range former {
		if places[i] >= 0 {
			continue
		} else if n := d.tally.find(word.Text); n != nil && n.counts[0] > 0 {
			places[i] = n.counts[0] - 1
			n.counts[0] = next[places[i]]
		}
	}
}

// NeedsSpace reports whether a word would run together with one that came straight before it.
func NeedsSpace(word string) bool { return word != "" && !standsApart(word, 0) }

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

func firstWord(s string) string {
	if s == "" || isSpace(s[0]) {
		return s[:min(1, len(s))]
	}
	end := 1
	if len(s) > 8 { // Latin letters, whose top two bits are 01, are passed over together
		next := binary.LittleEndian.Uint64([]byte(s[1:9]))
		end += bits.TrailingZeros64((next|^(next<<1))&0x8080808080808080) / 8
	}
	for ; end < len(s); end++ {
		if b := s[end]; mayStandApart[b] && (b == ' ' || standsApart(s, end)) {
			return s[:end]
		}
	}
	return s
}

// mayStandApart has the first byte of everything that [standsApart].
var mayStandApart = func() (table [256]bool) {
	for _, b := range []byte(spaces + punctuation + "\xe3\xe4\xe5\xe6\xe7\xe8\xe9") {
		table[b] = true
	}
	return table
}()

// HasWord reports whether a text has a word that is not a space.
func HasWord(s, word string) bool {
	for at := 0; word != "" && !isSpace(word[0]); {
		i := strings.Index(s[at:], word)
		if i < 0 {
			break
		}
		found := firstWord(s[at+i:])
		if isCut(s, at+i) && len(found) == len(word) {
			return true
		}
		at += i + len(found)
	}
	return false
}

// Among reports, for each of some words, whether a text has it. It reads the text only once, and no further than it must.
func Among(s string, wanted []string) []bool {
	d := newAligner()
	defer aligners.Put(d)
	d.tally.reset(len(wanted))
	for _, word := range wanted {
		d.tally.add(word)
	}
	for at, left := 0, len(d.tally.entries); at < len(s) && left > 0; at++ {
		if isSpace(s[at]) {
			continue
		}
		word := firstWord(s[at:])
		at += len(word) - 1
		if n := d.tally.find(word); n != nil && n.counts[0] == 0 {
			n.counts[0], left = 1, left-1
		}
	}
	found := make([]bool, len(wanted))
	for i, word := range wanted {
		found[i] = d.tally.find(word).counts[0] > 0
	}
	return found
}

// Surplus returns, in order, the words of one text that another lacks, and the further copies of those that it has.
func Surplus(of, over string) []string {
	d := newAligner()
	defer aligners.Put(d)
	d.a.addFrom(of, 0, len(of), len(of))
	d.tally.reset(len(d.a.words))
	for _, word := range d.a.words {
		d.tally.add(word)
	}
	for at := 0; at < len(over) && len(d.a.words) > 0; at++ {
		if isSpace(over[at]) {
			continue
		}
		word := firstWord(over[at:])
		at += len(word) - 1
		if n := d.tally.find(word); n != nil {
			n.counts[0]++
		}
	}
	extra := make([]string, 0, len(d.a.words))
	for _, word := range d.a.words {
		if n := d.tally.find(word); n.counts[0] == 0 {
			extra = append(extra, word)
		} else {
			n.counts[0]--
		}
	}
	return extra
}

// sketch is a quick and weak hash of a word.
func sketch(word string) uint32 {
	if word == "" {
		return 0
	}
	return uint32(len(word))<<24 | uint32(word[0])<<16 | uint32(word[len(word)/2])<<8 | uint32(word[len(word)-1])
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
