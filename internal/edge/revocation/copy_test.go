package revocation

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestNoFlippedBitInACopyRevokesAnotherToken(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, fileName)
	for _, want := range []auth.Cutoffs{nil, {}, {"ana": 1_800_000_000}} {
		must.Do(t, WriteCopy(path, want))
		if got := must.Get(Stored(dir)); len(got) != len(want) {
			t.Errorf("%v is read as %v", want, got)
		}
		whole := must.Get(os.ReadFile(path))
		for bit := range 8 * len(whole) {
			damaged := slices.Clone(whole)
			damaged[bit/8] ^= 1 << (bit % 8)
			must.Do(t, os.WriteFile(path, damaged, 0o600))
			got, _ := Stored(dir)
			for subject, cutoff := range got {
				if cutoff != want[subject] {
					t.Fatalf("%s is read as %v", damaged, got)
				}
			}
		}
	}
	must.Do(t, os.WriteFile(path, []byte(`{"bo":7}`), 0o600))
	if got := must.Get(Stored(dir)); got["bo"] != 7 {
		t.Errorf("a copy of release 0.2 is read as %v", got)
	}
}
