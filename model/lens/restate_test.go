package lens_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

func toCentimetres(collection, divisor string) string {
	return "{convert: " + collection + ", from: [mm], to: {cm: number}, up: double(mm) / " + divisor + ", down: int(cm * " + divisor + ")}"
}

// A lens takes millimetres for centimetres. A new app moves a part that an old app had measured, and one that it measured itself.
func TestAnAmendmentRepairsAnItemThatWasMoved(t *testing.T) {
	versions := func(divisor string) *lens.Translator {
		return extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {id: string, mm: int}}}}",
			toCentimetres("jobs.parts", divisor)+", {extract: jobs.parts, into: parts, parent: job}")
	}
	d := &stockroom{State: lens.NewState(versions("1.0")), left: map[string][]lens.Departure{}}
	d.log(d.copy("cy", 1), parse[lens.NamedOp](`{"op": "create", "collection": "jobs", "id": "a", "set": {"parts": [{"id": "p", "mm": 200}, {"id": "q", "mm": 1}]}}`), false)
	d.log(d.copy("cy", 1), parse[lens.NamedOp](`{"op": "create", "collection": "jobs", "id": "b"}`), false)
	for _, change := range []string{`"q", "set": {"cm": 30}`, `"p", "set": {"job": "b"}`, `"q", "set": {"job": "b"}`} {
		d.log(d.copy("ana", 2), parse[lens.NamedOp](`{"op": "update", "collection": "parts", "id": `+change+`}`), false)
	}
	if job, _ := versions("10.0").Get(1, "jobs", "b", d.State); fmt.Sprint(job["parts"]) != "[map[id:p mm:200] map[id:q mm:300]]" {
		t.Errorf("parts of 200 mm and 30 cm read %v", job["parts"])
	}
}

// Two servers get the same edits from offline tablets, one under a wrong lens and one under the right one. After the amendment they must agree.
func TestAfterAnAmendmentMovedItemsReadAsIfTheLensHadBeenRight(t *testing.T) {
	const create, extract = "{create: jobs, fields: {parts: {type: array, of: {sku: string, maker: string, lot: string, colour: string, mm: int%s}}}}", "{extract: jobs.parts, into: parts, parent: job%s}"
	for name, c := range map[string]struct{ id, key string }{"with its ids": {id: ", id: string"}, "with a key": {key: ", key: sku"}, "with no key": {}} {
		create, extract := fmt.Sprintf(create, c.id), fmt.Sprintf(extract, c.key)
		for order, steps := range map[string]func(divisor string) []string{
			"converted first": func(d string) []string { return []string{create, toCentimetres("jobs.parts", d), extract} },
			"extracted first": func(d string) []string { return []string{create, extract, toCentimetres("parts", d)} },
		} {
			t.Run(name+", "+order, func(t *testing.T) {
				t.Parallel()
				wrong, right := extend(schema.NewCatalog(), steps("1.0")...), extend(schema.NewCatalog(), steps("10.0")...)
				for seed := range uint64(350) {
					amended, story := playMeasures(wrong, c.id != "", seed)
					model, _ := playMeasures(right, c.id != "", seed)
					shown := len(amended.shown)
					amended.SetTranslator(right)
					if got, want := measures(amended.State), measures(model.State); !slices.Equal(got, want) || shown != len(model.shown) {
						t.Fatalf("seed %d: %q with %d conflicts, want %q with %d\n%s", seed, got, shown, want, len(model.shown), strings.Join(story, "\n"))
					}
				}
			})
		}
	}
}

func measures(s *lens.State) (all []string) {
	for _, job := range s.List(1, "jobs") {
		for _, part := range asArray(job["parts"]) {
			part := part.(map[string]any)
			all = append(all, fmt.Sprint(part["sku"], " in ", job["id"], ": ", part["mm"], " ", part["colour"]))
		}
	}
	slices.Sort(all)
	return all
}

// playMeasures has tablets of three versions measure, paint and move parts. What they do does not depend on what the lens shows them.
func playMeasures(translator *lens.Translator, hasIDs bool, seed uint64) (d *stockroom, story []string) {
	random, jobs := rand.New(rand.NewPCG(seed, 5)), []string{"a", "b", "c"}
	d = &stockroom{State: lens.NewState(translator), left: map[string][]lens.Departure{}}
	for i, skus := range [][]string{{"x", "y"}, {"z"}, {}} {
		parts := []any{}
		for _, sku := range skus {
			part := map[string]any{"sku": sku, "maker": "of " + sku, "lot": "lot " + sku, "colour": "grey", "mm": 10}
			if parts = append(parts, part); hasIDs {
				part["id"] = sku
			}
		}
		d.log(d.copy("office", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: jobs[i], Set: map[string]any{"parts": parts}}, false)
	}
	tablets := []*tablet{d.copy("ana", 3), d.copy("bo", 2), d.copy("cy", 1), d.copy("di", 3)}
	for n := range 2 + random.IntN(6) {
		who := random.IntN(len(tablets))
		if random.IntN(2) == 0 {
			tablets[who] = d.copy(tablets[who].name, tablets[who].version)
		}
		by, sku, action, job := tablets[who], []string{"x", "x", "y", "z"}[random.IntN(4)], random.IntN(5), jobs[random.IntN(3)]
		change := func(part map[string]any) map[string]any {
			if _, isRow := part["job"]; action < 3 && isRow {
				return map[string]any{"job": job}
			} else if action == 3 {
				return map[string]any{"colour": fmt.Sprint("red ", n)}
			} else if _, isOld := part["mm"]; isOld {
				return map[string]any{"mm": 10000 * (n + 1)}
			}
			return map[string]any{"cm": 20 + n}
		}
		var edit []lens.NamedOp
		for _, row := range by.List(by.version, "parts") {
			if row["sku"] == sku {
				edit = []lens.NamedOp{{Op: "update", Collection: "parts", ID: row["id"].(string), Set: change(row), Base: row}}
				story = append(story, fmt.Sprint(by.name, ", who has seen ", by.seen, ", gives ", sku, " ", change(row), " at ", d.position+1))
			}
		}
		for _, job := range by.List(by.version, "jobs") {
			parts := slices.Clone(asArray(job["parts"]))
			if i := slices.IndexFunc(parts, func(part any) bool { return part.(map[string]any)["sku"] == sku }); i >= 0 {
				part := maps.Clone(parts[i].(map[string]any))
				maps.Copy(part, change(part))
				parts[i], edit = part, []lens.NamedOp{{Op: "update", Collection: "jobs", ID: job["id"].(string), Set: map[string]any{"parts": parts}, Base: job}}
				story = append(story, fmt.Sprint(by.name, ", who has seen ", by.seen, ", gives ", sku, " ", change(part), " at ", d.position+1))
			}
		}
		d.logAll(by, edit, false)
	}
	return d, story
}
