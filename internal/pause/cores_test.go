package pause

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// takeAll returns a lease on each core.
func takeAll(c *Cores, term time.Duration) (all []*Lease) {
	for range runtime.GOMAXPROCS(0) {
		all = append(all, c.NewLease())
		all[len(all)-1].Hold(term)
	}
	return all
}

func TestTheLowestRankGetsTheNextCoreAndOneThatGivesUpLeavesTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Cores
		var served []int64
		holders := takeAll(&c, time.Hour)
		impatient, giveUp := context.WithCancel(t.Context())
		for rank, ctx := range map[int64]context.Context{3: t.Context(), 0: impatient, 1: t.Context(), 2: t.Context()} {
			go func() {
				lease := c.NewLease()
				defer lease.End()
				if lease.Await(ctx, rank, time.Hour) == nil {
					served = append(served, rank)
				}
			}()
		}
		synctest.Wait()
		giveUp()
		synctest.Wait()
		holders[0].End()
		holders[0].End() // frees no second core
		if synctest.Wait(); !slices.Equal(served, []int64{1, 2, 3}) || c.taken != len(holders)-1 {
			t.Errorf("%v were served, and %d cores of %d are taken", served, c.taken, len(holders))
		}
	})
}

func TestACoreIsHeldForItsLastTermAndNoLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Cores
		began := time.Now()
		for _, holder := range takeAll(&c, time.Second) {
			holder.Hold(time.Minute)
		}
		if err := c.NewLease().Await(t.Context(), 0, time.Hour); err != nil || time.Since(began) != time.Minute {
			t.Errorf("it waited for %v, and got %v", time.Since(began), err)
		}
	})
}

func TestALeaseDoesNotRunOutWhileItsHolderStandsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Cores
		began := time.Now()
		for _, holder := range takeAll(&c, time.Second) {
			time.AfterFunc(time.Minute, holder.suspend())
		}
		if err := c.NewLease().Await(t.Context(), 0, time.Hour); err != nil || time.Since(began) != time.Minute+time.Second {
			t.Errorf("it waited for %v, and got %v", time.Since(began), err)
		}
	})
}
