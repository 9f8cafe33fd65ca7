package machine_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The first change is read in its transaction, and the second only once that has been committed.
func TestResultsThatAreStillBeingPackedAreLoggedLikeOthers(t *testing.T) {
	const name, count = "north:crew", 5000
	logOf := func(v *space.View) (frames []string) {
		for e := range v.Entries(0) {
			frames = append(frames, fmt.Sprintf("%d %t %x", e.Last, e.Loose, e.Frame))
		}
		return append(frames, fmt.Sprint(v.Layout().LogBytes))
	}
	play := func(appendTo func(*lead.Tx, *wire.Change, *wire.ResultWriter)) (seen []string) {
		s := shardtest.New(t, nil, shardtest.Config{})
		s.Do(name, func(tx *lead.Tx) {
			for range 2 {
				seen = logOf(tx.View)
				var results wire.ResultWriter
				for i := range count {
					results.Add(&wire.Result{Index: i, Code: lens.Code(fmt.Sprint("reason number ", i))})
				}
				appendTo(tx, &wire.Change{Time: 1, Version: 1, Edits: wire.MakeEdits(make([]string, count)...)}, &results)
			}
		})
		s.View(name, func(v *space.View) { seen = append(seen, logOf(v)...) })
		return seen
	}
	got := play(func(tx *lead.Tx, c *wire.Change, results *wire.ResultWriter) {
		tx.AppendWhilePacking(c, results.TakeSoon())
	})
	want := play(func(tx *lead.Tx, c *wire.Change, results *wire.ResultWriter) {
		c.Results = results.Take()
		tx.Append(c)
	})
	if !slices.Equal(got, want) || len(want) != 5 {
		t.Errorf("got %.60q, want %.60q", got, want)
	}
}
