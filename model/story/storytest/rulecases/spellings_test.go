package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// The versions in which jobs are reshaped.
const renamed, extracted, partitioned = 2, 3, 4

func jobsCatalog() *schema.Catalog {
	var files []migration.File
	for i, step := range []string{
		"{create: jobs, fields: {kind: string, price: int, locked: {type: bool, default: false}}}, {create: sites, fields: {most: int, visits: {type: list, of: {hours: int}}}}",
		"{rename: jobs.price, to: cost}",
		"{extract: sites.visits, into: visits, parent: site}",
		`{partition: jobs, into: repairs, where: kind == "repair"}`,
	} {
		files = append(files, must(migration.Parse("jobs", fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, step))))
	}
	_, catalog, err := migration.Plan(schema.NewCatalog(), files)
	return must(catalog, err)
}

// A dialect is a version, and knows what that calls things.
type dialect uint32

func (d dialect) since(version dialect, later, earlier string) string {
	if d >= version {
		return later
	}
	return earlier
}

func (d dialect) price() string  { return d.since(renamed, "cost", "price") }
func (d dialect) visits() string { return d.since(extracted, "visits", "sites.visits") }

func (d dialect) job(op string, set map[string]any) lens.NamedOp {
	return lens.NamedOp{Op: op, Collection: "jobs", ID: "j", Set: set}
}

func (d dialect) visit(op, id, site string, set map[string]any) lens.NamedOp {
	named := lens.NamedOp{Op: op, Collection: d.visits(), ID: id, Set: set}
	if d >= extracted {
		set["site"] = site
	} else {
		named.Parent = site
	}
	return named
}

// A deed is one change to some records, under some rules.
type deed struct {
	rules     []string
	records   []lens.NamedOp // at version 1
	spellings func(dialect) [][]lens.NamedOp
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

// crossing changes a job's fields, and takes it to the other side of the partition.
func crossing(dice *rand.Rand, ruled dialect) deed {
	var rules []string
	for _, side := range []string{"jobs", ruled.since(partitioned, "repairs", "jobs")} {
		rules = append(rules, "collection: "+side+", "+strings.ReplaceAll(pick(dice,
			`fields: PRICE, allow: "false"`,
			`on: update, fields: [PRICE, locked], allow: "false"`,
			`on: update, fields: PRICE, allow: before.locked != true`,
			`on: create, allow: after.locked != true`,
		), "PRICE", ruled.price()))
	}
	prices := []any{nil, 5.0, 9.0}
	was := map[string]any{"kind": "survey", "price": pick(dice, prices...), "locked": pick(dice, true, false)}
	price, locked := pick(dice, prices...), pick(dice, true, false)
	return deed{rules, []lens.NamedOp{dialect(1).job("create", was)}, func(d dialect) [][]lens.NamedOp {
		fields, side := map[string]any{d.price(): price, "locked": locked}, map[string]any{"kind": "repair"}
		both := maps.Clone(fields)
		maps.Copy(both, side)
		return [][]lens.NamedOp{{d.job("update", both)}, {d.job("update", fields), d.job("update", side)}}
	}}
}

// handing gives a visit to another site.
func handing(dice *rand.Rand, ruled dialect) deed {
	rule := "collection: " + ruled.visits() + ", " + pick(dice,
		"on: [create, delete], allow: parent.most > 1", "on: create, allow: parent.most > 1", "on: delete, allow: parent.most > 1", "valid: hours <= parent.most")
	var records []lens.NamedOp
	for _, id := range []string{"a", "b"} {
		records = append(records, lens.NamedOp{Op: "create", Collection: "sites", ID: id, Set: map[string]any{"most": pick(dice, 1.0, 9.0)}})
	}
	hours := records[0].Set["most"]
	records = append(records, dialect(1).visit("create", "v", "a", map[string]any{"hours": hours}))
	return deed{[]string{rule}, records, func(d dialect) [][]lens.NamedOp {
		removal, addition := lens.NamedOp{Op: "delete", Collection: d.visits(), ID: "v"}, d.visit("create", "w", "b", map[string]any{"hours": hours})
		return [][]lens.NamedOp{{d.visit("update", "v", "b", map[string]any{})}, {removal, addition}, {addition, removal}}
	}}
}

func TestOneChangeGetsOneVerdictInEveryVersionAndSpelling(t *testing.T) {
	catalog, allowed := jobsCatalog(), map[bool]int{}
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 2))
		ruled := dialect(pick(dice, 1, renamed, extracted, partitioned, partitioned))
		d := pick(dice, crossing, handing)(dice, ruled)
		file := fmt.Sprintf("version: %d\nrules:", ruled)
		for i, rule := range d.rules {
			file += fmt.Sprintf("\n  - {name: r%d, %s}", i, rule)
		}
		verdicts := map[bool]string{}
		for version := dialect(1); version <= partitioned; version++ {
			for _, ops := range d.spellings(version) {
				s := newScript("spellings")
				for _, entry := range catalog.Entries() {
					s.migrate(entry)
				}
				check(s.publish(file))
				first, got := s.edit("root", 1, d.records, false), s.edit("tom", uint32(version), ops, false)
				if first != "allowed" || len(s.wrong) > 0 || got != "allowed" && !strings.HasPrefix(got, "refused") {
					t.Fatalf("seed %d, version %d, %+v: %s, then %s %s", seed, version, ops, first, got, s.wrong)
				}
				verdicts[got == "allowed"] = fmt.Sprintf("version %d: %+v", version, ops)
				allowed[got == "allowed"]++
			}
		}
		if len(verdicts) > 1 {
			t.Fatalf("seed %d:\n%s\non %+v\nallows %s\nand refuses %s", seed, file, d.records, verdicts[true], verdicts[false])
		}
	}
	if min(allowed[true], allowed[false]) < 200 {
		t.Errorf("the changes are too dull: %v", allowed)
	}
}

func TestAnItemThatIsOlderThanARuleOnItsValuesMayChangeParents(t *testing.T) {
	s, d := newScript("older"), dialect(1)
	s.migrate(jobsCatalog().Entries()[0])
	check(s.publish("{version: 1, rules: []}"))
	site := func(id string) lens.NamedOp { return lens.NamedOp{Op: "create", Collection: "sites", ID: id} }
	s.edit("tom", 1, []lens.NamedOp{site("a"), site("b"), d.visit("create", "v", "a", map[string]any{"hours": 50.0})}, false)
	check(s.publish("{version: 1, rules: [{name: hours, collection: sites.visits, valid: hours < 10}]}"))
	if got := s.edit("tom", 1, []lens.NamedOp{d.visit("update", "v", "b", map[string]any{})}, false); got != "allowed" {
		t.Error(got)
	}
}
