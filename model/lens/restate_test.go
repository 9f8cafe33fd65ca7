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

// moveMany has a new app move many parts into job b, and returns the lengths that they were given, in millimetres. It measures every
// third itself, after the move.
func moveMany(d *stockroom, count int, hasIDs bool, mover func() *tablet) (want []string) {
	for n := range count {
		sku := fmt.Sprintf("%03d", n)
		part := map[string]any{"sku": sku, "lot": sku, "mm": 200 + n}
		if hasIDs {
			part["id"] = sku
		}
		d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: sku, Set: map[string]any{"parts": []any{part}}}, false)
	}
	for n := range count {
		sku, mm := fmt.Sprintf("%03d", n), 200+n
		update := func(set map[string]any) {
			ana := mover()
			row := slices.DeleteFunc(ana.List(2, "parts"), func(row map[string]any) bool { return row["sku"] != sku })[0]
			d.log(ana, lens.NamedOp{Op: "update", Collection: "parts", ID: row["id"].(string), Set: set, Base: row}, false)
		}
		if update(map[string]any{"job": "b"}); n%3 == 0 {
			update(map[string]any{"cm": 5})
			mm = 50
		}
		want = append(want, fmt.Sprint(sku, " in b: ", mm, " <nil>"))
	}
	return want
}

func measuredJobs(id, divisor string) *lens.Translator {
	return extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {"+id+"sku: string, lot: string, mm: int}}}}",
		toCentimetres("jobs.parts", divisor)+", {extract: jobs.parts, into: parts, parent: job}")
}

func (d *stockroom) isUnrestated(job string) bool {
	return slices.ContainsFunc(d.left[job], func(d lens.Departure) bool { return d.Unrestated })
}

// Each part that a new app moves into a job would leave two cells there, until it took too long to restate another.
func TestAnAmendmentRepairsEachOfManyItemsThatWereMovedToOneRecord(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"id: string, ", ""} {
		d := &stockroom{State: lens.NewState(measuredJobs(id, "1.0")), left: map[string][]lens.Departure{}}
		d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "b"}, false)
		want := moveMany(d, 60, id != "", func() *tablet { return d.copy("ana", 2) })
		if d.SetTranslator(measuredJobs(id, "10.0")); !slices.Equal(measures(d.State), want) || d.isUnrestated("b") || len(d.shown) > 0 {
			t.Errorf("with %q the parts are %q, with %d conflicts", id, measures(d.State), len(d.shown))
		}
	}
}

// A part has no key, so its id comes from what a wrong lens made of it. Old apps race to change it, and so does a new one. The
// amendment and the change that the new app missed then leave only half of its fields as that saw them.
func TestAnAmendmentKeepsTheIdentityOfAMuchChangedItemThatHasNoKey(t *testing.T) {
	versions := func(divisor string) *lens.Translator {
		return extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {sku: string, maker: string, colour: string, mm: int}}}}",
			toCentimetres("jobs.parts", divisor)+", {extract: jobs.parts, into: parts, parent: job}")
	}
	d := &stockroom{State: lens.NewState(versions("1.0")), left: map[string][]lens.Departure{}}
	write := func(by *tablet, op, maker, colour string) {
		job, _ := by.Get(1, "jobs", "a")
		part := map[string]any{"sku": "x", "maker": maker, "colour": colour, "mm": 200}
		d.log(by, lens.NamedOp{Op: op, Collection: "jobs", ID: "a", Set: map[string]any{"parts": []any{part}}, Base: job}, false)
	}
	write(d.copy("cy", 1), "create", "Acme", "grey")
	bo := d.copy("bo", 1)
	write(d.copy("cy", 1), "update", "Acme", "red")
	write(bo, "update", "Bolt", "grey")
	ana := d.copy("ana", 2)
	write(d.copy("cy", 1), "update", "Bolt", "blue")
	row := ana.List(2, "parts")[0]
	d.log(ana, lens.NamedOp{Op: "update", Collection: "parts", ID: row["id"].(string), Set: map[string]any{"cm": 30}, Base: row}, false)
	if d.SetTranslator(versions("10.0")); fmt.Sprint(measures(d.State)) != "[x in a: 300 blue]" {
		t.Errorf("one part reads %q", measures(d.State))
	}
}

