package erasure

import (
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAFileThatAMoveBringsInAnErasedFieldIsDoomedAsThatErasureWas(t *testing.T) {
	const home, away = "north:a", "south:b"
	catalog := schema.NewCatalog()
	apply := func(entry schema.Entry, _ bool, err error) { catalog = must.Get(catalog.Apply(must.Get(entry, err))) }
	publish := func(source string) {
		apply(migration.Publish(catalog, must.Get(migration.Parse("m.yaml", []byte(source)))))
	}
	publish(`{version: 1, steps: [{create: jobs, fields: {old: file, new: file}}]}`)
	source := shardtest.New(t, catalog, shardtest.Config{Replicas: 1})
	hashes := map[string]string{"old": strings.Repeat("a", schema.HashDigits), "new": strings.Repeat("b", schema.HashDigits)}
	create := lens.NamedOp{Op: "create", Collection: "jobs", ID: "j", Set: map[string]any{}}
	for field, hash := range hashes {
		create.Set[field] = schema.FileRef{Hash: hash, Size: 1, MediaType: "image/jpeg"}.String()
	}
	edit := wire.Edit{Ops: must.Get(lower.Resolve(must.Get(lens.New(catalog)), 1, []lens.NamedOp{create}))}
	var parcel *move.Parcel
	var epoch uint64
	source.Do(home, func(tx *lead.Tx) {
		tx.Append(&wire.Change{Author: "ana", Writer: 1, Seq: 1, Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil)))})
	})
	source.Do(home, func(tx *lead.Tx) {
		epoch = tx.Epoch()
		parcel, _ = move.Freeze(tx, move.Move{To: away}, []lens.Address{{Key: edit.Ops[0].Key}})
	})

	publish(`{version: 2, steps: [{remove: jobs.old}, {remove: jobs.new}]}`)
	apply(migration.Retire(catalog, 1))
	for field, of := range map[string]uint64{"old": epoch + 1, "new": epoch} {
		entry, changed, err := migration.Erase(catalog, 1, "jobs."+field)
		entry.Epoch = of
		apply(entry, changed, err)
	}
	shardtest.New(t, catalog, shardtest.Config{Replicas: 1}).Do(away, func(tx *lead.Tx) {
		move.Accept(tx, must.Get(move.DecodeParcel(parcel.Encode())), move.None)
		dooms := slices.Collect(files.Dooms(tx.View))
		if len(dooms) != 2 || dooms[0].IsNew || !dooms[1].IsNew {
			t.Errorf("the dooms are %+v", dooms)
		}
	})
}
