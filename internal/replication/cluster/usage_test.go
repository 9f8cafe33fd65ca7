package cluster

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

func TestBusyIsAShareOfTheCPUThatTheNodeCouldGet(t *testing.T) {
	for name, c := range map[string]struct {
		times CoreTimes
		want  float64
	}{
		"alone":                         {CoreTimes{Busy: 2, Idle: 6, Own: 2, Share: 1}, 0.25},
		"waking late among idle cores":  {CoreTimes{Busy: 2, Idle: 6, Own: 2, Waited: 4, Share: 1}, 0.25},
		"on a host that takes half":     {CoreTimes{Busy: 2, Stolen: 2, Idle: 4, Own: 2, Share: 1}, 0.5},
		"beside an equal process":       {CoreTimes{Busy: 8, Own: 4, Waited: 4, Share: 1}, 1},
		"beside one that would yield":   {CoreTimes{Busy: 8, Own: 2, Share: 1}, 0.25},
		"filling a container's quota":   {CoreTimes{Busy: 2, Idle: 6, Own: 2, Share: 0.25}, 1},
		"where the system says nothing": {CoreTimes{}, 0},
	} {
		if got := busyBetween(CoreTimes{}, c.times); got != c.want {
			t.Errorf("%s, it is %v busy, want %v", name, got, c.want)
		}
	}
}

func TestUsageHasRatesAndOnlyAQueueThatLasts(t *testing.T) {
	var samples []workSample
	for second, shard := range []shardSample{{100, 100, 0, false}, {200, 200, 0, false}, {400, 350, 0, true}, {700, 400, 0, true}} {
		samples = append(samples, workSample{at: time.Unix(int64(second), 0), shards: map[int]shardSample{1: shard}})
	}
	samples[3].shards[2] = shardSample{asked: 5000}
	want := []placement.ShardUsage{{Group: 1, Asked: 200, Done: 100, Queued: 50, Led: 2.0 / 3}}
	if got := usageOver(samples).Shards; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestUsageHasAQueueThatIsEmptyAtEachLook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var count workCount
		samples := []workSample{{at: time.Now(), shards: map[int]shardSample{1: {}}}}
		for _, took := range []time.Duration{promptAnswer, promptAnswer + 600*time.Millisecond} {
			w := Work{&count, 1000, time.Now()}
			time.Sleep(took)
			w.End()
			time.Sleep(time.Second - took)
			done := count.done.Load()
			samples = append(samples, workSample{at: time.Now(), shards: map[int]shardSample{1: {asked: done, done: done, late: count.late.Load()}}})
		}
		if got := usageOver(samples).Shards[0].Queued; got != 300 {
			t.Errorf("%d is queued", got)
		}
	})
}
