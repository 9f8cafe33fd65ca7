package space

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// neighbour shares the crew's shard, and its name starts with the crew's.
const neighbour = crew + "0"

// furnished returns a rig in which the crew and its neighbour each have a key of every kind, and a tail.
func furnished(t failer) *rig {
	r := newRig(t, fernhollow(), Config{})
	withPhoto := op("create", "inspections", "a", map[string]any{
		"title": "a", "photos": []any{map[string]any{"id": "p", "url": "u"}},
	})
	for _, name := range []string{crew, neighbour} {
		first, second := r.run(1, 1, withPhoto, note("a", name), note("nobody", "")), r.run(1, 1, note("a", "other"))
		tail := r.run(2, 1, create("b"), note("a", "last"))
		first.Space, second.Space, tail.Space, first.Digests = name, name, name, []uint64{1, 2, 3}
		r.submit(Writer{"ana", "office", 0}, first)
		r.submit(Writer{"bo", "tablet", 9}, second)
		r.fold(name)
		r.submit(Writer{"bo", "tablet", 9}, tail)
		r.tend(name, sealEach)
		tail.Seq += 2
		r.submit(Writer{"bo", "tablet", 9}, tail)
	}
	return r
}

// readEverything reads a space in every way, whatever comes of it, and returns its digest.
func readEverything(v *View) uint64 {
	v.pull(&Pull{Space: v.name, Author: "tablet", Snapshot: true})
	v.pull(&Pull{Space: v.name, Cursor: 1})
	v.sameContent(Writer{"ana", "office", 0}, 1, []uint64{1, 2}, nil)
	v.Usage()
	_, _ = slices.Collect(v.Rejections()), slices.Collect(v.Conflicts(0))
	for table, link := range v.reader.links.native {
		for range v.Children(table, link, "a") {
		}
	}
	return v.Digest()
}

// FuzzCommands applies any bytes as a command. It may fail, but must not crash a replica, damage
// it, or change a space that it does not name.
func FuzzCommands(f *testing.F) {
	const commandsPerRig = 2000
	r := furnished(f)
	f.Cleanup(func() { r.close() })
	for _, entry := range r.log {
		f.Add(entry.Command)
	}
	f.Add(SightingsCommand([]Sighting{{Author: "tablet", Subject: "bo"}}))
	f.Add(Import("b").Items([]Item{{"n" + crew + "\x00", "x"}})[0])
	f.Fuzz(func(t *testing.T, command []byte) {
		var before uint64
		r.t = t
		r.view(neighbour, func(v *View) { before = v.Digest() })
		_ = r.Apply([]cluster.Entry{{Index: r.applied + 1, Command: slices.Clone(command)}})
		r.view(crew, func(v *View) { readEverything(v) })
		r.view(neighbour, func(v *View) {
			if v.Digest() != before && !bytes.Contains(command, []byte(neighbour)) {
				t.Fatal("the command changed another space")
			}
		})
		r.foldAll()
		if r.applied > commandsPerRig {
			r.close()
			r = furnished(t)
		}
	})
}

// FuzzStored puts any value under one of the crew's keys, or any item that a restore would take,
// and then reads and folds. That may find damage, but must not crash or reach the neighbour.
func FuzzStored(f *testing.F) {
	r := furnished(f)
	f.Cleanup(r.close)
	stored := map[string]bool{}
	r.check(ReadBackup(r.transferred(), func(item Item) error {
		if item.Space() == crew {
			stored[item.Key] = true
			f.Add(item.Key, item.Value)
		}
		return nil
	}))
	var want uint64
	r.view(neighbour, func(v *View) { want = readEverything(v) })
	f.Fuzz(func(t *testing.T, k, value string) {
		item := Item{k, value}
		if k == "" || !stored[k] && item.check() != nil || item.Space() == neighbour {
			return
		}
		batch, folded := r.store.db.NewIndexedBatch(), r.store.db.NewBatch()
		defer batch.Close()
		defer folded.Close()
		_ = batch.Set(shardKey(r.shard, k[0]).rest(k[1:]), []byte(value), nil)
		reader := &Reader{machine: r.machine, shard: r.shard, translator: r.translator.Load(), links: r.links.Load(), bounds: unbounded}
		reader.iterator = must.Get(batch.NewIter(&pebble.IterOptions{}))
		defer reader.close()
		if readEverything(reader.Space(neighbour)) != want || reader.err != nil {
			t.Fatalf("the neighbour is changed: %v", reader.err)
		}
		readEverything(reader.Space(crew))
		_ = (&state{spaceKeys: spaceKeys{r.shard, crew}, machine: r.machine}).load(reader)
		for _, work := range []func(*rewrite){sealEach, foldSealed} {
			v := reader.Space(crew)
			work(&rewrite{View: v, config: &r.store.config, batch: folded, next: v.header})
		}
	})
}

// FuzzPull asks for a page from any cursor, with any resume token, as a device may.
func FuzzPull(f *testing.F) {
	r := furnished(f)
	f.Cleanup(r.close)
	for _, after := range []wire.Key{{}, {Table: r.catalog().Version(1).Tables[0].Slot, ID: "a"}, wire.LastKey} {
		for since := range uint64(3) {
			d := download{since: since, after: after, exact: 2, goal: 5, offset: since, conflicts: place{since, after}}
			f.Add(uint64(0), d.token(""), since > 0, true)
		}
	}
	f.Add(uint64(1<<11), "", true, false) // with no token, a page of the log
	f.Fuzz(func(t *testing.T, cursor uint64, token string, lone, scoped bool) {
		pull := Pull{Space: crew, Author: "tablet", Subject: "bo", Cursor: cursor >> 11, Resume: token, Lone: lone}
		if scoped {
			r.view(crew, func(v *View) { pull.Resume = v.scopeOf(&pull) + token }) // which any page tells a device
		}
		answer, err := r.Query(pull.Query())
		if err != nil || bytes.Contains(answer, []byte(neighbour)) {
			t.Fatalf("got %q, %v", answer, err)
		}
	})
}

// FuzzTransfer reads any bytes as a shard on its way to a replica, or out of a backup.
func FuzzTransfer(f *testing.F) {
	r := furnished(f)
	f.Cleanup(r.close)
	f.Add(r.transferred().Bytes())
	r.check(ReadBackup(r.transferred(), func(item Item) error {
		f.Add(wire.AppendString(wire.AppendString(nil, "\x00\x00\x00\x07"+item.Key), item.Value))
		return nil
	}))
	f.Add(wire.AppendUint(nil, maxTransferItemBytes))
	f.Fuzz(func(t *testing.T, stream []byte) {
		_ = ReadBackup(bytes.NewReader(stream), func(item Item) error {
			if err := wire.CheckSpace(item.Space()); err != nil {
				t.Fatal(err)
			}
			return nil
		})
	})
}
