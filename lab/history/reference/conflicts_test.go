package reference_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// Di saves the city unchanged, so she loses nothing to the last write, and an earlier writer of the city may have to be told instead.
// That is Ana, unless Cy has replaced her city before, and she was told then. An edit that is only pending, in a layer, excuses nothing.
func TestAValueThatHasBeenReplacedIsNotLostAgain(t *testing.T) {
	catalog := schema.NewCatalog()
	for _, source := range []string{
		"{version: 1, steps: [{create: c, fields: {address: string}}]}",
		`{version: 2, steps: [{split: c.address, into: [street, city], separator: ","}]}`,
	} {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("test.yaml", []byte(source))))
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
	}
	translator := must.Get(reference.New(catalog.Versions()))
	type write struct {
		author, field string
		value, base   any
	}
	for replaced, want := range map[bool][]uint64{false: {5}, true: {4}} {
		writes := []write{{"office", "address", "a,b", nil}, {"ana", "city", "ana's", nil}, {"bo", "address", "bo's,b", "a,b"}}
		if replaced {
			writes = append(writes, write{"cy", "city", "cy's", nil})
		}
		writes = append(writes, write{"di", "city", "b", "b"}, write{"cy", "city", "last", "older"})
		space, told := reference.NewSpace(), []uint64{}
		for i, w := range writes {
			op, version := reference.NamedOp{Op: "create", Collection: "c", ID: "r", Set: map[string]any{w.field: w.value}}, uint32(2)
			if w.field == "address" {
				version = 1
			}
			if w.base != nil {
				op.Op, op.Base = "update", map[string]any{w.field: w.base}
			}
			from := &reference.Origin{Stamp: reference.Stamp{Position: uint64(i + 1), Version: version, Author: w.author, Launch: 1}, Seen: 1, Head: 2, Latest: 2,
				Saw: func(s reference.Stamp) bool { return s.Position == 1 || s.Author == w.author }}
			if w.author == "di" {
				pending := reference.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"city": "pending"}}
				seenAll := *from
				seenAll.Seen, seenAll.Saw = uint64(i), func(reference.Stamp) bool { return true }
				space.Layer().Apply(translator, must.Get(translator.Resolve(2, []reference.NamedOp{pending})), &seenAll)
			}
			for _, c := range space.Apply(translator, must.Get(translator.Resolve(version, []reference.NamedOp{op})), from) {
				if c.Required && c.Lost.Author == "ana" {
					told = append(told, c.Won.Position)
				}
			}
		}
		if !slices.Equal(told, want) {
			t.Errorf("Ana must be told of the writes at %v, and not %v", want, told)
		}
	}
}

// Ana's empty district makes the postcode "-1", which does not split into her values again. Bo sees that postcode and replaces it, so
// Cy's later write takes nothing from Ana.
func TestAPartThatItsWholeHasReplacedKnowinglyIsNotLostAgain(t *testing.T) {
	catalog := schema.NewCatalog()
	for _, source := range []string{
		"{version: 1, steps: [{create: c, fields: {postcode: string}}]}",
		`{version: 2, steps: [{split: c.postcode, into: [district, sector], pattern: '^(?P<district>[a-z]+)-(?P<sector>[0-9]+)$'}]}`,
	} {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("test.yaml", []byte(source))))
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
	}
	translator, space := must.Get(reference.New(catalog.Versions())), reference.NewSpace()
	var told []string
	for i, w := range []struct {
		author, field string
		version       uint32
		seen          uint64
		value, base   any
	}{
		{"office", "postcode", 1, 0, "a-1", nil},
		{"ana", "district", 2, 1, "", "a"},
		{"bo", "postcode", 1, 2, "none", "-1"},
		{"cy", "district", 2, 1, "c", "a"},
	} {
		op := reference.NamedOp{Op: "create", Collection: "c", ID: "r", Set: map[string]any{w.field: w.value}}
		if w.base != nil {
			op.Op, op.Base = "update", map[string]any{w.field: w.base}
		}
		ops := must.Get(translator.Resolve(w.version, []reference.NamedOp{op}))
		ops[0].OnTop = w.author == "bo"
		from := &reference.Origin{Stamp: reference.Stamp{Position: uint64(i + 1), Version: w.version, Author: w.author, Launch: 1}, Seen: w.seen, Head: 2, Latest: 2,
			Saw: func(s reference.Stamp) bool { return s.Position <= w.seen }}
		for _, c := range space.Apply(translator, ops, from) {
			if c.Required {
				told = append(told, c.Lost.Author)
			}
		}
	}
	if !slices.Equal(told, []string{"bo"}) {
		t.Errorf("%v must be told of a loss, and not Bo alone", told)
	}
}
