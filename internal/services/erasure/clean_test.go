package erasure

import (
	"context"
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
	"github.com/shapeshift-sync/shapeshift/model/lower"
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
		edit := wire.Edit{Ops: must.Get(lower.Resolve(must.Get(lens.New(catalog)), 1, []lens.NamedOp{op}))}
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

// A failover can leave the log half blanked for a long time, and devices go on reading it.
func TestAHalfBlankedLogBringsNoChildWithoutItsJob(t *testing.T) {
	const name = "north:a"
	empty := schema.NewCatalog()
	entry, _, err := migration.Publish(empty, must.Get(migration.Parse("1.yaml", []byte(`{version: 1, steps: [{create: jobs, fields: {text: string}},
		{create: photos, fields: {text: string, job: {type: ref, to: jobs, on_delete: cascade}}}]}`))))
	catalog := must.Get(empty.Apply(must.Get(entry, err)))
	shard := shardtest.New(t, catalog, shardtest.Config{Replicas: 1})
	text := strings.Repeat("long ", 20_000) // so that each edit has an entry of its own
	var family []lens.Address
	for i, op := range []lens.NamedOp{
		{Op: "create", Collection: "jobs", ID: "j", Set: map[string]any{"text": text}},
		{Op: "create", Collection: "photos", ID: "p", Set: map[string]any{"text": text, "job": "j"}},
		{Op: "create", Collection: "photos", ID: "q", Set: map[string]any{"text": text, "job": "j"}},
	} {
		edit := wire.Edit{Ops: must.Get(lower.Resolve(must.Get(lens.New(catalog)), 1, []lens.NamedOp{op}))}
		family = append(family, edit.Ops[0].Address)
		shard.Do(name, func(tx *lead.Tx) {
			tx.Append(&wire.Change{Author: "ana", Writer: 1, Seq: uint64(i + 1), Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil)))})
		})
		shard.Do(name, func(tx *lead.Tx) { tx.Seal() })
	}
	shard.Do(name, func(tx *lead.Tx) { mark(tx, cause{}, family, nil) })
	var gone *targets
	shard.View(name, func(v *space.View) { gone = readTargets(v, math.MaxUint64, 0) })

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	s, steps := &site{&Eraser{Config: Config{Leader: shard.Leader, Upkeep: shard.Leading().Store.Upkeep}}, ctx, shardtest.ID, name}, 0
	_ = s.blankLog([]uint64{1, 2, 3}, func(change *wire.Change, _ space.Notes) bool {
		if steps++; steps > 1 {
			interrupt()
			return false
		}
		return gone.blankChange(change)
	})

	var created []string
	shard.View(name, func(v *space.View) {
		for change := range v.Log(0) {
			must.Do(t, change.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
				for step := range e.Steps() {
					if step.Op != nil {
						created = append(created, strings.Clone(step.Key.ID))
					}
				}
				return nil
			}))
		}
	})
	if got := fmt.Sprint(created); got != "[j p]" {
		t.Errorf("a device that reads the log creates %s", got)
	}
}
