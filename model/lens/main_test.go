package lens_test

import (
	"errors"
	"flag"
	"runtime/debug"
	"testing"
)

// TestMain keeps the laws' run short, unless -rapid.checks asks for more, and repeatable, unless -rapid.seed=0 asks for new
// histories. `make test-long` does both. These tests keep little and allocate much, so collecting less often saves a fifth of their time.
func TestMain(m *testing.M) {
	if err := errors.Join(flag.Set("rapid.checks", "30"), flag.Set("rapid.seed", "1")); err != nil {
		panic(err)
	}
	debug.SetGCPercent(800)
	m.Run()
}
