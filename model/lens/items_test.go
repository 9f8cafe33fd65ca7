package lens_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestALongArrayKeepsItsItemsWhenAllOfThemChange(t *testing.T) {
	const count = 8000 // about as many as fit in an edit
	checks := func(answer string) string {
		items := make([]any, count)
		for i := range items {
			question := fmt.Sprintf("Is the flange on joint number %d free of any corrosion, pitting and leaks?", i)
			items[i] = map[string]any{"question": question, "answer": answer}
		}
		return string(must.Get(json.Marshal(map[string]any{"checks": items})))
	}
	s := newSpace(extend(schema.NewCatalog(),
		`{create: inspections, fields: {checks: {type: array, of: {question: string, answer: string}}}}`,
		`{extract: inspections.checks, into: checks, parent: job}`))
	must.Get(s.edit(1, create(checks("unchecked"))))
	before := s.List(2, "checks")
	if err := s.lower(2, fmt.Sprintf(`{"op": "update", "collection": "checks", "id": %q, "set": {"answer": "fail"}}`, before[0]["id"])); err != nil {
		t.Fatal(err)
	}
	must.Get(s.edit(1, update(checks("ok"))))
	after := s.List(2, "checks")
	if len(after) != count {
		t.Fatalf("version 2 lists %d of %d checks", len(after), count)
	}
	for i, check := range after {
		if check["id"] != before[i]["id"] || check["question"] != before[i]["question"] || check["answer"] != "ok" {
			t.Fatalf("%v has become %v", before[i], check)
		}
	}
}

// Each tablet adds, changes and removes items of its own, in whichever fields its version has. This is P4 and P15.
func TestChangesToDifferentItemsAllStay(t *testing.T) {
	for seed := range uint64(24) {
		key := []string{"", ", key: name"}[seed%2]
		c := newCrew(map[string]any{"parts": []any{}},
			"{create: c, fields: {parts: {type: array, of: {name: string, qty: string, note: string}}}}",
			"{alter: c.parts, type: list"+key+"}, {add: c.parts.finding, type: string}",
			"{convert: c.parts, from: [qty], to: {qty: int}, up: int(qty), down: string(qty)}",
			"{remove: c.parts.note}")
		random, want, mayConflict := rand.New(rand.NewPCG(seed, 0)), map[string]map[string]any{}, seed%4 >= 2
		c.play(random, 3, 16, func(who int, tab *tablet, n int) map[string]any {
			items := tab.read()["parts"].([]any)
			own := func(item any) bool { return item.(map[string]any)["name"].(string)[0] == byte('a'+who) }
			from := random.IntN(len(items) + 1)
			at := from + slices.IndexFunc(items[from:], own)
			if at < from {
				name := fmt.Sprintf("%c%d", 'a'+who, n)
				want[name] = map[string]any{"name": name}
				return map[string]any{"parts": append(items, map[string]any{"name": name})}
			}
			item, text := items[at].(map[string]any), fmt.Sprint(n)
			meant := want[item["name"].(string)]
			switch roll := random.IntN(4); {
			case roll == 0 && mayConflict:
				delete(want, item["name"].(string))
				items = slices.Delete(items, at, at+1)
			case roll == 1 && tab.version > 1:
				item["finding"], meant["finding"] = text, text
			case roll == 2 && tab.version < 4:
				item["note"], meant["note"] = text, text
			case tab.version > 2:
				item["qty"], meant["qty"] = float64(n), text
			default:
				if mayConflict {
					text = "about " + text
				}
				item["qty"], meant["qty"] = text, text
			}
			return map[string]any{"parts": items}
		})
		got := map[string]map[string]any{}
		for _, item := range c.tablet("reader", 2).read()["parts"].([]any) {
			fields := item.(map[string]any)
			name := fields["name"].(string)
			if delete(fields, "id"); got[name] != nil {
				t.Fatalf("seed %d: there are two of %s", seed, name)
			}
			got[name] = fields
		}
		if !reflect.DeepEqual(got, want) || len(c.shown) > 0 && !mayConflict {
			t.Fatalf("seed %d: with %d conflicts,\n got %v\nwant %v", seed, len(c.shown), got, want)
		}
	}
}

