package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestTheTestsThatAChangeTouches(t *testing.T) {
	const before = "package p\nimport \"a\"\nfunc help() {}\nfunc TestA() {}\nfunc TestB() {}\n"
	for name, c := range map[string]struct {
		before, after string
		want          []string
	}{
		"a new file":                {"", before, []string{"TestA", "TestB"}},
		"one test":                  {before, strings.Replace(before, "TestB() {}", "TestB() { help() }", 1), []string{"TestB"}},
		"a new test and its helper": {before, before + "func more() {}\nfunc TestC() {}\n", []string{"TestC"}},
		"a helper":                  {before, strings.Replace(before, "help() {}", "help() { b() }", 1), []string{"TestA", "TestB"}},
		"the imports":               {before, strings.Replace(before, `"a"`, `"b"`, 1), nil},
	} {
		if got := must.Get(change{name, c.before, c.after}.goTests()); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
