package reference_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

var itemRaces = flag.Uint64("item-races", 30, "how many races for the items of one array to play")

// An itemRacer is a device with a copy of one job.
type itemRacer struct {
	*lens.State
	version uint32
	seen    uint64
	onTop   bool
}

// Old and new devices change, add, remove and reorder the items of one array, and some of their edits are rejected.
func TestTheReferenceAgreesOnTheAuthorsOfItems(t *testing.T) {
	catalog := schema.NewCatalog()
	for _, source := range []string{
		"{version: 1, steps: [{create: jobs, fields: {parts: {type: array, of: {sku: string, qty: int, size: int}}}}]}",
		"{version: 2, steps: [{extract: jobs.parts, into: parts, parent: job, key: sku}]}",
	} {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("test.yaml", []byte(source))))
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
	}
	for seed := range *itemRaces {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { raceForItems(t, catalog, rand.New(rand.NewPCG(9930, seed))) })
	}
}

func raceForItems(t *testing.T, catalog *schema.Catalog, random *rand.Rand) {
	real, plain := must.Get(lens.New(catalog)), must.Get(reference.New(catalog.Versions()))
	server, space, racers := lens.NewState(real), reference.NewSpace(), map[string]*itemRacer{}
	table := catalog.Version(1).Tables[0].Slot
	for position := uint64(1); position <= 50 && !t.Failed(); position++ {
		name := fmt.Sprint("racer-", random.IntN(5))
		if racers[name] == nil || random.IntN(2) == 0 {
			racers[name] = &itemRacer{State: lens.NewState(real), version: 1 + random.Uint32N(2), seen: position - 1}
			for id, r := range server.Records(table) {
				racers[name].Put(table, id, r.Clone())
			}
		}
		by, edit := racers[name], lens.NamedOp{Op: "create", Collection: "jobs", ID: "a"}
		if position > 1 {
			edit = by.editItems(random, int(position))
		}
		ops := must.Get(real.ResolveIn(by.version, []lens.NamedOp{edit}, by.State, true))
		from := &lens.Origin{Seen: by.seen, Revision: catalog.Revision(), Stamp: lens.Stamp{Position: position, Version: by.version, Author: name, Launch: 1}}
		var plainOps []reference.Op
		for i, op := range ops {
			if by.onTop {
				ops[i].Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
			}
			plainOps = append(plainOps, reference.Op{Kind: op.Kind.String(), Key: reference.Key{Table: op.Table, ID: op.ID}, OnTop: by.onTop})
			for _, set := range op.Sets {
				own := reference.Set{Slot: set.Slot, Value: set.Value.Decode()}
				if set.Base != "" {
					own.Base = new(set.Base.Apply(set.Value).Decode())
				}
				plainOps[i].Sets = append(plainOps[i].Sets, own)
			}
		}
		must.Get(by.Edit(ops, from))
		if by.onTop = position > 1; position > 1 && random.IntN(12) == 0 {
			t.Logf("%d: %s is rejected: %v", position, name, edit)
			continue
		}
		t.Logf("%d: %s, who has seen %d: %v", position, name, by.seen, edit)
		shown := real.Unmerged(must.Get(server.Edit(ops, from))...)
		possible := space.Apply(plain, plainOps, &reference.Origin{
			Stamp: reference.Stamp{Position: position, Version: by.version, Author: name, Launch: 1}, Seen: by.seen, Head: 2, Latest: 2,
			Saw: func(s reference.Stamp) bool { return s.Position <= from.Seen || s.Author == name },
		})
		for _, c := range shown {
			if !slices.ContainsFunc(possible, func(p reference.Conflict) bool { return p.Lost.Position == c.Lost.Position }) {
				t.Errorf("the write at %d has not lost to that at %d", c.Lost.Position, position)
			}
		}
		for _, p := range possible {
			if p.Required && !slices.ContainsFunc(shown, func(c lens.Conflict) bool { return p.Lost.Position == c.Lost.Position }) {
				t.Errorf("nobody is told that the write at %d has lost to that at %d", p.Lost.Position, position)
			}
		}
	}
}

// editItems returns an edit that gives a field of some item a new number, or adds, removes or moves that item.
func (r *itemRacer) editItems(random *rand.Rand, number int) lens.NamedOp {
	sku, field, roll := fmt.Sprint(random.IntN(4)), []string{"qty", "size"}[random.IntN(2)], random.IntN(12)
	if r.version == 2 {
		for _, row := range r.List(2, "parts") {
			if id := row["id"].(string); row["sku"] == sku && roll == 0 {
				return lens.NamedOp{Op: "delete", Collection: "parts", ID: id}
			} else if row["sku"] == sku {
				return lens.NamedOp{Op: "update", Collection: "parts", ID: id, Set: map[string]any{field: number}, Base: row}
			}
		}
		return lens.NamedOp{Op: "create", Collection: "parts", ID: fmt.Sprint("p", number), Set: map[string]any{"job": "a", "sku": sku, field: number}}
	}
	base, _ := r.Get(1, "jobs", "a")
	parts, _ := must.Get(value.Encode(base["parts"])).Decode().([]any)
	switch i := slices.IndexFunc(parts, func(part any) bool { return part.(map[string]any)["sku"] == sku }); {
	case i < 0:
		parts = append(parts, map[string]any{"sku": sku, field: number})
	case roll == 0:
		parts = slices.Delete(parts, i, i+1)
	case roll == 1:
		parts[0], parts[i] = parts[i], parts[0]
	default:
		parts[i].(map[string]any)[field] = number
	}
	return lens.NamedOp{Op: "update", Collection: "jobs", ID: "a", Set: map[string]any{"parts": parts}, Base: base}
}
