package report

import (
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// part returns a worker's report, as it is after a trip through a file.
func part(t *testing.T, worker, acks int, ack time.Duration, unfinished int64) *Report {
	r := &Report{Workers: 2, Parts: []int{worker}, Series: []Second{{Applied: 50}}}
	r.Counts = Counts{EditsApplied: 50, Unfinished: unfinished}
	r.Raw.Synced = slices.Repeat([]float32{10}, 50)
	r.Raw.LiveAcks.Record(ack, acks)
	r.Summarize()
	path := filepath.Join(t.TempDir(), "part.json")
	if err := r.WriteJSON(path); err != nil {
		t.Fatal(err)
	}
	r, err := Read(path)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestMergeTakesPercentilesOverAllSamples(t *testing.T) {
	all, err := Merge([]*Report{part(t, 0, 995, 100*time.Microsecond, 0), part(t, 1, 5, time.Second, 1)})
	if err != nil {
		t.Fatal(err)
	}
	if all.AckP99 != 0.1 || all.AckMax < 1000 || all.EditsApplied != 100 || all.Series[0].Applied != 100 {
		t.Errorf("%+v", all)
	}
	if all.SyncedP99 != 10 || all.SyncedMax != Never {
		t.Errorf("with 1 device in 101 unfinished, p99 is %v and the slowest %v", all.SyncedP99, all.SyncedMax)
	}
	all.Unfinished++
	if all.Summarize(); all.SyncedP99 != Never {
		t.Errorf("with 2 devices in 102 unfinished, p99 is %v", all.SyncedP99)
	}
	if err := all.WriteHTML(filepath.Join(t.TempDir(), "all.html")); err != nil {
		t.Error(err)
	}
}

func TestMergeNeedsEachWorkerOnce(t *testing.T) {
	one := part(t, 0, 1, 1, 0)
	for _, parts := range [][]*Report{nil, {one}, {one, one}} {
		if _, err := Merge(parts); err == nil {
			t.Errorf("%d reports of one worker were merged", len(parts))
		}
	}
}

func TestRejectingTooMuchIsAViolation(t *testing.T) {
	r := &Report{Counts: Counts{EditsApplied: 94, EditsRejected: 6}, Raw: Raw{LeastApplied: 0.95}}
	if r.Summarize(); r.Violations != 1 || len(r.Problems()) != 1 {
		t.Errorf("%d violations: %v", r.Violations, r.Problems())
	}
}

func TestATargetHoldsEachDeviceToItsOwnLimit(t *testing.T) {
	paced, fixed := Goal{P99: 2000, Transfer: 1.5}, Goal{P99: 3000, Slowest: 10_000}
	for name, c := range map[string]struct {
		goal           Goal
		others         int // that are quick
		took, transfer float64
		cutShort, met  bool
	}{
		"at its limit":                 {paced, 1, 17_000, 10_000, false, true},
		"past its limit":               {paced, 1, 17_100, 10_000, false, false},
		"cut short while keeping pace": {paced, 1, 17_000, 10_000, true, true},
		"cut short while stuck":        {paced, 1, 17_000, 0, true, false},
		"cut short, with no pace":      {fixed, 1, 100, 0, true, false},
		"never synced":                 {paced, 1, Never, 10_000, false, false},
		"one of many is late":          {fixed, 200, 9000, 0, false, true},
		"one of many is too slow":      {fixed, 200, 11_000, 0, false, false},
	} {
		parts := []*Report{part(t, 0, 1, 1, 0), part(t, 1, 1, 1, 0)}
		parts[0].Targets, parts[1].Targets = []Target{{Goal: c.goal}}, []Target{{Goal: c.goal}}
		for range c.others {
			parts[0].Targets[0].Record(10, 0, 0, false)
		}
		parts[1].Targets[0].Record(c.took, c.transfer, 0, c.cutShort)
		if all, err := Merge(parts); err != nil || all.Targets[0].Met != c.met || all.Targets[0].Devices != int64(c.others+1) {
			t.Errorf("%s: %v, %v", name, all, err)
		}
	}
}

func TestTheGeneratorsLatenessIsShownAndExcusesNothing(t *testing.T) {
	r := Report{Targets: []Target{{Goal: Goal{P99: 1000}}}}
	r.Targets[0].Record(3000, 0, 2500, false)
	r.Targets[0].Record(700, 0, 0, false)
	if r.Summarize(); r.Targets[0].Met || r.Targets[0].SyncedP99 != 3000 || r.Targets[0].PromptP99 != 700 {
		t.Errorf("%+v", r.Targets[0])
	}
}
