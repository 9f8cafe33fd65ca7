package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/upkeep"
)

func newAdmission(foldLag float64) *admission {
	return &admission{window: newWindow(func() upkeep.Load { return upkeep.Load{FoldLag: foldLag} })}
}

// queueBacklogs sends many backlogs at once to a shard that takes so long over each. It returns how
// many the shard began, and how many were answered.
func queueBacklogs(t *testing.T, a *admission, count int, each time.Duration) (began, answered int) {
	var all sync.WaitGroup
	var starts, answers atomic.Int32
	for range count {
		all.Go(func() {
			err := a.backlog(t.Context(), 0, "north:crew", 1, 1, func(ctx context.Context) error {
				starts.Add(1)
				pause.For(ctx, each)
				return ctx.Err()
			})
			if err == nil {
				answers.Add(1)
			}
		})
	}
	all.Wait()
	return int(starts.Load()), int(answers.Load())
}

func TestASlowShardWastesNoWorkHoweverLongItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if began, answered := queueBacklogs(t, newAdmission(0), 100, shardTimeout/3); began != 100 || answered != 100 {
			t.Errorf("of 100 backlogs, %d were begun and %d answered", began, answered)
		}
	})
}

func TestOnePushThatTimesOutAtAShardThatIsAnsweringCostsTheOthersNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(0)
		go queueBacklogs(t, a, 1, time.Hour)
		synctest.Wait()
		if _, answered := queueBacklogs(t, a, 100, time.Second); answered != 100 {
			t.Errorf("%d of 100 were answered", answered)
		}
	})
}

func TestAShardThatIsDownKeepsNoQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, start := newAdmission(0), time.Now()
		if _, answered := queueBacklogs(t, a, 100, time.Hour); answered != 0 || time.Since(start) > 2*shardTimeout {
			t.Errorf("%d backlogs were answered, and the last gave up after %v", answered, time.Since(start))
		}
		if _, answered := queueBacklogs(t, a, 100, time.Second); answered != 100 {
			t.Errorf("once the shard was back, %d of 100 were answered", answered)
		}
	})
}

// Five shards are led across one link, which carries a page in 250 ms. All the pulls that may be in flight take 20 s.
func TestPullsThatWaitForABusyLinkAreNotGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards, each, down = 5, 100, 5
		a, link := newAdmission(0), make(chan struct{}, 1)
		var all sync.WaitGroup
		var failed atomic.Int32
		for i := range uint32(shards * each) {
			all.Go(func() {
				err := a.pull(t.Context(), i%shards, "north:crew", func(ctx context.Context) error {
					link <- struct{}{}
					time.Sleep(250 * time.Millisecond)
					<-link
					return ctx.Err()
				})
				if err != nil {
					failed.Add(1)
				}
			})
		}
		start := time.Now()
		err := a.pull(t.Context(), down, "south:crew", func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		if err == nil || time.Since(start) > 4*shardTimeout {
			t.Errorf("a pull to a shard that is down gave %v after %v", err, time.Since(start))
		}
		if all.Wait(); failed.Load() > 0 {
			t.Errorf("%d of %d pulls were given up", failed.Load(), shards*each)
		}
	})
}

// sendEverywhere sends a backlog that fills the window to each of many shards, and returns how long that took.
func sendEverywhere(t *testing.T, a *admission, shards uint32, work func(shard uint32)) time.Duration {
	var all sync.WaitGroup
	start := time.Now()
	for shard := range shards {
		all.Go(func() {
			must.Do(t, a.backlog(t.Context(), shard, "north:crew", int(a.window.size), 0, func(ctx context.Context) error {
				work(shard)
				return ctx.Err()
			}))
		})
	}
	all.Wait()
	return time.Since(start)
}

func TestBacklogsForAllShardsShareOneWindowAndNoneTimesOutInItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var working atomic.Int32
		sendEverywhere(t, newAdmission(0), 1000, func(uint32) {
			if n := working.Add(1); n > 1 {
				t.Errorf("%d are in flight", n)
			}
			time.Sleep(windowLease / 2)
			working.Add(-1)
		})
	})
}

func TestAStalledShardDoesNotKeepTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, stuck := newAdmission(0), make(chan struct{})
		go sendEverywhere(t, a, 1, func(uint32) { <-stuck })
		synctest.Wait()
		if took := sendEverywhere(t, a, 10, func(uint32) {}); took > windowLease {
			t.Errorf("the others waited for %v", took)
		}
		close(stuck)
		synctest.Wait()
	})
}

func TestBacklogsSlowDownWhileFoldsLagButDoNotStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		took := func(lag float64) time.Duration { return sendEverywhere(t, newAdmission(lag), 100, func(uint32) {}) }
		if none, some, much := took(0), took(1), took(10); none != 0 || some == 0 || much <= some {
			t.Errorf("they took %v, %v and %v", none, some, much)
		}
	})
}

func TestAShortBacklogDoesNotWaitForTheLongOnes(t *testing.T) {
	for shorter, longer := range map[int]int{liveEdits + 1: shortEdits + 1, middlingEdits: middlingEdits + 1} {
		synctest.Test(t, func(t *testing.T) {
			a, start := newAdmission(0), time.Now()
			send := func(edits int) {
				must.Do(t, a.backlog(t.Context(), 0, "north:crew", edits, 0, func(context.Context) error {
					time.Sleep(time.Second)
					return nil
				}))
			}
			var long sync.WaitGroup
			for range 100 {
				long.Go(func() { send(longer) })
			}
			synctest.Wait()
			if send(shorter); time.Since(start) > 2*time.Second {
				t.Errorf("%d edits took %v", shorter, time.Since(start))
			}
			long.Wait()
		})
	}
}

func TestTheBacklogsOfManySubjectsLeaveMemoryForPeopleAtWork(t *testing.T) {
	const bytes = 200 << 10
	shared := budget.New(0)
	a := &admission{queue: queueBudget(shared)}
	hold := func(subject, edits int) (*push, error) {
		p := &push{edits: edits, tab: budget.Tab{Account: shared.Open(fmt.Sprint(subject))}}
		return p, a.hold(p, bytes)
	}
	var waiting []*push
	for subject := range 2 * shared.Size() / bytes {
		if p, err := hold(subject, shortEdits+1); err == nil {
			waiting = append(waiting, p)
		} else if !errors.Is(err, errQueueFull) {
			t.Fatal(err)
		}
	}
	short, err := hold(-1, shortEdits)
	if held := shared.Held(); err != nil || held > shared.Size()*6/10 || held < shared.Size()*4/10 {
		t.Errorf("backlogs hold %d bytes of %d, and a short one got %v", held, shared.Size(), err)
	}
	for _, p := range append(waiting, short) {
		p.settle()
	}
	if shared.Held()+a.queue.Held() != 0 {
		t.Errorf("%d bytes are still held, and %d in the queue", shared.Held(), a.queue.Held())
	}
}

// backlog admits a push that has one part.
func (a *admission) backlog(ctx context.Context, shard uint32, space string, edits, bytes int, work func(context.Context) error) error {
	b := backlog{admission: a, edits: edits, bytes: bytes}
	defer b.end()
	return b.next(ctx, shard, space, false, work)
}

func TestABacklogThatGoesToAndFroQueuesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, start := newAdmission(0), time.Now()
		b, instantly := backlog{admission: a, edits: 2000}, func(context.Context) error { return nil }
		must.Do(t, b.next(t.Context(), 0, "north:crew", false, instantly))
		var others sync.WaitGroup
		for range 100 {
			others.Go(func() { sendEverywhere(t, a, 2, func(uint32) { time.Sleep(time.Second) }) })
		}
		synctest.Wait()
		for part := range uint32(20) {
			must.Do(t, b.next(t.Context(), part%2, "north:crew", false, instantly))
		}
		if b.end(); time.Since(start) > 0 {
			t.Errorf("it waited for %v behind those that came later", time.Since(start))
		}
		others.Wait()
	})
}
