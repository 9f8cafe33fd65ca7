package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/lab/fleet"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
)

// These benchmarks are slices of Fernhollow's scenarios, small enough to run in about a minute.

// measureLive prints the CPU for a live edit, on three nodes that each have the devices and the
// edits of one of thirty. Crews have few records, so that loading is quick.
func measureLive() {
	c := newCluster(3).start()
	defer c.remove()
	r := c.run(slice("steady", 0.1, "data={crew_records: 100, depot_records: 100}", "warmup=3s", "duration=20s"))
	fmt.Printf("ack p99 %.1f ms, delivery p99 %.1f ms; %.0f µs of CPU for each edit\n",
		r.AckP99, r.DeliveryP99, cpuForEachEdit(r))
}

// ownership concerns every edit of the fleet, since version 1 has photos inside inspections. It reads a field that is
// behind a lens, and that the fleet also writes. Owners are made-up names, so both halves are nearly always evaluated,
// and the second lets the edit through.
const ownership = `version: 1
rules:
  - {name: own, collection: inspections, on: [create, update, delete], allow: 'before.inspector == auth.sub || auth.sub != ""'}`

// measureStorm prints the CPU for an edit of the storm, with folding paid. A sixtieth of the fleet
// goes through the storm six times as fast, so that each of three nodes works as hard as one of thirty
// does, and each space has its real size and gets its real number of edits.
func measureStorm() {
	c := newCluster(3).start()
	defer c.remove()
	storm := slice("storm", 1.0/60, "live.rate=240000", "warmup=5s", "waves.0.over=20s", "waves.1.over=20s", "settle=3s")
	if *rules == "after" {
		check(fleet.Load(ctx, storm, c.options()))
	}
	if *rules != "" {
		must(c.servers[0].admin.PublishRules(ctx, model.File{Name: "ownership", Source: ownership}))
		time.Sleep(*rulesAge)
	}
	r := c.run(storm)
	fmt.Printf("synced p99 %.0f ms, ack p99 %.1f ms, delivery p99 %.1f ms; %.1f µs of CPU for each edit\n",
		r.SyncedP99, r.AckP99, r.DeliveryP99, cpuForEachEdit(r))
}

// measureOverload gives each core of three nodes four times the backlogs that it has in the storm, when
// the cluster has 48. The fleet is as much smaller as the time is shorter, so each space gets its real number of edits.
func measureOverload() {
	c := newCluster(3).start()
	defer c.remove()
	share := float64(3**cores) / 48
	scale, over := share*overloadFor.Minutes()/10, overloadFor.String()
	r := c.run(slice("overload", scale, fmt.Sprintf("live.rate=%.0f", 40000*share/scale), "warmup=3s",
		"waves.0.over="+over, "waves.1.over="+over, "checks.history_records=0"))
	fmt.Println("from second: edits a second, cores used, live ack p99 in ms, devices waiting, fold debt, MB of the largest node")
	for seconds := range slices.Chunk(r.Series, len(r.Series)/12+1) {
		var edits int64
		var cores float64
		var acks report.Histogram
		for _, second := range seconds {
			edits += second.Applied + second.Rejected
			cores += second.Servers.Cores
			acks.Add(second.Acks)
		}
		last := seconds[len(seconds)-1]
		fmt.Printf("%5d: %7d %5.2f %5.0f %6d %9.0f %5.0f\n", seconds[0].T, edits/int64(len(seconds)), cores/float64(len(seconds)),
			acks.Millis(0.99), last.CatchingUp, last.FoldDebt, last.Servers.MaxBytes/1e6)
	}
	fmt.Printf("drained at %.0f s, and folded %.0f s later; %.1f µs of CPU for each edit; ack p99 %.1f ms\n",
		r.DrainedSeconds, r.FoldSeconds, cpuForEachEdit(r), r.AckP99)
}

func cpuForEachEdit(r *report.Report) float64 {
	return r.ServerCPUSeconds * 1e6 / float64(r.EditsApplied+r.EditsRejected)
}

