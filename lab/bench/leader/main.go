// Command leader plays the national fleet's storm into one shard's leader, in this process and on one core, and then folds it.
// It prints what an edit costs, and hashes of all that was decided and folded. Run it from the root of a checkout.
//
//	go run ./lab/bench/leader -recording /tmp/storm.rec -profile /tmp/storm
//	go tool pprof -ignore 'Propose|sweep$' /tmp/storm.decide.cpu
//
// The first run with a recording makes it. Later ones, of any commit, play the same requests, so their hashes must agree.
// The times include the collector's, and leave out the replicas' and the store's.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/pprof"
	"time"
)

func main() {
	var size size
	flag.IntVar(&size.crews, "crews", 40, "how many spaces a new recording has")
	flag.DurationVar(&size.over, "over", 2*time.Minute, "how much of the storm's two minutes a new recording has; the slice plays 20s")
	flag.DurationVar(&size.absence, "absence", 48*time.Hour, "for how long the colleagues of a device that is long away have edited, in a new recording")
	scenario := flag.String("scenario", "lab/scenarios/national.yaml", "the scenario, which gives the schema, the rules, the waves and the mix of edits")
	path := flag.String("recording", "", "a file that keeps the requests from one run to the next")
	prefix := flag.String("profile", "", "write profiles of deciding and of folding, to files whose names start with this")
	isWarm := flag.Bool("warm", false, "do not empty the processor's caches before each request")
	folds := flag.Bool("fold", true, "fold after the storm")
	var settings []string
	flag.Func("set", "change the scenario, as in waves.0.devices=1", func(s string) error { settings = append(settings, s); return nil })
	flag.Parse()

	if *prefix != "" {
		runtime.MemProfileRate /= 8
	}
	fleet := loadFleet(*scenario, settings...)
	p := newPlayer(fleet, fleet.recording(*path, size))
	p.isWarm = *isWarm
	runtime.GOMAXPROCS(1)
	fmt.Printf("%-9s%9s%9s%9s%9s%10s\n", "an edit", "edits", "µs", "bytes", "objects", "proposed")
	profile(*prefix, "decide", func() {
		backlog, live := p.decide()
		backlog.print("backlog")
		live.print("live")
	})
	marks := p.Leader.MemoBytes()
	if *folds {
		profile(*prefix, "fold", func() { new(p.fold()).print("fold") })
	}
	fmt.Printf("marks: %d KB a space\nlog %016x, pages %016x\n", marks/1024/len(p.spaces), p.hashLogs(), p.hashPages())
}

// profile does some work. Unless the prefix is empty, it writes a profile of the CPU, and one of allocation from before and after.
func profile(prefix, phase string, work func()) {
	if runtime.GC(); prefix == "" {
		work()
		return
	}
	create := func(ending string) *os.File { return must(os.Create(prefix + "." + phase + "." + ending)) }
	before, cpu, after := create("before"), create("cpu"), create("after")
	check(cmp.Or(pprof.Lookup("allocs").WriteTo(before, 0), pprof.StartCPUProfile(cpu)))
	work()
	pprof.StopCPUProfile()
	runtime.GC()
	check(cmp.Or(pprof.Lookup("allocs").WriteTo(after, 0), before.Close(), cpu.Close(), after.Close()))
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
