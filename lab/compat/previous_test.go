//go:build previous

package compat

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

var (
	previous  = flag.String("previous", "", "the `binary` of the release before this one")
	release03 = flag.String("release03", "", "the `binary` of release 0.3")
)

// `make test-upgrade` builds that release, and runs this.
func TestARollingUpgradeFromThePreviousReleaseLosesNothing(t *testing.T) {
	rollUnderLoad(t, *previous, localtest.Binary(t))
}

func TestAnUnsafeRecoveryIsRefusedBesideThePreviousRelease(t *testing.T) {
	this, c := localtest.Binary(t), startMixed(t, *previous, local.Config{Nodes: 3})
	must.Do(t, c.restart(t, 0, stop, this))
	must.Do(t, c.restart(t, 1, stop, this))
	abandon(t, c.Nodes[0], "First start this release on "+c.Nodes[2].Peer)
	abandon(t, c.Nodes[2], "this node runs an earlier release")
	must.Do(t, c.restart(t, 2, stop, this))
	abandon(t, c.Nodes[2], "The cluster serves")
}

func TestAnUnsafeRecoveryIsNotAskedOfRelease03(t *testing.T) {
	abandon(t, startMixed(t, *release03, local.Config{}).Nodes[0], "this node runs an earlier release")
}

// abandon runs this release's command at a node, and checks what it says.
func abandon(t *testing.T, node *local.Node, says string) {
	t.Helper()
	out, _ := exec.Command(localtest.Binary(t), "cluster", "abandon", "--accept-data-loss", "--url", node.URL).CombinedOutput()
	if !strings.Contains(string(out), says) {
		t.Fatalf("%s did not say %q:\n%s", node.URL, says, out)
	}
}

func TestAnErasureAfterARestoreNeedsNowBesideThePreviousRelease(t *testing.T) {
	lost, c := startMixed(t, *previous, local.Config{}), startMixed(t, *previous, local.Config{Nodes: 3})
	must.Get(lost.api.Publish(t.Context(), model.File{Name: "1.yaml", Source: `{version: 1, steps: [{create: jobs, fields: {photo: file}}]}`}))
	backup := filepath.Join(t.TempDir(), "backup")
	for _, args := range [][]string{{"backup", backup, "--url", lost.URLs()[0]}, {"restore", backup, "--keep-tokens", "--url", c.URLs()[0]}} {
		if out, err := exec.Command(*previous, args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	must.Do(t, c.restart(t, 0, stop, localtest.Binary(t)))
	c.api.URLs = c.api.URLs[:1]
	for i := range 12 { // so that every shard has some
		space := fmt.Sprintf("group%d:crew", i)
		if _, err := c.api.EraseRecord(t.Context(), space, "jobs", "j", 1, model.Erase{Reserve: true}); !admin.Is(err, model.DevicesAbsent) {
			t.Errorf("in %s, the erasure ended with %v", space, err)
		}
		must.Get(c.api.EraseRecord(t.Context(), space, "jobs", "j", 1, model.Erase{Reserve: true, Now: true}))
	}
}
