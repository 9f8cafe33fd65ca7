package letters

import (
	"strings"
	"unicode"
)

// maxWord is how many letters of a word count.
const maxWord = 64

// joiners hold together a name or a code, as in O'Brien and PV-104, which people type with or without them.
const joiners = "'./_-"

type span struct{ first, last rune }

func isIn(r rune, spans []span) bool {
	for _, s := range spans {
		if s.first <= r && r <= s.last {
			return true
		}
	}
	return false
}

// These are the SDK's own ranges, so that both clients cut a text alike.
var (
	wordLetters = []span{
		{'a', 'z'}, {'0', '9'}, {0xf8, 0x60b}, {0x620, 0x6d3}, {0x6d5, 0x963}, {0x966, 0x1fff}, {0x2c00, 0x2dff}, {0x3005, 0x3007},
		{0x3040, 0x30fa}, {0x30fc, 0xd7ff}, {0x10000, 0x1efff}, {0x20000, 0x3ffff},
	}
	// unspaced are Thai, Lao, Burmese, Khmer, Japanese and Chinese, which put no blanks between words.
	unspaced = []span{{0xe00, 0xeff}, {0x1000, 0x109f}, {0x1780, 0x17ff}, {0x3005, 0x3007}, {0x3040, 0x9fff}, {0x20000, 0x3ffff}}
	// stops are the marks between Tibetan syllables, and those that end a Burmese clause.
	stops = []span{{0xf0b, 0xf14}, {0x104a, 0x104b}}
	// fractions, such as a half, must not run into the number before them.
	fractions = []span{{0xbc, 0xbe}, {0x2150, 0x215e}}
	// untyped are soft hyphens, joiners of no width, and the vowel marks of Hebrew and Arabic.
	untyped = []span{{0xad, 0xad}, {0x591, 0x5bd}, {0x5c1, 0x5c2}, {0x64b, 0x65f}, {0x200c, 0x200d}}
	dashes  = []span{{0x2010, 0x2013}, {0x2212, 0x2212}}
)

func isDigit(r rune) bool  { return '0' <= r && r <= '9' }
func isJoiner(r rune) bool { return strings.ContainsRune(joiners, r) }

// Words returns those of a search. Each must begin one of a record's terms.
func Words(text string) (words []string) {
	for _, word := range split(text) {
		if joined := join(word); joined != "" {
			words = append(words, joined)
		}
	}
	return words
}

// AppendTerms appends each word of a text, and the rest of it from each later part on. So "PV-104" has "pv104" and "104".
// A number after a word may be a code that is written apart, so "PV 104" has "pv104" too.
func AppendTerms(terms []string, text string) []string {
	previous := ""
	for _, word := range split(text) {
		if isDigit(rune(word[0])) && previous != "" && !strings.ContainsFunc(previous, isDigit) {
			terms = append(terms, join(previous+word))
		}
		last := rune(0)
		for at, r := range word {
			if beginsPart := at == 0 || !isJoiner(r) && (isJoiner(last) || isDigit(r) != isDigit(last)); beginsPart {
				terms = append(terms, join(word[at:]))
			}
			last = r
		}
		previous = word
	}
	return terms
}

func split(text string) []string {
	var spaced []rune
	for _, r := range text {
		if r > unicode.MaxASCII && isIn(r, fractions) {
			spaced = append(spaced, ' ')
		}
		spaced = append(spaced, r)
	}
	letters := []rune(strings.Map(asTyped, Plain(string(spaced))))
	var out strings.Builder
	for i, r := range letters {
		hasNext := i+1 < len(letters)
		switch {
		case r == ',' && i > 0 && hasNext && isDigit(letters[i-1]) && isDigit(letters[i+1]):
			out.WriteByte('.')
		case r <= unicode.MaxASCII || !isIn(r, unspaced):
			out.WriteRune(r)
		case hasNext && isIn(letters[i+1], unspaced): // such a script is cut into pairs
			out.WriteString(" " + string(letters[i:i+2]))
		default:
			out.WriteString(" " + string(r) + " ")
		}
	}
	return strings.FieldsFunc(out.String(), func(r rune) bool { return !isIn(r, wordLetters) && !isJoiner(r) })
}

func asTyped(r rune) rune {
	switch {
	case r <= unicode.MaxASCII:
	case isIn(r, untyped):
		return -1
	case isIn(r, dashes):
		return '-'
	case isIn(r, stops):
		return ' '
	case r == 0x2044:
		return '/'
	}
	return r
}

// join takes the joiners out of a word, but for those in numbers such as 1.5 and 1/2.
func join(word string) string {
	if len(word) <= maxWord && !strings.ContainsAny(word, joiners) {
		return word
	}
	var joined []rune
	letters := []rune(word)
	for i := 0; i < len(letters) && len(joined) < maxWord; i++ {
		r := letters[i]
		isInNumber := (r == '.' || r == '/') && i > 0 && i+1 < len(letters) && isDigit(letters[i-1]) && isDigit(letters[i+1])
		if isInNumber || !isJoiner(r) {
			joined = append(joined, r)
		}
	}
	return string(joined)
}
