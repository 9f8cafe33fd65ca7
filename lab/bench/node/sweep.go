package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/lab/fleet"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
)

var (
	givenCapacity = flag.Int("capacity", 0, "for the sweep, the `edits` a second that the nodes can decide (default measured)")
	loads         = flag.String("loads", "2,4,8,2+kill,4+kill,8+kill", "for the sweep, the `multiples` of the capacity to offer")
	pinned        = flag.String("pin", "", "for the sweep, the `cores` that the nodes share, as in 0-2 (default all)")
)

const (
	// The rate of verdicts is judged over every stretch of sweepWindow seconds in which edits were waiting.
	sweepWindow = 10
	// The search for the capacity doubles the rate from firstRate edits a second, until less than keepsUp of it is decided.
	firstRate, keepsUp = 2000, 0.9
	// killedFor is how long the node stays down that is killed at the peak.
	killedFor = 10 * time.Second
)

// A flood is how three nodes with TLS fared under one rate of live edits.
type flood struct {
	*report.Report
	// mean is the verdicts a second while the load lasted, and worst those of the slowest window until it had drained.
	mean, worst int
	peakBytes   float64
	// These count the changes of leaders and of voters, in a run without a kill.
	leaders, voters int
}

// sweepOverload offers three nodes several times the edits that they can decide, and fails unless that is only a delay (P3).
func sweepOverload() {
	fmt.Printf("%-16s %8s %8s %8s %8s %8s %8s %7s  %s\n", "load", "offered", "decided", "at worst", "drained", "memory", "leaders", "voters", "generator's lag")
	capacity := *givenCapacity
	for rate, best := firstRate, 0; capacity == 0; rate *= 2 {
		f := playFlood("finding capacity", rate, false)
		if best = max(best, f.mean); float64(f.mean) < keepsUp*float64(rate) {
			capacity = best
		}
	}
	var broken []string
	for load := range strings.SplitSeq(*loads, ",") {
		times, kills := strings.CutSuffix(load, "+kill")
		f := playFlood(load, must(strconv.Atoi(times))*capacity, kills)
		demand := func(holds bool, otherwise string) {
			if !holds {
				broken = append(broken, fmt.Sprintf("at %s, %s", load, otherwise))
			}
		}
		demand(f.worst > capacity/2, fmt.Sprintf("verdicts fell to %d a second", f.worst))
		demand(f.peakBytes <= fatalMemory, "a node took too much memory")
		demand(f.LagP99 < float64(overloadFor.Milliseconds()/10), "the generator could not offer that much: give the nodes fewer cores")
		demand(f.leaders+f.voters == 0, "leaders or voters changed")
	}
	if len(broken) > 0 {
		check(fmt.Errorf("with a capacity of %d edits a second:\n%s", capacity, strings.Join(broken, "\n")))
	}
}

// playFlood uses fresh nodes. It ends the program unless every edit gets its verdict and passes the fleet's checks.
func playFlood(name string, rate int, kills bool) (f flood) {
	c := newSecureCluster(3).start()
	defer c.remove()
	c.pin()
	var beside sync.WaitGroup
	options := c.options()
	options.Began = func() {
		if *profile != "" {
			beside.Go(func() { c.servers[1].saveProfile("sweep-"+name, *overloadFor) })
		}
		beside.Go(func() {
			if f.leaders, f.voters = c.changes(); kills {
				time.Sleep(*overloadFor * 3 / 4)
				check(c.Nodes[0].Kill())
				time.Sleep(killedFor)
				check(c.Nodes[0].Start())
				c.pin()
			}
		})
	}
	f.Report = c.passed(must(fleet.Run(ctx, slice("national", 1,
		"fleet={devices: 6000, depots: 200, large_crews: [], links: []}", "data={crew_records: 200, depot_records: 20, record_bytes: 0}",
		"edits.delete=0", "waves=[]", "targets=[]", "warmup=0s", "timeout=10m", "checks.history_records=0",
		fmt.Sprint("live.rate=", rate), fmt.Sprint("duration=", *overloadFor)), options)))
	beside.Wait()

	changes := fmt.Sprintf("%8s %7s", "", "")
	if kills {
		f.leaders, f.voters = 0, 0
	} else {
		leaders, voters := c.changes()
		f.leaders, f.voters = leaders-f.leaders, voters-f.voters
		changes = fmt.Sprintf("%8d %7d", f.leaders, f.voters)
	}
	var verdicts []int
	for _, second := range f.Series {
		if f.peakBytes = max(f.peakBytes, second.Servers.MaxBytes); second.T >= 0 {
			verdicts = append(verdicts, int(second.Applied+second.Rejected))
		}
	}
	if *verbose {
		log.Print("verdicts in each second: ", verdicts)
	}
	loaded := verdicts[:min(len(verdicts), int(overloadFor.Seconds()))]
	f.mean, f.worst = sum(loaded)/len(loaded), slowestWindow(verdicts)
	fmt.Printf("%-16s %8d %8d %8d %6.0f s %5.0f MB %s  %.0f ms\n", name, rate, f.mean, f.worst, f.Seconds, f.peakBytes/1e6, changes, f.LagP99)
	return f
}

// slowestWindow returns the least rate in any window. It leaves out the last twentieth of the verdicts, which go to a few busy
// devices at the pace that each user is allowed.
func slowestWindow(verdicts []int) int {
	worst := math.MaxInt
	for end := min(sweepWindow, len(verdicts)); worst == math.MaxInt || sum(verdicts[end:]) > sum(verdicts)/20; end++ {
		worst = min(worst, sum(verdicts[max(end-sweepWindow, 0):end])/sweepWindow)
		if end == len(verdicts) {
			break
		}
	}
	return worst
}

func sum(numbers []int) (total int) {
	for _, n := range numbers {
		total += n
	}
	return total
}

// changes returns how often the nodes have seen a new leader, and have changed a shard's voters.
func (c *cluster) changes() (leaders, voters int) {
	for _, s := range c.servers {
		leaders += int(s.metric("shapeshift_cluster_leader_changes_total"))
		voters += strings.Count(string(must(os.ReadFile(s.LogFile()))), "changing the voters")
	}
	return leaders, voters
}

func (c *cluster) pin() {
	for i := 0; i < len(c.Nodes) && *pinned != ""; i++ {
		check(exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", *pinned, fmt.Sprint(c.Nodes[i].Pid())).Run())
	}
}
