package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// closeAfter returns the Close, if any, that Ana's tablet gets once a push of hers has waited so long.
func closeAfter(t *testing.T, s *shedder, waited time.Duration) *wire.Close {
	return closeAt(t, s, waited, steering{}, "")
}

// closeAt is like that for a tablet that may have a home, whose leader has a URL unless it is this node.
func closeAt(t *testing.T, s *shedder, waited time.Duration, home steering, leaderURL string) (farewell *wire.Close) {
	synctest.Test(t, func(t *testing.T) {
		c := &conn{gateway: &Gateway{metrics: newMetrics(prometheus.NewRegistry())}}
		c.ctx, c.cancel = context.WithCancel(t.Context())
		c.pushes, c.writing = []*push{{Submission: routing.Submission{Subject: "ana", Author: "tablet"}, arrived: time.Now()}}, true
		c.steering = home
		c.shed(s, time.Now().Add(waited), func(uint32) string { return leaderURL })
		farewell = c.farewell
	})
	return farewell
}

func TestADeviceThatWaitsAtASlowNodeIsSentToTheOthers(t *testing.T) {
	self, slow := cluster.NodeInfo{Address: "a", Live: true}, cluster.NodeInfo{Address: "a", Live: true, Slow: true}
	s := &shedder{most: 10}
	for why, nodes := range map[string][]cluster.NodeInfo{
		"the node is well":     {self, {Address: "b", Live: true}},
		"the other is dead":    {slow, {Address: "b"}},
		"the other is as slow": {slow, {Address: "b", Live: true, Slow: true}},
	} {
		if s.review("a", nodes); closeAfter(t, s, time.Hour) != nil {
			t.Errorf("it was sent away although %s", why)
		}
	}
	s.review("a", []cluster.NodeInfo{slow, {Address: "b", Live: true}})
	// If it keeps coming back, it may know no other node, and must have its turn in the end.
	for patience := shedAfter; patience < time.Hour; patience *= 2 {
		if closeAfter(t, s, patience-time.Millisecond) != nil || closeAfter(t, s, patience) == nil {
			t.Fatalf("it was not sent away after just %v", patience)
		}
	}
}

func TestADeviceStaysAtASlowNodeForAsLongAsThatLeadsItsHome(t *testing.T) {
	s, home := &shedder{most: 10}, steering{hasHome: true, offered: true}
	s.review("a", []cluster.NodeInfo{{Address: "a", Live: true, Slow: true}, {Address: "b", Live: true}})
	if farewell := closeAt(t, s, time.Hour, home, ""); farewell != nil {
		t.Errorf("it was sent away from its leader with %+v", farewell)
	}
	if farewell := closeAt(t, s, time.Hour, home, "https://b"); farewell == nil || farewell.URL != "https://b" {
		t.Errorf("it was not sent to its new leader, but told %+v", farewell)
	}
}
