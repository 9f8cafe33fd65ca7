// Demo plays the Fernhollow story on three real nodes, and is what `make demo-next` runs.
//
// The tablets are Go clients, each with its own socket and its own file. Every value that the story
// prints was read from one of them and compared with what story.go says it must be, so the demo is
// also an end-to-end test. It uses free ports and a temporary directory, and leaves nothing behind.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// patience is how long the whole story may take before it counts as stuck.
const patience = 3 * time.Minute

func main() {
	binary := flag.String("binary", "bin/shapeshift-next", "the shapeshift binary")
	files := flag.String("files", "examples/fernhollow", "the folder with migrations/ and incident/")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, *binary, *files, newNarrator(os.Stdout))
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "\nThe demo failed:", err)
		os.Exit(1)
	}
}

// run sets the stage, plays the story and clears up.
func run(ctx context.Context, binary, files string, out *narrator) (err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	dir, err := os.MkdirTemp("", "shapeshift-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	started := time.Now()
	out.title("Shapeshift", "Fernhollow's tablets keep syncing while their schema changes under them.")
	cluster, err := local.Start(ctx, local.Config{
		Binary: binary, Dir: filepath.Join(dir, "cluster"), Nodes: 3, Shards: 4,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Kill()) }()

	s := &stage{
		narrator: out,
		ctx:      ctx,
		files:    files,
		dir:      dir,
		cluster:  cluster,
		admin:    &admin.Client{URLs: cluster.URLs(), Patience: patience},
		bundles:  map[uint32]schema.Bundle{},
	}
	if err := s.perform(story); err != nil {
		return err
	}
	out.title(fmt.Sprintf("All %d checks passed, in %.0f s.", s.checks, time.Since(started).Seconds()),
		"That cluster was temporary. To keep one running:")
	out.command("bin/shapeshift-next dev --nodes 3 --migrations examples/fernhollow/migrations")
	out.say("To play the story yourself, in a browser:")
	out.command("make app")
	out.say("To build an app of your own, read docs/tutorial.md.")
	return nil
}
