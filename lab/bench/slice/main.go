// Command slice reads what a run of lab/bench/slice.sh has kept, and prints its figures or the cost of each stage.
//
//	go run ./lab/bench/slice [-stages live|storm|drained [-allocations]] DIRECTORY
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/lab/bench/stages"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
)

func main() {
	log.SetFlags(0)
	phase := flag.String("stages", "", "split the profiles of this `phase`, live, storm or drained, into stages")
	allocations := flag.Bool("allocations", false, "split the bytes allocated, and not the CPU")
	imageBytes := flag.Float64("image-bytes", 0, "the size of one node's store before the run")
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("name the directory that slice.sh was given as KEEP")
	}
	if r := load(flag.Arg(0)); *phase != "" {
		r.printStages(*phase, *allocations)
	} else {
		r.printFigures(*imageBytes)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// A sample is what the nodes had used by some moment.
type sample struct {
	seconds, microsOfCPU, bytesWritten, peakKB float64
}

type run struct {
	dir    string
	report *report.Report
	at     map[string]sample // by the name of the phase that then began
}

// microsInATick is the unit of CPU time in /proc.
const microsInATick = 1e4

func load(dir string) *run {
	r := &run{dir: dir, report: must(report.Read(filepath.Join(dir, "report.json"))), at: map[string]sample{}}
	for line := range strings.Lines(string(must(os.ReadFile(filepath.Join(dir, "samples"))))) {
		var moment, node string
		var seconds, user, system, peakKB, written float64
		must(fmt.Sscan(line, &moment, &node, &seconds, &user, &system, &peakKB, &written))
		s := r.at[moment]
		r.at[moment] = sample{seconds, s.microsOfCPU + (user+system)*microsInATick, s.bytesWritten + written, max(s.peakKB, peakKB)}
	}
	return r
}

// stormBegins returns the second of the report in which devices begin to return.
func (r *run) stormBegins() int { return int(math.Round(r.at["storm"].seconds - r.at["live"].seconds)) }

func (r *run) applied(begin, end int) (edits float64) {
	for _, second := range r.report.Series {
		if begin <= second.T && second.T < end {
			edits += float64(second.Applied)
		}
	}
	return edits
}

var foldDebt = regexp.MustCompile(`(?m)^shapeshift_fold_debt_edits (.*)`)

// unfolded returns how many edits were still to be folded when the last device had synced.
func (r *run) unfolded() (edits float64) {
	for _, file := range must(filepath.Glob(filepath.Join(r.dir, "drained.*.metrics"))) {
		if found := foldDebt.FindSubmatch(must(os.ReadFile(file))); found != nil {
			edits += must(strconv.ParseFloat(string(found[1]), 64))
		}
	}
	return edits
}

func (r *run) printFigures(imageBytes float64) {
	show := func(name string, figure float64) {
		if figure < 100 {
			fmt.Printf("%s=%.3g ", name, figure)
		} else {
			fmt.Printf("%s=%.0f ", name, figure)
		}
	}
	cpu := func(from, to string) float64 { return r.at[to].microsOfCPU - r.at[from].microsOfCPU }
	storm := r.stormBegins()
	edits := r.applied(storm, math.MaxInt)

	show("violations", float64(r.report.Violations))
	show("live_us", cpu("live", "storm")/r.applied(0, storm))
	show("storm_us", cpu("storm", "drained")/edits)                // live edits included, until the last device has synced
	show("fold_us", cpu("drained", "folded")/max(r.unfolded(), 1)) // idle connections included
	show("drained_s", r.report.DrainedSeconds-float64(storm))
	show("ack_p50_ms", r.report.AckP50)
	show("ack_p99_ms", r.report.AckP99)
	for _, target := range r.report.Targets {
		switch target.Name {
		case "outage", "away_or_empty", "hot":
			show(target.Name+"_p99_ms", target.SyncedP99)
		case "slow_links":
			show("slow_links_percent_of_limit", target.OfLimit)
		}
	}
	show("rss_mb", r.at["folded"].peakKB/1024)
	if imageBytes > 0 {
		show("disk_b_per_record", imageBytes/float64(r.report.Records))
	}
	show("written_b_per_edit", (r.at["folded"].bytesWritten-r.at["storm"].bytesWritten)/edits)
	show("generator_lag_p99_ms", r.report.LagP99)
	fmt.Println()
}

// printStages prints what each stage took for an edit of one phase, in microseconds or else in bytes allocated.
func (r *run) printStages(phase string, allocations bool) {
	kind := "profile"
	if allocations {
		kind = "allocs"
	}
	files := must(filepath.Glob(filepath.Join(r.dir, phase+".*."+kind)))
	if len(files) == 0 {
		log.Fatalf("%s has no profiles of the phase %q: run the slice with PROFILE=1, and name live, storm or drained", r.dir, phase)
	}
	split := must(stages.Read(files, allocations))
	begin, seconds := 0, int(math.Round(split.Seconds/float64(len(files))))
	if phase != "live" {
		begin = r.stormBegins()
	}
	edits := r.applied(begin, begin+seconds)
	if phase == "drained" { // while the nodes fold
		edits = r.unfolded()
	}
	fmt.Printf("%.0f edits in %d s\n", edits, seconds)
	split.Print(edits)
}
