package lens_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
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
