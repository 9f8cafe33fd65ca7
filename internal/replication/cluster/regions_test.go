package cluster_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// The times are by the test's own clock, on which computing takes none. So they count round trips.
func TestZonesThatAreFarApartLoseNothingWithOneOfThem(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 60 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f := planFleet(t, 3, cluster.Config{Shards: 3})
			defer func() {
				f.crash(f.running()...)
				time.Sleep(time.Minute) // for what the nodes left to time out
			}()
			f.wires.delay.Store(int64(roundTrip / 2))
			f.start(0, 1, 2)
			lost, second, _ := f.roles(0)
			for range 500 {
				began := time.Now()
				must.Get(f.put(f.context(), f.node(lost), 0, 100))
				if took := time.Since(began); took < roundTrip || took >= 2*roundTrip {
					t.Fatalf("with a round trip of %v, a commit at the leader takes %v", roundTrip, took)
				}
			}

			f.crash(lost)
			began := time.Now()
			must.Get(f.put(f.context(), f.node(second), 0, 100))
			if took := time.Since(began); took > 1500*time.Millisecond+6*roundTrip {
				t.Errorf("with a round trip of %v, the shard has stalled for %v", roundTrip, took)
			}
			f.verify()

			f.disks[lost] = nil
			f.start(lost)
			f.write(second, 3)
			f.settle()
			f.verifyReplicas()
		})
	}
}
