package main

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
)

// printTail says when the slowest hundredth of some devices returned, and which machines they had in common.
func (r *run) printTail(returns []homecoming) {
	const period = 10
	header("Devices that returned from, s", "Devices", "Synced p50, ms", "p90", "p99", "Slowest", "Dials")
	periods := group(returns, func(h homecoming) int { return int(h.At/period) * period })
	for _, from := range slices.Sorted(maps.Keys(periods)) {
		some := periods[from]
		count := float64(len(some))
		row(fmt.Sprint(from), count, quantile(some, 0.5, took), quantile(some, 0.9, took), quantile(some, 0.99, took), quantile(some, 1, took),
			sum(some, func(h homecoming) float64 { return float64(h.Dials) })/count)
	}

	limit := quantile(returns, 0.99, took)
	slowest := filter(returns, func(h homecoming) bool { return h.Millis >= limit })
	byServer := group(slowest, func(h homecoming) *machine {
		return r.servers[max(slices.IndexFunc(r.servers, func(m *machine) bool { return m.address == h.Node }), 0)]
	})
	printShares("Server", byServer, len(slowest))
	printShares("Generator", group(slowest, func(h homecoming) *machine { return h.generator }), len(slowest))
}

// printShares lists the machines that had most of the slowest devices, with their cores while those devices waited.
func printShares(kind string, groups map[*machine][]homecoming, all int) {
	const shown = 5
	header(kind, "Percent of the slowest 1%", "From, s", "To", "Its cores meanwhile", "Of the whole machine", "Stolen", "The machine has")
	machines := slices.SortedFunc(maps.Keys(groups), func(a, b *machine) int { return cmp.Compare(len(groups[b]), len(groups[a])) })
	for _, m := range machines[:min(shown, len(machines))] {
		some := groups[m]
		from := quantile(some, 0.1, func(h homecoming) float64 { return h.At })
		to := quantile(some, 0.9, func(h homecoming) float64 { return h.At + h.Millis/1e3 })
		row(filepath.Base(m.dir), 100*float64(len(some))/float64(all), from, to, m.rate(from, to, cpu),
			m.rate(from, to, func(s sample) float64 { return s.Busy }), m.rate(from, to, func(s sample) float64 { return s.Stolen }), float64(m.samples[0].Cores))
	}
}
