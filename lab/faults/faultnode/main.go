// Faultnode is the shapeshift binary with its node inside a rig: the same commands and the same
// server, on a disk, links and a clock that the fault suite can break. It is only for tests.
package main

import (
	"fmt"
	"os"
	"runtime"
	"syscall"

	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/cli"
	"github.com/shapeshift-sync/shapeshift/lab/faults/rig"
)

const (
	// trimBytes is so little that a replica which misses a few seconds needs a snapshot.
	trimBytes = 256 << 10
	// absenceBytes is a little more than all of a node's replicas keep, so that files of the log are shelved too.
	absenceBytes = 3 << 19
	// cacheBytes is so little that reads reach the disk, and that many nodes fit on one machine.
	cacheBytes = 8 << 20
	// threads keeps a node's idle threads from spinning on cores that other nodes need.
	threads = 2
)

func main() {
	runtime.GOMAXPROCS(threads)
	os.Exit(cli.Main(func(config *node.Config) {
		r := rig.Start(config.Cluster.Dir, die)
		config.Cluster.FS, config.Cluster.Dial = r.Disk, r.Dial
		config.Cluster.TrimBytes, config.Cluster.AbsenceBytes, config.CacheBytes = trimBytes, absenceBytes, cacheBytes
	}))
}

func die(why error) {
	fmt.Fprintln(os.Stderr, "faultnode:", why)
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
}