// Tablets of both versions race to change one part that has few fields and no key. An amendment must not change how many there are.
func TestAnAmendmentNeverDoublesAnItemThatHasNoKey(t *testing.T) {
	t.Parallel()
	for _, fields := range [][]string{{"sku"}, {"sku", "colour"}, {"sku", "colour", "maker"}, {"sku", "colour", "maker", "lot"}} {
		versions := func(divisor string) *lens.Translator {
			return extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {mm: int, "+strings.Join(fields, ": string, ")+": string}}}}",
				toCentimetres("jobs.parts", divisor)+", {extract: jobs.parts, into: parts, parent: job}")
		}
		wrong, right := versions("1.0"), versions("10.0")
		for seed := range uint64(500) {
			random, d := rand.New(rand.NewPCG(seed, 8)), &stockroom{State: lens.NewState(wrong), left: map[string][]lens.Departure{}}
			part := map[string]any{"mm": 200}
			for _, name := range fields {
				part[name] = "x"
			}
			d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: map[string]any{"parts": []any{part}}}, false)
			tablets, story := []*tablet{d.copy("ana", 2), d.copy("bo", 2), d.copy("cy", 1), d.copy("di", 1)}, []string{}
			for n := 0; n < 6 && len(measures(d.State)) == 1; n++ {
				who := random.IntN(len(tablets))
				if random.IntN(2) == 0 {
					tablets[who] = d.copy(tablets[who].name, tablets[who].version)
				}
				by, set := tablets[who], map[string]any{[]string{"mm", "cm"}[tablets[who].version-1]: 1000*(n+1) + who}
				if i := random.IntN(len(fields)); i > 0 {
					set = map[string]any{fields[i]: fmt.Sprint(n)}
				}
				story = append(story, fmt.Sprint(by.name, ", who has seen ", by.seen, ", sets ", set, " at ", d.position+1))
				shelf{d}.do(by, "update", "x", set)
			}
			before := measures(d.State)
			if d.SetTranslator(right); len(before) == 1 && len(measures(d.State)) != 1 {
				t.Errorf("with %q and seed %d, %q reads %q after\n%s", fields, seed, before, measures(d.State), strings.Join(story, "\n"))
			}
		}
	}
}

// Millimetres become centimetres, and those metres. A part that an old app had measured is moved by each of the newer versions.
func TestAnAmendmentRepairsAMovedItemThatTwoLensesConvert(t *testing.T) {
	versions := func(divisor string) *lens.Translator {
		return extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {id: string, sku: string, mm: int}}}}",
			toCentimetres("jobs.parts", divisor)+", {extract: jobs.parts, into: parts, parent: job}",
			"{convert: parts, from: [cm], to: {m: number}, up: cm / 100.0, down: m * 100.0}")
	}
	d := &stockroom{State: lens.NewState(versions("1.0")), left: map[string][]lens.Departure{}}
	for job, parts := range map[string][]any{"a": {map[string]any{"id": "p", "sku": "x", "mm": 200}}, "b": {}, "c": {}} {
		d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: job, Set: map[string]any{"parts": parts}}, false)
	}
	d.log(d.copy("ana", 3), lens.NamedOp{Op: "update", Collection: "parts", ID: "p", Set: map[string]any{"job": "b"}}, false)
	d.log(d.copy("bo", 2), lens.NamedOp{Op: "update", Collection: "parts", ID: "p", Set: map[string]any{"job": "c"}}, false)
	if d.SetTranslator(versions("10.0")); fmt.Sprint(measures(d.State)) != "[x in c: 200 <nil>]" {
		t.Errorf("a part of 200 mm reads %q", measures(d.State))
	}
}

// clashAfterMoves has Bo change a part of job b, and Ana then move some others there. It reports whether Bo is told of Di's late change.
func clashAfterMoves(count int, version uint32) bool {
	d := &stockroom{State: lens.NewState(measuredJobs("id: string, ", "10.0")), left: map[string][]lens.Departure{}}
	d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "b", Set: map[string]any{"parts": []any{map[string]any{"id": "p", "sku": "x"}}}}, false)
	di := d.copy("di", 1)
	setLot := func(by *tablet, lot string) {
		job, _ := by.Get(1, "jobs", "b")
		named := lens.NamedOp{Op: "update", Collection: "parts", ID: "p", Set: map[string]any{"lot": lot}}
		if by.version == 1 {
			named = lens.NamedOp{Op: "update", Collection: "jobs", ID: "b", Set: map[string]any{"parts": []any{map[string]any{"id": "p", "sku": "x", "lot": lot}}}, Base: job}
		}
		d.log(by, named, false)
	}
	setLot(d.copy("bo", version), "his")
	moveMany(d, count, true, func() *tablet { return d.copy("ana", 2) })
	setLot(di, "hers")
	return slices.ContainsFunc(d.shown, func(c lens.Conflict) bool { return c.Concerns("bo") })
}

func TestTheAuthorOfALostValueIsToldAlthoughItemsHaveMovedInBesideIt(t *testing.T) {
	if !clashAfterMoves(12, 2) {
		t.Error("Bo is not told")
	}
}

// So many parts arrive that the array is written afresh, as the mover's.
func TestTheAuthorOfALostValueIsToldAlthoughItsArrayWasWrittenAfresh(t *testing.T) {
	t.Parallel()
	if !clashAfterMoves(30, 2) {
		t.Error("Bo is not told")
	}
}
