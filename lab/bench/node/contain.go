package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

var (
	attackTime  = flag.Duration("attack-time", 15*time.Second, "how long each attack lasts")
	attackNames = flag.String("attacks", "", "the `names` of the attacks to run, with commas between (default all)")
)

const (
	// promisedP99 is the most that P17 allows.
	promisedP99 = 250 * time.Millisecond
	// fatalMemory is the size at which a node is killed, so that the benchmark cannot take the machine with it.
	fatalMemory = 4 << 30
)

// measureContainment runs each attack on three fresh nodes, nearly always with one shard, so that the attacker shares
// everything with the group whose acks are timed. It fails if any attack breaks P17.
func measureContainment() {
	var all []preparedAttack
	for _, a := range attacks {
		all = append(all, preparedAttack{a.name, 1, func(mallory *attacker) func() { return func() { a.run(mallory) } }})
	}
	var broken []string
	fmt.Printf("%-10s %8s %8s %8s %8s %8s  %s\n", "attack", "ack p50", "ack p99", "devices'", "of 20 KB", "memory", "what the attacker got")
	for _, a := range append(all, preparedAttacks...) {
		if isChosen := *attackNames == "" || slices.Contains(strings.Split(*attackNames, ","), a.name); isChosen && !a.isContained() {
			broken = append(broken, a.name)
		}
	}
	if len(broken) > 0 {
		check(fmt.Errorf("P17 is broken by: %s", strings.Join(broken, ", ")))
	}
}

func (a *preparedAttack) isContained() bool {
	c := newCluster(3, fmt.Sprint("--shards=", a.shards)).start()
	defer c.remove()
	mallory := &attacker{cluster: c, ctx: ctx, got: map[string]int{}}
	run, others := a.prepare(mallory), c.startBystanders()
	end := time.Now().Add(*attackTime)
	running, stop := context.WithDeadline(ctx, end)
	mallory.ctx = running
	var peak atomic.Int64
	var all sync.WaitGroup
	all.Go(run)
	all.Go(func() { c.watchMemory(running, &peak) })
	for i := 0; i < len(c.servers) && *profile != ""; i++ {
		all.Go(func() {
			c.servers[i].saveProfile(fmt.Sprint(a.name, "-", i), *attackTime)
			c.servers[i].save(fmt.Sprint(a.name, "-", i, ".heap"), "heap")
		})
	}
	took := others.writeUntil(end)
	stop()
	all.Wait()
	fmt.Printf("%-10s %8s %8s %8s %8s %5d MB  %s\n", a.name,
		percentile(took[0], 50), percentile(took[0], 99), percentile(took[1], 99), percentile(took[2], 99), peak.Load()>>20, mallory.summary())
	isSlow := func(sorted []time.Duration) bool { return sorted[len(sorted)*99/100] > promisedP99 }
	return !slices.ContainsFunc(took[:], isSlow) && peak.Load() <= fatalMemory
}

func percentile(sorted []time.Duration, p int) string {
	if took := sorted[len(sorted)*p/100]; took < bystanderPatience {
		return fmt.Sprintf("%d ms", took.Milliseconds())
	}
	return "never"
}

// watchMemory notes the most that any node has had resident.
func (c *cluster) watchMemory(ctx context.Context, peak *atomic.Int64) {
	for pause.For(ctx, 50*time.Millisecond) {
		for _, s := range c.servers {
			stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", s.Pid()))
			if fields := strings.Fields(string(stat)); len(fields) > 1 {
				bytes := must(strconv.ParseInt(fields[1], 10, 64)) * int64(os.Getpagesize())
				if peak.Store(max(peak.Load(), bytes)); bytes > fatalMemory {
					check(s.Kill())
				}
			}
		}
	}
}
