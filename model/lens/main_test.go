package lens_test

import (
	"flag"
	"runtime/debug"
	"testing"
)

// TestMain keeps the laws' run short, unless -rapid.checks asks for more, as `make test-long` does. These tests keep
// little and allocate much, so collecting less often saves a fifth of their time.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.checks", "30"); err != nil {
		panic(err)
	}
	debug.SetGCPercent(800)
	m.Run()
}
