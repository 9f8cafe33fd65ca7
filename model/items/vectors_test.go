package items_test

import (
	"encoding/json"
	"os"
	"reflect"
	"slices"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

type vector struct {
	About, Type, ID, From, To, Row           string
	Value, Is, Shown, Saved, Base, Present   any
	Order, Moving, Wanted, Guessed, Returned []string
	Of                                       []int
	Keys                                     items.Keys
	Exact, Create                            bool
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// convert passes a value through JSON, so that its numbers are float64.
func convert(t *testing.T, from, to any) {
	t.Helper()
	text, err := json.Marshal(from)
	check(t, err)
	check(t, json.Unmarshal(text, to))
}

func parse(t *testing.T, text string) (v any) {
	t.Helper()
	var parsed any
	check(t, yaml.Unmarshal([]byte(text), &parsed))
	convert(t, parsed, &v)
	return v
}

func TestVectors(t *testing.T) {
	text, err := os.ReadFile("../../spec/vectors/arrays/device.yaml")
	check(t, err)
	sections := parse(t, string(text)).(map[string]any)
	var types map[string]schema.Type
	convert(t, sections["types"], &types)
	delete(sections, "types")

	functions := map[string]func(*testing.T, schema.Type, vector) any{
		"strip":     func(_ *testing.T, of schema.Type, v vector) any { return items.Strip(of, v.Value) },
		"derive":    func(_ *testing.T, of schema.Type, v vector) any { return items.Derive(of, v.Value) },
		"ascending": func(_ *testing.T, _ schema.Type, v vector) any { return items.Ascending(v.Of) },
		"place":     func(_ *testing.T, _ schema.Type, v vector) any { return items.Place(v.Order, v.Moving, v.Wanted) },
		"holds": func(t *testing.T, of schema.Type, v vector) any {
			raw, err := value.Encode(v.Value)
			check(t, err)
			return items.Holds(of, raw)
		},
		"rehome": func(t *testing.T, _ schema.Type, v vector) any {
			id := items.Rehome(v.ID, v.From, v.To)
			if items.RowID(v.From, v.ID) != v.Row || items.RowID(v.To, id) != v.Row {
				t.Errorf("the row of %s is not %s on both sides", v.ID, v.Row)
			}
			return id
		},
		"give": func(t *testing.T, of schema.Type, v vector) any {
			given, notes := items.Give(of, v.Shown, v.Saved, items.Save{Keys: v.Keys, Seed: 71, Create: v.Create, Exact: v.Exact})
			if !slices.Equal(notes.Guessed, v.Guessed) || !slices.Equal(notes.Returned, v.Returned) {
				t.Errorf("the notes are %+v", notes)
			}
			return given
		},
		"lay": func(t *testing.T, of schema.Type, v vector) any {
			laid := items.Lay(of, v.Base, v.Value, v.Present)
			if again := items.Lay(of, v.Base, v.Value, laid); !reflect.DeepEqual(again, laid) {
				t.Errorf("laid twice, it gives %v", again)
			}
			return laid
		},
	}
	for name, section := range sections {
		var vectors, untouched []vector
		convert(t, section, &vectors)
		convert(t, section, &untouched)
		for _, v := range vectors {
			t.Run(name+"/"+v.About, func(t *testing.T) {
				var got any
				if convert(t, functions[name](t, types[v.Type], v), &got); !reflect.DeepEqual(got, v.Is) {
					t.Errorf("got %v\nwant %v", got, v.Is)
				}
			})
		}
		if !reflect.DeepEqual(vectors, untouched) {
			t.Errorf("%s changes its arguments", name)
		}
	}
}
