//go:build previous

package compat

import (
	"flag"
	"os/exec"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

var previous = flag.String("previous", "", "the `binary` of the release before this one")

// `make test-upgrade` builds that release, and runs this.
func TestARollingUpgradeFromThePreviousReleaseLosesNothing(t *testing.T) {
	rollUnderLoad(t, *previous, localtest.Binary(t))
}

func TestAnUnsafeRecoveryIsRefusedBesideThePreviousRelease(t *testing.T) {
	this, c := localtest.Binary(t), startMixed(t, *previous, local.Config{Nodes: 3})
	abandon := func(node int, says string) {
		out, _ := exec.Command(this, "cluster", "abandon", "--accept-data-loss", "--url", c.Nodes[node].URL).CombinedOutput()
		if !strings.Contains(string(out), says) {
			t.Fatalf("node %d did not say %q:\n%s", node, says, out)
		}
	}
	must.Do(t, c.restart(t, 0, stop, this))
	must.Do(t, c.restart(t, 1, stop, this))
	abandon(0, "First start this release on "+c.Nodes[2].Peer)
	abandon(2, "this node runs an earlier release")
	must.Do(t, c.restart(t, 2, stop, this))
	abandon(2, "The cluster serves")
}
