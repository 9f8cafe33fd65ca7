package presence_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/presence"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
)

// flaky fails its first proposals: every other one after it has been applied.
type flaky struct {
	leader   *lead.Leader
	failures atomic.Int64
}

func (f *flaky) store(ctx context.Context, home uint32, sightings []census.Sighting) error {
	left := f.failures.Add(-1)
	if left < 0 {
		return census.Record(ctx, f.leader, home, sightings)
	}
	if left%2 == 0 {
		_ = census.Record(ctx, f.leader, home, sightings)
	}
	return errors.New("no answer")
}

func start(t testing.TB, failures int64) (*node.Node, *presence.Recorder) {
	n := nodetest.Start(t, 1, func(config *node.Config) { config.Cluster.Shards = 6 })[0].Node
	member := &flaky{leader: n.Leader}
	member.failures.Store(failures)
	recorder, done := presence.New(n.Cluster, member.store), make(chan struct{})
	go func() {
		defer close(done)
		recorder.Run(t.Context())
	}()
	t.Cleanup(func() { <-done })
	return n, recorder
}

func see(recorder *presence.Recorder, devices int, version uint32, at time.Time) {
	for i := range devices {
		recorder.Saw(census.Sighting{Author: fmt.Sprint("device-", i), Version: version, Time: at})
	}
}

// awaitCensus waits for a census of version:devices/seen within a day.
func awaitCensus(t testing.TB, n *node.Node, want string) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		counted, err := presence.Census(t.Context(), n.Shards)
		var got []string
		for _, c := range counted.Versions {
			got = append(got, fmt.Sprintf("%d:%d/%d", c.Version, c.Devices, c.Day))
		}
		if fmt.Sprint(got) == want {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("got %v and %v, want %s", got, err, want)
		}
	}
}

func TestEachDeviceCountsOnceThroughFailedProposals(t *testing.T) {
	n, recorder := start(t, 9)
	see(recorder, 10_000, 1, time.Now().AddDate(0, 0, -3))
	see(recorder, 4000, 2, time.Now())
	awaitCensus(t, n, "[1:6000/0 2:4000/4000]")
}

func TestADeviceWithTwoUsersCountsOnceOnItsLastVersion(t *testing.T) {
	n, recorder := start(t, 0)
	for i, users := range [][]string{{"ana", "eve"}, {"eve", "ana"}} {
		author := fmt.Sprint("tablet-", i)
		recorder.Saw(census.Sighting{Author: author, Subject: users[0], Version: 1, Time: time.Now().Add(-time.Minute)})
		recorder.Saw(census.Sighting{Author: author, Subject: users[1], Version: 3, Time: time.Now()})
	}
	awaitCensus(t, n, "[3:2/2]")
	if page, err := presence.Devices(t.Context(), n.Shards, 1, "", 10); err != nil || len(page.Devices) != 0 {
		t.Errorf("version 1 lists %v, %v", page.Devices, err)
	}
}

func TestARecorderThatStopsProposesWhatItHolds(t *testing.T) {
	n, _ := start(t, 0)
	recorder := presence.New(n.Cluster, (&flaky{leader: n.Leader}).store)
	see(recorder, 10, 1, time.Now())
	stopped, stop := context.WithCancel(t.Context())
	stop()
	recorder.Run(stopped)
	awaitCensus(t, n, "[1:10/10]")
}

func BenchmarkCensusOf180000(b *testing.B) {
	n, recorder := start(b, 0)
	began := time.Now()
	see(recorder, 180_000, 1, began)
	queued := time.Since(began)
	awaitCensus(b, n, "[1:180000/180000]")
	counted := time.Since(began)
	for b.Loop() {
		if _, err := presence.Census(b.Context(), n.Shards); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(queued.Nanoseconds())/180_000, "ns/sighting")
	b.ReportMetric(counted.Seconds(), "s-to-count-all")
}
