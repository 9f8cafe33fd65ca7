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

// KnownBug ends the test of a bug that is still open, whose symptom is an error. It skips the test while the bug is there, and fails
// it once the symptom is nil, so that whoever fixes the bug makes the test an ordinary one.
func KnownBug(t testing.TB, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Fatal("this known bug is gone, so make its test an ordinary one, and take it off docs/known-issues.md")
	}
	t.Skipf("expected failure: %v", symptom)
}
