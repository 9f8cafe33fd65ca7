package space

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/value"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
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

// An erasure also empties the log of any earlier record with the same id, which may live on in another space. That one's items stay.
// But this was the space's last trace of them, so each gets a mark that begins with leftBy, for that record's own erasure to find.
func leftBy(record wire.Key, identity uint64) string {
	return "=" + hashOfItem(string(key{}.number(identity).record(record)))
}

// tenuresAfter returns those of some records that can hold items, as they will be once the records are erased.
func (v *View) tenuresAfter(records []ErasedRecord) map[wire.Key]tenures {
	all := map[wire.Key]tenures{}
	for _, record := range records {
		if !v.reader.links.holdsItems[record.Table] {
			continue
		} else if all[record.Key] == nil {
			all[record.Key] = v.tenuresOf(record.Key)
		}
		all[record.Key], _ = all[record.Key].erase(record, v.IsErased(record.Key), v.holds(record.Key))
	}
	return all
}

// noteItemsLeft adds the hashes of the items that have such marks, if their records are now to be erased.
func (v *View) noteItemsLeft(had map[string]bool, all map[wire.Key]tenures) {
	for record, times := range all {
		for _, identity := range times.erasedIdentities() {
			prefix := v.erasureKey(erasureID).record(itemMark(leftBy(record, identity)))
			for k := range v.reader.scan(prefix, nil) {
				had[string(k[len(prefix):])] = true
			}
		}
	}
}

// searchWithItems is [View.search], and also returns the marks of items that the space has yet to make.
func (v *View) searchWithItems(x *redaction, q *ErasureQuestion, records []ErasedRecord) (found bool, marks []string) {
	if !v.reader.translator.ExtractsItems() {
		return v.search(x, records), nil
	}
	had, all := map[string]bool{}, v.tenuresAfter(records)
	x.noteItem = func(hash string, holder wire.Key, position uint64) {
		if identity := all[holder].sparedAt(position); identity != 0 {
			hash = leftBy(holder, identity) + hash
		}
		had[hash] = true
	}
	found = v.search(x, records)
	v.noteItemsLeft(had, all)
	items := v.unmarked(v.itemsThatGo(x, q, records, had), x)
	x.noteItem, x.pasts = nil, v
	x.isErasedItem = func(id, mark string) bool { return items[mark] || v.isErasedItem(id, mark) }
	for kept := range v.KeptAfter(0) {
		found = kept.JSON != "" && x.draft(&kept.Draft, kept.Version, kept.Position) || found
	}
	return found, slices.Sorted(maps.Keys(items))
}

// itemsThatGo returns the marks of the items whose last holder is one of some records. had has those in their history.
func (v *View) itemsThatGo(x *redaction, q *ErasureQuestion, records []ErasedRecord, had map[string]bool) map[string]bool {
	items := setOf(q.Items)
	if len(records) == 0 {
		return items
	}
	gifts := setOf(slices.Concat(q.Items, v.itemsErasedWith(q.Root), v.giftsOf(records)))
	for mark := range gifts {
		if hash, isGift := itemOfGift(mark); isGift {
			delete(had, hash)
		}
	}
	for row := range v.holdersRows() {
		received := row.holders.lastGift()
		if !x.covers(row.Record, received) {
			if v.hasLeft(row.Record) { // the item is no longer shown here, and its gift may have dropped out of the giver's row
				delete(had, row.Hash)
			}
		} else if received != 0 && v.wasErasedAt(row.Record, received) && !gifts[giftMark(row.HeldItem)] {
			items[row.Hash] = true
		}
	}
	for _, record := range records {
		if record.Through == forEver {
			maps.Copy(items, setOf(v.hashesOfItems(record.Key, v.Record(record.Table, record.ID))))
		}
	}
	maps.Copy(items, had)
	return items
}

