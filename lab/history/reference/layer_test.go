package reference_test

import (
	"reflect"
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