// measureCatchUp prints what it costs to bring a device up to date on a space that begins with 5,000 records. Each wave of
// edits adds to the records and makes later ones dearer, so a second node gets the same waves from devices that miss nothing else.
func measureCatchUp() {
	type cost struct{ megabytes, millis float64 }
	play := func(waves ...string) (costs []cost) {
		c := newCluster(1).start()
		defer c.remove()
		for _, wave := range waves {
			r := c.run(slice("fernhollow", 1, "fleet={devices: 400, depots: 10, crew_size: 20, crew_spread: 0, roamers: 0}",
				"data.depot_records=0", "edits={depot: 0, delete: 0.001}", "checks.history_records=0", "settle=1s",
				"waves=[{devices: 200, over: 4s, "+wave+"}]"))
			costs = append(costs, cost{float64(r.CatchUpBytesDown) / 1e6 / float64(r.Returning), r.ServerCPUSeconds * 1e3 / float64(r.Returning)})
		}
		return costs
	}
	const nothing, backlog, empty, absent = "edits: 0", "edits: 2000", ", empty: 1", ", absence: 336h"
	plain := play(nothing, backlog, nothing+absent, backlog)
	whole := play(nothing+empty, backlog+empty, nothing+absent, backlog+empty)
	fmt.Printf("a device that missed nothing costs %.2f ms, and one with a backlog %.2f ms; beyond that,\n", plain[0].millis, plain[1].millis)
	show := func(name string, c, less cost) {
		fmt.Printf("%s: %.2f MB and %.2f ms of CPU for each device\n", name, c.megabytes, c.millis-less.millis)
	}
	show("the whole space, at rest", whole[0], plain[0])
	show("the whole space, while backlogs arrive", whole[1], plain[1])
	show("two weeks of edits", whole[2], plain[0])
	show("the whole space after all of those, while backlogs arrive again", whole[3], plain[3])
}

// measureDisk prints the disk that a node holds and writes for a million records, once they are
// loaded and again after the storm's edits to them.
func measureDisk() {
	const recordBytes = 543 // of a record of Fernhollow's, as a device sends it
	c := newCluster(1).start()
	defer c.remove()
	s, storm := c.servers[0], slice("storm", 1.0/90, "live.rate=0", "warmup=0s", "waves.0.over=10s", "waves.1.over=10s",
		"checks.history_records=0")
	emptyHeld, emptyWritten := s.disk()
	check(fleet.Load(ctx, storm, c.options()))
	loadHeld, loadWritten := s.disk()
	r := c.run(storm)
	held, written := s.disk()
	records := float64(r.Records)
	fmt.Printf("an empty node holds %.0f MB; beyond that,\n", emptyHeld/1e6)
	fmt.Printf("after the storm: %.0f bytes for each record; its edits were written %.1f times\n",
		(held-emptyHeld)/records, (written-loadWritten)/float64(r.BytesSent))
	fmt.Printf("after loading: records were written %.1f times; %.0f bytes for each record\n",
		(loadWritten-emptyWritten)/records/recordBytes, (loadHeld-emptyHeld)/records)
}

// disk waits for the node to finish folding and compacting, and returns the bytes that its files
// take and that it has written.
func (s *server) disk() (held, written float64) {
	const quietBytes, quietTime = 4 << 20, 3 * time.Second
	s.awaitFold()
	for last := -2.0 * quietBytes; written-last > quietBytes; {
		last = s.written()
		time.Sleep(quietTime)
		written = s.written()
	}
	check(filepath.WalkDir(s.Dir, func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Stat(path); err == nil { // a file may go while we look
			held += float64(info.Sys().(*syscall.Stat_t).Blocks) * 512
		}
		return nil
	}))
	return held, written
}

func (s *server) written() float64 {
	_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/io", s.Pid())))), "\nwrite_bytes: ")
	return must(strconv.ParseFloat(strings.Fields(rest)[0], 64))
}

// slice returns one of the scenarios, changed first by some settings and then by those of -set.
func slice(name string, scale float64, own ...string) *scenario.Scenario {
	light := []string{"checks={riders: 0, history_records: 6000}"}
	return must(scenario.Load("lab/scenarios/"+name+".yaml", scale, slices.Concat(light, own, settings)...))
}

func (c *cluster) options() fleet.Options {
	options := fleet.Options{URLs: c.URLs(), AuthorityFile: c.authority, Signer: c.signer, Workers: 1, Loaders: 16, Progress: io.Discard}
	if *verbose {
		options.Progress = os.Stderr
	}
	return options
}

// profileSpan is how long each of a run's profiles lasts.
const profileSpan = 5 * time.Second

// run plays a scenario, which must pass its checks.
func (c *cluster) run(s *scenario.Scenario) *report.Report {
	options := c.options()
	if *profile != "" {
		// The folds that a storm puts off come after it, so the profiles follow each other until the run ends.
		var profiling sync.WaitGroup
		running, stop := context.WithCancel(ctx)
		defer profiling.Wait()
		defer stop()
		options.Began = func() {
			profiling.Go(func() {
				for ; running.Err() == nil; c.profiles++ {
					c.servers[0].saveProfile(fmt.Sprintf("%s-%03d", s.Name, c.profiles), profileSpan)
				}
			})
		}
	}
	return c.passed(must(fleet.Run(ctx, s, options)))
}

// passed ends the program unless a run has passed its checks.
func (c *cluster) passed(r *report.Report) *report.Report {
	if r.Violations > 0 {
		c.remove()
		log.Fatal(r)
	} else if *verbose {
		log.Print(r)
	}
	return r
}
