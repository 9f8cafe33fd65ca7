package sim

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	crew = "north:crew-1"
	// firstMigration is all the schema that the real shards have.
	firstMigration = `{version: 1, steps: [{create: tasks, fields: {title: string, notes: string,
		hours: {type: int, merge: sum}, visits: {type: int, merge: sum}, photos: {type: list, of: string}}}]}`
	// epoch is the one that they begin in.
	epoch = 1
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

// shards are real shards in a real store. A group's first command publishes the schema, and its second gives it the epoch. Each later
// one is a transaction such as a leader computes: it appends an edit that creates a record, and replaces a row that counts them.
//
// The store writes back and compacts on goroutines of its own, but no result or read depends on when it does, and it makes
// nothing durable until it is told to. So a run replays all the same.
type shards struct {
	*machine.Store
	world *world
}

const countKind = '0'

var countRow = space.NewKind(countKind, "count of the simulator's edits")

// installed is what a shard holds. Each of the first three counts its edits, and Opening counts the commands before those.
type installed struct{ Head, Records, Counted, Opening uint64 }

const openingCommands = 2

var readInstalled = query.Read[struct{}, installed]{Name: "installed", Only: func(struct{}) string { return crew },
	Run: func(r *space.Reader, _ struct{}) (installed, error) {
		v := r.Space(crew)
		found := installed{Head: v.Head(), Records: v.Count(), Opening: r.Facts().Revision() + uint64(len(r.Facts().Epochs))}
		v.Decode(countRow, "", func(r *wire.Reader) { found.Counted = r.Uint() })
		return found, nil
	}}

func openShards(w *world, disk vfs.FS) machines {
	store, err := machine.Open(machine.Config{Dir: stateDir, FS: disk, CacheBytes: 1 << 20, Observer: &w.queues, Uncontained: true, StagePatience: -1,
		Reads: append([]query.Runner{readInstalled, holdings}, routing.Reads...)})
	w.check(err)
	return shards{store, w}
}

// shardOf returns the store's number for a group. The simulator writes to the directory's group too, which has no shard of its own.
func shardOf(group uint32) uint32 { return uint32(uint16(group - 1)) }

func (s shards) Machine(group uint32) cluster.Machine { return s.Store.Machine(shardOf(group)) }
func (s shards) Discard(group uint32) error           { return s.Store.Discard(shardOf(group)) }

func (s shards) command(_, number uint64) []byte {
	switch {
	case number == 1, number > openingCommands && s.world.IsLoadEmpty:
		return sure(command.CatalogEntry(translator().Catalog().Entries()[0]))
	case number == 2:
		return (&command.Epochs{epoch}).Encode()
	}
	position := number - openingCommands
	edit := wire.Edit{Ops: []lens.Op{{Address: lens.Address{Key: taskKey(fmt.Sprint("task-", number))}, Create: true}}}
	frame := wire.AppendFrame(nil, &wire.Change{
		Space: crew, Position: position, Epoch: epoch, Revision: 1, Time: number, Author: "tablet", Writer: 1, Seq: position, Version: 1,
		Edits: wire.MakeEdits(string(edit.Append(nil))),
	})
	return (&command.Transaction{
		Space: crew, Basis: command.Basis{Revision: position - 1, Catalog: 1, Epochs: 1},
		Rows:    []command.Row{{Key: string(countKind), Value: string(wire.AppendUint(nil, position))}},
		Entries: []command.Entry{{Last: position, End: position * uint64(len(frame)), Loose: true, Frame: string(frame)}},
	}).Encode()
}

func (s shards) count(a *cluster.Applier, generation, group uint64) (uint64, error) {
	if numbered := s.world.histories[group].numbered; s.world.IsLoadEmpty {
		return max(numbered, s.world.histories[group].visible), nil
	}
	answer, err := a.Query(generation, sure(readInstalled.Query(struct{}{})))
	if err != nil {
		return 0, err
	}
	found, err := readInstalled.Answer(answer)
	s.world.check(err)
	s.world.must(found.Head == found.Records && found.Head == found.Counted, "group %d holds %+v", group, found)
	return found.Opening + found.Head, nil
}

func (shards) spoil(uint64) {}
