package threeway

import "strings"

// Carries reports whether ours, a text that replaces its base whole, keeps some of the change that had led from theirs to that base.
// It does if it is nearer to the base than to theirs by its words, or has a word that only the base gave it.
func Carries(base, theirs, ours string) bool {
	added := Surplus(base, theirs)
	kept, distance := compareWords(ours, base)
	_, other := compareWords(ours, theirs)
	return kept > 0 && distance < other || len(Surplus(strings.Join(added, " "), strings.Join(Surplus(ours, theirs), " "))) < len(added)
}

// compareWords counts the words that two texts share in order, and those that only one of them has. Spaces at the end are no word.
func compareWords(a, b string) (shared, others int) {
	these, those := Words(strings.TrimRight(a, spaces)), Words(strings.TrimRight(b, spaces))
	for _, pair := range PairWords(these, those) {
		if pair >= 0 {
			shared++
		}
	}
	return shared, len(these) + len(those) - 2*shared
}
