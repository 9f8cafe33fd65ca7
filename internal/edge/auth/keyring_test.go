package auth

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAKeyFileThatStaysEmptyHasNoKeys(t *testing.T) {
	key := filepath.Join(t.TempDir(), "key")
	must.Do(t, GenerateKey(key))
	r := must.Get(keysInFile(key + ".pub"))
	must.Do(t, os.WriteFile(key+".pub", []byte("\n"), 0o600))
	for read, want := range []int{1, 0, 0} {
		if r.take(r.fetch()); len(r.keys) != want {
			t.Errorf("after read %d it has %d keys", read, len(r.keys))
		}
	}
}
