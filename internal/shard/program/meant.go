package program

import (
	"encoding/json"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// keptText returns the draft with the items that its ops mean now. An op names an item by an id, which may later be another's, and
// the item may go to another record. An erasure must still take the op's values together with that item, and with no other.
func (l *lowering) keptText() string {
	var ops []lens.Name
	_ = json.Unmarshal([]byte(l.draft.Ops), &ops) // whatever can be read of them
	meant := l.itemsOf(ops)
	if len(meant) == 0 {
		return l.Text
	}
	draft := l.draft
	draft.Meant = make([]string, len(ops))
	for i, op := range ops {
		if item, isFound := meant[op]; isFound {
			draft.Meant[i] = erase.HashOf(item.id)
		}
	}
	return draft.Encode()
}

// A heldItem is an item's hidden id, in the form that it keeps through moves, with the record that has it.
type heldItem struct {
	holder lens.Key
	id     string
}

// itemsOf returns the items that some ops name now.
func (l *lowering) itemsOf(ops []lens.Name) map[lens.Name]heldItem {
	ids, meant := map[string][]string{}, map[lens.Name]heldItem{}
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
			hiddenIDs := map[string]string{}
			for hidden, id := range erase.ItemsOf(key, values[array.Index].Value) {
				hiddenIDs[id] = hidden
			}
			for _, row := range shown[key] {
				if hidden := itemOfRow(hiddenIDs, row); hidden != "" {
					meant[lens.Name{Collection: collection, ID: row}] = heldItem{key, hidden}
				}
			}
		}
	}
	return meant
}

// hasItems reports whether the records of a collection are the items of an array.
func (l *lowering) hasItems(collection string) bool {
	sources := l.version.Sources(collection)
	return len(sources) > 0 && sources[0].Source.Kind == schema.Items
}

// itemOfRow looks up a row's item by its id. If other items share that id, the row's has marks after it, as in "p@job-1".
func itemOfRow(byID map[string]string, row string) string {
	for at := len(row); at > 0; at = strings.LastIndex(row[:at], "@") {
		if hidden := byID[row[:at]]; hidden != "" {
			return hidden
		}
	}
	return ""
}
