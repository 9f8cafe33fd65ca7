package migration

import (
	"fmt"
	"iter"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Strings are compared by their code points, and text that is pasted from a document may look like what users type and yet differ from it.
// A rule or an enum with such text would never match. So it is refused, unless it is written with escapes, which show that it is meant.

// checkLetters looks at all but the prose of a document.
func checkLetters(data []byte, root *node) {
	pasted := map[string]bool{}
	for word := range words(strings.TrimPrefix(string(data), "\ufeff")) {
		if !norm.NFC.IsNormalString(word) || strings.ContainsFunc(word, isInvisible) {
			pasted[word] = true
		}
	}
	for i := 0; i < len(root.items) && len(pasted) > 0; i++ {
		if key := root.keys[i].text; key != "examples" {
			root.items[i].refuseWords(key, pasted)
		}
	}
}

func words(text string) iter.Seq[string] {
	return strings.FieldsFuncSeq(text, func(r rune) bool { return r < utf8.RuneSelf && !unicode.IsLetter(r) })
}

// isInvisible reports whether a character looks like a plain space, or like nothing. Joiners are left out, since some scripts need them.
func isInvisible(r rune) bool {
	return strings.ContainsRune("\u00a0\u00ad\u2007\u2009\u200b\u202f\u2060\ufeff", r) || unicode.Is(unicode.Bidi_Control, r)
}

func isProse(key string) bool { return key == "description" || key == "message" }

// refuseWords fails if n, which is the value of a key or of none, has any of some words.
func (n *node) refuseWords(key string, pasted map[string]bool) {
	for word := range words(n.text) {
		if !pasted[word] || isProse(key) {
			continue
		}
		ifMeant := "; if you mean it, write " + strconv.QuoteToASCII(word)
		if at := strings.IndexFunc(word, isInvisible); at >= 0 {
			r, _ := utf8.DecodeRuneInString(word[at:])
			n.fail("type it again"+ifMeant, "%.60q has the invisible character %U, so it would not match what users type", word, r)
		}
		n.fail(fmt.Sprintf("write %q", norm.NFC.String(word))+ifMeant, "%.60q is not in Unicode's composed form, so it would not match what users type", word)
	}
	for i, item := range n.items {
		if key = ""; n.kind == mapping {
			key = n.keys[i].text
			n.keys[i].refuseWords("", pasted)
		}
		item.refuseWords(key, pasted)
	}
}