// A part is removed, and one like it is added. Only the write between the two shows that they are not the same part.
func TestANewItemIsNewHoweverManyHaveComeAndGone(t *testing.T) {
	c := newCrew(map[string]any{"parts": []any{}},
		"{create: c, fields: {parts: {type: array, of: {kind: string, note: string}}}}", "{add: c.parts.tested, type: bool}")
	part := func(kind string, n int) map[string]any { return map[string]any{"kind": kind, "note": fmt.Sprint(n)} }
	write := func(version uint32, parts ...any) {
		c.write(c.tablet("ana", version), "update", map[string]any{"parts": parts})
	}
	write(2, map[string]any{"kind": "elbow", "note": "worn", "tested": true}, part("tee", 0))
	elbow := map[string]any{"kind": "elbow", "note": "worn"}
	for n := range 40 {
		write(1, elbow, part("tee", n))
		write(1, elbow, part("tee", n), part("tee", n+1))
	}
	write(1, part("tee", 40))
	write(1, part("tee", 40), part("elbow", 41))
	if got := c.tablet("reader", 2).read()["parts"].([]any)[1]; !reflect.DeepEqual(got, part("elbow", 41)) {
		t.Errorf("the new part is %v", got)
	}
}

// Apps of every version take turns, and each has seen everything. One version is rolled back on the way, and its apps go on.
// No item has a key. What is read at the end must be what was meant, unless a doubt was reported.
func TestNestedItemsKeepTheirFieldsOrAreInDoubt(t *testing.T) {
	// For each version, the fields of a tap that it has besides its kind and its make, and what they are called there.
	shows := []map[string]string{1: {"note": "note", "size": "size"}, {"note": "note", "size": "size", "tested": "tested"},
		{"size": "bore", "tested": "tested"}, {"note": "note", "size": "size", "tested": "tested", "colour": "colour"}}
	const histories = 16
	clean := 0
	for seed := range uint64(histories) {
		c := newCrew(map[string]any{"floors": map[string]any{"top": map[string]any{"rooms": []any{
			map[string]any{"name": "hall", "use": "none", "taps": []any{}}, map[string]any{"name": "bath", "use": "none", "taps": []any{}},
		}}}},
			"{create: c, fields: {floors: {type: map, of: {rooms: {type: array, of: {name: string, use: string, taps: {type: array, of: {kind: string, make: string, note: string, size: string}}}}}}}}",
			"{add: c.floors.rooms.taps.tested, type: string}",
			"{remove: c.floors.rooms.taps.note}, {convert: c.floors.rooms.taps, from: [size], to: {bore: string}, up: size, down: bore}")
		random, want := rand.New(rand.NewPCG(seed, 0)), [2][]map[string]any{}
		rooms := func(doc map[string]any) []any {
			return doc["floors"].(map[string]any)["top"].(map[string]any)["rooms"].([]any)
		}
		for n := range 24 {
			if n == 12 {
				catalog := c.Translator().Catalog()
				rollback, _, _ := migration.Rollback(catalog, 3, nil)
				catalog = must.Get(catalog.Apply(rollback))
				fork, _, _ := migration.Publish(catalog, must.Get(migration.Parse("4.yaml",
					[]byte("{version: 4, parent: 2, steps: [{add: c.floors.rooms.taps.colour, type: string}]}"))))
				c.SetTranslator(extend(must.Get(catalog.Apply(fork))))
			}
			tab := c.tablet("ana", 1+random.Uint32N(c.Translator().Catalog().Latest()))
			doc, r := tab.read(), random.IntN(2)
			room := rooms(doc)[r].(map[string]any)
			taps := room["taps"].([]any)
			for range 1 + random.IntN(4)/3 {
				at, text := random.IntN(len(taps)+1), fmt.Sprint(random.IntN(40))
				switch names := slices.Sorted(maps.Keys(shows[tab.version])); {
				case at == len(taps):
					text = fmt.Sprint(n, " ", len(taps), " ", text)
					tap, meant := map[string]any{"kind": "tap", "make": text, shows[tab.version]["size"]: text}, map[string]any{"make": text, "size": text}
					at = random.IntN(at + 1)
					taps, want[r] = slices.Insert(taps, at, any(tap)), slices.Insert(want[r], at, meant)
				case random.IntN(4) == 0:
					taps, want[r] = slices.Delete(taps, at, at+1), slices.Delete(want[r], at, at+1)
				default:
					name := names[random.IntN(len(names))]
					taps[at].(map[string]any)[shows[tab.version][name]], want[r][at][name] = text, text
				}
			}
			room["taps"] = taps
			c.write(tab, "update", map[string]any{"floors": doc["floors"]})
		}
		if len(c.shown) > 0 {
			continue
		}
		clean++
		for version := range uint32(4) {
			for r, room := range rooms(c.tablet("reader", version+1).read()) {
				meant := []any{}
				for _, tap := range want[r] {
					fields := map[string]any{"kind": "tap", "make": tap["make"]}
					for name, as := range shows[version+1] {
						if tap[name] != nil {
							fields[as] = tap[name]
						}
					}
					meant = append(meant, fields)
				}
				if got := room.(map[string]any)["taps"]; !reflect.DeepEqual(got, meant) {
					t.Errorf("seed %d: version %d reads\n%v, not\n%v", seed, version+1, got, meant)
				}
			}
		}
	}
	if clean < histories/2 {
		t.Errorf("only %d of %d histories had no conflict", clean, histories)
	}
}

