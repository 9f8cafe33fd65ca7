package must

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestEvidenceIsKeptOnlyIfATestFails(t *testing.T) {
	if ending := os.Getenv("ENDING"); ending != "" {
		log := filepath.Join(EvidenceDir(t), "log")
		ShowIfFailed(t, log)
		Do(t, os.WriteFile(log, []byte("the last words"), 0o600))
		map[string]func(){"passes": func() {}, "fails": t.FailNow, "panics": func() { Get(0, os.ErrClosed) }}[ending]()
		return
	}
	for _, ending := range []string{"passes", "fails", "panics"} {
		dir, child := t.TempDir(), exec.Command(os.Args[0], "-test.v", "-test.run", t.Name())
		child.Env = append(os.Environ(), "ENDING="+ending, "TMPDIR="+dir)
		output, _ := child.CombinedOutput()
		isKept, isShown := len(Get(filepath.Glob(dir+"/*/log"))) == 1, strings.Contains(string(output), "the last words")
		if want := ending != "passes"; isKept != want || isShown != want {
			t.Errorf("a test that %s has its log kept: %v, and shown: %v\n%s", ending, isKept, isShown, output)
		}
	}
}
