package lens_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Ana moves a part from job b to job a, which brings along Bo's unseen change to its size. She then changes that size too, or removes the
// part, in any version. Meanwhile Cy changes the other parts of both jobs, and adds some that resemble hers.
func TestAChangeToWhatAMoveHasBroughtIsAConflictAndTouchesNothingElse(t *testing.T) {
	const extract, note = "{extract: jobs.parts, into: parts, parent: job", "{add: parts.note, type: string}"
	jobs := func(id string) string {
		return "{create: jobs, fields: {parts: {type: array, of: {sku: string, maker: string, colour: string, size: int" + id + "}}}}"
	}
	for name, versions := range map[string][]string{
		"with a key":   {jobs(""), extract + ", key: sku}", note},
		"with no key":  {jobs(""), extract + "}", note},
		"with its ids": {jobs(", id: string"), extract + "}", note},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			translator := extend(schema.NewCatalog(), versions...)
			for seed := range uint64(100) {
				if story, wrong := playBrought(translator, name == "with its ids", rand.New(rand.NewPCG(seed, 5))); wrong != "" {
					t.Fatalf("seed %d: %s\n%q", seed, wrong, story)
				}
			}
		})
	}
}

func playBrought(translator *lens.Translator, hasIDs bool, random *rand.Rand) (story []string, wrong string) {
	d := &stockroom{State: lens.NewState(translator), left: map[string][]lens.Departure{}}
	part := func(sku string) map[string]any {
		return map[string]any{"sku": sku, "maker": "of " + sku, "colour": "red", "size": 0}
	}
	for _, job := range [][]string{{"a", "drill"}, {"b", "file", "saw", "vice"}} {
		var parts []any
		for _, sku := range job[1:] {
			if parts = append(parts, part(sku)); hasIDs {
				parts[len(parts)-1].(map[string]any)["id"] = sku
			}
		}
		d.log(d.copy("office", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: job[0], Set: map[string]any{"parts": parts}}, false)
	}
	// change removes the first part with some sku if it is given no field.
	change := func(by *tablet, sku, field string, v any) {
		story = append(story, fmt.Sprint(by.name, " in ", by.version, ": ", sku, " ", field, " ", v))
		rows := translator.List(max(by.version, 2), "parts", by.State)
		row := rows[slices.IndexFunc(rows, func(row map[string]any) bool { return row["sku"] == sku })]
		named := lens.NamedOp{Op: "update", Collection: "parts", ID: row["id"].(string), Set: map[string]any{field: v}, Base: row}
		if by.version == 1 {
			job, _ := by.Get(1, "jobs", row["job"].(string))
			parts := slices.Clone(asArray(job["parts"]))
			i := slices.IndexFunc(parts, func(part any) bool { return part.(map[string]any)["sku"] == sku })
			changed := maps.Clone(parts[i].(map[string]any))
			if changed[field], parts[i] = v, changed; field == "" {
				parts = slices.Delete(parts, i, i+1)
			}
			named = lens.NamedOp{Op: "update", Collection: "jobs", ID: row["job"].(string), Set: map[string]any{"parts": parts}, Base: job}
		} else if field == "" {
			named.Op, named.Set = "delete", nil
		}
		d.log(by, named, false)
	}
	keepsBosCell := true // or else the conflict may name Cy: see journal/bugs/loser-of-an-item-is-forgotten.md
	meddle := func(adds bool, others ...string) {
		for range random.IntN(3) {
			other := others[random.IntN(len(others))]
			switch cy := d.copy("cy", 3); random.IntN(3) {
			case 0:
				change(cy, other, "note", fmt.Sprint(d.position))
			case 1:
				cy.version, keepsBosCell = 1, keepsBosCell && other == "drill"
				change(cy, other, "size", int(d.position))
			default:
				if twin := part("saw"); adds {
					twin["job"], twin["note"], twin["size"] = "b", "twin", random.IntN(3)
					story = append(story, fmt.Sprint("cy adds ", twin))
					d.log(cy, lens.NamedOp{Op: "create", Collection: "parts", ID: fmt.Sprint("twin", d.position), Set: twin}, false)
				}
			}
		}
	}
	ana := d.copy("ana", 3)
	meddle(false, "drill", "file", "vice")
	change(d.copy("bo", uint32(1+random.IntN(3))), "saw", "size", 1)
	meddle(false, "drill", "file", "vice")
	change(ana, "saw", "job", "a")
	meddle(true, "file", "vice")
	want, isRemoved := translator.List(3, "parts", d.State), random.IntN(3) == 0
	saw := slices.IndexFunc(want, func(row map[string]any) bool { return row["sku"] == "saw" && row["job"] == "a" })
	earlier := len(d.shown) // a move of a part with no key may have been in doubt, and so a conflict with Bo already
	if ana.version = uint32(1 + random.IntN(3)); isRemoved {
		change(ana, "saw", "", nil)
		want = slices.Delete(want, saw, saw+1)
	} else {
		change(ana, "saw", "size", 2)
		want[saw]["size"] = 2.0
	}
	if got := translator.List(3, "parts", d.State); !reflect.DeepEqual(got, want) {
		return story, fmt.Sprint("the parts are ", got, ", want ", want)
	} else if !slices.ContainsFunc(d.shown, func(c lens.Conflict) bool { return c.Lost.Author == "bo" || !keepsBosCell }) {
		return story, "Bo is not told"
	} else if slices.ContainsFunc(d.shown[earlier:], func(c lens.Conflict) bool { return c.ID == "a" }) {
		return story, "job a has a conflict too"
	}
	return story, ""
}
