package erasure

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestARecordThatArrivesAndIsErasedDuringAnotherSearchLeavesNoHistory(t *testing.T) {
	const home, away, secret = "north:a", "south:b", "The patient's name"
	empty := schema.NewCatalog()
	entry, _, err := migration.Publish(empty, must.Get(migration.Parse("1.yaml", []byte(`{version: 1, steps: [{create: jobs, fields: {title: string}}]}`))))
	catalog := must.Get(empty.Apply(must.Get(entry, err)))
	shard := shardtest.New(t, catalog, shardtest.Config{Replicas: 1})
	job := lens.Key{Table: catalog.Version(1).Table("jobs").Slot, ID: "j"}
	for i, op := range []lens.NamedOp{
		{Op: "create", Collection: "jobs", ID: job.ID, Set: map[string]any{"title": secret}},
		{Op: "update", Collection: "jobs", ID: job.ID, Set: map[string]any{"title": "Visit"}},
	} {
		edit := wire.Edit{Ops: must.Get(must.Get(lens.New(catalog)).Resolve(1, []lens.NamedOp{op}))}
		shard.Do(home, func(tx *lead.Tx) {
			tx.Append(&wire.Change{Author: "ana", Writer: 1, Seq: uint64(i + 1), Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil)))})
		})
	}
	isLogged := func() (found bool) {
		shard.View(away, func(v *space.View) {
			for _, notes := range v.Log(0) {
				found = found || strings.Contains(fmt.Sprint(notes), secret)
			}
		})
		return found
	}

	var parcel *move.Parcel
	shard.Do(home, func(tx *lead.Tx) { parcel, _ = move.Freeze(tx, move.Move{To: away}, []lens.Address{{Key: job}}) })
	shard.Do(away, func(tx *lead.Tx) { move.Accept(tx, must.Get(move.DecodeParcel(parcel.Encode())), move.None) })
	if !isLogged() {
		t.Fatal("the record has arrived without its history")
	}
	shard.Do(away, func(tx *lead.Tx) { mark(tx, cause{subject: ""}, []lens.Address{{Key: job, Home: home}}, nil) })

	s := &site{&Eraser{Config: Config{Leader: shard.Leader, Upkeep: shard.Leading().Store.Upkeep}}, t.Context(), shardtest.ID, away}
	must.Do(t, s.blankEdits(0, sweep{Stage: erase.Stage{Through: math.MaxUint64}})) // the last step of a search that began before the record arrived
	if must.Do(t, s.clean()); isLogged() {
		t.Error("the log still has the erased record's history")
	}
}
