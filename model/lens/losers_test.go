package lens_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// together returns tablets that have all seen the same.
func (c *crew) together(count int, version func(i int) uint32) (tablets []*tablet) {
	for i := range count {
		tablets = append(tablets, c.tablet(fmt.Sprint("tablet-", i), version(i)))
	}
	return tablets
}

func onVersionOne(int) uint32 { return 1 }

func TestEveryTabletsItemArrivesAndNobodyIsTold(t *testing.T) {
	var items []any
	for i := range 50 {
		items = append(items, map[string]any{"sku": fmt.Sprint("part-", i)})
	}
	c := newCrew(map[string]any{"parts": items},
		"{create: c, fields: {parts: {type: array, of: {type: object, fields: {sku: string}}}}}", "{alter: c.parts, type: list, key: sku}")
	for _, tablet := range c.together(40, onVersionOne) {
		c.write(tablet, "update", map[string]any{"parts": append(slices.Clip(items), map[string]any{"sku": tablet.name})})
	}
	if got := len(c.tablet("", 1).read()["parts"].([]any)); got != 90 || len(c.shown) > 0 {
		t.Errorf("there are %d items, and %d conflicts", got, len(c.shown))
	}
}

// A decimal cannot have the rule itself, so each addition keeps a cell.
func TestAdditionsThroughADecimalAllCount(t *testing.T) {
	c := newCrew(map[string]any{"cost": "10.00"}, "{create: c, fields: {cost: decimal}}",
		`{convert: c.cost, to: {pence: {type: int, merge: sum}}, up: "fromDecimal(cost, 2)", down: "toDecimal(pence, 2)"}`)
	for _, tablet := range c.together(100, onVersionOne) {
		c.write(tablet, "update", map[string]any{"cost": "11.00"})
	}
	if got := c.tablet("", 2).read()["pence"]; got != 11_000.0 || len(c.shown) > 0 {
		t.Errorf("the sum is %v, with %d conflicts", got, len(c.shown))
	}
}

// Tablets fight over the parts of a value for hundreds of writes. The conflicts are read only at the end, when the chain has been
// pruned, and from their encoding. They must take a few bytes for each write, and show every part that was replaced unseen.
func TestALongChainStoresEachCellOnceAndHidesNoLoss(t *testing.T) {
	const edits = 400
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 7))
		c, want := newCrew(map[string]any{"s": "a,b,c"}, splits...), []string{"a", "b", "c"}
		c.Chains = lens.Chains{}
		tablets := c.together(6, func(i int) uint32 { return 1 + uint32(i)%4 })
		var stored []byte
		lost := map[uint64]string{}
		for n := range edits {
			tablet, part := tablets[random.IntN(len(tablets))], random.IntN(len(want))
			if !strings.Contains(fmt.Sprint(tablet.read()), want[part]) {
				lost[c.position+1] = want[part]
			}
			want[part] = fmt.Sprintf("x%03d", n)
			for _, conflict := range c.write(tablet, "update", changePart(tablet, part, want[part])) {
				stored = wire.AppendConflict(&conflict, stored)
			}
		}
		if got := c.tablet("", 1).read()["s"]; got != strings.Join(want, ",") || len(stored) > 400*edits {
			t.Fatalf("seed %d: the record has %q for %q, and the conflicts take %d bytes", seed, got, want, len(stored))
		}
		c.write(c.tablet("office", 1), "update", map[string]any{"s": "a,b,c"})

		var conflicts []lens.Conflict
		for r := wire.NewReader(string(stored)); r.More(); wire.ReadConflict(&conflicts[len(conflicts)-1], &r) {
			conflicts = append(conflicts, lens.Conflict{})
		}
		shown := c.Translator().Unmerged(conflicts...)
		for position, text := range lost {
			if !slices.ContainsFunc(shown, func(c lens.Conflict) bool {
				return c.Won.Position == position && strings.Contains(c.Lost.Value.Text(), text)
			}) {
				t.Fatalf("seed %d: the write at %d replaced %q unseen, and no conflict shows it", seed, position, text)
			}
		}
		if len(shown) > 5*edits {
			t.Errorf("seed %d: %d writes show %d conflicts", seed, edits, len(shown))
		}
	}
}

