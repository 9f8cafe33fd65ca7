//go:build previous

package compat

import (
	"flag"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

var previous = flag.String("previous", "", "the `binary` of the release before this one")

// `make test-upgrade` builds that release, and runs this.
func TestARollingUpgradeFromThePreviousReleaseLosesNothing(t *testing.T) {
	rollUnderLoad(t, *previous, localtest.Binary(t))
}
