package field

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// few is how many things are searched for one by one. For more, an index is built, so that no op's work grows with its square.
const few = 64

// A lexicon answers questions about the words of one text.
type lexicon struct {
	text  string
	asked int
	words []threeway.Word
	// places has the indexes of each word's copies. It is nil until it is needed.
	places map[string][]int
}

// lexiconOf returns the lexicon of a text, which lasts as long as the resolution.
func (r *resolution) lexiconOf(v any) *lexicon {
	for _, x := range r.lexicons {
		if x.text == text(v) {
			return x
		}
	}
	r.lexicons = append(r.lexicons, &lexicon{text: text(v)})
	return r.lexicons[len(r.lexicons)-1]
}

func (x *lexicon) placesOf(word string) []int {
	if x.places == nil {
		x.places = map[string][]int{}
		x.words, _ = new(room).wordsIn(x.text, 0, len(x.text))
		for i, each := range x.words {
			x.places[each.Text] = append(x.places[each.Text], i)
		}
	}
	return x.places[word]
}

// searchesPerPass is about how many words can each be searched for in the time of one pass over all the words of a text.
const searchesPerPass = 4

// hasEach is [lexicon.has] for each of some words.
func (x *lexicon) hasEach(words []string) []bool {
	if len(words) > searchesPerPass && x.places == nil {
		return threeway.Among(x.text, words)
	}
	found := make([]bool, len(words))
	for i, word := range words {
		found[i] = x.has(word)
	}
	return found
}

func (x *lexicon) has(word string) bool {
	if x.asked++; x.asked <= few {
		return threeway.HasWord(x.text, word)
	}
	return x.placesOf(word) != nil
}

// pairsWith returns each copy of a word together with the word before it, and with the word after it.
func (x *lexicon) pairsWith(word string) (pairs []string) {
	for _, i := range x.placesOf(word) {
		if i > 0 && x.words[i-1].Text != word {
			pairs = append(pairs, x.words[i-1].Text+" "+word)
		}
		if i+1 < len(x.words) {
			pairs = append(pairs, word+" "+x.words[i+1].Text)
		}
	}
	return pairs
}

// distinct returns the first copy of each of some pieces.
func distinct(pieces []string) (firsts []string) {
	if len(pieces) < 2 {
		return pieces
	}
	firsts = make([]string, 0, len(pieces))
	if len(pieces) <= few {
		for _, piece := range pieces {
			if !slices.Contains(firsts, piece) {
				firsts = append(firsts, piece)
			}
		}
		return firsts
	}
	isSeen := make(map[string]bool, len(pieces))
	for _, piece := range pieces {
		if !isSeen[piece] {
			isSeen[piece], firsts = true, append(firsts, piece)
		}
	}
	return firsts
}

func setOf(pieces []string) map[string]bool {
	set := make(map[string]bool, len(pieces))
	for _, piece := range pieces {
		set[piece] = true
	}
	return set
}
