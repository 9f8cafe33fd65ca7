package program

import (
	"encoding/json"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// keptText returns the draft with the items that its ops mean now. An op names an item by an id, which may later be another's, and
// the item may go to another record. An erasure must still take the op's values together with that item, and with no other.
func (l *lowering) keptText() string {
	var ops []lens.Name
	_ = json.Unmarshal([]byte(l.draft.Ops), &ops) // whatever can be read of them
	ids, meant := map[string][]string{}, map[lens.Name]string{}
	for _, op := range ops {
		if l.hasItems(op.Collection) {
			ids[op.Collection] = append(ids[op.Collection], op.ID)
		}
	}
	for collection := range ids {
		rows, _ := l.t.RowsAmong(l.version.Number, collection, ids[collection], l.Records)
		shown := map[lens.Key][]string{}
		for _, row := range rows {
			key := lens.Key{Table: row.Table.Slot, ID: row.Record}
			shown[key] = append(shown[key], row.ID)
		}
		for key := range shown {
			values := l.t.Fold(key.Table, l.Records.Record(key.Table, key.ID).Cells)
			array := l.t.Slot(l.version.Sources(collection)[0].Field(schema.ItemsField).Slot)
			for hidden, id := range erase.ItemsOf(key, values[array.Index].Value) {
				if _, isNamed := slices.BinarySearch(shown[key], id); isNamed {
					meant[lens.Name{Collection: collection, ID: id}] = erase.HashOf(hidden)
				}
			}
		}
	}
	if len(meant) == 0 {
		return l.Text
	}
	draft := l.draft
	draft.Meant = make([]string, len(ops))
	for i, op := range ops {
		draft.Meant[i] = meant[op]
	}
	return draft.Encode()
}

// hasItems reports whether the records of a collection are the items of an array.
func (l *lowering) hasItems(collection string) bool {
	sources := l.version.Sources(collection)
	return len(sources) > 0 && sources[0].Source.Kind == schema.Items
}
