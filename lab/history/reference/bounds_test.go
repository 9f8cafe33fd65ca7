package reference

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

var merges = flag.Uint64("merges", 20_000, "how many random merges of each kind to judge")

func TestWrongMergesOfTextAreOutOfBounds(t *testing.T) {
	for name, o := range map[string]outcome{
		"a removed word stays":           {"seal not ok", "seal ok", "seal not ok now", "seal not ok now", false},
		"a word that both kept is lost":  {"seal not ok", "old seal not ok", "seal not ok now", "old seal ok now", false},
		"a word is doubled":              {"seal ok", "old seal ok", "seal ok now", "old seal ok ok now", false},
		"a second use of a word is lost": {"not ok", "not ok today", "not ok not dry", "not ok today dry", false},
		"words change places":            {"close valve open tap", "now close valve open tap", "close valve open tap later", "now open valve close tap later", false},
		"a guess does not clash":         {"seal not ok today", "seal ok today but not dry", "seal ok today", "seal ok today but dry", false},
		"an easy merge clashes":          {"seal ok", "old seal ok", "seal ok now", "old seal ok now", true},
		"an added ideograph is lost":     {"東", "東京", "北東", "北東", false},
		"a number is cut":                {"12.5", "13.5", "12.7", "13.7 12.5", false},
	} {
		if o.textFault() == "" {
			t.Errorf("%s, and that passed", name)
		}
	}
}

func TestWrongRebasesAreOutOfBounds(t *testing.T) {
	for name, sides := range map[string]string{
		"a rejected item comes along":   `[["a", "x"], ["a"], ["a", "x", "b"], ["a", "x", "b"]]`,
		"their item is lost":            `[["a"], ["a", "t"], ["a", "b"], ["a", "b"]]`,
		"a rejected member comes along": `[{"a": 1}, {"a": 0}, {"a": 1, "b": 2}, {"a": 1, "b": 2}]`,
		"our member is lost":            `[{"a": 1}, {"a": 0}, {"a": 1, "b": 2}, {"a": 0}]`,
		"theirs is replaced in silence": `[{"a": 1}, {"a": 0}, {"a": 2}, {"a": 2}]`,
		"our field is lost":             `[[{"id": "i", "a": 1}], [{"id": "i"}], [{"id": "i", "a": 1, "b": 2}], [{"id": "i"}]]`,
		"our change goes with the item": `[[{"id": "i"}], [], [{"id": "i", "b": 2}], []]`,
	} {
		var v []any
		must.Do(t, json.Unmarshal([]byte(sides), &v))
		if (outcome{v[0], v[1], v[2], v[3], false}).changeFault() == "" {
			t.Errorf("%s, and that passed", name)
		}
	}
}

// sidesOf returns a base, and two arrays that come from it by a few additions, removals, changes and moves.
func sidesOf[T any](r *rand.Rand, fresh func() T, change func(T) T) (sides [3][]T) {
	for range r.IntN(7) {
		sides[0] = append(sides[0], fresh())
	}
	for n := 1; n < 3; n++ {
		side := slices.Clone(sides[0])
		for range 1 + r.IntN(3) {
			at, item := r.IntN(len(side)+1), fresh()
			if kind := r.IntN(4); at < len(side) && kind == 0 {
				side[at] = change(side[at])
				continue
			} else if at < len(side) && kind < 3 {
				item = side[at]
				if side = slices.Delete(side, at, at+1); kind == 1 {
					continue
				}
			}
			side = slices.Insert(side, r.IntN(len(side)+1), item)
		}
		sides[n] = side
	}
	return sides
}

func TestTheServersMergesOfTextAreWithinBounds(t *testing.T) {
	words := strings.Fields("seal not ok pump leak a al valve 12.5 ls-1 worn. old, 東京 Zoë and is dry wet tap b c d e f g")
	for seed := range *merges {
		r := rand.New(rand.NewPCG(seed, 0))
		some := words[:3+r.IntN(len(words)-2)]
		fresh := func() string { return some[r.IntN(len(some))] }
		s := sidesOf(r, fresh, func(string) string { return fresh() })
		o := outcome{base: strings.Join(s[0], " "), theirs: strings.Join(s[1], " "), ours: strings.Join(s[2], " ")}
		if o.merged, o.clashed, _ = threeway.Text(o.base, o.theirs, o.ours); o.textFault() != "" {
			t.Fatalf("with seed %d, %#v: %s", seed, o, o.textFault())
		}
	}
}

func TestTheServersMergesOfItemsAreTheReferences(t *testing.T) {
	ids := []any{"p", "q", "r", "s", "t", "u", "~_g", "~_g-1", "~_h", expr.KeyID(1.0), expr.KeyID(2.0)}
	for seed := range *merges {
		r := rand.New(rand.NewPCG(seed, 0))
		field := func() any { return []any{nil, 1.0, 2.0, 3.0}[r.IntN(4)] }
		s := sidesOf(r, func() any { return object{"id": ids[r.IntN(len(ids))], "a": field(), "b": field()} },
			func(item any) any { return object{"id": item.(object)["id"], "a": item.(object)["a"], "b": field()} })
		got, clashed, ok := threeway.Items(s[0], s[1], s[2])
		if want, clashes, merges := mergeKeyed(s[0], s[1], s[2]); !reflect.DeepEqual(got, want) || clashed != clashes || ok != merges {
			t.Fatalf("with seed %d, %v gives %v (%t), and not %v (%t)", seed, s, got, clashed, want, clashes)
		}
		if seed%2 == 0 {
			s = sidesOf(r, func() any { return ids[r.IntN(len(ids))] }, func(any) any { return field() })
		}
		merged, trouble := threeway.Changes(s[0], s[1], s[2])
		if o := (outcome{s[0], s[1], s[2], merged, trouble.Clashed}); o.changeFault() != "" {
			t.Fatalf("with seed %d, %+v: %s", seed, o, o.changeFault())
		}
	}
}
