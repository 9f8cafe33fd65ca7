package items_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// publish returns a catalog with one collection c, whose field f has a type, and a version for each step.
func publish(t *testing.T, fieldType string, steps ...string) *schema.Catalog {
	t.Helper()
	catalog := schema.NewCatalog()
	for i, step := range append([]string{"{create: c, fields: {f: " + fieldType + "}}"}, steps...) {
		file, err := migration.Parse(fmt.Sprintf("%d.yaml", i+1), fmt.Appendf(nil, "version: %d\nsteps: [%s]", i+1, step))
		check(t, err)
		entry, _, err := migration.Publish(catalog, file)
		check(t, err)
		catalog, err = catalog.Apply(entry)
		check(t, err)
	}
	return catalog
}

func TestLensFindsItemsByID(t *testing.T) {
	const tasks = "{type: array, of: {text: string, cm: int}}"
	const rooms = "{type: array, of: {name: string, tasks: {type: array, of: {text: string}}}}"
	const metres = "{convert: c.f, from: [cm], to: {m: int}, up: {m: cm / 100}, down: {cm: m * 100}}"
	for _, c := range []struct {
		about, fieldType, step string
		down                   bool
		written, memory, want  string
	}{
		{"a hidden field follows its item through a rewording and a reordering", tasks, "{add: c.f.photo, type: string, default: none}", false,
			"[{$id: b, text: Valve}, {$id: a, text: Vent}, {$id: n, text: Seal}]", "[{$id: a, text: Valve, photo: A}, {$id: b, text: Seal, photo: B}]",
			"[{$id: b, text: Valve, photo: B}, {$id: a, text: Vent, photo: A}, {$id: n, text: Seal, photo: none}]"},
		{"a finer value stays unless its coarse form changes", tasks, metres, true,
			"[{$id: b, m: 2}, {$id: a, m: 2}]", "[{$id: a, cm: 150}, {$id: b, cm: 250}]", "[{$id: b, cm: 250}, {$id: a, cm: 200}]"},
		{"nested items have ids of their own", rooms, "{add: c.f.tasks.done, type: bool}", false,
			"[{$id: a, tasks: [{$id: y}, {$id: x}]}]", "[{$id: a, tasks: [{$id: x, done: true}, {$id: y}]}]", "[{$id: a, tasks: [{$id: y}, {$id: x, done: true}]}]"},
		{"a renamed array keeps its ids", rooms, "{rename: c.f.tasks, to: jobs}", false,
			"[{$id: a, tasks: [{$id: x}]}]", "null", "[{$id: a, jobs: [{$id: x}]}]"},
		{"an expression sees no hidden id", rooms, "{add: c.f.copy, type: string, from: toJson(tasks)}", false,
			"[{$id: a, tasks: [{$id: x, text: V}]}]", "null", `[{$id: a, tasks: [{$id: x, text: V}], copy: '[{"text":"V"}]'}]`},
		{"only a chosen id is stored in a keyed array", tasks, "{alter: c.f, type: list}", false,
			"[{$id: a}, {$id: b}]", "[{$id: b, id: front}]", "[{$id: a}, {$id: b, id: front}]"},
		{"plain values find their items by content, and one with no value stays", "{type: array, of: string}", "{extract: c.f, into: tags, parent: owner}", false,
			"[y, x]", "[{$id: a, value: x}, {$id: e}, {$id: b, id: why, value: y}]", "[{$id: b, id: why, value: y}, {$id: e}, {$id: a, value: x}]"},
	} {
		t.Run(c.about, func(t *testing.T) {
			catalog := publish(t, c.fieldType, c.step)
			l := &catalog.Version(2).Lenses[0]
			direction, down, err := items.Compile(l, catalog.Slot(l.Consumes[0]).Type, catalog.Slot(l.Introduces[0]).Type)
			check(t, err)
			if c.down {
				direction = down
			}
			out := make([]any, 2)
			if direction.Run([]any{parse(t, c.written), parse(t, c.memory)}, out); !reflect.DeepEqual(out[0], parse(t, c.want)) {
				t.Errorf("got %v\nwant %s", out[0], c.want)
			}
		})
	}
}

func TestKeyReachesEveryFormThatHasItsField(t *testing.T) {
	catalog := publish(t, "{type: array, of: {link: string, n: int}}",
		"{rename: c.f.link, to: url}", "{add: c.f.caption, type: string, key: url}", "{remove: c.f.url}")
	for i, want := range []items.Keys{{{"link"}}, {{"url"}}, {{"url"}}, nil} {
		slot := catalog.Version(uint32(i + 1)).Table("c").Fields[0].Slot
		if got := items.KeysOf(catalog, slot); !reflect.DeepEqual(got, want) {
			t.Errorf("version %d has the keys %v, want %v", i+1, got, want)
		}
	}
}
