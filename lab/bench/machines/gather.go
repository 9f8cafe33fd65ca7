package main

import (
	"compress/gzip"
	"encoding/json"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"

	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
)

// A run is all that the machines have recorded of one play of the scenario.
type run struct {
	// origin is the start of the timed phase, in Unix seconds. Other moments count from it.
	origin              float64
	servers, generators []*machine
	returns             []homecoming
}

type machine struct {
	dir     string
	address string         // a server's
	report  *report.Report // a generator's
	samples []sample
}

func gather(dir, name string) *run {
	r := new(run)
	for _, file := range must(filepath.Glob(filepath.Join(dir, "*", samplesFile))) {
		m := &machine{dir: filepath.Dir(file), samples: decodeAll[sample](must(os.Open(file)))}
		if m.address = strings.TrimPrefix(readLine(m.dir, "url"), "https://"); m.address != "" {
			r.servers = append(r.servers, m)
			continue
		}
		m.report = must(report.Read(filepath.Join(m.dir, name+".json")))
		r.origin, r.generators = float64(m.report.Start.UnixMilli())/1e3, append(r.generators, m)
		returns := decodeAll[homecoming](must(gzip.NewReader(must(os.Open(filepath.Join(m.dir, name+".returns.gz"))))))
		for i := range returns {
			returns[i].generator = m
		}
		r.returns = append(r.returns, returns...)
	}
	if len(r.servers) == 0 || len(r.generators) == 0 {
		log.Fatalf("%s must have a directory of results for each server and each generator", dir)
	}
	for _, m := range slices.Concat(r.servers, r.generators) {
		for i := range m.samples {
			m.samples[i].At -= r.origin
		}
	}
	return r
}

func decodeAll[T any](from io.Reader) (all []T) {
	for in := json.NewDecoder(from); in.More(); {
		var one T
		check(in.Decode(&one))
		all = append(all, one)
	}
	return all
}

// between returns the samples from one moment to another.
func (m *machine) between(from, to float64) []sample {
	find := func(at float64) int {
		return sort.Search(len(m.samples), func(i int) bool { return m.samples[i].At >= at })
	}
	return m.samples[find(from):min(find(to)+1, len(m.samples))]
}

// rate returns how much a count rose in a second. A count that fell belongs to a process that was started again.
func (m *machine) rate(from, to float64, count func(sample) float64) float64 {
	var rise, seconds float64
	samples := m.between(from, to)
	for i := 1; i < len(samples); i++ {
		if before, after := count(samples[i-1]), count(samples[i]); before > 0 && after >= before || after == 0 && before == 0 {
			rise, seconds = rise+after-before, seconds+samples[i].At-samples[i-1].At
		}
	}
	return rise / max(seconds, 1)
}

func metric(name string) func(sample) float64 {
	return func(s sample) float64 { return s.Metrics["shapeshift_"+name] }
}

func cpu(s sample) float64 { return s.User + s.System }

// quantile returns the figure of one item, by nearest rank.
func quantile[T any](items []T, share float64, figure func(T) float64) float64 {
	if len(items) == 0 {
		return 0
	}
	figures := make([]float64, len(items))
	for i, item := range items {
		figures[i] = figure(item)
	}
	slices.Sort(figures)
	return figures[min(int(share*float64(len(items))), len(items)-1)]
}

func sum[T any](items []T, figure func(T) float64) (total float64) {
	for _, item := range items {
		total += figure(item)
	}
	return total
}

func group[T any, K comparable](items []T, key func(T) K) map[K][]T {
	groups := map[K][]T{}
	for _, item := range items {
		groups[key(item)] = append(groups[key(item)], item)
	}
	return groups
}
