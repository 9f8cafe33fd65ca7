package lens_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// These tests show bugs that are still open. See the known issues in the README.

// An old app and a new one take turns on an address, and each write misses the one before. None ends the chain, so the server
// comes to reject them, and keeps them to be retried.
func TestAChainThatNobodyEndsStaysWithinItsQuota(t *testing.T) {
	const turns, quota = 4000, 16 << 20
	c := newCrew(map[string]any{"s": "0,b,0"}, splits[:2]...)
	for n := range uint64(turns) {
		op := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"p2": fmt.Sprint(n + 1)}, Base: map[string]any{"p2": fmt.Sprint(max(n, 1) - 1)}}
		if n%2 == 1 {
			op.Set, op.Base = map[string]any{"s": fmt.Sprint(n+1, ",b,", max(n, 2)-2)}, map[string]any{"s": fmt.Sprint(n-1, ",b,", max(n, 2)-2)}
		}
		from := &lens.Origin{Seen: n, Revision: 2, Stamp: lens.Stamp{Position: n + 2, Version: uint32(2 - n%2), Author: fmt.Sprint(n % 2), Launch: 1}}
		c.Translator().Update(c.record(), &must.Get(c.Translator().Resolve(from.Version, []lens.NamedOp{op}))[0], 0, from)
	}
	if size := c.Translator().SizeOf(c.record()); size.Reaches(quota) {
		must.KnownBug(t, "%d turns leave %d merged cells, which fill the record's quota", turns, size.Cells)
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
	if d.SetTranslator(versions("10.0")); len(measures(d.State)) != 1 {
		must.KnownBug(t, "one part reads %q", measures(d.State))
	}
}

// Parts have no key. An old app removes one and a new app creates another much like it, while a second old app changes the first.
func TestAnOldAppsLateChangeToARemovedItemSparesASimilarOne(t *testing.T) {
	translator := extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {sku: string, maker: string, lot: string, colour: string, mm: int}}}}",
		toCentimetres("jobs.parts", "10.0")+", {extract: jobs.parts, into: parts, parent: job}")
	d := &stockroom{State: lens.NewState(translator), left: map[string][]lens.Departure{}}
	job := func(colour string) map[string]any {
		return map[string]any{"parts": []any{map[string]any{"sku": "x", "maker": "Acme", "lot": "1", "colour": colour, "mm": 200}}}
	}
	d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: job("grey")}, false)
	cy, twin := d.copy("cy", 1), map[string]any{"sku": "twin", "maker": "Acme", "lot": "1", "colour": "grey", "cm": 20}
	d.log(d.copy("di", 1), lens.NamedOp{Op: "update", Collection: "jobs", ID: "a", Set: map[string]any{"parts": []any{}}, Base: job("grey")}, false)
	d.log(d.copy("bo", 2), lens.NamedOp{Op: "create", Collection: "parts", ID: "new", Parent: "a", Set: twin}, false)
	d.log(cy, lens.NamedOp{Op: "update", Collection: "jobs", ID: "a", Set: job("red"), Base: job("grey")}, false)
	if got := measures(d.State); !slices.Contains(got, "twin in a: 200 grey") && len(d.shown) == 0 {
		must.KnownBug(t, "the parts are %q", got)
	}
}

// Each part that a new app moves into a job leaves two cells there, until it takes too long to restate another.
func TestAnAmendmentRepairsEachOfManyItemsThatWereMovedToOneRecord(t *testing.T) {
	const count = 45
	versions := func(divisor string) *lens.Translator {
		return extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {id: string, sku: string, mm: int}}}}",
			toCentimetres("jobs.parts", divisor)+", {extract: jobs.parts, into: parts, parent: job}")
	}
	d := &stockroom{State: lens.NewState(versions("1.0")), left: map[string][]lens.Departure{}}
	d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "b"}, false)
	for n := range count {
		id := fmt.Sprint(n)
		d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: id, Set: map[string]any{"parts": []any{map[string]any{"id": id, "sku": id, "mm": 200}}}}, false)
		d.log(d.copy("ana", 2), lens.NamedOp{Op: "update", Collection: "parts", ID: id, Set: map[string]any{"job": "b"}}, false)
	}
	job, _ := versions("10.0").Get(1, "jobs", "b", d.State)
	for n, part := range asArray(job["parts"]) {
		if mm := fmt.Sprint(part.(map[string]any)["mm"]); mm != "200" {
			must.KnownBug(t, "part %d of 200 mm reads %s", n+1, mm)
			return
		}
	}
}

// Only Ana's rejected edit ever had the seal, so Bo has lost nothing.
func TestOnlyItsAuthorIsToldOfAnItemThatComesAlongIntoAnArrayThatMerges(t *testing.T) {
	if told := carry("{alter: c.f, merge: list}", []any{}, []any{map[string]any{"id": "hose", "qty": 1}}); len(told) > 1 {
		must.KnownBug(t, "%q are told", told)
	}
}

// A sum is held in fractions, and two versions count it in different whole units. Somebody who has seen everything writes 789.
func TestAnAdditionToAnIntReadsAsWrittenOverFractionsThatRound(t *testing.T) {
	var w world
	if evidence, broken := w.play(lenstest.SumsHistory(rand.New(rand.NewPCG(900710, 0)).IntN, 30))[aloneIsPlain]; broken {
		must.KnownBug(t, "%s", evidence)
	}
}

// Each story is of two parts with one id, in jobs a and b: see [playNamesakes]. The first ends with no conflict, and the others with one that does not say what has gone wrong.
func TestAnEditReachesItsOwnItemHoweverNamesakesHaveMoved(t *testing.T) {
	for name, story := range map[string]string{
		"a change reaches the other item":                                                  "bo y a, bo x b, bo y b, bo x 4, ana y a, ana x 6",
		"a change that has lost a clash shows in the namesake that takes its item's place": "bo x 1, ana x 2, ana x c, ana y a",
		"an item is doubled": "bo x c, bo y e, bo y c, ana y e, ana y b",
	} {
		t.Run(name, func(t *testing.T) {
			if got, want, _ := playNamesakes(story); got != want {
				must.KnownBug(t, "the parts are %s, want %s", got, want)
			}
		})
	}
}

// An id that comes from an item's content may have changed, so the server cannot tell without a fold which item has left.
func TestAnItemWithNoKeyMovesOutOfABusyArrayThatAnotherHasLeft(t *testing.T) {
	b := newBusyJob("with no key", 400)
	bo := b.copy("bo", 2)
	other := slices.DeleteFunc(bo.List(2, "parts"), func(row map[string]any) bool { return row["sku"] != "399" })[0]
	b.log(bo, lens.NamedOp{Op: "update", Collection: "parts", ID: other["id"].(string), Set: map[string]any{"job": "b"}}, false)
	if b.race(40); b.move(t) {
		must.KnownBug(t, "the move is rejected")
	}
}
