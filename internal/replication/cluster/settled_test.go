package cluster_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

func TestAClusterIsNotSettledUntilANodeThatWasTakenBackHasItsShare(t *testing.T) {
	const nodes, shards = 4, 8
	simulated(t, nodes, cluster.Config{Shards: shards}, func(f *fleet) {
		must.Do(t, f.node(0).RemoveNodes(f.context(), address(3)))
		f.settle()
		must.Do(t, f.node(0).AddNodes(f.context(), address(3)))
		for _, node := range f.settle().Nodes {
			if node.Replicas < shards/2-1 { // two of the nodes share a zone's replicas, and the directory's is not counted
				t.Errorf("the cluster has settled with %d replicas on %s", node.Replicas, node.Address)
			}
		}
	})
}
