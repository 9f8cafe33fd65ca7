package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// apartFromCrew returns a space of another shard than crew's.
func apartFromCrew(s server) (space string) {
	for i := 0; space == "" || s.Shards.Of(space) == s.Shards.Of(crew); i++ {
		space = fmt.Sprintf("south%d:crew", i)
	}
	return space
}

// moveOutOfReach moves the record "a" from crew to a space whose shard no longer answers pulls.
func moveOutOfReach(t *testing.T, s server, to string) {
	s.Gateway.StallPulls(to)
	moveRecord(t, s, "a", crew, to)
}

func moveRecord(t *testing.T, s server, id, from, to string) {
	key := lens.Key{Table: s.Shards.Translator().Catalog().Version(1).Table("inspections").Slot, ID: id}
	must.Get(s.Shards.Move(t.Context(), routing.Move{From: from, To: to, Record: key, Seen: 1 << 20}, nil))
}

// startWithUnreadableArrival returns a node on which that has happened.
func startWithUnreadableArrival(t *testing.T) (s server, to string) {
	s = startNodes(t, 1, nil)[0]
	to = apartFromCrew(s)
	s.dial(t, hello("ana:north", 1)).push(run(crew, 1, 1, create("a", "moving")))
	moveOutOfReach(t, s, to)
	return s, to
}

// catchesUpBriefly reports whether crew's feed gets level on a brief connection, which is too short to give up on the other feed by itself.
func catchesUpBriefly(t *testing.T, s server, other *wire.Follow) bool {
	return getsLevelBriefly(t, s, &wire.Follow{Space: crew, Cursor: 1}, other)
}

func getsLevelBriefly(t *testing.T, s server, own, other *wire.Follow) bool {
	d := s.dial(t, hello("ana:*", 1), &wire.Brief{}, own, other)
	defer d.socket.CloseNow()
	defer time.AfterFunc(3*time.Second, func() { _ = d.socket.CloseNow() }).Stop()
	for {
		_, message, err := d.socket.Read(t.Context())
		if err != nil {
			return false
		}
		for rest := string(message); rest != ""; {
			var frame wire.Frame
			frame, rest, err = wire.NextFrame(rest)
			must.Do(t, err)
			if _, isLevel := frame.(*wire.CaughtUp); isLevel {
				return true
			}
		}
	}
}

// Each connection's wait begins anew, so the node must remember for them that the shard is down (P13).
func TestBriefConnectionsStopWaitingForAShardThatStaysDown(t *testing.T) {
	t.Parallel()
	s, to := startWithUnreadableArrival(t)
	if catchesUpBriefly(t, s, &wire.Follow{Space: to}) {
		t.Fatal("the departure did not wait for its arrival")
	}
	for range 10 {
		if catchesUpBriefly(t, s, &wire.Follow{Space: to}) {
			return
		}
	}
	t.Error("the old space's feed still waits")
}

// A space that is busier than the link can carry never gets level. The device falls ever further behind there, so each
// second of that log which it must read beyond the arrival can hold up the old space for many.
func TestABriefConnectionDoesNotWaitForAFeedThatIsPastTheDeparture(t *testing.T) {
	t.Parallel()
	s, to := startWithUnreadableArrival(t)
	ahead := &wire.Follow{Space: to, Cursor: 3, Time: uint64(time.Now().Add(5 * time.Second).UnixMilli())}
	for range 3 { // a busy machine may need more than one, and these are too few for the shard to seem down
		if catchesUpBriefly(t, s, ahead) {
			return
		}
	}
	t.Error("the departure waits for an arrival that the device has")
}

func TestADownloadOnABriefConnectionWaitsOnlyForAFeedThatIsBehindIt(t *testing.T) {
	t.Parallel()
	s, to := startWithUnreadableArrival(t)
	for s.Cluster.Require(cluster.Gate{Protocol: 21}) != nil {
		time.Sleep(10 * time.Millisecond)
	}
	download := &wire.Follow{Space: crew, Replaces: true}
	if getsLevelBriefly(t, s, download, &wire.Follow{Space: to, Cursor: 3, Time: uint64(time.Now().Add(-time.Minute).UnixMilli())}) {
		t.Fatal("the download did not wait for the arrival")
	}
	ahead := &wire.Follow{Space: to, Cursor: 3, Time: uint64(time.Now().Add(5 * time.Second).UnixMilli())}
	for range 2 { // too few for the shard to seem down
		if getsLevelBriefly(t, s, download, ahead) {
			return
		}
	}
	t.Error("the download waits for an arrival that the device has")
}
