package released_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

// node runs a script from the root of the repository. The SDK must have been built, as `make test` does.
func node(t *testing.T, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "node", args...)
	cmd.Dir, cmd.Env = "../..", append(os.Environ(), "SHAPESHIFT_BIN="+localtest.Binary(t))
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
}

func TestServersAndDevicesShowAllThatTheReleaseShowed(t *testing.T) {
	node(t, "lab/released/check.mjs")
}

func TestAnUpgradedServerGoesOnWorking(t *testing.T) {
	node(t, "--test", "lab/released/server.test.mjs")
}

func TestEveryKindOfStoreOpens(t *testing.T) {
	node(t, "--test", "lab/released/stores/stores.test.mjs")
}

func TestLongQueuesKeepTheirMeaning(t *testing.T) { node(t, "lab/released/random/main.mjs") }
