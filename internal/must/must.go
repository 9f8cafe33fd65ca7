// Package must lets a test take for granted the steps that it is not about. Only tests import it.
package must

import "testing"

// Get returns v, and panics if there is an error.
func Get[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Do ends the test if there is an error.
func Do(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// KnownBug ends a test as an expected failure. It stands where the test would fail, until the bug is fixed. The README
// lists each such test among the known issues.
func KnownBug(t testing.TB, format string, args ...any) {
	t.Helper()
	t.Skipf("expected failure: "+format, args...)
}
