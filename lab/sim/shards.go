package sim

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	crew = "north:crew-1"
	// firstMigration is all the schema that the real shards have.
	firstMigration = "{version: 1, steps: [{create: jobs, fields: {title: string}}]}"
)

var translator = sync.OnceValue(func() *lens.Translator {
	empty := sure(schema.Replay(nil))
	entry, _, err := migration.Publish(empty, sure(migration.Parse("0001_jobs.yaml", []byte(firstMigration))))
	return sure(lens.New(sure(empty.Apply(sure(entry, err)))))
})

// sure is for calls that fail only if the constants above are wrong.
func sure[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// shards are real shards in a real store. A group's first command publishes the schema. Each later one is one device's
// next edit, which creates a record.
//
// The store folds and compacts on goroutines of its own, but no verdict or read depends on when it does, and it makes
// nothing durable until it is told to. So a run replays all the same.
type shards struct {
	*space.Store
	world *world
}

// tally is a read of the edits in a shard's log, its records, and whether it has the first entry of the catalog.
var tally = space.Read[struct{}, [3]uint64]{Name: "tally", Run: func(r *space.Reader, _ struct{}) (counts [3]uint64, _ error) {
	view := r.Space(crew)
	counts[0], counts[2] = view.Head(), min(r.Translator().Catalog().Revision(), 1)
	for range view.Scan(create(0)[0].Table, "") {
		counts[1]++
	}
	return counts, nil
}}

func create(number uint64) []lens.Op {
	op := lens.NamedOp{Op: "create", Collection: "jobs", ID: fmt.Sprint("job-", number), Set: map[string]any{"title": "Inspect the pump"}}
	return sure(translator().Resolve(1, []lens.NamedOp{op}))
}

func openShards(w *world, disk vfs.FS) machines {
	store, err := space.Open(space.Config{Dir: stateDir, FS: disk, CacheBytes: 1 << 20, Observer: &w.queues, Uncontained: true,
		Reads: []space.Runner{tally, holdings, space.Where, space.ReadDelivery, space.ReadStays}})
	w.check(err)
	return shards{store, w}
}

func (s shards) command(_, number uint64) []byte {
	if number == 1 {
		command, err := space.CatalogCommand(translator().Catalog().Entries()[0])
		s.world.check(err)
		return command
	}
	edit := wire.Edit{Ops: create(number)}
	run := space.Run{Space: crew, Launch: 1, Seq: number - 1, Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil)))}
	return (&space.Batch{Subject: "sam", Author: "tablet", Caller: 1, Time: number, Runs: []space.Run{run}}).Command()
}

func (s shards) count(a *cluster.Applier, generation, group uint64) (uint64, error) {
	query, err := tally.Query(struct{}{})
	s.world.check(err)
	answer, err := a.Query(generation, query)
	if err != nil {
		return 0, err
	}
	counts, err := tally.Answer(answer)
	s.world.check(err)
	s.world.must(counts[0] == counts[1], "group %d has %d edits in its log, and %d records", group, counts[0], counts[1])
	return counts[2] + counts[0], nil
}

func (shards) spoil(uint64) {}
