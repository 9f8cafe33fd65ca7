package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// A change is a file of tests, as it was and as it is. A new one was empty.
type change struct{ path, before, after string }

func git(args ...string) (string, error) {
	output, err := exec.Command("git", args...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("git %s: %s", args[0], exit.Stderr)
	}
	return string(output), err
}

func changedFiles(base string, within []string) (all []change, _ error) {
	fork, err := git("merge-base", base, "HEAD")
	if err != nil {
		return nil, err
	}
	fork = strings.TrimSpace(fork)
	tracked, err := git(append([]string{"diff", "--name-only", "--diff-filter=d", fork, "--"}, within...)...)
	if err != nil {
		return nil, err
	}
	untracked, err := git(append([]string{"ls-files", "--others", "--exclude-standard", "--"}, within...)...)
	if err != nil {
		return nil, err
	}
	for path := range strings.FieldsSeq(tracked + untracked) {
		if strings.HasSuffix(path, "_test.go") || strings.Contains(path, ".test.") {
			before, _ := git("show", fork+":"+path) // it may be new
			after, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			all = append(all, change{path, before, string(after)})
		}
	}
	return all, nil
}

// goTests returns the tests that a change has added or touched. If it has altered anything else that the file had, those are all of its tests.
func (c change) goTests() (touched []string, _ error) {
	before, _ := declarations(c.before)
	after, err := declarations(c.after)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.path, err)
	}
	hasAlteredHelper := slices.ContainsFunc(before, func(d declaration) bool { return d.test == "" && !slices.Contains(after, d) })
	for _, d := range after {
		if d.test != "" && (hasAlteredHelper || !slices.Contains(before, d)) {
			touched = append(touched, d.test)
		}
	}
	return touched, nil
}

// A declaration has the name of a test, if it is one.
type declaration struct{ test, source string }

// declarations leaves out the imports.
func declarations(source string) (all []declaration, _ error) {
	file, err := parser.ParseFile(token.NewFileSet(), "", source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	for _, node := range file.Decls {
		d := declaration{source: source[node.Pos()-file.FileStart : node.End()-file.FileStart]}
		if function, ok := node.(*ast.FuncDecl); ok && strings.HasPrefix(d.source, "func Test") && function.Name.Name != "TestMain" {
			d.test = function.Name.Name
		}
		if !strings.HasPrefix(d.source, "import") {
			all = append(all, d)
		}
	}
	return all, nil
}
