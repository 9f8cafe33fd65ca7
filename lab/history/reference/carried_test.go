package reference

import "testing"

func TestOnlyARejectedChangeMayBeTakenOutOfAWrite(t *testing.T) {
	parts := func(qty, bin string) any { return []any{object{"id": "saw", "qty": qty, "bin": bin}} }
	set := func(base, value any) Set { return Set{Base: &base, Value: value} }
	made, rejected := set(parts("7", "A"), parts("7", "B")), []PastSet{{set(parts("1", "A"), parts("7", "A")), true}}
	madeAgain := append(rejected, PastSet{set(parts("7", "A"), parts("8", "A")), false}, PastSet{set(parts("8", "A"), parts("7", "A")), false})
	for name, c := range map[string]struct {
		logged Set
		past   []PastSet
		want   bool
	}{
		"the rejected change":     {set(parts("1", "A"), parts("1", "B")), rejected, true},
		"nothing was rejected":    {set(parts("1", "A"), parts("1", "B")), nil, false},
		"an applied change":       {set(parts("1", "A"), parts("1", "B")), madeAgain, false},
		"another quantity":        {set(parts("2", "A"), parts("2", "B")), rejected, false},
		"its own change too":      {set(parts("1", "A"), parts("1", "A")), rejected, false},
		"the base is not in step": {set(parts("7", "A"), parts("1", "B")), rejected, false},
	} {
		if got := IsWithoutRejected(made, c.logged, c.past); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
