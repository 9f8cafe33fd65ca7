package decide

import (
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
)

// A crowd sends pushes to a node of one core. Each waits for its space for some time, and then takes 100 ms to decide.
type crowd struct {
	*testing.T
	backlogs
	all   sync.WaitGroup
	order []string
}

func withCrowd(t *testing.T, test func(*crowd)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) { test(&crowd{T: t}) })
}

func (c *crowd) send(space string, backlog uint32, wait time.Duration) {
	c.sendPlan(&plan{spaces: []string{space}, bytes: quota.LargeValueBytes}, backlog, wait)
}

func (c *crowd) sendPlan(p *plan, backlog uint32, wait time.Duration) {
	c.all.Go(func() {
		do, _ := c.inOrder(c.Context(), &Request{Backlog: backlog}, p, func(work func([]*lead.Tx) error) error {
			time.Sleep(wait)
			return work(nil)
		})
		must.Do(c.T, do(func([]*lead.Tx) error {
			c.order = append(c.order, p.spaces[0])
			time.Sleep(100 * time.Millisecond)
			return nil
		}))
	})
	synctest.Wait()
}

func TestAShortBacklogPassesALongOneButNotForEver(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		c.send("first", 600, 0)
		c.send("long", 1_000_000, 0)
		for i := range 100 { // there is always a short one waiting
			c.send(strconv.Itoa(i), 100, 0)
			time.Sleep(90 * time.Millisecond)
		}
		c.all.Wait()
		if passed := slices.Index(c.order, "long") - 1; passed < 10 || passed > 40 {
			c.Errorf("%d passed it", passed)
		}
	})
}

func TestPushesThatWaitForABusySpaceKeepTheCoreFromOthersOnlyOnce(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		began := time.Now()
		for range 100 {
			c.send("busy", 100, time.Minute)
		}
		c.send("other", 600, 0)
		if time.Sleep(2 * readyTerm); !slices.Equal(c.order, []string{"other"}) {
			c.Errorf("after %v, these had begun: %v", time.Since(began), c.order)
		}
		c.all.Wait()
	})
}

func TestAShareThatHoldsStagesTakesACoreWithoutWaitingForOne(t *testing.T) {
	withCrowd(t, func(c *crowd) {
		c.send("first", 600, 0)
		time.Sleep(50 * time.Millisecond)
		c.sendPlan(&plan{spaces: []string{"share"}, bytes: quota.LargeValueBytes, holdsStages: true}, 2000, 0)
		c.send("next", 100, 0)
		time.Sleep(75 * time.Millisecond) // the first has ended, and the share has not
		if synctest.Wait(); !slices.Equal(c.order, []string{"first", "share"}) {
			c.Errorf("these had begun: %v", c.order)
		}
		c.all.Wait()
	})
}

func TestTheLengthOfABacklogReachesTheLeader(t *testing.T) {
	var got Request
	if must.Do(t, got.decode((&Request{Backlog: 2000}).Encode())); got.Backlog != 2000 {
		t.Errorf("it is %d", got.Backlog)
	}
}
