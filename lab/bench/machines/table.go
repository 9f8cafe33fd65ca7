package main

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/lab/bench/stages"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
)

// The live edits run alone in this part of the warm-up, in seconds before the timed phase.
const liveFrom, liveTo = -24, -2

var edits = metric("device_edits_total")

// print writes the run's tables in Markdown.
func (r *run) print() {
	// Slow links keep their devices for as long as the scenario lets them, whatever the machines do.
	good := filter(r.returns, func(h homecoming) bool { return (h.Link == "good" || h.Link == "") && h.Millis < report.Never })
	ofServer := func(m *machine) []homecoming {
		return filter(good, func(h homecoming) bool { return h.Node == m.address })
	}
	drained := func(m *machine) float64 {
		return quantile(ofServer(m), 1, func(h homecoming) float64 { return h.At + h.Millis/1e3 })
	}
	mostDrained := quantile(r.servers, 0.9, drained)

	header("Seconds until", "Half of the machines", "90%", "The last")
	spread("A server's last device on a good link had synced", r.servers, drained)
	spread("A generator's last device had synced", r.generators, func(m *machine) float64 { return m.report.DrainedSeconds })
	spread("A server had folded everything", r.servers, func(m *machine) float64 { return m.folded(drained(m)) })

	printRequests(good)
	r.printTail(filter(good, func(h homecoming) bool { return h.Crew != "hot" }))
	printUse("A server, with live edits alone", r.servers, liveFrom, liveTo)
	printUse(fmt.Sprintf("A server, in the first %.0f s of the storm", mostDrained), r.servers, 0, mostDrained)
	printUse("A generator, meanwhile", r.generators, 0, mostDrained)

	header("Server, last first", "Drained, s", "Devices", "Edits a second", "Cores", "µs an edit", "Stolen cores", "Commit, ms", "Synced p50, ms", "p99")
	slices.SortFunc(r.servers, func(a, b *machine) int { return cmp.Compare(drained(b), drained(a)) })
	for _, m := range r.servers {
		rate := func(count func(sample) float64) float64 { return m.rate(0, min(drained(m), mostDrained), count) }
		returns := filter(ofServer(m), func(h homecoming) bool { return h.Crew != "hot" })
		row(m.address, drained(m), float64(len(ofServer(m))), rate(edits), rate(cpu), 1e6*rate(cpu)/rate(edits), rate(func(s sample) float64 { return s.Stolen }),
			1e3*rate(metric("cluster_proposal_seconds_sum"))/rate(metric("cluster_proposal_seconds_count")), quantile(returns, 0.5, took), quantile(returns, 0.99, took))
	}
	r.printStages("live edits alone", liveFrom-profileSeconds/2, liveTo+2)
	r.printStages("the storm", 0, mostDrained)
}

func took(h homecoming) float64 { return h.Millis }

// folded returns the first moment after another at which a server had no fold debt.
func (m *machine) folded(after float64) float64 {
	for _, s := range m.samples {
		if s.At >= after && s.Metrics != nil && metric("fold_debt_edits")(s) == 0 {
			return s.At
		}
	}
	return report.Never
}

// printRequests gives, for each wave, what the middle tenth of the devices and the slowest hundredth waited for.
func printRequests(returns []homecoming) {
	header(slices.Concat([]string{"Devices on good links, in ms", "Synced", "Dials"}, report.Stages)...)
	kinds := group(returns, func(h homecoming) string {
		if h.Crew == "hot" {
			return "hot crews"
		}
		return h.Wave
	})
	for _, name := range slices.Sorted(maps.Keys(kinds)) {
		all := slices.SortedFunc(slices.Values(kinds[name]), func(a, b homecoming) int { return cmp.Compare(a.Millis, b.Millis) })
		describe := func(title string, at float64, some []homecoming) {
			mean := func(figure func(homecoming) float64) float64 { return sum(some, figure) / float64(len(some)) }
			figures := []float64{quantile(all, at, took), mean(func(h homecoming) float64 { return float64(h.Dials) })}
			for stage := range report.Stages {
				figures = append(figures, mean(func(h homecoming) float64 { return h.Waits[stage] }))
			}
			row(name+": "+title, figures...)
		}
		describe("typical", 0.5, all[len(all)*45/100:len(all)*55/100+1])
		describe("slowest 1%", 0.99, all[len(all)*99/100:])
	}
}

func printUse(title string, machines []*machine, from, to float64) {
	const megabyte = 1e6
	header(title, "Median", "90%", "Most", "All together")
	for _, use := range []struct {
		name  string
		count func(sample) float64
	}{
		{"Cores in its own code", func(s sample) float64 { return s.User }},
		{"Cores in the kernel", func(s sample) float64 { return s.System }},
		{"Cores of the whole machine", func(s sample) float64 { return s.Busy }},
		{"Cores that the host took", func(s sample) float64 { return s.Stolen }},
		{"Threads that waited for a core", func(s sample) float64 { return s.Queued }},
		{"Cores that idled for a disk", func(s sample) float64 { return s.DiskStall }},
		{"MB a second sent", func(s sample) float64 { return float64(s.Sent) / megabyte }},
		{"MB a second written", func(s sample) float64 { return float64(s.Written) / megabyte }},
		{"MB a second read", func(s sample) float64 { return float64(s.Read) / megabyte }},
		{"Verdicts a second", edits},
		{"Changes of leader a second", metric("cluster_leader_changes_total")},
	} {
		rate := func(m *machine) float64 { return m.rate(from, to, use.count) }
		row(use.name, quantile(machines, 0.5, rate), quantile(machines, 0.9, rate), quantile(machines, 1, rate), sum(machines, rate))
	}
	peak := func(m *machine) float64 {
		return quantile(m.between(from, to), 1, func(s sample) float64 { return float64(s.Resident) / megabyte })
	}
	row("MB of memory", quantile(machines, 0.5, peak), quantile(machines, 0.9, peak), quantile(machines, 1, peak), sum(machines, peak))
}

// printStages splits the profiles that lie within a phase.
func (r *run) printStages(phase string, from, to float64) {
	var files []string
	var count float64
	for _, m := range r.servers {
		for _, file := range must(filepath.Glob(filepath.Join(m.dir, "*.profile"))) {
			began := must(strconv.ParseFloat(strings.TrimSuffix(filepath.Base(file), ".profile"), 64)) - r.origin
			if began >= from && began+profileSeconds <= to {
				files, count = append(files, file), count+profileSeconds*m.rate(began, began+profileSeconds, edits)
			}
		}
	}
	if len(files) > 0 {
		fmt.Printf("\nµs an edit in %d profiles of %s:\n\n", len(files), phase)
		must(stages.Read(files, false)).Print(count)
	}
}

func filter[T any](items []T, keeps func(T) bool) (kept []T) {
	for _, item := range items {
		if keeps(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

func header(titles ...string) {
	fmt.Printf("\n| %s |\n%s|\n", strings.Join(titles, " | "), strings.Repeat("|---", len(titles)))
}

func spread(name string, machines []*machine, figure func(*machine) float64) {
	row(name, quantile(machines, 0.5, figure), quantile(machines, 0.9, figure), quantile(machines, 1, figure))
}

func row(name string, figures ...float64) {
	fmt.Print("| ", name)
	for _, figure := range figures {
		switch {
		case figure == report.Never:
			fmt.Print(" | never")
		case figure < 10:
			fmt.Printf(" | %.2f", figure)
		default:
			fmt.Printf(" | %.0f", figure)
		}
	}
	fmt.Println(" |")
}
