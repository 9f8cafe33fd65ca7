package lens_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// newOrder returns a space with a job "a" that has three parts. Version 1 has them as an array, and version 2 as a collection.
func newOrder() *stockroom {
	t := extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {sku: string, qty: int, size: int}}}}",
		"{extract: jobs.parts, into: parts, parent: job, key: sku}")
	d := &stockroom{State: lens.NewState(t), left: map[string][]lens.Departure{}}
	var parts []any
	for _, sku := range []string{"0", "1", "2"} {
		parts = append(parts, map[string]any{"sku": sku, "qty": 0, "size": 0})
	}
	d.log(d.copy("office", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: map[string]any{"parts": parts}}, false)
	return d
}

// setPart has a tablet set a field of a part, or add the part. It returns the authors who are told that they have lost.
func (d *stockroom) setPart(by *tablet, sku, field string, to int, rejected bool) (losers []string) {
	isIt := func(part any) bool { return part.(map[string]any)["sku"] == sku }
	op := lens.NamedOp{Op: "create", Collection: "parts", ID: sku, Set: map[string]any{"job": "a", "sku": sku, field: to}}
	if by.version == 1 {
		base, _ := by.Get(1, "jobs", "a")
		parts := must.Get(value.Encode(base["parts"])).Decode().([]any)
		if !slices.ContainsFunc(parts, isIt) {
			parts = append(parts, map[string]any{"sku": sku})
		}
		parts[slices.IndexFunc(parts, isIt)].(map[string]any)[field] = to
		op = lens.NamedOp{Op: "update", Collection: "jobs", ID: "a", Set: map[string]any{"parts": parts}, Base: base}
	} else if rows := slices.DeleteFunc(by.List(2, "parts"), func(row map[string]any) bool { return !isIt(row) }); len(rows) > 0 {
		op = lens.NamedOp{Op: "update", Collection: "parts", ID: rows[0]["id"].(string), Set: map[string]any{field: to}, Base: rows[0]}
	}
	d.shown = nil
	d.log(by, op, rejected)
	for _, c := range d.shown {
		losers = append(losers, c.Lost.Author)
	}
	return losers
}

func TestTheAuthorOfAnItemsValueIsToldAndNotALaterWriter(t *testing.T) {
	for versions := range uint32(8) {
		d := newOrder()
		bo := d.copy("bo", 1+versions&1)
		d.setPart(d.copy("ana", 1+versions>>1&1), "0", "qty", 2, false)
		d.setPart(d.copy("cy", 1+versions>>2), "tea", "qty", 1, false)
		if losers := d.setPart(bo, "0", "qty", 3, false); !slices.Equal(losers, []string{"ana"}) {
			t.Errorf("with versions %03b, the losers are %q", versions, losers)
		}
	}
}

func TestTheCorrectionOfARejectedValueConflictsOnlyWithAChangeToThatValue(t *testing.T) {
	for versions := range uint32(4) {
		for sku, want := range map[string][]string{"0": {"bo"}, "1": nil, "tea": nil} {
			d := newOrder()
			ana := d.copy("ana", 1+versions&1)
			d.setPart(ana, "0", "qty", 500, true)
			d.setPart(d.copy("bo", 1+versions>>1), sku, "qty", 3, false)
			if losers := d.setPart(ana, "0", "qty", 5, false); !slices.Equal(losers, want) {
				t.Errorf("with versions %02b, if Bo has set part %s, the losers are %q", versions, sku, losers)
			}
		}
	}
}

// The first is told of the second's write. The third's replaces nothing of hers, unless the second had written the same.
func TestAnAuthorWhoHasLostAValueIsNotNamedAgain(t *testing.T) {
	for versions := range uint32(8) {
		for second, want := range map[int][]string{2: {"bo"}, 1: {"ana", "bo"}} {
			d := newOrder()
			ana, bo, cy := d.copy("ana", 1+versions&1), d.copy("bo", 1+versions>>1&1), d.copy("cy", 1+versions>>2)
			d.setPart(ana, "0", "qty", 1, false)
			d.setPart(bo, "0", "qty", second, false)
			if losers := slices.Sorted(slices.Values(d.setPart(cy, "0", "qty", 3, false))); !slices.Equal(losers, want) {
				t.Errorf("with versions %03b, if Bo has written %d, the losers are %q", versions, second, losers)
			}
		}
	}
}

// Each tablet makes one edit, some time after it has synced.
func TestARandomOverwriteOfAnItemTellsItsLastAuthorAndNoBystander(t *testing.T) {
	for seed := range uint64(200) {
		random, d := rand.New(rand.NewPCG(9870, seed)), newOrder()
		var tablets []*tablet
		writers, positions := map[string][]string{}, map[string]uint64{}
		for n := 1; n <= 20; n++ {
			if len(tablets) == 0 || random.IntN(2) == 0 {
				tablets = append(tablets, d.copy(fmt.Sprint("t", n), 1+random.Uint32N(2)))
				continue
			}
			i := random.IntN(len(tablets))
			by, sku, field := tablets[i], fmt.Sprint(random.IntN(3)), []string{"qty", "size"}[random.IntN(2)]
			tablets = slices.Delete(tablets, i, i+1)
			missed := slices.DeleteFunc(slices.Clone(writers[sku+field]), func(name string) bool { return positions[name] <= by.seen })
			losers := d.setPart(by, sku, field, n, false)
			if len(missed) > 0 && !slices.Contains(losers, missed[len(missed)-1]) || slices.ContainsFunc(losers, func(name string) bool { return !slices.Contains(missed, name) }) {
				t.Fatalf("seed %d, step %d: %s had missed the writes of %q there, and the losers are %q", seed, n, by.name, missed, losers)
			}
			writers[sku+field], positions[by.name] = append(writers[sku+field], by.name), d.position
		}
	}
}
