package presence

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
)

type largeCluster struct{}

func (largeCluster) Identity() cluster.Identity {
	return cluster.Identity{FirstShards: census.MaxHomes}
}

func TestABusyNodeSendsFewBatchesAndKeepsNoHomeWaitingLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, perSecond = 30, 1000
		var mu sync.Mutex
		batches, stored, longest := 0, 0, time.Duration(0)
		r := New(largeCluster{}, func(_ context.Context, _ uint32, sightings []census.Sighting) error {
			mu.Lock()
			defer mu.Unlock()
			batches, stored = batches+1, stored+len(sightings)
			for _, s := range sightings {
				longest = max(longest, time.Since(s.Time))
			}
			return nil
		})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { r.Run(ctx) })
		for i := range seconds * perSecond {
			r.Saw(census.Sighting{Author: fmt.Sprint("device-", i), Time: time.Now()})
			time.Sleep(time.Second / perSecond)
		}
		stop()
		running.Wait()
		const most = batchBurst + seconds*batchesPerSecond + census.MaxHomes
		if stored != seconds*perSecond || batches > most || longest > 5*time.Second {
			t.Errorf("%d sightings were stored in %d batches, and one waited for %v", stored, batches, longest)
		}
	})
}
