package faults

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"
)

// A Suite is many runs that differ only in their seeds.
type Suite struct {
	// Config has the first seed. Each run gets a directory in Dir, which is kept only if it fails.
	Config
	Runs     int
	Parallel int
	// Progress is told of each run as it ends.
	Progress io.Writer
}

// A Summary is the results of a suite.
type Summary struct {
	Results []*Result `json:"runs"`
}

// Run makes every run, whether or not some fail. If ctx ends, it leaves out those not finished.
func (s Suite) Run(ctx context.Context) (*Summary, error) {
	var (
		mu      sync.Mutex
		summary Summary
		group   errgroup.Group
	)
	group.SetLimit(s.Parallel)
	for i := 0; i < s.Runs && ctx.Err() == nil; i++ {
		config := s.Config
		config.Seed += uint64(i)
		config.Dir = filepath.Join(s.Dir, fmt.Sprint("seed-", config.Seed))
		group.Go(func() error {
			if err := os.Mkdir(config.Dir, 0o755); err != nil {
				return err
			}
			result := Run(ctx, config)
			if ctx.Err() != nil {
				return ctx.Err()
			}
			mu.Lock()
			defer mu.Unlock()
			summary.Results = append(summary.Results, result)
			fmt.Fprintln(s.Progress, result)
			if !result.OK() {
				fmt.Fprintln(s.Progress, "    its history, logs and disks are in", config.Dir)
				return nil
			}
			return os.RemoveAll(config.Dir)
		})
	}
	err := group.Wait()
	return &summary, err
}

// String is one line for a run that passed, and says what is wrong with one that did not.
func (r *Result) String() string {
	line := fmt.Sprintf("seed %d: %d nodes, %d faults on nodes and %d on devices, %d edits, %.0f s: ",
		r.Seed, r.Nodes, len(r.Faults), r.Mishaps, r.Report.Edits, r.Seconds)
	if r.Splits > 0 {
		line += fmt.Sprintf("%d splits, ", r.Splits)
	}
	if r.Reverts > 0 {
		line += fmt.Sprintf("%d reverts, ", r.Reverts)
	}
	if r.Report.Moves > 0 {
		line += fmt.Sprintf("%d moves, %d forwarded edits, ", r.Report.Moves, r.Report.Forwarded)
	}
	if r.OK() {
		return line + "ok"
	}
	return fmt.Sprintf("%sFAILED %s\n%s", line, r.Failure, r.Report)
}

// Failed returns the seeds of the runs that failed.
func (s *Summary) Failed() (seeds []uint64) {
	for _, r := range s.Results {
		if !r.OK() {
			seeds = append(seeds, r.Seed)
		}
	}
	slices.Sort(seeds)
	return seeds
}

// Print writes the stalls of each kind of fault, by the number of nodes involved, and the totals.
func (s *Summary) Print(w io.Writer) error {
	type row struct {
		kind  string
		nodes string
	}
	var faults, mishaps, edits, reads int
	stalls, recoveries := map[row][]time.Duration{}, map[row][]time.Duration{}
	for _, r := range s.Results {
		faults, mishaps, edits, reads = faults+len(r.Faults), mishaps+r.Mishaps, edits+r.Report.Edits, reads+r.Report.Reads
		for _, f := range r.Faults {
			at := row{f.Kind, fmt.Sprint(f.Nodes)}
			if f.Rejoining {
				at.nodes += " + rejoining"
			}
			stalls[at], recoveries[at] = append(stalls[at], f.Stall), append(recoveries[at], f.Recovery)
		}
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FAULT\tNODES\tTIMES\tMEDIAN STALL\tLONGEST STALL\tLONGEST AFTER REPAIR")
	inOrder := func(a, b row) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.nodes, b.nodes)) }
	for _, at := range slices.SortedFunc(maps.Keys(stalls), inOrder) {
		sorted := slices.Sorted(slices.Values(stalls[at]))
		fmt.Fprintf(table, "%s\t%s\t%d\t%.1f s\t%.1f s\t%.1f s\n", at.kind, at.nodes, len(sorted),
			sorted[len(sorted)/2].Seconds(), sorted[len(sorted)-1].Seconds(), slices.Max(recoveries[at]).Seconds())
	}
	fmt.Fprintf(table, "%d runs, %d failed: %d faults on nodes and %d on devices, %d edits and %d reads checked\n",
		len(s.Results), len(s.Failed()), faults, mishaps, edits, reads)
	return table.Flush()
}
