package threeway

import (
	"slices"
	"sort"
	"strings"
)

// A Rivalry is a place where both sides have replaced the same words of a text, each in its own way.
type Rivalry struct {
	// Replaced are the words of the base, and Ours those that we have put there.
	Replaced, Ours []string
	// theirs are the parts of their text that they have put there. A crowd may have written thousands of words, so those are only searched.
	theirs []part
	// Once the searches have cost as much as it does, there is an index of the words.
	searches int
	index    map[string]bool
}

// A part is some words of a text, which start at an offset.
type part struct {
	at   int
	text string
}

// Theirs returns the words that they have put in the place.
func (r *Rivalry) Theirs() (all []string) {
	for _, p := range r.theirs {
		all = appendContent(all, p.text)
	}
	return all
}

// SharesAWord reports whether some words of their text, which start at an offset, have any of [Rivalry.Theirs].
func (r *Rivalry) SharesAWord(text string, at int) bool {
	for word := range words(text) {
		if isContent(word) && r.has(word, at) {
			return true
		}
		at += len(word)
	}
	return false
}

// searchesPerIndex is about how many searches of a text take as long as to index its words.
const searchesPerIndex = 32

// has reports whether they have put a word in the place. It first looks at an offset of their text.
func (r *Rivalry) has(word string, at int) bool {
	if r.index != nil {
		return r.index[word]
	}
	if n := sort.Search(len(r.theirs), func(n int) bool { return r.theirs[n].at > at }); n > 0 {
		if text, i := r.theirs[n-1].text, at-r.theirs[n-1].at; i < len(text) && isCut(text, i) && firstWord(text[i:]) == word {
			return true
		}
	}
	if r.searches++; r.searches <= searchesPerIndex {
		return slices.ContainsFunc(r.theirs, func(p part) bool { return HasWord(p.text, word) })
	}
	r.index = map[string]bool{}
	for _, theirs := range r.Theirs() {
		r.index[theirs] = true
	}
	return r.index[word]
}

// Rivalries returns the places at which [Text] puts both sides' replacements, one after the other.
// A replacement that overlaps several of the other side's makes one place with them.
func (t *Texts) Rivalries() (all []Rivalry) {
	ours := t.hunks(1)
	if !slices.ContainsFunc(ours, func(h hunk) bool { return h.from < h.to && h.text != "" }) {
		return nil // most changes only add, so theirs need not be read
	}
	// The words of each side's first hunk are listed only once.
	var isListed [2]bool
	theirs, passed, at := t.hunks(0), 0, 0 // so many words of the base come before an offset of their text
	for len(theirs) > 0 && len(ours) > 0 {
		their, our := theirs[0], ours[0]
		for ; passed < their.from; passed++ {
			at += len(t.old[passed])
		}
		if replaced := t.replacedByBoth(their, our); len(replaced) > 0 {
			if !isListed[0] && !isListed[1] {
				all = append(all, Rivalry{})
			}
			r := &all[len(all)-1]
			r.Replaced = append(r.Replaced, replaced...)
			if !isListed[0] {
				r.theirs = append(r.theirs, part{at, their.text})
			}
			if !isListed[1] {
				r.Ours = appendContent(r.Ours, our.text)
			}
			isListed = [2]bool{true, true}
		}
		if their.to < our.to {
			theirs, isListed[0], passed, at = theirs[1:], false, their.to, at+len(their.text)
		} else {
			ours, isListed[1] = ours[1:], false
		}
	}
	return all
}

// replacedByBoth returns the words of the base for which two hunks each put other words.
func (t *Texts) replacedByBoth(their, our hunk) []string {
	from, to := max(their.from, our.from), min(their.to, our.to)
	if from >= to || !hasContent(their.text) || !hasContent(our.text) {
		return nil
	} else if their.from == our.from && (our.text == their.text || hasPrefix(our.text, their.text) || hasPhrase(their.text, our.text)) {
		return nil
	}
	return appendContent(nil, strings.Join(t.old[from:to], ""))
}

func appendContent(all []string, text string) []string {
	for word := range words(text) {
		if isContent(word) {
			all = append(all, word)
		}
	}
	return all
}

func hasContent(text string) bool {
	for word := range words(text) {
		if isContent(word) {
			return true
		}
	}
	return false
}
