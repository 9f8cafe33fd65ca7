package released_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

func node(t *testing.T, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "node", args...)
	cmd.Env = append(os.Environ(), "SHAPESHIFT_BIN="+localtest.Binary(t), "SHAPESHIFT_OLD_BIN="+localtest.Binary(t))
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
}

func TestAServerShowsAllThatTheReleaseShowed(t *testing.T) {
	node(t, "check.mjs", "cluster", "backup", "single", "--opened", "--all")
}

func TestAnUpgradedServerGoesOnWorking(t *testing.T) { node(t, "--test", "server.test.mjs") }
