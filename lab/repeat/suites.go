package main

import (
	"fmt"
	"go/build"
	"log"
	"maps"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// suitesOf has one suite for each Go package, which it compiles into a folder, and one for each other file.
func suitesOf(changes []change, binaries string) (all []suite, _ error) {
	byPackage := map[string][]string{}
	for _, c := range changes {
		dir, name := path.Split(c.path)
		if path.Ext(name) != ".go" {
			all = append(all, scriptSuite(c.path))
		} else if isBuilt, err := build.Default.MatchFile(dir, name); err != nil {
			return nil, err
		} else if !isBuilt {
			log.Printf("%s needs a build tag, so repeat its own target of make", c.path)
		} else if tests, err := c.goTests(); err != nil {
			return nil, err
		} else if tests != nil {
			byPackage[dir] = append(byPackage[dir], tests...)
		}
	}
	for i, dir := range slices.Sorted(maps.Keys(byPackage)) {
		binary, tests := filepath.Join(binaries, fmt.Sprint(i, ".test")), strings.Join(byPackage[dir], "|")
		if output, err := exec.Command("go", "test", "-c", "-vet=off", "-o", binary, "./"+dir).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%w\n%s", err, output)
		}
		all = append(all, suite{dir + " " + tests, dir, []string{binary, "-test.timeout=30m", "-test.run=^(" + tests + ")$"}})
	}
	return all, nil
}

// scriptSuite runs a file with Node's runner if it is the lab's, and otherwise with that of the npm package whose folder of tests has it.
func scriptSuite(file string) suite {
	if owner, below, ok := strings.Cut(file, "/test/"); ok && !strings.HasPrefix(file, "lab/") {
		return suite{file, owner, []string{"npm", "test", "--", "test/" + below}}
	}
	tsx, _ := filepath.Abs("js/node_modules/.bin/tsx")
	if below, ok := strings.CutPrefix(file, "lab/bugs/"); ok {
		return suite{file, "lab/bugs", []string{"node", "--test", below}}
	}
	return suite{file, ".", []string{tsx, "--test", file}}
}
