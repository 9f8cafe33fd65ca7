package pages

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestAMapHoldsWhatAPlainOneDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		disk, want, directory := map[uint32]string{}, map[string]string{}, ""
		read := func(number uint32) (string, bool) { return disk[number], disk[number] != "" }
		write := func(number uint32, data []byte) {
			if disk[number] = string(data); data == nil {
				delete(disk, number)
			}
		}
		keys := rapid.Map(rapid.IntRange(0, 299), func(n int) string { return fmt.Sprintf("%03d", n) })
		for range rapid.IntRange(1, 12).Draw(t, "rounds") {
			m, err := Open(directory, read)
			if err != nil {
				t.Fatal(err)
			}
			var changes []Entry
			for _, key := range rapid.SliceOfN(keys, 0, 150).Draw(t, "keys") {
				value := strings.Repeat(key, rapid.SampledFrom([]int{0, 0, 1, 300, 5000}).Draw(t, "size"))
				if changes, want[key] = append(changes, Entry{key, value}), value; value == "" {
					delete(want, key)
				}
			}
			m.Apply(changes, write)
			directory = string(m.AppendDirectory(nil))

			from := keys.Draw(t, "from")
			var got []string
			for key, value := range m.Range(from[:1], from) {
				if got = append(got, key); value != want[key] || m.Get(key) != value {
					t.Fatalf("%s has the wrong value", key)
				}
			}
			inRange := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(key string) bool { return key < from || key[0] != from[0] })
			if !slices.Equal(got, inRange) || !maps.Equal(maps.Collect(m.Range("", "")), want) || m.Get(from) != want[from] {
				t.Fatalf("from %s it has %v, want %v", from, got, inRange)
			}
			isGone := func(h heading) bool { return want[h.first] == "" }
			if len(disk) != len(m.directory) || slices.ContainsFunc(m.directory, isGone) || m.IsDamaged() {
				t.Fatalf("there are %d pages for the directory %v", len(disk), m.directory)
			}
		}
	})
}
