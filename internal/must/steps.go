package must

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// counted are the packages that merge and translate. Those that read bytes are left out, since their counts would hide the others'.
var counted = strings.ReplaceAll("slices,~/resolve/...,~/items,~/lens,~/pending", "~", "github.com/shapeshift-sync/shapeshift/model")

// TakeFewSteps fails a test if some work runs any one statement more than so many times. Unlike a time, that does not depend on
// the machine. It runs the test again in a build with counters, so the work must be all that the test does.
func TakeFewSteps(t *testing.T, most int, work func()) {
	t.Helper()
	if testing.CoverMode() != "" {
		work()
		return
	}
	profile := filepath.Join(t.TempDir(), "counts")
	said, err := exec.CommandContext(t.Context(), "go", "test", "-run", "^"+t.Name()+"$", "-covermode", "count",
		"-coverpkg", counted, "-coverprofile", profile).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	total := 0
	for line := range strings.Lines(string(Get(os.ReadFile(profile)))) {
		if fields := strings.Fields(line); len(fields) == 3 {
			count := Get(strconv.Atoi(fields[2]))
			if total += count; count > most {
				t.Errorf("%s ran %d times, which is more than %d", fields[0], count, most)
			}
		}
	}
	if total == 0 {
		t.Error("nothing was run")
	}
}
