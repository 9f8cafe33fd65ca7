package decide_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
)

// A foldInHand is two copies of each record of a space, as a fold has them that has yet to borrow.
type foldInHand struct {
	resolver *resolve.Resolver
	through  uint64
	records  map[lens.Key][2]*resolve.Record
}

// Folds begin all through a random history, borrow the leader's heads at once or a few runs later, and use them while the leader goes on.
func TestACheckpointIsTheSameWithTheLeadersHeadsAsWithout(t *testing.T) {
	var used atomic.Int64
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := newHistory(t, seed)
			if seed%2 == 1 {
				h.decider.AlwaysForecast()
			}
			var fold *foldInHand
			var checking sync.WaitGroup
			defer checking.Wait()
			h.afterRun = func() {
				if fold == nil {
					h.View(crew, func(v *space.View) { fold = beginFold(v) })
				}
				if h.oneIn(3) {
					return
				}
				var loans map[lens.Key][]resolve.Loan
				own := fold
				h.Do(crew, func(tx *lead.Tx) { loans = marks.Lend(tx, own.resolver, own.through) })
				checking.Go(func() { used.Add(own.compare(t, loans)) })
				fold = nil
			}
			h.play()
		})
	}
	if t.Logf("%d heads were used", used.Load()); !t.Failed() && *seedCount >= 24 && used.Load() < 100 {
		t.Error("the histories are too dull")
	}
}

func beginFold(v *space.View) *foldInHand {
	f := &foldInHand{v.Facts().Resolver, v.Head(), map[lens.Key][2]*resolve.Record{}}
	for key := range v.Keys(lens.Key{}) {
		f.records[key] = [2]*resolve.Record{v.Whole(key), v.Whole(key)}
	}
	return f
}

func (f *foldInHand) compare(t *testing.T, loans map[lens.Key][]resolve.Loan) (used int64) {
	for key, copies := range f.records {
		if !copies[0].Exists() || len(loans[key]) == 0 {
			continue
		}
		f.resolver.Checkpoint(key.Table, copies[0], nil)
		used += int64(f.resolver.Checkpoint(key.Table, copies[1], loans[key]))
		if want, got := f.resolver.Pack(key.Table, copies[0]), f.resolver.Pack(key.Table, copies[1]); got != want {
			t.Errorf("at %d, the ledger of %v is\n%q with the heads, and\n%q without", f.through, key, got, want)
		}
	}
	return used
}
