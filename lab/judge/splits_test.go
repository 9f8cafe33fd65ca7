package judge_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/judge"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

var seeds = flag.Uint64("seeds", 600, "how many random histories to play")

// twoSplits has the text point, which version 2 converts into two numbers. That is rolled back, and version 3 splits it into two texts.
func twoSplits() *lens.Translator {
	catalog := schema.NewCatalog()
	for _, source := range []string{
		`{version: 1, steps: [{create: inspections, fields: {point: string}}]}`,
		`{version: 2, steps: [{convert: inspections, from: [point], to: {east: number, north: number},
			up: {east: 'double(point.split(",")[0])', north: 'double(point.split(",")[1])'}, down: {point: 'string(east) + "," + string(north)'}}]}`,
		`{version: 3, parent: 1, steps: [{split: inspections.point, into: [x, y], separator: ","}]}`,
	} {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("point.yaml", []byte(source))))
		if catalog = must.Get(catalog.Apply(must.Get(entry, err))); entry.Number == 2 {
			entry, _, err = migration.Rollback(catalog, 2, nil)
			catalog = must.Get(catalog.Apply(must.Get(entry, err)))
		}
	}
	return must.Get(lens.New(catalog))
}

// The fault suite needs many thousands of edits to meet these races.
func TestNothingIsLostInSilenceFromATextThatTwoLensesSplit(t *testing.T) {
	translator := twoSplits()
	all := []uint64{2965, 10840, 21878} // these once failed in rarer ways
	for seed := range *seeds {
		all = append(all, seed)
	}
	for _, seed := range all {
		if history, isBroken := playSplits(translator, seed, writePoint); isBroken {
			t.Errorf("seed %d:\n%s", seed, strings.Join(history, "\n"))
		}
	}
}

// A splitWriter makes up a write, whose pieces it marks with the numbers from n on.
type splitWriter func(dice *rand.Rand, n int) (version uint32, fields set)

func writePoint(dice *rand.Rand, n int) (uint32, set) {
	text := []string{fmt.Sprint(n), fmt.Sprint(n, ",", n+1), fmt.Sprint(n, ", gate", n), fmt.Sprint("gate", n), fmt.Sprint("gate", n, ",", n)}[dice.IntN(5)]
	switch i := dice.IntN(5); i {
	case 0:
		return 1, set{"point": text}
	case 1, 2:
		return 2, set{[]string{"east", "north"}[i-1]: n}
	default:
		return 3, set{[]string{"x", "y"}[i-3]: text}
	}
}

func writeAddress(dice *rand.Rand, n int) (uint32, set) {
	text := func(mark string) string {
		var pieces []string
		for i := range 1 + dice.IntN(4) {
			pieces = append(pieces, fmt.Sprint(mark, n+i))
		}
		return strings.Join(pieces, []string{", ", " "}[dice.IntN(2)])
	}
	fields := set{}
	for range dice.IntN(3) {
		part := []string{"street", "city", "postcode"}[dice.IntN(3)]
		fields[part] = text(part[:1])
	}
	if len(fields) == 0 {
		return 1, set{"address": text("a")}
	}
	return 2, fields
}

func TestNothingIsLostInSilenceFromASplitTextWithAPartThatMerges(t *testing.T) {
	catalog := schema.NewCatalog()
	for _, source := range []string{
		`{version: 1, steps: [{create: inspections, fields: {address: string}}]}`,
		`{version: 2, steps: [{split: inspections.address, into: [street, city, postcode], separator: ", ", rest: street}]}`,
		`{version: 3, steps: [{alter: inspections.street, merge: text},
			{split: inspections.postcode, into: [district, sector], pattern: '^(?P<district>[a-z]+)-(?P<sector>[0-9]+)$'}]}`,
	} {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("address.yaml", []byte(source))))
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
	}
	translator := must.Get(lens.New(catalog))
	for seed := range *seeds {
		if history, isBroken := playSplits(translator, seed, writeAddress); isBroken {
			t.Errorf("seed %d:\n%s", seed, strings.Join(history, "\n"))
		}
	}
}

func playSplits(t *lens.Translator, seed uint64, write splitWriter) (history []string, isBroken bool) {
	r, dice := &trial{Space: story.NewSpace(t)}, rand.New(rand.NewPCG(seed, 0))
	j := judge.New(judge.Config{First: t, Last: t, Fail: func(promise, format string, args ...any) {
		history, isBroken = append(history, promise+fmt.Sprintf(format, args...)), true
	}})
	save := func(d *story.Device, version uint32, op string, fields set) {
		before, e := r.record("pump").Clone(), edit(d, version, op, "pump", fields)
		number := lens.Numbered{Writer: e.Writer, Seq: e.Seq}
		j.Made(d.Name, number, version, string(e.Body()))
		j.Decided(number, d.Send(e, "").At.Position, false)
		history = append(history, fmt.Sprint(d.Name, ", having read to ", e.Ops[0].Seen.Cursor.Position, ", writes ", story.Show(fields), " and so ",
			story.Show(r.Public.List(1, inspections)), story.Show(r.Public.List(2, inspections)), story.Show(r.Public.List(3, inspections))))
		for _, c := range r.record("pump").Conflicts[len(before.Conflicts):] {
			history = append(history, fmt.Sprint("  the edit at ", c.Lost.Position, " loses ", story.Show(c.Lost.Sets)))
		}
		j.Step(t, e.Key(0), before, r.record("pump").Clone(), nil)
	}
	save(r.NewDevice("office"), 1, "create", nil)
	people := []*story.Device{r.device("ana"), r.device("bo"), r.device("cy")}
	for step := 1; step <= 8 && !isBroken; step++ {
		d, n := people[dice.IntN(3)], 10*step
		if dice.IntN(2) == 0 {
			d.Pull()
		}
		version, fields := write(dice, n)
		save(d, version, "update", fields)
	}
	return history, isBroken
}
