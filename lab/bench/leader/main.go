// Command leader plays the national fleet's storm into one shard's leader, in this process and on one core, and then folds it.
// It prints what an edit costs, and hashes of all that was decided and folded. Run it from the root of a checkout.
//
//	go run ./lab/bench/leader -recording /tmp/storm.rec -profile /tmp/cpu
//	go tool pprof -tagfocus phase=backlog /tmp/cpu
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
	cpu := flag.String("profile", "", "write a profile of the CPU here, with the label phase=backlog, live, fold or replicas")
	allocs := flag.String("allocs", "", "write profiles of allocation here, with the endings .before, .decided and .folded")
	isWarm := flag.Bool("warm", false, "do not empty the processor's caches before each request")
	flag.Parse()

	fleet := loadFleet(*scenario)
	events := fleet.recording(*path, size)
	p := newPlayer(fleet, events)
	runtime.GOMAXPROCS(1)
	if p.isWarm = *isWarm; *cpu != "" {
		check(pprof.StartCPUProfile(must(os.Create(*cpu))))
		defer pprof.StopCPUProfile()
	}
	writeAllocs(*allocs, ".before")
	backlog, live := p.decide()
	writeAllocs(*allocs, ".decided")
	marks := p.Leader.MemoBytes()
	fold := p.fold()
	writeAllocs(*allocs, ".folded")

	fmt.Printf("%-9s%9s%9s%9s%9s%10s\n", "an edit", "edits", "µs", "bytes", "objects", "proposed")
	backlog.print("backlog")
	live.print("live")
	fold.print("fold")
	fmt.Printf("marks: %d KB a space\nlog %016x, pages %016x\n", marks/1024/len(p.spaces), p.hashLogs(), p.hashPages())
}

func writeAllocs(path, ending string) {
	if path != "" {
		runtime.GC()
		file := must(os.Create(path + ending))
		check(cmp.Or(pprof.Lookup("allocs").WriteTo(file, 0), file.Close()))
	}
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
