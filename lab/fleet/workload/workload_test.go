package workload

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const storm, clinic = "../../../lab/scenarios/storm.yaml", "../../../lab/fleet/testdata/clinic.yaml"

func modelOf(path string, settings ...string) (*Model, error) {
	s := must.Get(scenario.Load(path, 1, append(settings, "data.version=1")...))
	return NewModel(must.Get(migration.Catalog(s.Migrations...)), s.Data, s.Edits, s.Data.CrewRecords)
}

func neverGone(lens.Key) bool { return false }

// copyOf returns ops that share no memory with the editor's.
func copyOf(edit *wire.Edit) []lens.Op {
	var copied wire.Edit
	must.Get(0, copied.Decode(string(edit.Append(nil))))
	return copied.Ops
}

func TestACollectionMayBeEmbeddedInOneThatStartsEmpty(t *testing.T) {
	dir := t.TempDir()
	for name, source := range map[string]string{
		"1.yaml": "{version: 1, steps: [{create: tasks, fields: {project: string}}]}",
		"2.yaml": `{version: 2, steps: [{create: projects, fields: {name: string}},
			{embed: tasks, into: projects.tasks, parent: project}]}`,
	} {
		must.Get(0, os.WriteFile(filepath.Join(dir, name), []byte(source), 0o600))
	}
	m, err := modelOf(clinic, "migrations=["+dir+"]")
	if err != nil {
		t.Fatal(err)
	}
	seeded(t, m)
}

func TestTheStormHasItsMix(t *testing.T) {
	const edits = 200_000
	m, e := must.Get(modelOf(storm)), NewEditor()
	hand, got := Hand{Model: m, Gone: neverGone}, map[string]float64{}
	hand.Launch(3, 1)
	hottest := string(appendSeededID(nil, 0))
	for range edits {
		op := e.Next(&hand).Ops[0]
		got[op.Kind().String()] += 1.0 / edits
		if slices.ContainsFunc(op.Writes, func(w lens.Write) bool { return m.lensed[w.Slot] }) {
			got["lensed"] += 1.0 / edits
		}
		if op.ID == hottest {
			got["hottest"] += 1.0 / edits
		}
	}
	got["record bytes"] = float64(len(e.Seed(m, "s", 1).Append(nil)) / m.perSeedEdit())
	for name, want := range map[string]float64{"create": 0.05, "delete": 0.005,
		"lensed": 0.333, "hottest": 0.1, "record bytes": 500} {
		if math.Abs(got[name]/want-1) > 0.1 {
			t.Errorf("%s: %v, want about %v", name, got[name], want)
		}
	}
}

func TestTemplates(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	text := must.Get(parseTemplate("{1..9} {Name} {a|b}, {words 2..2} {hex 20} {-2.50..-1.00} {time}"))
	form := regexp.MustCompile(`^\d [A-Z][a-z]+ [ab], [a-z]+ [a-z]+ [0-9a-f]{20} -[12](\.\d\d?)? 2026-\S+Z$`)
	for range 100 {
		if got := text(nil, rng); !form.Match(got) {
			t.Fatalf("got %s", got)
		}
	}
	for _, hint := range []string{"{1..", "{9..1}", "{what}", "high", "{0.0..1.0}"} {
		if _, err := modelOf(storm, "data.hints={inspections.priority: '"+hint+"'}"); err == nil {
			t.Errorf("%s was taken as a hint for an int", hint)
		}
	}
}

func BenchmarkNext(b *testing.B) {
	e, body := NewEditor(), []byte(nil)
	hand := Hand{Model: must.Get(modelOf(storm)), Gone: neverGone}
	hand.Launch(1, 1)
	b.ReportAllocs()
	for b.Loop() {
		body = e.Next(&hand).Append(body[:0])
	}
}

func BenchmarkSeed(b *testing.B) {
	e, m, body := NewEditor(), must.Get(modelOf(storm)), []byte(nil)
	for b.Loop() {
		body = e.Seed(m, "s", 1).Append(body[:0])
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(m.perSeedEdit()*b.N), "ns/record")
}
