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
// A replacement that overlaps several of the other side's makes one place with them.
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
	// The words of each side's first hunk are cut only once, and are listed only once.
	var added [2][]string
	var isListed [2]bool
	for len(theirs) > 0 && len(ours) > 0 {
		their, our := theirs[0], ours[0]
		agree := their.from == our.from && (our.text == their.text || hasPrefix(our.text, their.text) || hasPhrase(their.text, our.text))
		if from, to := max(their.from, our.from), min(their.to, our.to); from < to && !agree {
			for side, h := range [...]hunk{their, our} {
				if added[side] == nil {
					added[side] = content(h.text)
				}
			}
			if replaced := content(strings.Join(old[from:to], "")); len(replaced) > 0 && len(added[0]) > 0 && len(added[1]) > 0 {
				if !isListed[0] && !isListed[1] {
					all = append(all, Rivalry{})
				}
				r := &all[len(all)-1]
				r.Replaced = append(r.Replaced, replaced...)
				for side, listed := range [...]*[]string{&r.Theirs, &r.Ours} {
					if !isListed[side] {
						*listed, isListed[side] = append(*listed, added[side]...), true
					}
				}
			}
		}
		if their.to < our.to {
			theirs, added[0], isListed[0] = theirs[1:], nil, false
		} else {
			ours, added[1], isListed[1] = ours[1:], nil, false
		}
	}
	return all
}
