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
