package decide

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
)

// timeFor returns how long it takes until ten pushes, which come together, have all begun.
func timeFor(t *testing.T, all *brakes, q Request, p plan) time.Duration {
	var pushes sync.WaitGroup
	began := time.Now()
	for range 10 {
		pushes.Go(func() { must.Get(all.await(t.Context(), &q, &p))() })
	}
	pushes.Wait()
	return time.Since(began)
}

func TestBacklogsSlowDownAsATailGrowsButNeverStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := brakes{freeTail: 1000}
		for _, c := range []struct {
			tail  uint64
			pause time.Duration
		}{{1000, 0}, {1125, maxBrakePause / 4}, {1500, maxBrakePause}, {1_000_000, maxBrakePause}, {900, 0}} {
			all.note("hot", c.tail)
			time.Sleep(maxBrakePause)
			if got := timeFor(t, &all, Request{Backlog: 100}, plan{spaces: []string{"calm", "hot"}}); got != 9*c.pause {
				t.Errorf("with a tail of %d they took %v, and not %v", c.tail, got, 9*c.pause)
			}
		}
	})
}

func TestALongTailHoldsUpOnlyItsOwnSpacesBacklogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, hot := brakes{freeTail: 1000}, []string{"hot"}
		all.note("hot", 2000)
		for what, took := range map[string]time.Duration{
			"live edits":               timeFor(t, &all, Request{}, plan{spaces: hot}),
			"another space's backlogs": timeFor(t, &all, Request{Backlog: 100}, plan{spaces: []string{"calm"}}),
			"shares that hold stages":  timeFor(t, &all, Request{Backlog: 100}, plan{spaces: hot, holdsStages: true}),
		} {
			if took != 0 {
				t.Errorf("%s waited for %v", what, took)
			}
		}
		if timeFor(t, &all, Request{}, plan{spaces: hot, bytes: quota.LargeValueBytes}) == 0 {
			t.Error("a program's large requests did not wait")
		}
	})
}

func TestAPauseFollowsTheEndOfAPushAndNotOneThatHasGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, q, p := brakes{freeTail: 1000}, Request{Backlog: 100}, plan{spaces: []string{"hot"}}
		all.note("hot", 2000)
		end := must.Get(all.await(t.Context(), &q, &p))
		time.Sleep(time.Minute)
		began := time.Now()
		end()
		ctx, cancel := context.WithTimeout(t.Context(), maxBrakePause/2)
		defer cancel()
		if _, err := all.await(ctx, &q, &p); err == nil {
			t.Error("it began without a pause")
		} else if must.Get(all.await(t.Context(), &q, &p))(); time.Since(began) != maxBrakePause {
			t.Errorf("the next began after %v", time.Since(began))
		}
	})
}
