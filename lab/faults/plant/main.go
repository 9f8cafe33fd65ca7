// Plant proves that the checker can fail. It builds faultnode with one bug at a time, runs the
// fault suite on it, and succeeds only if the history breaks the promise that the bug should break.
//
//	go run ./lab/faults/plant [BUG...]    plant these bugs, or all
//	go run ./lab/faults/plant -o FILE     only build faultnode, with no bug
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/shapeshift-sync/shapeshift/lab/faults"
	"github.com/shapeshift-sync/shapeshift/lab/faults/overlay"
)

// Each bug gets one run. With three nodes every node holds every shard, so a fault that is aimed
// at one shard's replicas is not cut short by a crash that the bug causes in another's.
const (
	nodes      = 3
	seed       = 1
	faultCount = 6
	rate       = 2000
	movingRate = 600 // as in `make faults`
)

func main() {
	out := flag.String("o", "", "build faultnode, with no bug, as this `file`")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if *out != "" {
		err = overlay.Build(ctx, *out, overlay.Clock)
	} else {
		err = plantAll(ctx, flag.Args())
	}
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "plant:", err)
		os.Exit(1)
	}
}

func plantAll(ctx context.Context, names []string) (err error) {
	for _, name := range names {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.name == name }) {
			return fmt.Errorf("there is no bug %q", name)
		}
	}
	for _, b := range bugs {
		if len(names) == 0 || slices.Contains(names, b.name) {
			err = errors.Join(err, b.plant(ctx))
		}
	}
	return err
}

func (b bug) plant(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "plant")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	node := filepath.Join(dir, "faultnode")
	if err := overlay.Build(ctx, node, b.changes); err != nil {
		return fmt.Errorf("%s: %w", b.name, err)
	}
	config := faults.Config{Node: node, Dir: dir, Seed: seed, Nodes: nodes, Faults: cmp.Or(b.count, faultCount), Kinds: b.faults, Rate: rate, Spans: b.spans}
	if b.moves {
		config.Moves, config.Rate = true, movingRate
	}
	result := faults.Run(ctx, config)
	for _, v := range result.Report.Violations {
		if v.Promise == b.breaks {
			fmt.Printf("%s was caught in %.0f s, %d times:\n%s\n", b.name, result.Seconds, result.Report.Broken[b.breaks], v)
			return nil
		}
	}
	return fmt.Errorf("%s was not caught as %s: %s", b.name, b.breaks, result)
}
