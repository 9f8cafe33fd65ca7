package lens_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// The laws of laws_test.go hold for any lenses, so they cannot say what a merge must give. These lenses change no value that
// the test writes, and so law 12 can: the field must end as it would have with no migration at all.

// A merged field, c.x, has a rule, and each edit adds one thing to it.
type merged struct {
	typ, rule string
	empty     any
	tidy      string // an expression that leaves every value of the test as it is
	add       func(to any, n int) any
	parts     func(of any) []int // the numbers of the edits that a value holds
}

var mergedFields = []merged{
	{"type: number", "sum", 0.0, "x < 0.0 ? 0.0 : x",
		func(to any, n int) any { return to.(float64) + float64(uint64(1)<<(3*n)) },
		func(of any) (edits []int) {
			for n, sum := 0, uint64(of.(float64)); sum > 0; n, sum = n+1, sum>>3 {
				edits = append(edits, slices.Repeat([]int{n}, int(sum&7))...)
			}
			return edits
		}},
	{"type: string", "text", "start", "x.trim()", func(to any, n int) any { return fmt.Sprint(to, " ", n) }, numbersIn},
	{"type: array, of: string", "set", []any{"start"}, "x.filter(s, s != '')",
		func(to any, n int) any { return append(to.([]any), fmt.Sprint(n)) }, numbersIn},
}

func numbersIn(v any) (numbers []int) {
	for word := range strings.FieldsSeq(strings.Trim(fmt.Sprint(v), "[]")) {
		if n := 0; word != "start" {
			_, _ = fmt.Sscan(word, &n)
			numbers = append(numbers, n)
		}
	}
	return slices.Sorted(slices.Values(numbers))
}

// steps returns each way to give the field a new slot with the same value and rule. name is one that no field has.
func (m merged) steps(name string) []string {
	field := fmt.Sprintf("{%s, merge: %s}", m.typ, m.rule)
	steps := []string{
		"{alter: c.x, required: true}, {alter: c.x, required: false}",
		fmt.Sprintf("{alter: c.x, from: %q}", m.tidy),
		fmt.Sprintf("{convert: c, from: [x], to: {x: {%s}}, up: {x: %q}, down: {x: x}}", m.typ, m.tidy),
		fmt.Sprintf("{convert: c, from: [x], to: {x: %s}, up: {x: 'x == was.x ? was.x : x'}, down: {x: x}}", field),
		fmt.Sprintf("{convert: c, from: [x, y], to: {x: %s, y: int}, up: {x: x, y: y}, down: {x: x, y: y}}", field),
		fmt.Sprintf("{add: c.%s, %s, merge: %s, from: x}", name, m.typ, m.rule),
		fmt.Sprintf("{wrap: c.x}, {unwrap: c.x, merge: %s}", m.rule),
	}
	if m.rule == "text" {
		steps = append(steps, `{split: c.x, into: [a, b], separator: " "}, {merge: c, from: [a, b], into: x, separator: " "}, {alter: c.x, merge: text}`)
	}
	return steps
}

func TestEveryAdditionCountsOnceThroughAnyChainOfSteps(t *testing.T) {
	const edits = 12
	for seed := range uint64(600) {
		random, m := rand.New(rand.NewPCG(seed, 6)), mergedFields[seed%3]
		versions := []string{fmt.Sprintf("{create: c, fields: {x: {%s, merge: %s}, y: int}}", m.typ, m.rule)}
		for i := range 1 + random.IntN(3) {
			steps := m.steps(fmt.Sprint("f", i))
			versions = append(versions, steps[random.IntN(len(steps))])
		}
		c, want := newCrew(map[string]any{"x": m.empty}, versions...), []int{}
		c.playOn(c.away(random, 4), random, edits, func(_ int, t *tablet, n int) map[string]any {
			want = append(want, n)
			return map[string]any{"x": m.add(t.read()["x"], n)}
		})
		for version := range uint32(len(versions)) {
			if got := m.parts(c.tablet("", version+1).read()["x"]); !slices.Equal(got, want) || len(c.shown) > 0 {
				t.Errorf("seed %d: version %d has the edits %v, and %d conflicts, after %s", seed, version+1, got, len(c.shown), versions[1:])
				break
			}
		}
	}
}

// Each tablet looks after one part of a string, and some of the steps that follow a split change no value.
func TestEveryVersionKeepsEachPartThroughAnyChainOfSteps(t *testing.T) {
	for seed := range uint64(200) {
		random, want := rand.New(rand.NewPCG(seed, 7)), []string{"a", "b", "c"}
		tidy := func(field string) string {
			return fmt.Sprintf([]string{
				"{alter: c.%[1]s, from: %[1]s.trim()}", "{alter: c.%s, required: true}",
				"{convert: c, from: [%[1]s], to: {%[1]s: string}, up: {%[1]s: %[1]s}, down: {%[1]s: %[1]s}}",
			}[random.IntN(3)], field)
		}
		versions := []string{splits[0], tidy("s"), splits[1], tidy(fmt.Sprint("p", random.IntN(3)))}
		c := newCrew(map[string]any{"s": "a,b,c"}, versions...)
		c.playOn(c.away(random, 3), random, 6, func(who int, t *tablet, n int) map[string]any {
			want[who] = fmt.Sprint("x", n)
			return changePart(t, who, want[who])
		})
		first, last := c.tablet("", 1).read(), c.tablet("", 4).read()
		if whole := strings.Join(want, ","); first["s"] != whole || fmt.Sprint(last["p0"], ",", last["p1"], ",", last["p2"]) != whole || len(c.shown) > 0 {
			t.Errorf("seed %d: want %q, and got %v and %v with %d conflicts, after %s", seed, whole, first, last, len(c.shown), versions[1:])
		}
	}
}

// away returns tablets of random versions that are offline already, so that a version's very first write can meet others.
func (c *crew) away(random *rand.Rand, count int) (tablets []*tablet) {
	for who := range count {
		tablets = append(tablets, c.tablet(fmt.Sprint("tablet-", who), 1+random.Uint32N(c.Translator().Catalog().Latest())))
	}
	return tablets
}

func TestARuleThatWouldMergeWithAFormulaIsRefused(t *testing.T) {
	const (
		both = "{convert: c, from: [f, y], to: {f: {type: int%s}, y: {type: int%s}}, up: {f: f, y: y}, down: {f: f, y: y}}"
		sum  = ", merge: sum"
	)
	for _, c := range []struct {
		refused  bool
		versions []string
	}{
		{true, []string{"{add: c.f, type: int, from: y}", fmt.Sprintf(both, sum, "")}},
		{true, []string{"{add: c.f, type: int, from: y, merge: sum}", fmt.Sprintf(both, "", "")}},
		{false, []string{"{add: c.f, type: int, from: y}", fmt.Sprintf(both, "", sum)}},
		{false, []string{"{add: c.f, type: int, from: x + y, merge: sum}", "{wrap: c.f, merge: set}"}},
	} {
		last := len(c.versions) - 1
		catalog := extend(schema.NewCatalog(), append([]string{"{create: c, fields: {x: int, y: int}}"}, c.versions[:last]...)...).Catalog()
		file := must.Get(migration.Parse("test.yaml", fmt.Appendf(nil, "{version: %d, steps: [%s]}", last+2, c.versions[last])))
		if _, _, err := migration.Publish(catalog, file); (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "fix: convert that field") {
			t.Errorf("%s: %v", c.versions, err)
		}
	}
}