// Ana's write rests on an edit that was rejected, so it also gives a part the name that she had entered there.
func TestALaterConvertChangesNothingThatAnEarlierWriteLeft(t *testing.T) {
	steps := []string{"{create: c, fields: {parts: {type: array, of: {name: string, qty: string}}}}", "{add: c.parts.finding, type: string}",
		"{convert: c.parts, from: [qty], to: {qty: int}, up: int(qty), down: string(qty)}"}
	parts := func(name, qty string) map[string]any {
		return map[string]any{"parts": []any{map[string]any{"name": name, "qty": qty}}}
	}
	c := newCrew(parts("seal", "1"), steps...)
	write := func(position uint64, version uint32, revision uint64, base, set map[string]any) {
		ops := must.Get(c.Translator().Resolve(version, []lens.NamedOp{{Op: "update", Collection: "c", ID: "r", Set: set, Base: base}}))
		must.Get(c.Edit(ops, &lens.Origin{Stamp: lens.Stamp{Position: position, Version: version, Author: "ana", Launch: 1}, Seen: position - 1, Revision: revision}))
	}
	write(2, 2, 2, parts("seal", "1"), parts("seal", "2"))
	write(3, 1, 2, parts("gasket", "2"), parts("gasket", "3"))
	write(4, 1, 3, c.tablet("", 1).read(), parts("gasket", "4"))
	if got := fmt.Sprint(c.tablet("", 1).read()["parts"]); got != "[map[name:gasket qty:4]]" {
		t.Errorf("version 1 reads %s", got)
	}
}

const convertedParts = "{convert: c.f, from: [qty], to: {qty: int}, up: int(qty), down: string(qty)}"

// alternate has two versions take turns to change the quantity of the first of some parts.
func alternate(c *crew, turns int) {
	for n := range turns {
		by := c.tablet("bo", uint32(2-n%2))
		parts := by.read()["f"].([]any)
		parts[0].(map[string]any)["qty"] = []any{n, fmt.Sprint(n)}[n%2]
		c.write(by, "update", map[string]any{"f": parts})
	}
}

