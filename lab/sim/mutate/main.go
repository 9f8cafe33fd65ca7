// Mutate proves that the simulator can fail. It builds the simulator with one bug at a time, and succeeds only if
// some seed or story catches each, or else the test that the bug names.
//
//	go run ./lab/sim/mutate [BUG...]
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/lab/faults/overlay"
)

func main() {
	seeds := flag.String("seeds", "2000", "how many seeds to try on each bug")
	parallel := flag.String("parallel", "4", "how many seeds to run at once")
	flag.Parse()
	var err error
	for _, b := range bugs {
		if flag.NArg() == 0 || slices.Contains(flag.Args(), b.name) {
			err = errors.Join(err, b.hunt("-seed", fmt.Sprint(max(b.from, 1)), "-seeds", *seeds, "-parallel", *parallel, "-failures", "1", fmt.Sprint("-real=", b.real), fmt.Sprint("-moves=", b.moves), fmt.Sprint("-spans=", b.spans)))
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

// hunt tries the bug's own test, the seeds, and then the stories.
func (b bug) hunt(args ...string) error {
	ctx := context.Background()
	if b.test != "" {
		output, _ := overlay.Go(ctx, b.changes, "test", "-vet=off", cmp.Or(b.testIn, "./internal/replication/replica"), "-run", b.test)
		if strings.Contains(string(output), "--- FAIL: "+b.test) {
			fmt.Printf("%s was caught by %s\n", b.name, b.test)
			return nil
		}
	}
	output, _ := overlay.Go(ctx, b.changes, "run", append([]string{"./lab/sim/simulate"}, args...)...)
	first, _, _ := strings.Cut(string(output), "\n")
	if strings.HasPrefix(first, "seed ") {
		fmt.Printf("%s was caught by %.200s\n", b.name, first)
		return nil
	}
	output, _ = overlay.Go(ctx, b.changes, "test", "-vet=off", "./lab/sim", "-run", "TestStories")
	if _, story, caught := strings.Cut(string(output), "--- FAIL: TestStories/"); caught {
		fmt.Printf("%s was caught by the story %s, and by no seed\n", b.name, strings.Fields(story)[0])
		return nil
	}
	return fmt.Errorf("%s was not caught: %s", b.name, first)
}
