package field

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAJournalForgetsWhatADiscardedCopyAdded(t *testing.T) {
	var kept journal[replacement]
	kept.add(replacement{1, 10})
	draft := kept
	draft.add(replacement{1, 20})
	draft.find(1)
	if last, _ := kept.last(1); last.position != 10 {
		t.Errorf("it has the entry at %d", last.position)
	}
	kept.add(replacement{2, 30})
	if last, _ := kept.last(1); last.position != 10 {
		t.Errorf("after another entry, it has the one at %d", last.position)
	}
}

func TestAJournalFindsWhatASearchDoesWhetherOrNotItIsIndexed(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var kept journal[replacement]
	for position := range uint64(4 * maxUnindexed) {
		draft := kept
		for range random.IntN(2 * maxUnindexed) {
			draft.add(replacement{random.Uint64N(8), position})
		}
		for _, j := range []journal[replacement]{draft, kept} {
			key := random.Uint64N(9)
			var got, want []int
			for place := j.find(key); place >= 0; place = j.before(place) {
				got = append(got, place)
			}
			for place, e := range slices.Backward(j.all()) {
				if e.hash == key {
					want = append(want, place)
				}
			}
			if !slices.Equal(got, want) || j.count(key) != len(want) {
				t.Fatalf("the key %d is at %v, and not %v; its count is %d", key, got, want, j.count(key))
			}
		}
		kept.add(replacement{random.Uint64N(8), position})
	}
}

func TestASurplusOfFewPiecesIsThatOfMany(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	some := func() (pieces []string) {
		for range random.IntN(8) {
			pieces = append(pieces, string(rune('a'+random.IntN(5))))
		}
		return pieces
	}
	for i := range 2000 {
		of, over := some(), some()
		want := surplus(of, slices.Concat(over, make([]string, few+1)), i%2 == 0)
		if got := surplus(of, over, i%2 == 0); !slices.Equal(got, want) {
			t.Fatalf("%v over %v gives %v, and not %v", of, over, got, want)
		}
	}
}