func part(sku, maker string, qty any) map[string]any {
	return map[string]any{"sku": sku, "maker": maker, "qty": qty}
}

func newParts(steps string) *crew {
	return newCrew(map[string]any{"f": []any{part("seal", "Acme", "1"), part("hose", "Brio", "2")}},
		"{create: c, fields: {f: {type: array, of: {sku: string, maker: string, qty: string}}}}", steps)
}

// After many changes of version, an old app replaces a part. That is a conflict only if the part held something hidden.
func TestADoubtAfterALongHistoryIsStillChecked(t *testing.T) {
	for _, finding := range []any{nil, "worn"} {
		c := newParts(convertedParts + ", {add: c.f.finding, type: string}")
		by := c.tablet("bo", 2)
		parts := by.read()["f"].([]any)
		if finding != nil {
			parts[1].(map[string]any)["finding"] = finding
		}
		c.write(by, "update", map[string]any{"f": parts})
		alternate(c, 40)
		by = c.tablet("ana", 1)
		c.write(by, "update", map[string]any{"f": []any{by.read()["f"].([]any)[0], part("valve", "Brio", "7")}})
		if (len(c.shown) > 0) != (finding != nil) {
			t.Errorf("with the finding %v, there are %d conflicts", finding, len(c.shown))
		}
	}
}

// An old app adds a part, replaces one that had a finding, and then adds another. To undo the second write must leave the others.
func TestToKeepTheLostSideOfADoubtLeavesOtherEdits(t *testing.T) {
	c := newParts("{add: c.f.finding, type: string}")
	by := c.tablet("bo", 2)
	parts := by.read()["f"].([]any)
	parts[1].(map[string]any)["finding"] = "worn"
	c.write(by, "update", map[string]any{"f": parts})
	seal, hose, nut, valve := part("seal", "Acme", "1"), part("hose", "Brio", "2"), part("nut", "Cato", "3"), part("valve", "Brio", "7")
	for _, parts := range [][]any{{seal, hose, nut}, {seal, valve, nut}, {seal, valve, nut, part("bolt", "Dyne", "4")}} {
		c.write(c.tablet("ana", 1), "update", map[string]any{"f": parts})
	}
	if len(c.shown) != 1 {
		t.Fatalf("there are %d conflicts", len(c.shown))
	}
	doubt := &c.shown[0]
	if sets := lens.Keeping(c.Translator(), c.record().Cells, doubt, &doubt.Won); len(sets) > 0 {
		t.Errorf("to keep the side that stands writes %v", sets)
	}
	got := fmt.Sprint(lens.Keeping(c.Translator(), c.record().Cells, doubt, &doubt.Lost)[0].Value.Decode())
	if want := "[map[maker:Acme qty:1 sku:seal] map[finding:worn maker:Brio qty:2 sku:hose] map[maker:Cato qty:3 sku:nut] map[maker:Dyne qty:4 sku:bolt]]"; got != want {
		t.Errorf("to keep the lost side writes %s", got)
	}
}

// A record that has reached its quota takes only writes that clear a field.
func TestClearingAConvertedArrayDropsItsCopies(t *testing.T) {
	for version := range uint32(2) {
		c := newParts(convertedParts)
		alternate(c, 40)
		late := c.tablet("cy", 1)
		if c.write(c.tablet("bo", version+1), "update", map[string]any{"f": []any{}}); len(c.record().Cells) != 1 {
			t.Errorf("after version %d has cleared it, the record has %d cells", version+1, len(c.record().Cells))
		}
		c.write(late, "update", map[string]any{"f": append(late.read()["f"].([]any), part("nut", "Acme", "3"))})
		if got := fmt.Sprint(c.tablet("", 2).read()["f"]); !strings.Contains(got, "qty:3 sku:nut") || len(c.shown) != 1 {
			t.Errorf("a late write leaves %s, with %d conflicts", got, len(c.shown))
		}
	}
}
