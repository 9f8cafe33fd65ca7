package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
)

// summarize prints where the slowest devices waited, and then the figures. It reports whether the run had no violation.
func (s *site) summarize() bool {
	r := must(report.Read(s.path("report.json")))
	s.explainTails()
	isSound := r.Violations == 0
	for _, example := range r.Examples[:min(len(r.Examples), 5)] {
		fmt.Fprintln(s.events, example)
	}
	for _, n := range s.Nodes {
		if n.Failed() {
			isSound = false
			fmt.Fprintln(s.events, n.Name, "has stopped by itself")
		}
	}
	for _, t := range r.Targets {
		fmt.Fprintf(s.events, "%s=%.3g/%.3g ", t.Name, t.SyncedP99/1000, t.SyncedMax/1000)
	}
	fmt.Fprintf(s.events, "violations=%d ack_p50_ms=%.0f ack_p99_ms=%.0f reconnects=%d server_cpu_seconds=%.0f generator_lag_p99_ms=%.0f\n",
		r.Violations, r.AckP50, r.AckP99, r.Reconnects, r.ServerCPUSeconds, r.LagP99)
	return isSound
}

// explainTails prints the mean waits of the slowest 2% of each phase, and writes down their stories.
func (s *site) explainTails() {
	byPhase := map[string][]report.Timeline{}
	for line := range strings.Lines(string(must(os.ReadFile(s.path("timelines.jsonl"))))) {
		var t report.Timeline
		check(json.Unmarshal([]byte(line), &t))
		if t.Millis != report.Never {
			byPhase[t.Wave] = append(byPhase[t.Wave], t)
		}
	}
	var stories strings.Builder
	for _, p := range s.phases {
		all := byPhase[p.name]
		slices.SortFunc(all, func(a, b report.Timeline) int { return cmp.Compare(b.Millis, a.Millis) })
		slowest, means := all[:(len(all)+49)/50], make([]float64, len(report.Stages))
		for _, t := range slowest {
			for stage, wait := range t.Waits() {
				means[stage] += wait / float64(len(slowest))
			}
			fmt.Fprintf(&stories, "%s: %.0f ms from %.1f s, %d edits in %s:", p.name, t.Millis, t.At, t.Edits, t.Space)
			for _, step := range t.Steps {
				fmt.Fprintf(&stories, " %.0f %s;", step.Millis, strings.TrimSpace(string(step.Kind)+" "+step.Detail))
			}
			stories.WriteString("\n")
		}
		fmt.Fprintf(s.events, "%s: the slowest %d of %d devices waited, in ms, for", p.name, len(slowest), len(all))
		for stage, name := range report.Stages {
			fmt.Fprintf(s.events, " %s %.0f;", name, means[stage])
		}
		fmt.Fprintln(s.events)
	}
	check(os.WriteFile(s.path("slowest.txt"), []byte(stories.String()), 0o644))
}
