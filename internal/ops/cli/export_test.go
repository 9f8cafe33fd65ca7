package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestTwoExportsToOneFileEachLeaveItWhole(t *testing.T) {
	dir := t.TempDir()
	path, broken := filepath.Join(dir, "all.ndjson"), errors.New("it broke off")
	holds := func(want string) {
		t.Helper()
		if got := string(must.Get(os.ReadFile(path))); got != want {
			t.Errorf("the file has %q, and not %q", got, want)
		}
	}
	writes := func(text string, end error) func(io.Writer) error {
		return func(out io.Writer) error {
			must.Get(io.WriteString(out, text))
			return end
		}
	}
	must.Do(t, writeWhole(path, func(out io.Writer) error {
		must.Get(io.WriteString(out, "the slow export, "))
		must.Do(t, writeWhole(path, writes("the quick one", nil)))
		if err := writeWhole(path, writes("a part", broken)); !errors.Is(err, broken) {
			t.Errorf("got %v", err)
		}
		holds("the quick one")
		return writes("all of it", nil)(out)
	}))
	holds("the slow export, all of it")
	if left := must.Get(os.ReadDir(dir)); len(left) != 1 {
		t.Errorf("the folder has %v", left)
	}
}
