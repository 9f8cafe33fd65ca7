package gateway

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// A queue is a lane that gets its one place only once work has lined up.
type queue struct {
	t      *testing.T
	lane   *lane
	served []string
}

func newQueue(t *testing.T) *queue { return &queue{t: t, lane: newLane(0, pullsPerShard)} }

// add queues work for each name, which is a space and perhaps "#" and a label.
func (q *queue) add(ctx context.Context, names ...string) {
	for _, name := range names {
		space, _, _ := strings.Cut(name, "#")
		go q.lane.inTurn(ctx, space, func() error {
			q.served = append(q.served, name)
			return nil
		})
		synctest.Wait()
	}
}

func (q *queue) expect(order string) {
	q.t.Helper()
	q.lane.places.release()
	synctest.Wait()
	if got := strings.Join(q.served, " "); got != order {
		q.t.Errorf("served %s, want %s", got, order)
	}
	if r := &q.lane.places; r.free != 1 || r.all.circle.Len()+len(r.all.named) != 0 {
		q.t.Errorf("%d places are free, and %d parties are left", r.free, len(r.all.named))
	}
}

func TestAHotCrewTakesTurnsWithTheRestOfItsDepot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(t)
		q.add(t.Context(), "n:hot#1", "n:hot#2", "n:hot#3", "n:hot#4", "n:calm#1", "n:calm#2")
		q.expect("n:hot#1 n:calm#1 n:hot#2 n:calm#2 n:hot#3 n:hot#4")
	})
}

func TestAHotDepotGainsNoTurnsByHavingManySpaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(t)
		q.add(t.Context(), "hot:a", "hot:b", "hot:c", "hot:d", "calm:a#1", "calm:a#2")
		q.expect("hot:a calm:a#1 hot:b calm:a#2 hot:c hot:d")
	})
}

func TestADeviceThatLeavesGivesUpOnlyItsOwnTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(t)
		leaving, leave := context.WithCancel(t.Context())
		q.add(leaving, "n:a#1", "s:a")
		q.add(t.Context(), "n:a#2", "n:b")
		leave()
		synctest.Wait()
		q.expect("n:a#2 n:b")
	})
}

func TestAPlaceGivenToADeviceAsItLeavesIsNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 100 {
			var r rota
			leaving, leave := context.WithCancel(t.Context())
			go func() {
				if r.take(leaving, t.Context(), "n") == nil {
					r.release()
				}
			}()
			synctest.Wait()
			leave()
			r.release()
			if synctest.Wait(); r.free != 1 {
				t.Fatalf("%d places are free", r.free)
			}
		}
	})
}

func TestASlowSpaceLeavesPlacesForItsNeighbours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, release := newBacklogLane(), make(chan struct{})
		var hot, calm atomic.Int32
		push := func(space string, begun *atomic.Int32) {
			go l.inTurn(t.Context(), space, func() error {
				begun.Add(1)
				<-release
				return nil
			})
			synctest.Wait()
		}
		for range 200 {
			push("n:hot", &hot)
		}
		for _, space := range []string{"n:a", "n:b", "s:a", "s:b"} {
			push(space, &calm)
		}
		if hot.Load() != backlogsPerSpace || calm.Load() != 4 {
			t.Errorf("%d pushes of the slow space have begun, and %d of its 4 neighbours", hot.Load(), calm.Load())
		}
		close(release)
		if synctest.Wait(); hot.Load() != 200 || len(l.shares) != 0 {
			t.Errorf("%d of 200 pushes have run, and %d spaces are remembered", hot.Load(), len(l.shares))
		}
	})
}
