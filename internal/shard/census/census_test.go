package census

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

var noon = time.Date(2027, time.March, 1, 12, 0, 0, 0, time.UTC)

func recordAndList(t *testing.T, s *shardtest.Shard, sightings ...Sighting) (all []Sighting) {
	Serve(s.Leader, func() int { return 1 })
	must.Do(t, Record(t.Context(), s.Leader, shardtest.ID, sightings))
	s.View(space.Own, func(v *space.View) { all = slices.Collect(Sightings(v.Reader, Sighting{})) })
	return all
}

func TestALateSightingIsIgnoredUnlessAClockIsWrong(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	for _, c := range []struct {
		at            time.Time
		version, want uint32
	}{{noon, 2, 2}, {noon.Add(-time.Minute), 1, 2}, {noon.AddDate(5, 0, 0), 3, 3}, {noon, 4, 4}} {
		all := recordAndList(t, s, Sighting{Author: "tablet", Subject: "ana", Version: c.version, Time: c.at, Spaces: []uint32{c.version}})
		if len(all) != 1 || all[0].Version != c.want || !slices.Contains(all[0].Spaces, 2) {
			t.Errorf("after version %d: %+v, want version %d and the first space", c.version, all, c.want)
		}
	}
}

func TestASubjectAddsOnlySoManyDevicesInADay(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	const newDevicesPerDay = 256
	var many []Sighting
	for i := range newDevicesPerDay + 10 {
		many = append(many, Sighting{Author: fmt.Sprint(i), Subject: "mallory", Time: noon})
	}
	if all := recordAndList(t, s, append(many, Sighting{Author: "tablet", Subject: "ana", Time: noon})...); len(all) != newDevicesPerDay+1 {
		t.Errorf("the census has %d devices", len(all))
	}
	if all := recordAndList(t, s, Sighting{Author: "next", Subject: "mallory", Time: noon.AddDate(0, 0, 1)}); len(all) != newDevicesPerDay+2 {
		t.Errorf("the next day it has %d devices", len(all))
	}
}

func TestMadeUpSubjectsFillOnlyAFixedNumberOfRows(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	var many []Sighting
	for i := range 5000 {
		many = append(many, Sighting{Author: fmt.Sprint(i), Subject: fmt.Sprint(i), Time: noon, Unverified: true})
	}
	if all := recordAndList(t, s, many...); len(all) != 0 {
		t.Errorf("the census has %d devices", len(all))
	}
	s.View(space.Own, func(v *space.View) {
		if got := len(slices.Collect(Strangers(v.Reader))); got != 256 {
			t.Errorf("%d are kept", got)
		}
	})
}

func TestALateSightingStillSaysWhenTheDeviceLastSynced(t *testing.T) {
	synced := noon.Add(-time.Minute)
	all := recordAndList(t, shardtest.New(t, nil, shardtest.Config{}),
		Sighting{Author: "tablet", Time: noon, Connected: noon},
		Sighting{Author: "tablet", Time: synced, Connected: noon.Add(-time.Hour), Synced: synced, Left: true})
	if s := all[0]; s.Left || !s.Connected.Equal(noon) || !s.Synced.Equal(synced) {
		t.Errorf("got %+v", s)
	}
}

func TestAThousandNodesShareAHomesProposals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g gatherer
		var nodes sync.WaitGroup
		var proposals, sightings atomic.Int64
		commit := func(_ context.Context, all []Sighting) error {
			proposals.Add(1)
			sightings.Add(int64(len(all)))
			return nil
		}
		for i := range 1000 {
			nodes.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond) // on the test's own clock
				if err := g.add(t.Context(), make([]Sighting, 1), false, commit); err != nil {
					t.Error(err)
				}
			})
		}
		if nodes.Wait(); proposals.Load() != 3 || sightings.Load() != 1000 {
			t.Errorf("%d proposals carried %d sightings", proposals.Load(), sightings.Load())
		}
	})
}
