package presence_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shapeshift-sync/shapeshift/internal/edge/presence"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func record(t testing.TB, n *node.Node, sightings ...census.Sighting) {
	for _, s := range sightings {
		must.Do(t, census.Record(t.Context(), n.Leader, s.Home(n.Shards.FirstCount()), []census.Sighting{s}))
	}
}

func holding(at time.Time, edits uint32, age time.Duration) census.Work {
	return census.Work{Time: at, Report: wire.Report{Pending: wire.Tally{Count: edits, Age: uint32(age.Seconds())}}}
}

func badToken(author string, at time.Time, edits uint32) census.Sighting {
	return census.Sighting{
		Author: author, Subject: "ana", Version: 9, Time: at, Unverified: true,
		Refusal: census.Refusal{Time: at, Reason: "expired", Unverified: true}, Claimed: holding(at, edits, 0),
	}
}

func TestABadTokenCanNeitherHideWorkNorMoveADevice(t *testing.T) {
	t.Parallel()
	n, _ := start(t, 0)
	began := time.Now()
	at := func(second time.Duration) time.Time { return began.Add(second * time.Second) }
	good := func(second time.Duration, edits uint32) census.Sighting {
		return census.Sighting{Author: "tablet", Subject: "ana", Version: 1, Time: at(second), Work: holding(at(second), edits, 0)}
	}
	for _, step := range []struct {
		census.Sighting
		want string
	}{
		{badToken("tablet", at(0), 2), "v9 refused, unverified true; 2 pending, unverified true"},
		{good(1, 5), "v1 syncing, unverified false; 5 pending, unverified false"},
		{badToken("tablet", at(2), 0), "v1 refused, unverified false; 5 pending, unverified false"},
		{badToken("tablet", at(3), 8), "v1 refused, unverified false; 8 pending, unverified true"},
		{good(4, 0), "v1 syncing, unverified false; 0 pending, unverified false"},
	} {
		record(t, n, step.Sighting)
		got := ""
		for _, d := range must.Get(presence.OfSubject(t.Context(), n.Shards, "ana")).Devices {
			got += fmt.Sprintf("v%d %s, unverified %t; %d pending, unverified %t", d.Version, d.State, d.Unverified, d.Work.Pending.Count, d.Work.Unverified)
		}
		if got != step.want {
			t.Errorf("got %q, want %q", got, step.want)
		}
	}
}

func TestTheGaugesLeaveOutStrangersAndDevicesThatAreLongGone(t *testing.T) {
	t.Parallel()
	n, _ := start(t, 0)
	now, registry := time.Now().Truncate(time.Second), prometheus.NewRegistry()
	earlier, longAgo := now.Add(-time.Hour), now.AddDate(0, 0, -31)
	record(t, n,
		census.Sighting{Author: "stuck", Subject: "ana", Time: earlier, Work: holding(earlier, 3, 24*time.Hour)}, badToken("stuck", now, 3),
		census.Sighting{Author: "on a dead node", Subject: "bo", Time: earlier, Work: holding(earlier, 4, 0)},
		census.Sighting{Author: "lost", Subject: "cy", Time: longAgo, Work: holding(longAgo, 100, 0)}, badToken("made up", now, 1000))
	presence.NewGauges(n.Leader, registry).Measure(now)
	var got []string
	for _, family := range must.Get(registry.Gather()) {
		for _, m := range family.Metric {
			name := strings.TrimPrefix(family.GetName(), "shapeshift_")
			for _, label := range m.Label {
				name += " " + label.GetValue()
			}
			if m.Gauge.GetValue() != 0 {
				got = append(got, fmt.Sprint(name, " ", m.Gauge.GetValue()))
			}
		}
	}
	const want = "device_oldest_unsent_seconds 90000, device_work pending 7, devices offline 1, devices refused 1, devices_stuck refused 1"
	if strings.Join(got, ", ") != want {
		t.Errorf("got %q, want %s", got, want)
	}
}

func BenchmarkOneSubjectAmong600000(b *testing.B) {
	const devices = 600_000
	n := nodetest.Start(b, 1, func(config *node.Config) { config.Cluster.Shards = census.MaxHomes })[0].Node
	var homes [census.MaxHomes][]census.Sighting
	now := time.Now()
	for i := range devices {
		s := census.Sighting{Author: fmt.Sprint("device-", i), Subject: fmt.Sprint("tech-", i/2), Time: now, Connected: now, Work: holding(now, 1, 0)}
		homes[s.Home(census.MaxHomes)] = append(homes[s.Home(census.MaxHomes)], s)
	}
	began := time.Now()
	for home, sightings := range homes {
		must.Do(b, census.Record(b.Context(), n.Leader, uint32(home), sightings))
	}
	stored := time.Now()
	presence.NewGauges(n.Leader, prometheus.NewRegistry()).Measure(now)
	measured := time.Since(stored)
	for b.Loop() {
		if found := must.Get(presence.OfSubject(b.Context(), n.Shards, "tech-7")); len(found.Devices) != 2 || !found.Complete {
			b.Fatalf("found %+v", found)
		}
	}
	b.ReportMetric(stored.Sub(began).Seconds(), "s-to-store")
	b.ReportMetric(measured.Seconds(), "s-to-measure")
}
