package threeway

import (
	"slices"
	"strings"
)

// A Rivalry is a place where both sides have replaced the same words of a text, each in its own way.
type Rivalry struct {
	// Replaced are the words of the base, and Theirs and Ours those that each side has put there.
	Replaced, Theirs, Ours []string
}

// Rivalries returns the places at which [Text] puts both sides' replacements, one after the other.
func Rivalries(base, theirs, ours string) []Rivalry {
	old := slices.Collect(words(base))
	for _, our := range diffWords(old, ours) {
		if our.from < our.to && our.text != "" { // most changes only add, so theirs need not be read
			return rivalries(old, diffWords(old, theirs), diffWords(old, ours))
		}
	}
	return nil
}

func rivalries(old []string, theirs, ours []hunk) (all []Rivalry) {
	content := func(s string) []string {
		return slices.DeleteFunc(slices.Collect(words(s)), func(word string) bool { return !isContent(word) })
	}
	for len(theirs) > 0 && len(ours) > 0 {
		their, our := theirs[0], ours[0]
		agree := their.from == our.from && (our.text == their.text || hasPrefix(our.text, their.text) || hasPhrase(their.text, our.text))
		if from, to := max(their.from, our.from), min(their.to, our.to); from < to && !agree {
			r := Rivalry{content(strings.Join(old[from:to], "")), content(their.text), content(our.text)}
			if len(r.Replaced) > 0 && len(r.Theirs) > 0 && len(r.Ours) > 0 {
				all = append(all, r)
			}
		}
		if their.to < our.to {
			theirs = theirs[1:]
		} else {
			ours = ours[1:]
		}
	}
	return all
}