// unmarked takes out of some marks those that the space has, and those of items that a record has now, unless a redaction covers it.
func (v *View) unmarked(marks map[string]bool, x *redaction) map[string]bool {
	maps.DeleteFunc(marks, func(mark string, _ bool) bool { return v.IsErased(itemMark(mark)) })
	for _, table := range slices.Sorted(maps.Keys(v.reader.links.holdsItems)) {
		if len(marks) == 0 {
			break
		}
		for id, record := range v.Sweep(table) {
			if holder := (wire.Key{Table: table, ID: id}); x == nil || !x.covers(holder, forEver) {
				for _, hash := range v.hashesOfItems(holder, record) {
					delete(marks, hash)
					delete(marks, HeldItem{Record: holder, Hash: hash}.Mark())
				}
			}
		}
	}
	return marks
}

func hashesOf(ids []string) (hashes []string) {
	for _, id := range ids {
		hashes = append(hashes, hashOfItem(id))
	}
	return hashes
}

func (v *View) hashesOfItems(holder wire.Key, record *lens.Record) []string {
	return hashesOf(v.reader.translator.ItemIDs(holder.Table, holder.ID, record))
}

func setOf(all []string) map[string]bool {
	set := make(map[string]bool, len(all))
	for _, each := range all {
		set[each] = true
	}
	return set
}

// received returns the items that go with an erasure, and that its records had been given by others.
func (v *View) received(e *Erasure) (items []HeldItem) {
	if e.Root == (wire.Key{}) || !v.reader.translator.ExtractsItems() {
		return nil
	}
	x := newRedaction(v.reader.translator.Catalog(), *e)
	for row := range v.holdersRows() {
		if at := row.holders.lastGift(); at == 0 || !x.covers(row.Record, at) {
			continue
		} else if v.IsErased(itemMark(row.Hash)) || v.wasErasedAt(row.Record, at) && !gaveAway(v, row.HeldItem) { // another's item may have its id
			if !slices.ContainsFunc(row.holders, func(h holder) bool { return h.received != at }) {
				row.Identity = v.tenuresOf(row.Record).identityAt(at)
			}
			items = append(items, row.HeldItem)
		}
	}
	return items
}

// TraceItems answers a [HolderQuestion] with all the forms that its items have had in the space. Without Next, it takes all of them.
var TraceItems = Read[HolderQuestion, HolderAnswer]{Name: "former items", Run: func(r *Reader, q HolderQuestion) (a HolderAnswer, _ error) {
	v, known, away := r.Space(q.Space), map[HeldItem]bool{}, map[wire.Key][]HeldItem{}
	add := func(item HeldItem, wasAway bool) {
		if wasAway {
			away[item.Record] = append(away[item.Record], item)
		}
		if !known[item] {
			a.Items, known[item] = append(a.Items, item), true
		}
	}
	for _, item := range q.Items {
		if _, wentThere := r.get(v.goneKey(q.Next, item.Record)); wentThere || q.Next == "" {
			add(item, q.Onward)
		}
	}
	for i := 0; i < len(a.Items); i++ {
		item := a.Items[i]
		for _, stored := range r.scan(v.holdersKey(item.Record).rest(item.Hash), nil) {
			var all holders
			r.fail(decode(string(stored), all.read))
			for _, h := range all {
				if h.gave == 0 { // only a rejected move would have given it the item
					continue
				} else if item.Identity != 0 && h.wasForAnother(v.tenuresOf(item.Record), item.Identity) {
					continue
				}
				former := h.held(item.Record.Table)
				if !h.wasAway {
					former.Identity = v.tenuresOf(former.Record).identityAt(h.position)
				}
				add(former, h.wasAway)
			}
		}
	}
	if len(a.Items) > 0 {
		a.Sources, a.Onward = v.sources(), v.whereTaken(away)
	}
	return a, nil
}}

// whereTaken returns the items of some records, under each space to which their record has gone from this one.
func (v *View) whereTaken(items map[wire.Key][]HeldItem) map[string][]HeldItem {
	if len(items) == 0 {
		return nil
	}
	taken, prefix := map[string][]HeldItem{}, v.movesKey(movesGone)
	for k := range v.reader.scan(prefix, nil) {
		rest := wire.NewReader(string(k[len(prefix):]))
		to := rest.Text()
		if some := items[key(rest.Rest()).recordKey(0)]; some != nil {
			taken[to] = append(taken[to], some...)
		}
	}
	return taken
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
