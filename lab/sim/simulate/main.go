// Simulate runs the simulator on a range of seeds. lab/testing.md describes it.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/lab/sim"
)

func main() {
	first := flag.Uint64("seed", 1, "the first seed")
	seeds := flag.Uint64("seeds", 1, "how many seeds to run")
	real := flag.Bool("real", false, "use real shards, which is far slower")
	moves := flag.Bool("moves", false, "move records between real shards")
	spans := flag.Bool("spans", false, "send pushes that go to and fro between real shards")
	steps := flag.Bool("steps", false, "move records, and kill a leader at each step in turn")
	trace := flag.Bool("trace", false, "print all that happens, for one seed")
	parallel := flag.Int("parallel", runtime.GOMAXPROCS(0), "how many seeds to run at once")
	limit := flag.Int("failures", 10, "stop after this many failures")
	large := flag.Int("nodes", 0, "instead of faults, grow and repair one cluster of this many nodes, with four shards each")
	flag.Parse()
	if *large > 0 {
		if err := sim.RunLarge(*first, *large, 4**large, os.Stdout); err != nil {
			fmt.Println(err)
			os.Exit(1)
		}
		return
	}
	debug.SetGCPercent(800)

	out := bufio.NewWriter(os.Stdout)
	var tracer io.Writer
	if *trace {
		tracer, *seeds = out, 1
	}
	run := func(seed uint64, trace io.Writer) sim.Result { return sim.Run(seed, *real, trace) }
	if *moves {
		run = sim.RunMoves
	} else if *spans {
		run = sim.RunSpans
	} else if *steps {
		run = sim.RunEveryStep
	}
	var next atomic.Uint64
	var mu sync.Mutex
	var total sim.Counts
	var simulated time.Duration
	var runners sync.WaitGroup
	runs, failures := 0, 0
	for range *parallel {
		runners.Go(func() {
			for more := true; more; {
				i := next.Add(1) - 1
				if i >= *seeds {
					return
				}
				result := run(*first+i, tracer)
				mu.Lock()
				runs, simulated = runs+1, simulated+result.Simulated
				if total.Add(result.Counts); result.Err != nil {
					failures++
					fmt.Fprintf(out, "seed %d: %v\n", *first+i, result.Err)
					out.Flush()
				}
				more = failures < *limit
				mu.Unlock()
			}
		})
	}
	runners.Wait()
	fmt.Fprintf(out, "%d seeds, %d failed, in %v of simulated time: %+v\n", runs, failures, simulated.Round(time.Second), total)
	if out.Flush(); failures > 0 {
		os.Exit(1)
	}
}
