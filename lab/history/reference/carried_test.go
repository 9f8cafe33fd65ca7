package reference

import (
	"slices"
	"testing"
)

func TestOnlyARejectedChangeMayBeTakenOutOfAWrite(t *testing.T) {
	parts := func(qty, bin string) any { return []any{object{"id": "saw", "qty": qty, "bin": bin}} }
	set := func(base, value any) Set { return Set{Base: &base, Value: value} }
	one, seven, none := parts("1", "A"), parts("7", "A"), []any{}
	made, without := set(seven, parts("7", "B")), set(one, parts("1", "B"))
	rejected := []PastSet{{set(one, seven), true}}
	thenApplied := func(sets ...Set) Past {
		past := Past{Sets: slices.Clone(rejected), Read: one}
		for _, set := range sets {
			past.Sets = append(past.Sets, PastSet{Set: set})
		}
		return past
	}
	for name, c := range map[string]struct {
		logged Set
		past   Past
		want   bool
	}{
		"the rejected change":        {without, thenApplied(), true},
		"nothing was rejected":       {without, Past{Read: one}, false},
		"an applied change":          {without, thenApplied(set(seven, parts("8", "A")), set(parts("8", "A"), seven)), false},
		"an applied addition":        {without, thenApplied(set(seven, none), set(none, seven)), false},
		"a write with no base":       {without, thenApplied(Set{Value: seven}), false},
		"a colleague's equal change": {without, Past{Sets: rejected, Read: seven}, false},
		"the record has the item":    {without, Past{Sets: rejected, Read: one, Present: one}, false},
		"another quantity":           {set(parts("2", "A"), parts("2", "B")), thenApplied(), false},
		"its own change too":         {set(one, one), thenApplied(), false},
		"the base is not in step":    {set(seven, parts("1", "B")), thenApplied(), false},
	} {
		if got := IsWithoutRejected(made, c.logged, c.past); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestARejectedChangeMayNotBeTakenOutOfAnItemThatIsMerelyAlike(t *testing.T) {
	part := func(qty, bin string) any { return object{"name": "saw", "qty": qty, "bin": bin} }
	set := func(base, value any) Set { return Set{Base: &base, Value: value} }
	read, alike := []any{part("7", "A"), part("1", "A")}, []any{part("7", "A"), part("7", "A")}
	made := set(alike, []any{part("7", "B"), part("7", "A")})
	logged := set([]any{part("1", "A"), part("7", "A")}, []any{part("1", "B"), part("7", "A")})
	if IsWithoutRejected(made, logged, Past{Sets: []PastSet{{set(read, alike), true}}, Read: read}) {
		t.Error("the first item may take the former quantity of the second")
	}
}

func TestACorrectionMayOnlyTakeTheBaseOfARejectedWrite(t *testing.T) {
	set := func(base, value any) Set { return Set{Base: &base, Value: value} }
	made, rejected := set("?", "Augusta"), Past{Sets: []PastSet{{set("Ada", "?"), true}}, Present: "Ada"}
	for name, c := range map[string]struct {
		logged Set
		past   Past
		want   bool
	}{
		"the rejected write's base":    {set("Ada", "Augusta"), rejected, true},
		"nothing was rejected":         {set("Ada", "Augusta"), Past{Present: "Ada"}, false},
		"an applied write's base":      {set("Ada", "Augusta"), Past{Sets: []PastSet{{set("Ada", "?"), false}}, Present: "Ada"}, false},
		"a colleague's change":         {set("Ada", "Augusta"), Past{Sets: rejected.Sets, Present: "Anne"}, false},
		"no base, over the same value": {Set{Value: "Augusta"}, Past{Sets: rejected.Sets, Present: "?"}, true},
		"no base, over another":        {Set{Value: "Augusta"}, rejected, false},
		"no base, and no rejection":    {Set{Value: "Augusta"}, Past{Sets: []PastSet{{set("Ada", "?"), false}}, Present: "?"}, false},
		"another base":                 {set("Anne", "Augusta"), rejected, false},
		"another value":                {set("Ada", "Anne"), rejected, false},
	} {
		if got := IsWithoutRejected(made, c.logged, c.past); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
