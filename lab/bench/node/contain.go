package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

var (
	attackTime  = flag.Duration("attack-time", 15*time.Second, "how long each attack lasts")
	attackNames = flag.String("attacks", "", "the `names` of the attacks to run, with commas between (default all)")
)

const (
	bystanderSpace = "south:crew"
	// The bystanders send an edit each at fixed times, whether or not the last was answered in time.
	bystanders, bystanderGap = 24, 120 * time.Millisecond
	// bystanderPatience is how long an edit may take before it counts as never acknowledged.
	bystanderPatience = 10 * time.Second
	// bystandersVariable is set in the environment of the bystanders' process.
	bystandersVariable = "SHAPESHIFT_BENCH_BYSTANDERS"
	// promisedP99 is the most that P17 allows.
	promisedP99 = 250 * time.Millisecond
	// slowAck is the time beyond which -v lists an edit.
	slowAck = 125 * time.Millisecond
	// fatalMemory is the size at which a node is killed, so that the benchmark cannot take the machine with it.
	fatalMemory = 4 << 30
)

// measureContainment runs each attack on three fresh nodes with one shard, so that the attacker shares
// everything with the group whose acks are timed. It fails if any attack breaks P17.
func measureContainment() {
	var broken []string
	fmt.Printf("%-12s %9s %9s %9s  %s\n", "attack", "ack p50", "ack p99", "memory", "what the attacker got")
	for _, a := range attacks {
		if *attackNames != "" && !slices.Contains(strings.Split(*attackNames, ","), a.name) {
			continue
		}
		timeBystanders := startBystanders()
		c := newCluster(3, "--shards=1").start()
		running, stop := context.WithTimeout(ctx, *attackTime)
		mallory := &attacker{cluster: c, ctx: running, got: map[string]int{}}
		var peak atomic.Int64
		var all sync.WaitGroup
		all.Go(func() { a.run(mallory) })
		all.Go(func() { c.watchMemory(running, &peak) })
		if *profile != "" {
			all.Go(func() { c.servers[0].saveProfile(a.name, *attackTime) })
		}
		acks := timeBystanders(c.bystanderPlan(running))
		stop()
		all.Wait()
		fmt.Printf("%-12s %9s %9s %6d MB  %s\n", a.name, percentile(acks, 50), percentile(acks, 99), peak.Load()>>20, mallory.summary())
		c.remove()
		if acks[len(acks)*99/100] > promisedP99 || peak.Load() > fatalMemory {
			broken = append(broken, a.name)
		}
	}
	if len(broken) > 0 {
		check(fmt.Errorf("P17 is broken by: %s", strings.Join(broken, ", ")))
	}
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

// A bystanderPlan says where each bystander writes, with which token, and when they all stop.
type bystanderPlan struct {
	URLs, Tokens [bystanders]string
	End          time.Time
}

func bystanderName(i int) string { return fmt.Sprint("bystander-", i) }

func (c *cluster) bystanderPlan(running context.Context) (plan bystanderPlan) {
	plan.End, _ = running.Deadline()
	for i := range bystanders {
		s := c.servers[i%len(c.servers)]
		plan.URLs[i], plan.Tokens[i] = s.URL, s.token(auth.Grant{Subject: bystanderName(i), Write: []string{bystanderSpace}})
	}
	return plan
}

// startBystanders runs this program again, and returns a function that has it carry out a plan. In the attacker's
// process, the bystanders would wait for Go's scheduler behind thousands of goroutines, even while the nodes are idle.
func startBystanders() func(bystanderPlan) []time.Duration {
	child := exec.Command(must(os.Executable()), os.Args[1:]...)
	child.Env, child.Stderr = append(os.Environ(), bystandersVariable+"=1"), os.Stderr
	in, out := must(child.StdinPipe()), must(child.StdoutPipe())
	check(child.Start())
	return func(plan bystanderPlan) (acks []time.Duration) {
		check(json.NewEncoder(in).Encode(plan))
		check(json.NewDecoder(out).Decode(&acks))
		check(child.Wait())
		return acks
	}
}

// beBystanders is the work of that other process.
func beBystanders() {
	var plan bystanderPlan
	check(json.NewDecoder(os.Stdin).Decode(&plan))
	check(json.NewEncoder(os.Stdout).Encode(plan.run()))
}

// run returns how long each edit took from the moment that it was due, in order. It checks that the
// last acknowledged edit of each writer can be read.
func (plan *bystanderPlan) run() (acks []time.Duration) {
	var mu sync.Mutex
	var all sync.WaitGroup
	end := plan.End
	for i := range bystanders {
		name, client := bystanderName(i), admin.New(plan.URLs[i], plan.Tokens[i])
		client.Patience = bystanderPatience
		all.Go(func() {
			acknowledged, due := uint64(0), time.Now().Add(bystanderGap*time.Duration(i)/bystanders)
			for ; due.Before(end); due = due.Add(bystanderGap) {
				time.Sleep(time.Until(due))
				op := lens.NamedOp{Op: "create", Collection: "inspections", ID: name, Set: map[string]any{"title": fmt.Sprint(acknowledged + 1)}}
				patient, cancel := context.WithDeadline(ctx, due.Add(bystanderPatience))
				verdicts, err := client.Submit(patient, bystanderSpace,
					model.Edits{Version: 1, Writer: name, Edits: []model.Edit{{Seq: acknowledged + 1, Ops: []lens.NamedOp{op}}}})
				cancel()
				took := bystanderPatience
				if err == nil && verdicts[0].Status == model.Applied {
					took, acknowledged = time.Since(due), acknowledged+1
				}
				if *verbose && took > slowAck {
					log.Printf("  %s, due at %.2f s, took %d ms", name, (*attackTime - end.Sub(due)).Seconds(), took.Milliseconds())
				}
				mu.Lock()
				acks = append(acks, took)
				mu.Unlock()
				if !due.Add(bystanderGap).Before(end) && took < bystanderPatience {
					checkTitle(client, name, fmt.Sprint(acknowledged))
				}
			}
		})
	}
	all.Wait()
	slices.Sort(acks)
	return acks
}

func checkTitle(client *admin.Client, id, want string) {
	if record, _, err := client.Record(ctx, bystanderSpace, "inspections", id, 1); err == nil && record["title"] != want {
		check(fmt.Errorf("%s reads %v after edit %s was acknowledged", id, record, want))
	}
}
