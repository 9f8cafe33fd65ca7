package node_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/scrub"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAnEntryOnWhichEveryReplicaPanicsStopsNone(t *testing.T) {
	t.Parallel()
	const migrations = "../../examples/fernhollow/migrations"
	nodes := nodetest.Start(t, 3, func(config *node.Config) {
		config.Cluster.Shards, config.Migrations = 1, must.Get(migration.Load(migrations))
	})
	n := nodes[0]
	op := lens.Op{Kind: lens.Create, Table: must.Get(migration.Catalog(migrations)).Version(1).Table("inspections").Slot, ID: "x"}
	propose := func(retry uint64) space.Result {
		run := space.Run{Space: "north:crew", Launch: 1, Seq: 1, Version: 1, Edits: wire.MakeEdits(string((&wire.Edit{Ops: []lens.Op{op}}).Append(nil)))}
		for {
			command := (&space.Batch{Author: "tablet", Caller: 1, Runs: []space.Run{run}, Retry: retry}).Command()
			if answer, err := n.Cluster.Propose(t.Context(), 0, command); err == nil {
				if result := must.Get(space.DecodeResult(answer)); result.Refusal != space.Behind {
					return result
				}
			}
		}
	}
	if result := propose(1); result.Refusal != space.Faulted { // it retries a held edit, but does not say which
		t.Fatalf("the result is %+v", result)
	}
	if result := propose(0); result.Refusal != space.NotRefused {
		t.Fatalf("the next edit gets %+v", result)
	}
	_, replicas := n.Cluster.Route(0)
	for _, address := range replicas {
		for digest := (scrub.Digest{}); digest.Head != 1; {
			digest, _ = scrub.Ask(t.Context(), n.Cluster, address, 0, "north:crew")
		}
	}
}
