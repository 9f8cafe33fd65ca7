package upgrade

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/release01"
	"github.com/shapeshift-sync/shapeshift/internal/release01/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/internal/release01/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var seeds = flag.Uint64("upgrade.seeds", 8, "how many random histories of each kind to convert")

// convertAll converts what release 0.1 has after some steps, and compares every version's views. Each record passes through its bytes.
func convertAll(p *story.Player, conflicts []release01.Conflict) (*converter, *lens.State, error) {
	old := p.State.Translator()
	c := &converter{
		old: old, t: must.Get(lens.New(old.Catalog())), name: "a:b", epoch: 1, report: new(Report), was: p.State, records: map[lens.Key]*resolve.Record{},
	}
	c.resolver = resolve.New(c.t, resolve.Lineage{1})
	for table := range p.State.Tables() {
		for id, r := range p.State.Records(table) {
			key := lens.Key{Table: table, ID: id}
			c.keys, c.records[key] = append(c.keys, key), c.record(key, r, "")
		}
	}
	for i := range conflicts {
		c.open(&conflicts[i])
	}
	now := lens.NewState(c.t)
	for key, r := range c.records {
		ledger, stored := c.resolver.Pack(key.Table, r), new(lens.Record)
		if err := wire.DecodeRecord(string(wire.AppendRecord(nil, &r.Record)), stored); err != nil {
			return nil, nil, err
		}
		for range c.resolver.Claims(key.Table, must.Get(resolve.Open(*stored, ledger))) { // to derive them takes each step of the history
		}
		now.Put(key, stored)
	}
	return c, now, c.compare(now)
}

// knownStops are expected to fail. In each, the check stops the upgrade: see docs/known-issues.md.
var knownStops = map[string]bool{
	"items: an item has come back to its record, and an old app adds another with its key: each has a row of its own": true,
	"items 3": true, "items 15": true,
}

func judge(t *testing.T, name string, err error) {
	if t.Helper(); knownStops[name] && !errors.Is(err, ErrDiffers) {
		t.Errorf("%s is no longer stopped by the check, and gives %v", name, err)
	} else if !knownStops[name] && err != nil {
		t.Errorf("%s: %v", name, err)
	}
}

// play converts after every so many edits, with the conflicts of the last. It returns how many conversions it has made.
func play(steps []story.Step, every int) (count int, _ error) {
	var p story.Player
	edits := 0
	for i, step := range steps {
		if _, err := p.Do(step); err != nil {
			return count, err
		} else if step.Do != story.Edit {
			continue
		} else if edits++; edits%every != 0 {
			continue
		}
		var conflicts []release01.Conflict
		for _, stored := range p.Conflicts {
			for each := range p.State.Translator().Expand(stored, p.State) {
				conflicts = append(conflicts, p.State.Translator().Unmerged(each)...)
			}
		}
		if _, _, err := convertAll(&p, conflicts); err != nil {
			return count, fmt.Errorf("after step %d: %w", i, err)
		}
		count++
	}
	return count, nil
}

func TestEveryStoryOfTheReleaseConverts(t *testing.T) {
	total := 0
	for _, script := range must.Get(lenstest.Vectors("../../../..")) {
		count, err := play(script.Steps, 1)
		total += count
		judge(t, script.Name, err)
	}
	if t.Logf("%d conversions", total); total == 0 {
		t.Error("no story was played")
	}
}

func TestRandomHistoriesOfTheReleaseConvert(t *testing.T) {
	for name, history := range map[string]func(lenstest.Dice, int) []story.Step{
		"any": lenstest.History, "crowded": lenstest.CrowdedHistory, "items": lenstest.ItemsHistory, "pipes": lenstest.PipesHistory,
		"backlogs": lenstest.BacklogsHistory, "sums": lenstest.SumsHistory, "cents": lenstest.CentsHistory, "words": lenstest.WordsHistory,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			total := 0
			for seed := range *seeds {
				count, err := play(history(rand.New(rand.NewPCG(seed, 1)).IntN, 15), 5)
				total += count
				judge(t, fmt.Sprint(name, " ", seed), err)
			}
			t.Logf("%d conversions", total)
		})
	}
}

func TestTheCheckFindsARecordThatWouldReadOtherwise(t *testing.T) {
	var p story.Player
	for _, step := range lenstest.SumsHistory(rand.New(rand.NewPCG(1, 1)).IntN, 15) {
		must.Get(p.Do(step))
	}
	c, now, err := convertAll(&p, nil)
	if err != nil {
		t.Fatal(err)
	}
	now.Record(c.keys[0].Table, c.keys[0].ID).Cells = nil
	if c.compare(now) == nil {
		t.Error("a record without its cells has passed the check")
	}
}
