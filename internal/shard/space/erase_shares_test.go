package space

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A cell holds a second copy of the words and members that writers have added, even those of another version's slot.
func TestAnErasureLeavesNoValueInTheSharesOfACell(t *testing.T) {
	catalog := schema.NewCatalog()
	for i, steps := range []string{
		"{create: c, fields: {title: string, notes: {type: string, merge: text}, tags: {type: array, of: string, merge: set}}}",
		"{convert: c.notes, to: {notes: string}, up: notes.upperAscii(), down: notes.lowerAscii()}, " +
			"{convert: c.tags, to: {tags: {type: array, of: string}}, up: 'tags.map(t, t.upperAscii())', down: 'tags.map(t, t.lowerAscii())'}",
		"{remove: c.notes}, {remove: c.tags}",
	} {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("test.yaml", fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps))))
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
	}
	table := catalog.Version(1).Table("c").Slot
	for _, id := range []string{"r", ""} { // the record, or its two fields
		r := newRig(t, catalog, Config{Reads: []Runner{PlanErasure}})
		t.Cleanup(r.close)
		r.submit(tablet, r.run(1, 1, op("create", "c", "r", map[string]any{"title": "Pump", "notes": "7", "tags": []any{}})))
		for i, word := range []string{"secret", "secret", "hidden"} {
			add := op("update", "c", "r", map[string]any{"notes": "7 " + word, "tags": []any{word}})
			add.Base = map[string]any{"notes": "7", "tags": []any{}}
			r.submit(Writer{"ana", fmt.Sprint("tablet-", i), 1}, r.run(1, 1, add))
		}
		r.submit(office, r.run(1, 2, op("update", "c", "r", map[string]any{"notes": "8", "tags": []any{}})))
		r.foldAll()
		holds := func() (found bool) {
			r.view(crew, func(v *View) {
				record := v.Record(table, "r")
				found = record.Status() == lens.Live && strings.Contains(string(wire.AppendRecord(nil, record)), "secret")
			})
			return found
		}
		if !holds() {
			t.Fatal("the record has no share to erase")
		} else if id != "" {
			r.erase(wire.Key{Table: table, ID: id})
		} else {
			r.evolveBy(migration.Retire(r.catalog(), 1))
			r.evolveBy(migration.Retire(r.catalog(), 2))
			r.evolveBy(migration.Erase(r.catalog(), 1, "c.notes"))
			r.evolveBy(migration.Erase(r.catalog(), 1, "c.tags"))
			r.erase(wire.Key{})
		}
		for must.Get(r.store.Step()) {
		}
		if holds() || r.mentions("secret") || r.mentions("hidden") {
			t.Errorf("the erasure of %q leaves a value", id)
		}
	}
}
