package cluster_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

func TestAPermitFoundsOneCluster(t *testing.T) {
	t.Parallel()
	f := planFleet(t, 3, cluster.Config{Shards: 1, NeverFound: true})
	f.start(0, 1, 2)
	f.awaitUnready(0, "may not found one")
	must.Do(t, cluster.PermitFounding(f.config(2)))
	f.settle()
	f.write(0, 1)

	f.crash(0, 1, 2)
	for i := range 3 {
		f.disks[i] = emptyDisk()
	}
	f.start(0, 1, 2)
	f.awaitUnready(0, "may not found one")
}

// The nodes 3 and 4 are to found a cluster with a third, at whose address a node of another cluster answers.
func TestAnEmptyNodeDoesNotJoinAStrangerAtASeedsAddress(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	f.base.Seeds = []string{address(2), address(3), address(4)}
	f.start(3, 4)
	f.awaitUnready(3, "has other seeds")
	f.awaitUnready(4, "has other seeds")

	f.crash(3, 4)
	f.base.Seeds = []string{address(1), address(2), address(3)}
	f.start(3)
	f.settle()
}

func TestAnEmptyNodeJoinsOnlyAClusterOfItsName(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1, Name: "live"})
	f.base.Name = "staging"
	f.start(3)
	f.awaitUnready(3, `has --cluster "live", and this node "staging"`)

	f.crash(3)
	f.base.Name = "live"
	f.start(3)
	f.settle()
}
