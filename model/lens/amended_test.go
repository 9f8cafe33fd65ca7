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

// pipes returns the lenses of jobs whose parts have no key, with each divisor as an amendment of the one before.
func pipes(divisors ...string) *lens.Translator {
	steps := func(divisor string) string {
		return toCentimetres("jobs.parts", divisor) + ", {extract: jobs.parts, into: parts, parent: job}"
	}
	c := extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {sku: string, maker: string, colour: string, mm: int}}}}", steps(divisors[0])).Catalog()
	for _, divisor := range divisors[1:] {
		entry, _, err := migration.Amend(c, must.Get(migration.Parse("test.yaml", fmt.Appendf(nil, "{version: 2, steps: [%s]}", steps(divisor)))))
		c = must.Get(c.Apply(must.Get(entry, err)))
	}
	return must.Get(lens.New(c))
}

// Three pipes have no key, and differ only in their lengths. An old app changes the maker of the first, and a new app its colour.
func TestAnAmendmentLeavesAChangeOnItsItemAmongThoseThatDifferOnlyInAConvertedField(t *testing.T) {
	d := &stockroom{State: lens.NewState(pipes("1.0")), left: map[string][]lens.Departure{}}
	write := func(op, maker string) {
		pipe := func(maker string, mm int) any {
			return map[string]any{"sku": "x", "maker": maker, "colour": "grey", "mm": mm}
		}
		job, _ := d.Get(1, "jobs", "a")
		parts := []any{pipe(maker, 100), pipe("Acme", 200), pipe("Acme", 300)}
		d.log(d.copy("cy", 1), lens.NamedOp{Op: op, Collection: "jobs", ID: "a", Set: map[string]any{"parts": parts}, Base: job}, false)
	}
	write("create", "Acme")
	ana := d.copy("ana", 2)
	write("update", "Bolt")
	row := slices.DeleteFunc(ana.List(2, "parts"), func(row map[string]any) bool { return row["cm"] != 100.0 })[0]
	d.log(ana, lens.NamedOp{Op: "update", Collection: "parts", ID: row["id"].(string), Set: map[string]any{"colour": "red"}, Base: row}, false)
	want := []string{"x in a: 100 red", "x in a: 200 grey", "x in a: 300 grey"}
	if got := measures(d.State); !slices.Equal(got, want) {
		t.Errorf("before the amendment the pipes are %q", got)
	} else if d.SetTranslator(pipes("1.0", "10.0")); !slices.Equal(measures(d.State), want) {
		t.Errorf("the pipes are %q, with %d conflicts", measures(d.State), len(d.shown))
	}
}

// Two lenses in a row are wrong, so a pipe of 100 mm reads 100 dm. Once both are amended, that is what the longest reads.
func TestTwoAmendmentsLeaveARemovalOnItsItem(t *testing.T) {
	steps := func(version int, divisor string) string {
		if version == 2 {
			return toCentimetres("jobs.parts", divisor)
		}
		return "{convert: jobs.parts, from: [cm], to: {dm: number}, up: cm / " + divisor + ", down: dm * " + divisor + "}, {extract: jobs.parts, into: parts, parent: job}"
	}
	wrong := extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {sku: string, colour: string, mm: int}}}}", steps(2, "1.0"), steps(3, "1.0"))
	for _, order := range [][]int{{2, 3}, {3, 2}} {
		d := &stockroom{State: lens.NewState(wrong), left: map[string][]lens.Departure{}}
		d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: map[string]any{"parts": greyPipes(100, 1000, 10000)}}, false)
		ana := d.copy("ana", 3)
		row := slices.DeleteFunc(ana.List(3, "parts"), func(row map[string]any) bool { return row["dm"] != 100.0 })[0]
		d.log(ana, lens.NamedOp{Op: "delete", Collection: "parts", ID: row["id"].(string), Base: row}, false)
		for _, version := range order {
			c := d.Translator().Catalog()
			entry, _, err := migration.Amend(c, must.Get(migration.Parse("test.yaml", fmt.Appendf(nil, "{version: %d, steps: [%s]}", version, steps(version, "10.0")))))
			d.SetTranslator(must.Get(lens.New(must.Get(c.Apply(must.Get(entry, err))))))
			if got := measures(d.State); !slices.Equal(got, []string{"x in a: 1000 grey", "x in a: 10000 grey"}) {
				t.Errorf("after version %d of %v is amended, the pipes are %q", version, order, got)
			}
		}
	}
}

func greyPipes(lengths ...int) (parts []any) {
	for _, mm := range lengths {
		parts = append(parts, map[string]any{"sku": "x", "colour": "grey", "mm": mm})
	}
	return parts
}

