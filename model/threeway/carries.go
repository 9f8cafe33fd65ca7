package threeway

import (
	"math"
	"strings"
)

// Carries reports whether ours, a text or a number that replaces its base whole, keeps some of the change that had led from theirs to that base.
//
// A number does if it is nearer to the base than to theirs. A text does if it is nearer by its words, or has a word that only the base gave it.
func Carries(base, theirs, ours any) bool {
	switch ours := ours.(type) {
	case float64:
		from, isFigure := base.(float64)
		former, _ := theirs.(float64)
		return isFigure && math.Abs(ours-from) < math.Abs(ours-former)
	case string:
		from, _ := base.(string)
		former, _ := theirs.(string)
		added := Surplus(from, former)
		kept, distance := compareWords(ours, from)
		_, other := compareWords(ours, former)
		return kept > 0 && distance < other || len(Surplus(strings.Join(added, " "), strings.Join(Surplus(ours, former), " "))) < len(added)
	}
	return false
}

// Extends reports whether ours takes back nothing of that change: a number goes on in its direction, and a text has all the words of the base.
func Extends(base, theirs, ours any) bool {
	if text, isText := ours.(string); isText {
		from, _ := base.(string)
		return len(Surplus(from, text)) == 0
	}
	from, _ := base.(float64)
	former, _ := theirs.(float64)
	to, _ := ours.(float64)
	return (to > from) == (from > former)
}

// compareWords counts the words that two texts share in order, and those that only one of them has.
func compareWords(a, b string) (shared, others int) {
	these, those := Words(a), Words(b)
	for _, pair := range PairWords(these, those) {
		if pair >= 0 {
			shared++
		}
	}
	return shared, len(these) + len(those) - 2*shared
}
