package must

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"
)

// logLines is how much of each log a failed test shows.
const logLines = 40

// EvidenceDir is [testing.T.TempDir] for a node's data and logs. The folder is kept if the test fails.
func EvidenceDir(t testing.TB) string {
	dir := Get(os.MkdirTemp("", "shapeshift-test-"))
	t.Cleanup(func() {
		if hasFailed(t) {
			t.Log("the evidence is kept in", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}

// ShowIfFailed has the test end with the last lines of a log if it fails, since the files of a run on another machine are soon gone.
func ShowIfFailed(t testing.TB, logFile string) {
	t.Cleanup(func() {
		if hasFailed(t) {
			data, _ := os.ReadFile(logFile)
			lines := strings.SplitAfter(string(data), "\n")
			t.Logf("%s:\n%s", logFile, strings.Join(lines[max(0, len(lines)-logLines):], ""))
		}
	})
}

// Logger returns one for a node in the test's own process. Its log is kept and shown if the test fails.
func Logger(t testing.TB) *slog.Logger {
	file := Get(os.Create(filepath.Join(EvidenceDir(t), "node.log")))
	ShowIfFailed(t, file.Name())
	t.Cleanup(func() { _ = file.Close() })
	return slog.New(slog.NewTextHandler(file, nil))
}

// hasFailed is for a cleanup. A test that panics, as [Get] does, is marked as failed only after its cleanups have run.
func hasFailed(t testing.TB) bool {
	return t.Failed() || strings.Contains(string(debug.Stack()), "\npanic(")
}
