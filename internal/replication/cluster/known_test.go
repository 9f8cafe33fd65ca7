package cluster_test

import (
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// These tests show bugs that are still open. See the known issues in the README.

// All the seeds are in one zone. They lose their disks, and start while they cannot hear the other zones. They found a second cluster,
// with no data, and its edits never reach the first.
func TestEmptySeedsThatAreCutOffFoundNoSecondCluster(t *testing.T) {
	f := planFleet(t, 3, cluster.Config{Shards: 1})
	f.zones = map[int]string{0: "first", 1: "first", 2: "first"}
	f.start(0, 1, 2)
	f.spreadOverZones()
	was := f.node(3).Identity()
	f.crash(0, 1, 2)
	f.wires.isolate(address(3), true)
	f.wires.isolate(address(4), true)
	for i := range 3 {
		f.disks[i] = emptyDisk()
	}
	f.start(0, 1, 2)
	select {
	case <-f.node(0).Formed():
		must.KnownBug(t, "the cluster is %+v, and the seeds have founded %+v", was, f.node(0).Identity())
	case <-time.After(patience):
	}
}
