package reference_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// Ana adds a word. Bo, who has not seen that, adds it too and then takes it back. Whether his two writes merge as one depends on
// who added the word, which a layer must know as well as the space under it does.
func TestPendingEditsMergeInALayerAsTheyDoInTheLog(t *testing.T) {
	catalog := schema.NewCatalog()
	for _, source := range []string{
		"{version: 1, steps: [{create: c, fields: {address: string}}]}",
		`{version: 2, steps: [{split: c.address, into: [street, city], separator: ", "}, {alter: c.street, merge: text}]}`,
	} {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("test.yaml", []byte(source))))
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
	}
	translator := must.Get(reference.New(catalog.Versions()))
	writes := []struct {
		author, field string
		version       uint32
		value, base   any
	}{
		{"office", "address", 1, "mill, Leeds", nil},
		{"cy", "address", 1, "mill, York", "mill, Leeds"},
		{"ana", "street", 2, "mill old", "mill"},
		{"bo", "street", 2, "old lane", "mill"},
		{"bo", "street", 2, "lane end", "old lane"},
	}
	apply := func(space *reference.Space, first, end int) map[string]reference.Document {
		for i := first; i < end; i++ {
			w := writes[i]
			op := reference.NamedOp{Op: "create", Collection: "c", ID: "r", Set: map[string]any{w.field: w.value}}
			if w.base != nil {
				op.Op, op.Base = "update", map[string]any{w.field: w.base}
			}
			saw := func(s reference.Stamp) bool { return s.Position == 1 || s.Author == w.author }
			at := reference.Stamp{Position: uint64(i + 1), Version: w.version, Author: w.author, Launch: 1}
			ops := must.Get(translator.Resolve(w.version, []reference.NamedOp{op}))
			space.Apply(translator, ops, &reference.Origin{Stamp: at, Seen: 1, Saw: saw, Head: 2, Latest: 2})
		}
		return space.Read(translator, 2, "c", "")
	}
	want := apply(reference.NewSpace(), 0, len(writes))
	for logged := range len(writes) {
		space := reference.NewSpace()
		apply(space, 0, logged)
		if got := apply(space.Layer(), logged, len(writes)); !reflect.DeepEqual(got, want) {
			t.Errorf("over %d logged edits, the layer shows %v, want %v", logged, got, want)
		}
		if got := apply(space, logged, len(writes)); !reflect.DeepEqual(got, want) {
			t.Errorf("after a layer over %d logged edits, the space shows %v, want %v", logged, got, want)
		}
	}
}

// Three authors add and cut a few words and members, and none sees what the others do.
func TestRandomEditsMergeInALayerAsTheyDoInTheLog(t *testing.T) {
	catalog := schema.NewCatalog()
	for _, source := range []string{
		"{version: 1, steps: [{create: c, fields: {address: string, tags: {type: array, of: string, merge: set}}}]}",
		`{version: 2, steps: [{split: c.address, into: [street, city], separator: ", "}, {alter: c.street, merge: text}]}`,
	} {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("test.yaml", []byte(source))))
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
	}
	translator := must.Get(reference.New(catalog.Versions()))
	for seed := range uint64(60) {
		writes := randomWrites(translator, rand.New(rand.NewPCG(seed, 0)))
		apply := func(space *reference.Space, writes []write) map[string]reference.Document {
			for _, w := range writes {
				space.Apply(translator, w.ops, w.from)
			}
			return space.Read(translator, 2, "c", "")
		}
		want := apply(reference.NewSpace(), writes)
		for logged := range writes {
			space := reference.NewSpace()
			apply(space, writes[:logged])
			for _, target := range []*reference.Space{space.Layer(), space} {
				if got := apply(target, writes[logged:]); !reflect.DeepEqual(got, want) {
					t.Fatalf("seed %d, over %d logged edits (layer: %t): got %v, want %v", seed, logged, target != space, got, want)
				}
			}
		}
	}
}

type write struct {
	ops  []reference.Op
	from *reference.Origin
}

func randomWrites(translator *reference.Translator, r *rand.Rand) (writes []write) {
	views := map[string]map[string][]string{}
	add := func(author string, version uint32, seen uint64, op reference.NamedOp) {
		op.Collection, op.ID = "c", "r"
		at := reference.Stamp{Position: uint64(len(writes) + 1), Version: version, Author: author, Launch: 1}
		saw := func(s reference.Stamp) bool { return s.Position <= seen || s.Author == author }
		w := write{must.Get(translator.Resolve(version, []reference.NamedOp{op})), &reference.Origin{Stamp: at, Seen: seen, Saw: saw, Head: 2, Latest: 2}}
		writes = append(writes, w)
	}
	value := func(field string, words []string) any {
		if field == "street" {
			return strings.Join(words, " ")
		}
		members := []any{}
		for _, word := range words {
			members = append(members, word)
		}
		return members
	}
	add("office", 1, 0, reference.NamedOp{Op: "create", Set: map[string]any{"address": "mill, Leeds", "tags": []any{}}})
	for i := range 12 {
		author := []string{"ana", "bo", "cy"}[r.IntN(3)]
		if views[author] == nil {
			views[author] = map[string][]string{"street": {"mill"}}
		}
		v := views[author]
		if r.IntN(6) == 0 {
			address := fmt.Sprint("mill, ", i)
			add("office", 1, 1, reference.NamedOp{Op: "update", Set: map[string]any{"address": address}, Base: map[string]any{"address": "mill, Leeds"}})
		}
		field := []string{"street", "tags"}[r.IntN(2)]
		before := v[field]
		after := slices.Clone(before)
		for range 1 + r.IntN(2) {
			word := []string{"old", "lane", "end"}[r.IntN(3)]
			if at := slices.Index(after, word); at >= 0 {
				after = slices.Delete(after, at, at+1)
			} else {
				after = slices.Insert(after, r.IntN(len(after)+1), word)
			}
		}
		v[field] = after
		add(author, 2, 1, reference.NamedOp{Op: "update", Set: map[string]any{field: value(field, after)}, Base: map[string]any{field: value(field, before)}})
	}
	return writes
}
