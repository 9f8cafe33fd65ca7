// Package simshard gives the simulator real shards, and the transactions that a leader would have computed for them.
package simshard

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const crew = "north:crew-1"

const countKind = '0'

var countRow = space.NewKind(countKind, "count of the simulator's edits")

// installed is what a shard holds: each of the first three counts its edits.
type installed struct{ Head, Records, Counted, Revision uint64 }

var readInstalled = query.Read[struct{}, installed]{Name: "installed", Only: func(struct{}) string { return crew },
	Run: func(r *space.Reader, _ struct{}) (installed, error) {
		v := r.Space(crew)
		found := installed{Head: v.Head(), Records: v.Count(), Revision: r.Facts().Revision()}
		v.Decode(countRow, "", func(r *wire.Reader) { found.Counted = r.Uint() })
		return found, nil
	}}

// A Store holds the shards of one node.
type Store = machine.Store

// Open opens a store. That writes back and compacts on goroutines of its own, but no result or read depends on when it does, and it
// makes nothing durable until it is told to. So a run replays all the same.
func Open(dir string, disk vfs.FS) (*Store, error) {
	return machine.Open(machine.Config{Dir: dir, FS: disk, CacheBytes: 1 << 20, Uncontained: true, Reads: []query.Runner{readInstalled}})
}

// Command returns a shard's command of a number, from 1. The first publishes a catalog of one entry. Each later one appends an edit
// that creates a record in its first table, and replaces a row that counts them.
func Command(catalog *schema.Catalog, number uint64) ([]byte, error) {
	if number == 1 {
		return command.CatalogEntry(catalog.Entries()[0])
	}
	position := number - 1
	edit := wire.Edit{Ops: []lens.Op{{Address: lens.Address{Key: lens.Key{Table: catalog.Version(1).Tables[0].Slot, ID: fmt.Sprint("job-", number)}}, Create: true}}}
	frame := wire.AppendFrame(nil, &wire.Change{
		Space: crew, Position: position, Revision: 1, Time: number, Author: "tablet", Writer: 1, Seq: position, Version: 1,
		Edits: wire.MakeEdits(string(edit.Append(nil))),
	})
	return (&command.Transaction{
		Space: crew, Basis: command.Basis{Revision: position - 1, Catalog: 1},
		Rows:    []command.Row{{Key: string(countKind), Value: string(wire.AppendUint(nil, position))}},
		Entries: []command.Entry{{Last: position, End: position * uint64(len(frame)), Loose: true, Frame: string(frame)}},
	}).Encode(), nil
}

// Question is the query whose answer [Count] reads.
func Question() ([]byte, error) { return readInstalled.Query(struct{}{}) }

// Count returns how many commands a shard has had, or an error if its log, its records and its row differ on that.
func Count(answer []byte) (uint64, error) {
	found, err := readInstalled.Answer(answer)
	if err == nil && (found.Head != found.Records || found.Head != found.Counted) {
		err = fmt.Errorf("a shard holds %+v", found)
	}
	return found.Revision + found.Head, err
}