// playPipes has tablets of both versions race on pipes that differ only in their lengths, of which one may be ten times another.
// What they do does not depend on what the lens shows them. The server has the second translator from some point on.
func playPipes(first, second *lens.Translator, seed uint64) (d *stockroom, story []string) {
	random := rand.New(rand.NewPCG(seed, 9820))
	d = &stockroom{State: lens.NewState(first), left: map[string][]lens.Departure{}}
	var parts []any
	for _, mm := range [][]int{{100, 200, 300}, {100, 1000, 10000}, {3000, 200, 300, 20}}[seed%3] {
		parts = append(parts, map[string]any{"sku": "x", "maker": "Acme", "colour": "grey", "mm": mm})
	}
	d.log(d.copy("office", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: map[string]any{"parts": parts}}, false)
	tablets := []*tablet{d.copy("ana", 2), d.copy("bo", 2), d.copy("cy", 1), d.copy("di", 1)}
	for n := range 2 + random.IntN(4) {
		if random.IntN(6) == 0 {
			d.SetTranslator(second)
			story = append(story, "the lens is amended")
		}
		who := random.IntN(len(tablets))
		if random.IntN(3) == 0 {
			tablets[who] = d.copy(tablets[who].name, tablets[who].version)
		}
		by := tablets[who]
		job, _ := by.Get(1, "jobs", "a")
		parts, action := slices.Clone(asArray(job["parts"])), random.IntN(8)
		if len(parts) == 0 {
			break
		}
		i, set := random.IntN(12)%len(parts), map[string]any{[]string{"maker", "colour"}[action%2]: fmt.Sprint(n)}
		if action < 2 {
			set = []map[string]any{{"mm": 70 * (n + 11)}, {"cm": 31 + n}}[by.version-1]
		}
		story = append(story, fmt.Sprint(by.name, ", who has seen ", by.seen, ", does ", action, " to ", parts[i], " with ", set, " at ", d.position+1))
		if by.version == 2 {
			mm := parts[i].(map[string]any)["mm"].(float64)
			if by.Translator() == second {
				mm /= 10
			}
			row := slices.DeleteFunc(by.List(2, "parts"), func(row map[string]any) bool { return row["cm"] != mm })[0]
			named := lens.NamedOp{Op: "update", Collection: "parts", ID: row["id"].(string), Set: set, Base: row}
			if action == 2 {
				named.Op, named.Set = "delete", nil
			}
			d.log(by, named, false)
			continue
		}
		if action == 2 {
			parts = slices.Delete(parts, i, i+1)
		} else if action == 3 {
			slices.Reverse(parts)
		} else {
			part := maps.Clone(parts[i].(map[string]any))
			maps.Copy(part, set)
			parts[i] = part
		}
		d.log(by, lens.NamedOp{Op: "update", Collection: "jobs", ID: "a", Set: map[string]any{"parts": parts}, Base: job}, false)
	}
	d.SetTranslator(second)
	return d, story
}

// Where the two differ, there must be a conflict.
func TestAfterAnAmendmentRacesOnAlikeItemsReadAsIfTheLensHadBeenRight(t *testing.T) {
	t.Parallel()
	wrong, amended, right := pipes("1.0"), pipes("1.0", "10.0"), pipes("10.0")
	for seed := range uint64(300) {
		d, story := playPipes(wrong, amended, seed)
		model, _ := playPipes(right, right, seed)
		got, _ := d.Get(1, "jobs", "a")
		want, _ := model.Get(1, "jobs", "a")
		if fmt.Sprint(got) != fmt.Sprint(want) && len(amended.Unmerged(d.stored...)) == 0 {
			t.Errorf("seed %d: %v with no conflict, want %v\n%s", seed, got, want, strings.Join(story, "\n"))
		}
	}
}

// lengthUnits names the length of a pipe in each version. The last has extracted the pipes.
var lengthUnits = []string{"mm", "cm", "dm", "m", "m"}

// pipesInARow returns three lenses in a row, at first with one divisor and then after the amendment of each of some versions.
func pipesInARow(divisor string, amended ...int) (all []*lens.Translator) {
	step := func(version int, divisor string) string {
		from, to := lengthUnits[version-2], lengthUnits[version-1]
		return fmt.Sprintf("{convert: jobs.parts, from: [%[1]s], to: {%[2]s: number}, up: %[1]s / %[3]s, down: %[2]s * %[3]s}", from, to, divisor)
	}
	all = append(all, extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {sku: string, colour: string, mm: number}}}}",
		step(2, divisor), step(3, divisor), step(4, divisor), "{extract: jobs.parts, into: parts, parent: job}"))
	for i, version := range amended {
		c := all[i].Catalog()
		entry, _, err := migration.Amend(c, must.Get(migration.Parse("test.yaml", fmt.Appendf(nil, "{version: %d, steps: [%s]}", version, step(version, "8.0")))))
		all = append(all, must.Get(lens.New(must.Get(c.Apply(must.Get(entry, err))))))
	}
	return all
}

