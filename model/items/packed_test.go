package items_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// The fields of the items below. The first sorts before the hidden id, which no real name does.
var fieldNames = []string{"!", "a", "cm", "id", "m", "n", "photo", "text"}

func anyField(random *rand.Rand, name string) any {
	if name == "cm" || name == "m" {
		return []any{nil, 100.0, 250.0}[random.IntN(3)]
	}
	object := map[string]any{"x": 1.0}
	all := []any{nil, "", "seal", "vent", true, 1.0, -0.5, []any{}, object, map[string]any{"x": 1.0, "y": nil}, strings.Repeat("é", 300)}
	return all[random.IntN(len(all))]
}

// nextArray returns an array with a few random changes.
func nextArray(random *rand.Rand, array []any) []any {
	array = slices.Clone(array)
	for range random.IntN(4) {
		at, name := random.IntN(len(array)+1), fieldNames[min(random.IntN(40), 1)*(1+random.IntN(len(fieldNames)-1))]
		switch roll := random.IntN(8); {
		case at == len(array) || roll < 2:
			array = slices.Insert(array, random.IntN(len(array)+1), any(items.Item{items.IDKey: fmt.Sprint("~", random.Uint32())}))
		case roll == 2:
			array = slices.Delete(array, at, at+1)
		case roll == 3:
			array[0], array[at] = array[at], array[0]
		default:
			item := items.Open(items.With(array[at], name, nil))
			item[name], array[at] = anyField(random, name), item // a null stays spelled out
		}
	}
	return array
}

func encoded(t *testing.T, v any) value.Raw {
	t.Helper()
	raw, err := value.Encode(v)
	check(t, err)
	return raw
}

func TestPackedItemsBehaveAsOpenOnesDo(t *testing.T) {
	catalog := publish(t, "{type: array, of: {text: string, cm: int, a: {x: int, y: int}, n: json}}",
		"{add: c.f.photo, type: string}", "{rename: c.f.text, to: label}", "{remove: c.f.n}", "{add: c.f.m, type: int, default: 7}",
		"{convert: c.f, from: [cm], to: {dm: int}, up: {dm: cm / 10}, down: {cm: dm * 10}}", "{add: c.f.a.z, type: int}")
	array := catalog.Slot(catalog.Version(1).Table("c").Fields[0].Slot).Type
	var directions []*items.Direction
	for _, v := range catalog.Versions()[1:] {
		l := &v.Lenses[0]
		up, down, err := items.Compile(l, catalog.Slot(l.Consumes[0]).Type, catalog.Slot(l.Introduces[0]).Type)
		check(t, err)
		directions = append(directions, up, down)
	}
	counts := map[bool]int{}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var packer items.Packer
		open, packed := [2]any{nil, []any{}}, [2]any{nil, []any{}}
		for range 30 {
			open = [2]any{open[1], nextArray(random, open[1].([]any))}
			packed = [2]any{packed[1], packer.Decode(encoded(t, open[1]))}
			before, after := encoded(t, open[0]), encoded(t, open[1])
			if got := packer.DecodeDiff(value.MakeDiff(before, after), after); encoded(t, got) != before {
				t.Fatalf("seed %d: the base %v is decoded as %v", seed, open[0], items.OpenAll(got))
			}
			for _, item := range packed[1].([]any) {
				counts[items.IsPacked(item)]++
			}
			name := fieldNames[random.IntN(len(fieldNames))]
			entry := anyField(random, name)
			want := answersAbout(t, array, directions, open, name, entry)
			for _, arrays := range [][2]any{packed, {open[0], packed[1]}, {packed[0], open[1]}} {
				got := answersAbout(t, array, directions, arrays, name, entry)
				for i := range want {
					if len(got) != len(want) || got[i] != want[i] {
						t.Fatalf("seed %d: answer %d is\n%v, and not\n%v", seed, i, got[i].Decode(), want[i].Decode())
					}
				}
			}
		}
	}
	if counts[true] < 10_000 || counts[false] < 500 {
		t.Errorf("%d items were packed, and %d were not", counts[true], counts[false])
	}
}

// answersAbout returns what the functions that take packed items make of two arrays.
func answersAbout(t *testing.T, array schema.Type, directions []*items.Direction, arrays [2]any, name string, entry any) (answers []value.Raw) {
	note := func(all ...any) { answers = append(answers, encoded(t, all)) }
	before, after := arrays[0], arrays[1]
	note(after, items.OpenAll(after), items.Strip(array, after), items.Derive(array, after), items.Equal(array, before, after), items.Hides(after, before))
	for _, c := range items.Cut(array, before, after) {
		note(c.ID, c.Old, c.New, c.Reordered, fmt.Sprint(items.Differing(*array.Of, c.Old, c.New), items.AppendNames(nil, c.New)))
		note(items.Field(c.New, name), items.EncodedField(c.New, name).Decode(), items.SameField(array.Of, c.Old, c.New, name))
		note(items.With(c.New, name, entry), items.WithFieldOf(c.New, name, c.Old), items.ID(items.With(c.New, items.IDKey, "other")))
	}
	for _, d := range directions {
		out := make([]any, 1)
		d.Run([]any{after, before}, out)
		note(out[0])
	}
	return answers
}

func TestAnItemWithItsFieldsOutOfOrderIsNotPacked(t *testing.T) {
	raw := value.Raw("\x07\x01\x08\x03\x03$id\x06\x01x\x01b\x02\x01a\x01")
	check(t, raw.Check())
	if got := new(items.Packer).Decode(raw); !reflect.DeepEqual(got, raw.Decode()) {
		t.Errorf("got %v", got)
	}
}

func TestPlacesAreThoseOfAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		ids, want := make([]string, random.IntN(40)), map[string]int{}
		for i := range ids {
			ids[i] = fmt.Sprint(random.IntN(50))
			want[ids[i]] = i
		}
		places := items.PlacesIn(ids)
		for range 60 {
			id := fmt.Sprint(random.IntN(50))
			index, ok := want[id]
			if got, has := places.Of(id); got != index || has != ok || places.Has(id) != ok || places.At(id) != index {
				t.Fatalf("%s is at %d in %v", id, got, ids)
			}
		}
	}
}
