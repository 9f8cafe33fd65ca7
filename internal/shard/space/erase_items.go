package space

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An HTTP edit to an item of an extracted array need not name the item's record. If it cannot be put into slots, it is kept as it
// was sent, and only the item's id ties it to an erased record. So an erasure notes a hash of the id of each item that goes with it.

const itemHashBytes = 16

func hashOfItem(id string) string {
	sum := sha256.Sum256([]byte(id))
	return hex.EncodeToString(sum[:itemHashBytes])
}

// itemMark returns the key under which such a hash counts as erased. No record can have it.
func itemMark(hash string) wire.Key { return wire.Key{ID: "\xff" + hash} }

func (v *View) isErasedItem(id string) bool { return v.IsErased(itemMark(hashOfItem(id))) }

// goesWith returns what the mark of an item holds, so that the items which went with one root can be found again.
func goesWith(root wire.Key) uint64 { return 1 + digestOf(key{}.record(root))%(value.MaxSafeInt-1) }

// itemsErasedWith returns their hashes. A space in which the root has been may have dropped its last trace of them.
func (v *View) itemsErasedWith(root wire.Key) (hashes []string) {
	prefix, mark := v.erasureKey(erasureID).record(itemMark("")), string(wire.AppendUint(nil, goesWith(root)))
	for k, stored := range v.reader.scan(prefix, nil) {
		if string(stored) == mark {
			hashes = append(hashes, string(k[len(prefix):]))
		}
	}
	return hashes
}

// noteItems notes the ids in a value of an erased record, if that is an array of objects.
func (x *redaction) noteItems(set *lens.Set) {
	if def := x.catalog.Slot(set.Slot); def == nil || def.Type.Kind != schema.Array || def.Type.Of.Kind != schema.Object {
		return
	}
	items, _ := set.Value.Decode().([]any)
	for _, item := range items {
		object, _ := item.(map[string]any)
		if id, _ := object["id"].(string); id != "" {
			x.items[hashOfItem(id)] = true
		}
	}
}

// searchWithItems is [View.search], and also returns the hashes of the items that go, if the space has yet to note them.
// Some of those are known from another space.
func (v *View) searchWithItems(x *redaction, records []ErasedRecord, known []string) (found bool, hashes []string) {
	t, items := v.reader.translator, map[string]bool{}
	if !t.ExtractsItems() || len(records) == 0 {
		return v.search(x, records), nil
	}
	for _, hash := range known {
		items[hash] = true
	}
	x.items = items
	found = v.search(x, records)
	maps.DeleteFunc(items, func(hash string, _ bool) bool { return v.IsErased(itemMark(hash)) })
	for _, table := range slices.Sorted(maps.Keys(v.reader.links.holdsItems)) {
		for id, record := range v.Sweep(table) {
			if len(items) == 0 {
				break
			} else if !x.covers(wire.Key{Table: table, ID: id}, forEver) {
				for _, item := range t.ItemIDs(table, id, record) { // another record has an item with that id now
					delete(items, hashOfItem(item))
				}
			}
		}
	}
	for row := range v.holdersRows() { // one that was given to a record which has left is no longer shown here
		if items[row.Hash] && !slices.Contains(known, row.Hash) && v.hasLeft(row.Record) && !v.IsErased(row.Record) && !x.covers(row.Record, forEver) {
			delete(items, row.Hash)
		}
	}
	x.items, x.isErasedItem = nil, func(id string) bool { return items[hashOfItem(id)] || v.isErasedItem(id) }
	for kept := range v.KeptAfter(0) {
		found = kept.JSON != "" && x.draft(&kept.Draft, kept.Version, kept.Position) || found
	}
	return found, slices.Sorted(maps.Keys(items))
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
