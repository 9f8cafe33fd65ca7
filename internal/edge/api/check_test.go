package api

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/services/check"
)

// Of three shards, only the first has values for the lens.
func TestASampleWaitsForTheShardsThatMayHaveTheValues(t *testing.T) {
	for name, c := range map[string]struct {
		delays          [3]time.Duration
		values          uint64
		fails, complete bool
	}{
		"another shard is down": {delays: [3]time.Duration{0, time.Hour, 0}, values: 1},
		"their shard is slow":   {delays: [3]time.Duration{4 * time.Second, 0, 0}, values: 1, complete: true},
		"their shard is down":   {delays: [3]time.Duration{time.Hour, 0, 0}, fails: true},
	} {
		report := model.Checked{Complete: true, Versions: []model.CheckedVersion{{Lenses: make([]model.CheckedLens, 1)}}}
		tally := &report.Versions[0].Lenses[0].Real
		err := sample(&report, len(c.delays), 10*time.Second, func(shards []int, patience time.Duration) []int {
			if slices.Contains(shards, 0) && c.delays[0] <= patience {
				tally.Values++
			}
			return slices.DeleteFunc(shards, func(shard int) bool { return c.delays[shard] <= patience })
		})
		if (err != nil) != c.fails || tally.Values != c.values || err == nil && report.Complete != c.complete {
			t.Errorf("if %s: %d values, complete is %t, and the error is %v", name, tally.Values, report.Complete, err)
		}
	}
}

func TestASampleIsChargedForTheTimeOfEveryShard(t *testing.T) {
	account := budget.New(budget.MinBytes).Open("builds")
	defer account.Close()
	if addSample(new(model.Checked), check.Tried{Took: time.Hour}, account); account.Spend(0) == 0 {
		t.Error("the subject may go on at once")
	}
}
