package field

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

func numbered(prefix string, count int) (words []string) {
	for i := range count {
		words = append(words, fmt.Sprint(prefix, i))
	}
	return words
}

func TestNarrowingALongTextChangesNoMerge(t *testing.T) {
	for seed := range uint64(500) {
		r, base := rand.New(rand.NewPCG(seed, 0)), numbered("w", 200)
		change := func(prefix string, times int) string {
			words := slices.Clone(base)
			for i := range times {
				at := r.IntN(len(words) + 1)
				words = slices.Replace(words, at, min(at+r.IntN(3), len(words)), numbered(fmt.Sprint(prefix, i, "-"), r.IntN(3))...)
			}
			return strings.Join(words, " ")
		}
		theirs, ours := change("t", 1+r.IntN(40)), change("o", 1+r.IntN(2))
		want, wantClash, _ := threeway.Text(strings.Join(base, " "), theirs, ours)
		if got, clashed := mergeText(strings.Join(base, " "), theirs, ours); got != want || clashed != wantClash {
			t.Fatalf("seed %d:\n got %v %s\nwant %v %s", seed, clashed, got, wantClash, want)
		}
	}
}

func TestAChangeKeepsItsPlaceHoweverMuchOthersHaveWritten(t *testing.T) {
	others := strings.Join(numbered("w", 600), " ")
	const base, ours = "Checked on Monday. The old pump leaks at the seal. Call Sam.", "Checked on Monday. The old pump drips at the seal. Call Sam."
	if got, clashed := mergeText(base, "Urgent! "+base+" "+others, ours); got != "Urgent! "+ours+" "+others || clashed {
		t.Errorf("got %v %.100s", clashed, got)
	}
}

func TestALostWordIsPutBackWithItsSpaces(t *testing.T) {
	for _, c := range [][4]string{
		{"Pump leaks badly.", "Pump leaks.", "badly", "Pump leaks badly."},
		{"Old pump leaks", "pump drips", "Old", "Old pump drips"},
		{"The old pump leaks", "The new pump leaks", "old", "The old new pump leaks"},
		{"pump leaks", "Old pump leaks", "Old", "pump leaks"},
		{"弁が少し漏れる", "弁が漏れる", "少", "弁が少漏れる"},
		{"one\ntwo three", "one\nthree", "two", "one\ntwo three"},
	} {
		if got := undo("text", c[0], c[1], func(word string) bool { return word == c[2] }); got != c[3] {
			t.Errorf("undoing %q in %q gives %q, want %q", c[2], c[1], got, c[3])
		}
	}
}
