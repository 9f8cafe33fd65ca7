package lens_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// Bo removes a pipe that an old app had measured, and Ana's late change or move brings it back. She has not touched its length.
func TestAnAmendmentRepairsAnItemThatALateChangeBroughtBack(t *testing.T) {
	for want, set := range map[string]map[string]any{"x in a: 200 red": {"colour": "red"}, "x in b: 200 grey": {"job": "b"}} {
		d := &stockroom{State: lens.NewState(pipes("1.0")), left: map[string][]lens.Departure{}}
		d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "b"}, false)
		parts := append(greyPipes(200), map[string]any{"sku": "y", "colour": "blue", "mm": 70})
		d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: map[string]any{"parts": parts}}, false)
		ana, bo := d.copy("ana", 2), d.copy("bo", 2)
		row := slices.DeleteFunc(ana.List(2, "parts"), func(row map[string]any) bool { return row["sku"] != "x" })[0]
		d.log(bo, lens.NamedOp{Op: "delete", Collection: "parts", ID: row["id"].(string), Base: row}, false)
		d.log(ana, lens.NamedOp{Op: "update", Collection: "parts", ID: row["id"].(string), Set: set, Base: row}, false)
		d.SetTranslator(pipes("1.0", "10.0"))
		if got := measures(d.State); !slices.Equal(got, []string{want, "y in a: 70 blue"}) || len(d.shown) == 0 || d.isUnrestated("a") || d.isUnrestated("b") {
			t.Errorf("the pipes are %q, with %d conflicts and the notes %v", got, len(d.shown), d.left)
		}
	}
}

// Tablets of both versions measure, paint and remove parts, and are often out of date. Either the amendment gives each part
// the length that a right lens would have, or the job has a note.
func TestAnItemThatCameBackIsRepairedOrNoted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ id, key string }{"with its ids": {id: ", id: string"}, "with a key": {key: ", key: sku"}, "with no key": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			create := "{create: jobs, fields: {parts: {type: array, of: {sku: string, maker: string, lot: string, colour: string, mm: int" + c.id + "}}}}"
			steps := func(divisor string) string {
				return toCentimetres("jobs.parts", divisor) + ", {extract: jobs.parts, into: parts, parent: job" + c.key + "}"
			}
			wrong, right := extend(schema.NewCatalog(), create, steps("1.0")), extend(schema.NewCatalog(), create, steps("10.0"))
			entry, _, err := migration.Amend(wrong.Catalog(), must.Get(migration.Parse("test.yaml", fmt.Appendf(nil, "{version: 2, steps: [%s]}", steps("10.0")))))
			amended := must.Get(lens.New(must.Get(wrong.Catalog().Apply(must.Get(entry, err)))))
			for seed := range uint64(100) {
				d, story := playRemovals(wrong, c.id != "", seed)
				model, _ := playRemovals(right, c.id != "", seed)
				d.SetTranslator(amended)
				if got, want := measures(d.State), measures(model.State); !slices.Equal(got, want) && !d.isUnrestated("a") {
					t.Errorf("seed %d: %q, want %q\n%s", seed, got, want, strings.Join(story, "\n"))
				}
			}
		})
	}
}

func playRemovals(translator *lens.Translator, hasIDs bool, seed uint64) (d *stockroom, story []string) {
	random := rand.New(rand.NewPCG(seed, 10402))
	d = &stockroom{State: lens.NewState(translator), left: map[string][]lens.Departure{}}
	var parts []any
	for i, sku := range []string{"x", "y", "z"} {
		part := map[string]any{"sku": sku, "maker": "of " + sku, "lot": "lot " + sku, "colour": "grey", "mm": 110 * (i + 1)}
		if parts = append(parts, part); hasIDs {
			part["id"] = sku
		}
	}
	d.log(d.copy("office", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: map[string]any{"parts": parts}}, false)
	last := translator.Catalog().Latest()
	tablets := []*tablet{d.copy("ana", last), d.copy("bo", last), d.copy("cy", 1), d.copy("di", 1)}
	for n := range 3 + random.IntN(4) {
		who, sku, action := random.IntN(4), []string{"x", "y"}[random.IntN(2)], random.IntN(4)
		if d.patient = random.IntN(3) == 0; d.patient {
			tablets[who] = d.copy(tablets[who].name, tablets[who].version)
		}
		by, set := tablets[who], map[string]any{"colour": fmt.Sprint(n)}
		if action == 1 && by.version == 1 {
			set = map[string]any{"mm": 70 * (n + 11)}
		} else if action == 1 {
			set = map[string]any{"cm": 31 + n}
		}
		job, _ := by.Get(1, "jobs", "a")
		parts := slices.Clone(asArray(job["parts"]))
		i := slices.IndexFunc(parts, func(part any) bool { return part.(map[string]any)["sku"] == sku })
		if i < 0 {
			continue
		}
		named := lens.NamedOp{Op: "update", Collection: "jobs", ID: "a", Base: job}
		if by.version != 1 {
			colour := parts[i].(map[string]any)["colour"]
			row := slices.DeleteFunc(by.List(last, "parts"), func(row map[string]any) bool { return row["sku"] != sku || row["colour"] != colour })[0]
			if named = (lens.NamedOp{Op: "update", Collection: "parts", ID: row["id"].(string), Set: set, Base: row}); action == 0 {
				named.Op, named.Set = "delete", nil
			}
		} else if action == 0 {
			named.Set = map[string]any{"parts": slices.Delete(parts, i, i+1)}
		} else {
			part := maps.Clone(parts[i].(map[string]any))
			maps.Copy(part, set)
			parts[i], named.Set = part, map[string]any{"parts": parts}
		}
		story = append(story, fmt.Sprint(by.name, ", who has seen ", by.seen, ", does ", action, " to ", sku, " with ", set, " at ", d.position+1))
		d.log(by, named, false)
	}
	return d, story
}