// The ops have no base, and each overwrites a part of the same large value.
func TestManySmallOpsStoreOneLargeValueOnce(t *testing.T) {
	c := newCrew(map[string]any{"s": strings.Repeat("a", 7900) + ",b,c"}, splits[:2]...)
	c.Chains = lens.Chains{}
	ops := must.Get(c.Translator().Resolve(2, []lens.NamedOp{{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"p1": "x"}}}))
	from := &lens.Origin{Revision: 2, Stamp: lens.Stamp{Position: 2, Version: 2, Author: "mallory", Launch: 1}}
	var stored []byte
	for _, conflict := range must.Get(c.Edit(slices.Repeat(ops, lens.MaxOps), from)) {
		stored = wire.AppendConflict(&conflict, stored)
	}
	if len(stored) > 100*lens.MaxOps {
		t.Errorf("the conflicts of %d ops take %d bytes", lens.MaxOps, len(stored))
	}
}

// In each case Ana, who is away, changes one thing, and Bo's unseen change is too large for the two to be merged at once.
func TestNoSizeMakesAWriteReplaceWhatItDidNotChange(t *testing.T) {
	many := func(prefix string, count int) (items []any) {
		for i := range count {
			items = append(items, fmt.Sprint(prefix, i))
		}
		return items
	}
	words := func(word string, count int) string { return strings.Repeat(word+" ", count) }
	const fields = "{create: c, fields: {s: string, text: {type: string, merge: text}, set: {type: array, of: string, merge: set}}}"
	for name, c := range map[string]struct {
		field               string
		first, bo, ana, end any
	}{
		"a small write meets many members": {"set", []any{}, many("b", 2000), []any{"a"}, append(many("b", 2000), "a")},
		"a small write meets a long text":  {"text", "one", words("b", 50_000) + "one", "one two", words("b", 50_000) + "one two"},
		"the result is over a megabyte": {
			"text", "one", words("bbbb", 120_000) + "one", "one " + words("aaaa", 120_000), words("bbbb", 120_000) + "one " + words("aaaa", 120_000),
		},
		"a write removes most of a value": {"s", words("a", 50_000) + ",b,c", words("a", 50_000) + ",b,z", "a,b,c", "a,b,z"},
	} {
		crew := newCrew(map[string]any{c.field: c.first}, fields, splits[1])
		ana := crew.tablet("ana", 1)
		crew.write(crew.tablet("bo", 1), "update", map[string]any{c.field: c.bo})
		crew.write(ana, "update", map[string]any{c.field: c.ana})
		if got := crew.tablet("", 1).read()[c.field]; !reflect.DeepEqual(got, c.end) || len(crew.shown) > 0 {
			t.Errorf("%s: the record has %.40s, with %d conflicts", name, fmt.Sprint(got), len(crew.shown))
		}
		if crew.write(crew.tablet("cy", 1), "update", map[string]any{c.field: c.first}); len(crew.record().Cells) != 1 {
			t.Errorf("%s: a write that has seen everything leaves %d cells", name, len(crew.record().Cells))
		}
	}
}

// Ana's array is too small to pay for a conflict that holds Bo's and the merged one.
func TestASmallWriteThatClashesWithALargeArrayLeavesItInTheConflict(t *testing.T) {
	photos := func(caption string, more ...any) map[string]any {
		return map[string]any{"photos": append([]any{map[string]any{"id": "a", "url": "a", "caption": caption}}, more...)}
	}
	c := newCrew(map[string]any{"photos": []any{}}, "{create: c, fields: {photos: {type: array, of: {url: string, caption: string}}}}",
		"{alter: c.photos, type: list, key: url}")
	c.write(c.tablet("cy", 2), "update", photos("-"))
	ana := c.tablet("ana", 2)
	c.write(c.tablet("bo", 2), "update", photos("Bo's", map[string]any{"id": "b", "url": "b", "caption": strings.Repeat("x", 20_000)}))
	c.write(ana, "update", photos("Ana's"))
	if got := fmt.Sprint(c.tablet("", 2).read()["photos"]); !strings.Contains(got, "Ana's") || len(got) < 20_000 {
		t.Errorf("the record has %.100s", got)
	}
	if len(c.shown) != 1 || c.shown[0].Won.Value == "" || !strings.Contains(string(c.shown[0].Lost.Value), "Bo's") {
		t.Errorf("the conflicts are %.300s", fmt.Sprint(c.shown))
	}
}

