package array

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

func TestABookKeepsItsEntriesWhileLaterOnesChangeAndAreDivided(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		books, wanted := []Book{{}}, []map[entryKey]*entry{{}}
		for range 150 {
			from := max(len(books)-1-random.IntN(5)/3, 0)
			editor, want := books[from].edit(), maps.Clone(wanted[from])
			for range random.IntN(12) {
				key := entryKey{schema.Slot(random.IntN(2)), fmt.Sprint(random.IntN(100 << (seed % 4)))}
				if random.IntN(4) == 0 {
					editor.set(key, nil)
					delete(want, key)
				} else {
					want[key] = editor.entry(key)
				}
			}
			books, wanted = append(books, editor.Book), append(wanted, want)
		}
		for i, book := range books {
			var keys []entryKey
			for key, e := range book.entries() {
				if keys = append(keys, key); e != wanted[i][key] || book.get(key) != e {
					t.Fatalf("seed %d: book %d has another entry for %v", seed, i, key)
				}
			}
			if !slices.Equal(keys, slices.SortedFunc(maps.Keys(wanted[i]), entryKey.compare)) || book.get(entryKey{id: "absent"}) != nil {
				t.Fatalf("seed %d: book %d has the keys %v", seed, i, keys)
			}
		}
		if len(books[len(books)-1].buckets) < growth {
			t.Errorf("seed %d: the book was never divided", seed)
		}
	}
}

func TestAFinderFindsWhatASearchDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 300 {
		find, arrays := newFinder(), make([][]any, 3)
		for i := range arrays {
			for _, id := range random.Perm(40)[:random.IntN(40)] {
				arrays[i] = append(arrays[i], map[string]any{"$id": fmt.Sprint(id)})
			}
		}
		for range 20 {
			array, id := arrays[random.IntN(3)], fmt.Sprint(random.IntN(4))
			if got, want := find.index(array, id), slices.Index(keysOf(array), id); got != want {
				t.Fatalf("item %s of %v is at %d", id, array, got)
			}
		}
	}
}