// changePipe has a tablet remove the pipe in some place, or set some of its values.
func (d *stockroom) changePipe(by *tablet, i int, set map[string]any) {
	job, _ := by.Get(min(by.version, 4), "jobs", "a")
	parts := slices.Clone(asArray(job["parts"]))
	part := maps.Clone(parts[i].(map[string]any))
	named := lens.NamedOp{Op: "update", Collection: "jobs", ID: "a", Base: job}
	if by.version == 5 {
		row := slices.DeleteFunc(by.List(5, "parts"), func(row map[string]any) bool { return row["m"] != part["m"] })[0]
		if named = (lens.NamedOp{Op: "update", Collection: "parts", ID: row["id"].(string), Set: set, Base: row}); set == nil {
			named.Op = "delete"
		}
	} else if maps.Copy(part, set); set == nil {
		named.Set = map[string]any{"parts": slices.Delete(parts, i, i+1)}
	} else {
		parts[i], named.Set = part, map[string]any{"parts": parts}
	}
	d.log(by, named, false)
}

// Three lenses in a row are wrong, and one pipe is as many times another as they are out. They are amended one by one, in any
// order, while every version edits the pipes. If the edits race, the pipes may end otherwise, but only with a conflict.
func TestAChangeBetweenAmendmentsStaysOnItsItem(t *testing.T) {
	t.Parallel()
	right := pipesInARow("8.0")[0]
	for _, order := range [][]int{{2, 3, 4}, {2, 4, 3}, {3, 2, 4}, {3, 4, 2}, {4, 2, 3}, {4, 3, 2}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			t.Parallel()
			lenses := pipesInARow("1.0", order...)
			for n := range 40 {
				seed, races := uint64(100000*order[0]+10000*order[1]+n), n%2 == 1
				d, story := playPipesInARow(lenses, rand.New(rand.NewPCG(seed, 10400)), races)
				model, _ := playPipesInARow([]*lens.Translator{right}, rand.New(rand.NewPCG(seed, 10400)), races)
				got, _ := d.Get(1, "jobs", "a")
				want, _ := model.Get(1, "jobs", "a")
				if fmt.Sprint(got) != fmt.Sprint(want) && (!races || len(d.Translator().Unmerged(d.stored...)) == 0) {
					t.Errorf("races %v, seed %d: %v, want %v\n%s", races, seed, got, want, strings.Join(story, "\n"))
				}
			}
		})
	}
}

func playPipesInARow(lenses []*lens.Translator, random *rand.Rand, races bool) (d *stockroom, story []string) {
	d = &stockroom{State: lens.NewState(lenses[0]), left: map[string][]lens.Departure{}}
	lengths := [][]int{{512, 4096, 32768}, {32768, 512, 4096, 64}, {512, 1024, 4096}}[random.IntN(3)]
	d.log(d.copy("office", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: map[string]any{"parts": greyPipes(lengths...)}}, false)
	var stale *tablet // has missed the last edit
	amended := 0
	for n := range 2 + random.IntN(4) {
		by := d.copy(fmt.Sprint("tablet", n), uint32(1+random.IntN(5)))
		if races && n > 0 && random.IntN(3) == 0 {
			by.State, by.seen = stale.State, stale.seen
		}
		if random.IntN(2) == 0 {
			amended = min(amended+1, len(lenses)-1)
			d.SetTranslator(lenses[amended]) // the tablet has not heard of that
		}
		d.patient = random.IntN(3) > 0
		job, _ := by.Get(1, "jobs", "a")
		count := len(asArray(job["parts"]))
		i, set := random.IntN(12)%count, map[string]any{"colour": fmt.Sprint(n)}
		if action := random.IntN(6); action == 0 && count > 2 {
			set = nil
		} else if action == 1 {
			set = map[string]any{lengthUnits[by.version-1]: 1001 + 2*n}
		}
		story = append(story, fmt.Sprint("version ", by.version, " has seen ", by.seen, ", and sets pipe ", i, " to ", set, " after ", amended, " amendments"))
		stale = d.copy("", 1)
		d.changePipe(by, i, set)
	}
	d.SetTranslator(lenses[len(lenses)-1])
	return d, story
}
