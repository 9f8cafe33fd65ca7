package migration_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
	"pgregory.net/rapid"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func loadFernhollow(t testing.TB, more ...string) *schema.Catalog {
	t.Helper()
	paths := []string{fernhollow + "migrations"}
	for _, name := range more {
		paths = append(paths, fernhollow+"incident/"+name)
	}
	c, err := migration.Catalog(paths...)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// Apps in the field carry these. If this test fails, the change would hold every one of them.
func TestFingerprintsNeverChange(t *testing.T) {
	want := []string{
		"e8c109a0e7e72149", "d01ed9e0b551d1f7", "273ca54a289462ba", "97d5c78c67fd041d",
		"e791082a45c75a5b", "0d14c8d3677810b9", "5099d01f3289d7c2",
	}
	for _, sixth := range []string{"006-bad.yaml", "006-amended.yaml"} {
		var got []string
		for _, v := range loadFernhollow(t, sixth, "007-second-try.yaml").Versions() {
			got = append(got, v.Fingerprint)
		}
		if !slices.Equal(got, want) {
			t.Errorf("with %s, the fingerprints are %q", sixth, got)
		}
	}
}

// Apps carry these too. The steps have come to be compiled in another way, but their slots mean what they did.
func TestStepsOnArraysKeepTheirFingerprints(t *testing.T) {
	c := publishSteps(t, arrays,
		`{alter: jobs.tags, type: list}, {convert: jobs.photos, from: [cm], to: {mm: int}, up: cm * 10, down: mm / 10}, {add: jobs.title, type: string}`,
		`{add: jobs.photos.approved, type: bool}, {extract: jobs.photos, into: photos, parent: job}`)
	if got := c.Version(2).Fingerprint + " " + c.Version(3).Fingerprint; got != "196302991d4b9e90 6698dc0657c2bc6a" {
		t.Errorf("the fingerprints are %s", got)
	}
}

const arrays = `{create: jobs, fields: {tags: {type: array, of: int}, photos: {type: array, of: {url: string, cm: int}}}}`

// publishSteps returns a catalog that has a version for each list of steps.
func publishSteps(t *testing.T, versions ...string) *schema.Catalog {
	t.Helper()
	var files []migration.File
	for i, steps := range versions {
		files = append(files, parse(t, "m.yaml", fmt.Sprintf("{version: %d, steps: [%s]}", i+1, steps)))
	}
	_, c, err := migration.Plan(schema.NewCatalog(), files)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// Which cells a write leaves depends on these, so a device that had the amendment would keep other cells than the server.
func TestAnAmendmentCannotChangeHowAnArrayIsStored(t *testing.T) {
	for _, steps := range [][2]string{
		{`{alter: jobs.tags, merge: set}`, `{alter: jobs.tags, type: list}`},
		{`{rename: jobs.photos.cm, to: mm}`, `{convert: jobs.photos, from: [cm], to: {mm: int}, up: cm * 10, down: mm / 10}`},
		{`{add: jobs.photos.approved, type: bool}`, `{convert: jobs.photos, to: {photos: {type: array, of: {url: string, cm: int, approved: bool}}},
			up: 'was.photos == null ? photos : was.photos', down: 'photos.map(p, p.with({"approved": null}))'}`},
	} {
		for range steps {
			steps[0], steps[1] = steps[1], steps[0]
			c, f := publishSteps(t, arrays, steps[0]), parse(t, "m.yaml", "{version: 2, steps: ["+steps[1]+"]}")
			if _, _, err := migration.Amend(c, f); err == nil {
				t.Errorf("%s was amended to %s", steps[0], steps[1])
			}
			if _, _, err := migration.Publish(c, f); err == nil {
				t.Errorf("%s was taken for %s", steps[1], steps[0])
			}
		}
	}
}

// Going through a Go map drops comments and sorts every mapping's keys.
func TestLayoutChangesNoSlot(t *testing.T) {
	original := loadFernhollow(t, "006-bad.yaml", "007-second-try.yaml")
	for _, e := range original.Entries() {
		if e.Kind != schema.Publish {
			continue
		}
		var document map[string]any
		if err := yaml.Unmarshal([]byte(e.Source), &document); err != nil {
			t.Fatal(err)
		}
		document["description"] = "reworded"
		v, err := migration.Compile(original, parse(t, "m.json", asJSON(t, document)))
		if err != nil {
			t.Fatal(err)
		}
		if v.Fingerprint != e.Version.Fingerprint || asJSON(t, v.Tables) != asJSON(t, e.Version.Tables) {
			t.Errorf("version %d is another version as JSON", e.Number)
		}
	}
}

// The order of an enum's keys matters only where an older value is listed twice.
func TestReorderedEnumIsAlreadyPublished(t *testing.T) {
	c := loadFernhollow(t)
	swap := func(n uint32, first, second string) error {
		lines := strings.Split(c.Entries()[n-1].Source, "\n")
		find := func(key string) int {
			return slices.IndexFunc(lines, func(line string) bool { return strings.Contains(line, "  "+key+": [") })
		}
		i, j := find(first), find(second)
		lines[i], lines[j] = lines[j], lines[i]
		_, _, err := migration.Publish(c, parse(t, "m.yaml", strings.Join(lines, "\n")))
		return err
	}
	if err := swap(3, "open", "done"); err != nil {
		t.Error(err)
	}
	if err := swap(5, "in_progress", "escalated"); err == nil || !strings.Contains(err.Error(), "migrate amend") {
		t.Errorf("in_progress now goes up to escalated, yet publish said %v", err)
	}
}

// Each chain's steps depend on one another, and on no other chain's.
var independentChains = [][]string{
	{"{add: inspections.a, type: int}"},
	{"{create: crews, fields: {name: string, people: {type: list, of: string}}}", "{wrap: crews.name}"},
	{`{split: inspections.location, into: [x, y], separator: ","}`,
		"{enum: inspections.x, values: [n, s]}", "{wrap: inspections.x}"},
	{"{unwrap: inspections.inspectors, into: lead}"},
	{"{remove: inspections.notes}", "{add: inspections.notes, type: json}"},
	{"{restore: inspections.fax}", "{convert: inspections.fax, to: {fax: int}, up: int(fax), down: string(fax)}"},
	{"{embed: photos, into: inspections.pictures}", "{add: inspections.pictures.alt, type: string}"},
}

func TestOrderOfIndependentStepsChangesNothing(t *testing.T) {
	c := loadFernhollow(t)
	compile := func(steps []string) string {
		v, err := migration.Compile(c, parse(t, "m.yaml", "{version: 6, steps: ["+strings.Join(steps, ", ")+"]}"))
		if err != nil {
			t.Fatal(err)
		}
		return asJSON(t, v)
	}
	want := compile(slices.Concat(independentChains...))
	var turns []int
	for i, chain := range independentChains {
		turns = append(turns, slices.Repeat([]int{i}, len(chain))...)
	}
	rapid.Check(t, func(t *rapid.T) {
		var steps []string
		chains := slices.Clone(independentChains)
		for _, i := range rapid.Permutation(turns).Draw(t, "turns") {
			steps, chains[i] = append(steps, chains[i][0]), chains[i][1:]
		}
		if got := compile(steps); got != want {
			t.Fatalf("the steps %q give\n%s\nnot\n%s", steps, got, want)
		}
	})
}

func TestMeaningChangesTheFingerprint(t *testing.T) {
	c := loadFernhollow(t)
	seen := map[string]string{}
	for _, step := range []string{
		"",
		"{add: inspections.a, type: int}",
		"{add: inspections.b, type: int}",
		"{add: photos.a, type: int}",
		"{add: inspections.a, type: number}",
		"{add: inspections.a, type: int, required: true}",
		"{add: inspections.a, type: int, default: 0}",
		"{add: inspections.a, type: enum, values: [ab, c]}",
		"{add: inspections.a, type: enum, values: [a, bc]}",
		"{add: inspections.a, type: array, of: int}",
		"{add: inspections.a, type: array, of: {x: int}}",
		"{add: inspections.a, type: list, of: int}",
		"{add: inspections.a, type: list, of: {value: {type: int, required: true}}}",
		"{add: inspections.fax, type: string}",
		"{restore: inspections.fax}",
		"{remove: inspections.notes}, {add: inspections.notes, type: string}",
		"{convert: inspections.notes, to: {notes: string}, up: notes, down: notes}",
	} {
		v, err := migration.Compile(c, parse(t, "m.yaml", "{version: 6, steps: ["+step+"]}"))
		if err != nil {
			t.Fatal(err)
		}
		if other, ok := seen[v.Fingerprint]; ok {
			t.Errorf("%s and %s have one fingerprint", step, other)
		}
		seen[v.Fingerprint] = step
	}
}

func BenchmarkFernhollow(b *testing.B) {
	for b.Loop() {
		loadFernhollow(b, "006-bad.yaml", "007-second-try.yaml")
	}
}

// BenchmarkReplay is what a node does when it starts, after ten years of fortnightly versions.
func BenchmarkReplay(b *testing.B) {
	c := loadFernhollow(b)
	for n := 6; n <= 260; n++ {
		f, _ := migration.Parse("m.yaml", fmt.Appendf(nil,
			"{version: %d, steps: [{convert: inspections.notes, to: {notes: string}, up: notes, down: notes}]}", n))
		var err error
		if _, c, err = migration.Plan(c, []migration.File{f}); err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		if _, err := schema.Replay(c.Entries()); err != nil {
			b.Fatal(err)
		}
	}
}