// Ana changes one caption and Bo another. Cy replaces Bo's and then Di replaces Ana's, on top of a long chain.
func TestAClashOverOneItemLeavesTheClaimsOnOthers(t *testing.T) {
	photos := func(a, b string, more ...any) map[string]any {
		return map[string]any{"photos": append([]any{map[string]any{"url": "a", "caption": a}, map[string]any{"url": "b", "caption": b}}, more...)}
	}
	c := newCrew(photos("-", "-"), "{create: c, fields: {photos: {type: array, of: {url: string, caption: string}}}}",
		"{extract: c.photos, into: photos, parent: job, key: url}")
	tablets := c.together(44, func(int) uint32 { return 1 })
	for _, other := range tablets[4:] {
		c.write(other, "update", photos("-", "-", map[string]any{"url": other.name}))
	}
	ana, bo, cy, di := tablets[0], tablets[1], tablets[2], tablets[3]
	c.write(ana, "update", photos("Ana's", "-"))
	c.write(bo, "update", photos("-", "Bo's"))
	c.write(cy, "update", photos("-", "Cy's"))
	c.shown = nil
	c.write(di, "update", photos("Di's", "-"))
	if !slices.ContainsFunc(c.shown, func(c lens.Conflict) bool { return c.Lost.Author == ana.name }) {
		t.Errorf("Ana is not among the losers of %d conflicts", len(c.shown))
	}
}

func TestASummarizedRecordShowsTheSameSidesOfAConflict(t *testing.T) {
	c, random := newCrew(map[string]any{"s": "a,b,c"}, splits...), rand.New(rand.NewPCG(1, 1))
	tablets := c.together(4, func(i int) uint32 { return 1 + uint32(i) })
	for n := range 60 {
		c.write(tablets[n%4], "update", changePart(tablets[n%4], random.IntN(3), fmt.Sprint("x", n)))
	}
	summarized := c.Translator().Summarized(c.record())
	for _, conflict := range c.shown[len(c.shown)-20:] {
		want, _ := c.Translator().TranslateConflict(c.record(), conflict, 2)
		if got, _ := c.Translator().TranslateConflict(summarized, conflict, 2); summarized == c.record() || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	}
}

// Nobody writes the copy, so only its formula gives it.
func TestARecordIsSummarizedAlthoughItsTableHasAFormula(t *testing.T) {
	c := newCrew(map[string]any{"old": "a,b,c"}, "{create: c, fields: {old: string}}", "{add: c.s, type: string, from: old}", splits[1], splits[2],
		"{add: c.copy, type: string, from: old}")
	tablets := c.together(4, func(i int) uint32 { return 2 + uint32(i%3) })
	for n := range 60 {
		c.write(tablets[n%4], "update", changePart(tablets[n%4], n/4%2, fmt.Sprint("x", n)))
	}
	summarized := c.Translator().Summarized(c.record())
	if summarized == c.record() {
		t.Fatalf("a record of %d cells has no summary", len(summarized.Cells))
	}
	for i, conflict := range c.shown[len(c.shown)-20:] {
		want, _ := c.Translator().TranslateConflict(c.record(), conflict, 2+uint32(i%3))
		if got, _ := c.Translator().TranslateConflict(summarized, conflict, 2+uint32(i%3)); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	}
	reader := c.tablet("", 5)
	want := reader.read()
	reader.Put(c.Translator().Catalog().Version(1).Tables[0].Slot, "r", summarized)
	if got := reader.read(); !reflect.DeepEqual(got, want) || got["copy"] != "a,b,c" {
		t.Errorf("it reads %v, want %v", got, want)
	}
}

// Only the street still depends on Ana's postcode. Di's edit replaces the street first, so its district does not read her cell.
func TestAChangeStandsAlthoughTheWriteDoesNotReadItsCell(t *testing.T) {
	c := newCrew(map[string]any{"address": "s,c,d-1"}, "{create: c, fields: {address: string}}",
		`{split: c.address, into: [street, city, postcode], separator: ","}`, `{split: c.postcode, into: [district, sector], separator: "-"}`)
	ana, bo, di := c.tablet("ana", 2), c.tablet("bo", 1), c.tablet("di", 3)
	c.write(c.tablet("office", 1), "update", map[string]any{"address": "s,town,d-1"})
	c.write(ana, "update", map[string]any{"postcode": "d-2"})
	c.write(bo, "update", map[string]any{"address": "road,c,d-1"})
	c.write(c.tablet("cy", 3), "update", map[string]any{"city": "village", "district": "e", "sector": "2"})

	ops := must.Get(c.Translator().Resolve(3, []lens.NamedOp{{Op: "update", Collection: "c", ID: "r",
		Set: map[string]any{"street": "lane", "district": "f"}, Base: map[string]any{"district": "d"}}}))
	from := &lens.Origin{Revision: 3, Seen: 1, Stamp: lens.Stamp{Position: c.position + 1, Version: 3, Author: di.name, Launch: 1}}
	var told []string
	for _, conflict := range c.Translator().Unmerged(must.Get(c.Edit(ops, from))...) {
		told = append(told, conflict.Lost.Author)
	}
	if slices.Contains(told, "ana") || !slices.Contains(told, "cy") {
		t.Errorf("Di has replaced Cy's district and left Ana's sector, but the losers are %q", told)
	}
}
