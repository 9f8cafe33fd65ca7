package space

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An HTTP edit to an item of an extracted array need not name the item's record. If it cannot be put into slots, it is kept as it
// was sent, and only the item's id ties it to an erased record. So an erasure notes a hash of the id of each item that goes with it.

func hashOfItem(id string) string {
	sum := sha256.Sum256([]byte(id))
	return hex.EncodeToString(sum[:16])
}

// itemMark returns the key under which such a hash counts as erased. No record can have it.
func itemMark(hash string) wire.Key { return wire.Key{ID: "\xff" + hash} }

func (v *View) isErasedItem(id string) bool { return v.IsErased(itemMark(hashOfItem(id))) }

// noteItems notes the ids in a value of an erased record, if that is an array of objects.
func (x *redaction) noteItems(set *lens.Set) {
	if def := x.catalog.Slot(set.Slot); def == nil || def.Type.Kind != schema.Array || def.Type.Of.Kind != schema.Object {
		return
	}
	items, _ := set.Value.Decode().([]any)
	for _, item := range items {
		object, _ := item.(map[string]any)
		if id, _ := object["id"].(string); id != "" {
			x.itemIDs[strings.Clone(id)] = true
		}
	}
}

// searchWithItems is [View.search], and also returns the ids of the items that go, if the space has yet to note them.
func (v *View) searchWithItems(x *redaction, records []ErasedRecord) (found bool, ids map[string]bool) {
	t := v.reader.translator
	if !t.ExtractsItems() || len(records) == 0 {
		return v.search(x, records), nil
	}
	ids = map[string]bool{}
	x.itemIDs = ids
	found = v.search(x, records)
	maps.DeleteFunc(ids, func(id string, _ bool) bool { return v.isErasedItem(id) })
	searched := map[schema.Slot]bool{}
	for _, version := range slices.Backward(t.Catalog().Versions()) {
		for _, table := range version.Tables {
			if len(ids) == 0 || table.Source == nil || table.Source.Kind != schema.Items || searched[table.Identity()] {
				continue
			}
			searched[table.Identity()] = true
			rows, others := t.RowsAmong(version.Number, table.Collection(), slices.Collect(maps.Keys(ids)), v)
			for _, row := range rows {
				if !x.covers(wire.Key{Table: table.Slot, ID: row.Record}, forEver) {
					others = append(others, row.ID)
				}
			}
			for _, id := range others { // another record has an item with that id now
				delete(ids, id)
			}
		}
	}
	x.itemIDs, x.isErasedItem = nil, func(id string) bool { return ids[id] || v.isErasedItem(id) }
	for kept := range v.KeptAfter(0) {
		found = kept.JSON != "" && x.draft(&kept.Draft, kept.Version, kept.Position) || found
	}
	return found, ids
}

// coversItem reports whether an HTTP writer's op is on an item of an erased record.
func (x *redaction) coversItem(named any, version *schema.Version, position uint64) bool {
	op := map[string]any{}
	given, _ := named.(map[string]any)
	for _, name := range slices.Sorted(maps.Keys(given)) {
		op[strings.ToLower(name)] = given[name]
	}
	collection, _ := op["collection"].(string)
	id, _ := op["id"].(string)
	sources := version.Sources(collection)
	if len(sources) == 0 || sources[0].Source.Kind != schema.Items {
		return false
	}
	holders := lens.HoldersNamedBy(id)
	if set, _ := op["set"].(map[string]any); op["op"] == lens.Create.String() {
		parent, _ := set[sources[0].Source.Parent].(string)
		holders = []string{parent}
	} else if x.isErasedItem(id) {
		return true
	}
	return slices.ContainsFunc(holders, func(holder string) bool {
		return lens.IsID(holder) && x.covers(wire.Key{Table: sources[0].Slot, ID: holder}, position)
	})
}
