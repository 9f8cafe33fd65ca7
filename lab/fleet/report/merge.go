package report

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"
)

// maxSkew is how far apart the starts of two parts of one run may be.
const maxSkew = time.Second

// Merge joins the reports of every worker of one run. It refuses to leave any out, since a missing
// worker is likely to be the one that went wrong.
func Merge(parts []*Report) (*Report, error) {
	if len(parts) == 0 {
		return nil, errors.New("there are no reports to merge")
	}
	first := parts[0]
	all := &Report{Scenario: first.Scenario, Scale: first.Scale, Workers: first.Workers, Start: first.Start}
	for _, part := range parts {
		if part.Scenario != all.Scenario || part.Scale != all.Scale || part.Workers != all.Workers ||
			part.Start.Sub(all.Start).Abs() > maxSkew || part != first && len(part.Events) != len(all.Events) {
			return nil, fmt.Errorf("workers %v and %v are from different runs", first.Parts, part.Parts)
		}
		all.add(part)
	}
	slices.Sort(all.Parts)
	if len(all.Parts) != all.Workers || len(slices.Compact(slices.Clone(all.Parts))) != all.Workers {
		return nil, fmt.Errorf("the run had %d workers, and these are the reports of %v", all.Workers, all.Parts)
	}
	all.Summarize()
	return all, nil
}

func (r *Report) add(part *Report) {
	r.Parts = append(r.Parts, part.Parts...)
	paid := max(r.Seconds+r.FoldSeconds, part.Seconds+part.FoldSeconds)
	r.Seconds, r.DrainedSeconds = max(r.Seconds, part.Seconds), max(r.DrainedSeconds, part.DrainedSeconds)
	r.FoldSeconds = paid - r.Seconds
	r.GeneratorCPUSeconds += part.GeneratorCPUSeconds
	r.GeneratorCores += part.GeneratorCores
	r.Examples = append(r.Examples, part.Examples[:min(len(part.Examples), MaxExamples-len(r.Examples))]...)
	sum, term := reflect.ValueOf(&r.Counts).Elem(), reflect.ValueOf(part.Counts)
	for i := range sum.NumField() {
		sum.Field(i).SetInt(sum.Field(i).Int() + term.Field(i).Int())
	}
	// Every worker watches the same servers. The last to finish has seen all of their work.
	if part.ServerCPUSeconds >= r.ServerCPUSeconds {
		r.ServerCPUSeconds, r.Servers = part.ServerCPUSeconds, part.Servers
	}
	if part.Slowest.Millis >= r.Slowest.Millis {
		r.Slowest = part.Slowest
	}
	if part.LongestStall.Millis >= r.LongestStall.Millis {
		r.LongestStall = part.LongestStall
	}
	for i, w := range part.Waves {
		if i == len(r.Waves) {
			r.Waves = append(r.Waves, Wave{Name: w.Name})
		}
		r.Waves[i].Unfinished += w.Unfinished
		r.Waves[i].Synced.Add(w.Synced)
	}
	for i, t := range part.Targets {
		if i == len(r.Targets) {
			r.Targets = append(r.Targets, Target{Goal: t.Goal})
		}
		r.Targets[i].add(t)
	}
	for i, e := range part.Events {
		if i == len(r.Events) {
			r.Events = append(r.Events, e)
		}
		r.Events[i].Nodes, r.Events[i].Devices = max(r.Events[i].Nodes, e.Nodes), max(r.Events[i].Devices, e.Devices)
	}
	for i, s := range part.Series {
		if i == len(r.Series) {
			r.Series = append(r.Series, Second{T: s.T})
		}
		r.Series[i].add(s)
	}
	r.Raw.add(part.Raw)
}

func (s *Second) add(part Second) {
	s.Applied += part.Applied
	s.Rejected += part.Rejected
	s.Received += part.Received
	s.Connected += part.Connected
	s.CatchingUp += part.CatchingUp
	s.Acks.Add(part.Acks)
	s.Generators.Add(part.Generators)
	if part.Servers.Bytes > s.Servers.Bytes {
		s.Servers, s.FoldDebt = part.Servers, part.FoldDebt
	}
}

func (r *Raw) add(part Raw) {
	r.Violations += part.Violations
	r.LeastApplied = max(r.LeastApplied, part.LeastApplied)
	r.Synced = append(r.Synced, part.Synced...)
	r.LiveAcks.Add(part.LiveAcks)
	r.BacklogAcks.Add(part.BacklogAcks)
	r.Lag.Add(part.Lag)
	r.Delivery.Add(part.Delivery)
}
