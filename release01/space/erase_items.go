package space

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// An HTTP edit to an item of an extracted array need not name the item's record. If it cannot be put into slots, it is kept as it
// was sent, and the item's id may be all that ties it to an erased record. So an erasure notes a hash of the id of each item that goes with it.
//
// An item goes with its last holder, and with no other: see given.go. It may have been in spaces where that record never was, and
// have had other ids. So the erasure follows it back through its former holders (holders.go), and marks it in each of those spaces.

const itemHashBytes = 16

func hashOfItem(id string) string {
	sum := sha256.Sum256([]byte(id))
	return hex.EncodeToString(sum[:itemHashBytes])
}

// itemMark returns the key under which such a hash counts as erased. No record can have it.
func itemMark(hash string) wire.Key { return wire.Key{ID: "\xff" + hash} }

func (v *View) isErasedItem(_, mark string) bool { return v.IsErased(itemMark(mark)) }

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

// noteItems notes the ids in those values of an erased record that are arrays of objects.
func (x *redaction) noteItems(holder wire.Key, position uint64, cells []lens.Cell) {
	for i := 0; i < len(cells) && x.noteItem != nil; i++ {
		if def := x.catalog.Slot(cells[i].Slot); def == nil || def.Type.Kind != schema.Array || def.Type.Of.Kind != schema.Object {
			continue
		}
		items, _ := cells[i].Value.Decode().([]any)
		for _, item := range items {
			object, _ := item.(map[string]any)
			if id, _ := object["id"].(string); id != "" {
				x.noteItem(hashOfItem(id), holder, position)
			}
		}
	}
}

func (x *redaction) noteItemsOf(op *lens.Op, position uint64) {
	for _, set := range op.Sets {
		x.noteItems(recordOf(op), position, []lens.Cell{{Set: set}})
	}
	if op.Carried != nil {
		x.noteItems(recordOf(op), position, op.Carried.Cells)
	}
}

func hashesOf(ids []string) (hashes []string) {
	for _, id := range ids {
		hashes = append(hashes, hashOfItem(id))
	}
	return hashes
}

// coversItem reports whether an HTTP writer's op is on an item of an erased record. made has the items that the edit's earlier
// ops would have created in such records, and coversItem adds to it.
func (x *redaction) coversItem(named any, notes map[wire.Key]itemNote, made map[wire.Key]bool, version *schema.Version, position uint64) bool {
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
	set, _ := op["set"].(map[string]any)
	parent, _ := set[sources[0].Source.Parent].(string)
	if parent == "" {
		parent, _ = op["parent"].(string)
	}
	name := wire.Key{Table: sources[0].Slot, ID: hashOfItem(id)}
	covers := func(holder string) bool {
		return lens.IsID(holder) && x.coversNamed(wire.Key{Table: name.Table, ID: holder}, position)
	}
	if op["op"] == lens.Create.String() && parent != "" { // one that names no record can only be an update
		made[name] = covers(parent)
		return made[name]
	} else if made[name] {
		return true
	} else if n, found := notes[name]; found {
		return x.coversNoted(id, n)
	}
	return x.isErasedItem(id, name.ID) || slices.ContainsFunc(lens.HoldersNamedBy(id), func(holder string) bool {
		item := HeldItem{Record: wire.Key{Table: name.Table, ID: holder}, Hash: name.ID} // an item keeps its id when it moves
		return covers(holder) && !gaveAway(x.pasts, item)
	})
}
