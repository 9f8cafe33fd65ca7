package space

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A redaction takes erased values out of whatever holds values: an edit, a record, a conflict or a draft. Every part of
// an erasure uses it, so there is one definition of what goes. Each method reports whether it changed anything.
type redaction struct {
	catalog *schema.Catalog
	links   *links        // nil until it is needed, and likewise
	tables  []schema.Slot // those of every version
	covers  func(record wire.Key, position uint64) bool
	slots   []schema.Slot
	files   map[string]bool // the hashes of the files that the values which it has taken out named
	// erasedFor, if it is set, says whether the record with an id that a draft is for has been erased: see [history.erased].
	erasedFor func(*wire.Edit) func(wire.Key) (erased, sure bool)
	// offered, if it is set, gives the hashes of the space's files. A value names one of those by its bare hash too.
	offered func() map[string]bool
	// isNamesakes, if it is set, says that at some position an id was that of an earlier record, which has not been erased.
	isNamesakes func(record wire.Key, position uint64) bool
	// noteItem, if it is set, gets the hashes of the ids in the arrays of erased records. isErasedItem is for drafts: see erase_items.go.
	noteItem     func(hash string, holder wire.Key, position uint64)
	isErasedItem func(id, mark string) bool // whether an item with some id has a mark
	pasts        pasts                      // set with isErasedItem
}

func newRedaction(catalog *schema.Catalog, erasures ...Erasure) *redaction {
	through := map[wire.Key]uint64{}
	x := &redaction{catalog: catalog, files: map[string]bool{}}
	x.covers = func(record wire.Key, position uint64) bool { return through[record] > 0 && position <= through[record] }
	for _, e := range erasures {
		for _, record := range e.Records {
			through[record.Key] = max(through[record.Key], record.Through)
		}
		x.slots = append(x.slots, e.Slots...)
	}
	return x
}

func (x *redaction) noteFiles(encoded string) {
	for _, hash := range schema.HashesOfRefs(encoded) {
		x.files[strings.Clone(hash)] = true
	}
	if x.offered != nil {
		schema.EachHash(encoded, func(hash string) {
			if !x.files[hash] && x.offered()[hash] {
				x.files[strings.Clone(hash)] = true
			}
		})
	}
}

// drops reports whether a write goes: all do if whole is set.
func (x *redaction) drops(set *lens.Set, whole bool) bool {
	if whole = whole || slices.Contains(x.slots, set.Slot); whole {
		x.noteFiles(string(set.Value))
	}
	return whole
}

func (x *redaction) cells(cells *[]lens.Cell, whole bool) bool {
	had := len(*cells)
	*cells = slices.DeleteFunc(*cells, func(c lens.Cell) bool { return x.drops(&c.Set, whole) })
	return len(*cells) < had
}

// op turns an op on an erased record into a purge. That keeps the indexes of the edit's other ops, which order new items.
func (x *redaction) op(op *lens.Op, position uint64) bool {
	whole, had := x.covers(recordOf(op), position), len(op.Sets)
	if op.Kind > lens.Restore && op.Kind != lens.Arrive {
		return false // it holds no value
	} else if whole && x.noteItem != nil {
		x.noteItemsOf(op, position)
	}
	op.Sets = slices.DeleteFunc(op.Sets, func(set lens.Set) bool { return x.drops(&set, whole) })
	changed := len(op.Sets) < had
	if carried := op.Carried; carried != nil {
		changed = x.cells(&carried.Cells, whole) || changed
		kept := carried.Conflicts[:0]
		for _, c := range carried.Conflicts {
			stays, altered := x.conflict(&c)
			if changed = changed || altered; stays {
				kept = append(kept, c)
			}
		}
		carried.Conflicts = kept
	}
	if whole {
		*op = lens.Op{Kind: lens.Purge, Table: op.Table, ID: op.ID}
	}
	return changed || whole
}

// work redacts ops that were never applied, among which none need keep its place.
func (x *redaction) work(ops *[]lens.Op, position uint64) (changed bool) {
	for i := range *ops {
		changed = x.op(&(*ops)[i], position) || changed
	}
	if changed {
		*ops = slices.DeleteFunc(*ops, func(op lens.Op) bool { return op.Kind == lens.Purge })
	}
	return changed
}

// edit redacts the body of an edit at a position in the log. One that does not decode is left alone.
func (x *redaction) edit(body string, position uint64) (_ string, changed bool) {
	var edit wire.Edit
	if body == "" || edit.Decode(body) != nil {
		return body, false
	}
	var purged map[wire.Key]bool
	for i := range edit.Ops {
		if op := &edit.Ops[i]; op.Kind == lens.Purge {
			if purged == nil {
				purged = map[wire.Key]bool{}
			}
			purged[recordOf(op)] = true
		} else if purged[recordOf(op)] && len(op.Sets) == 0 && (op.Kind == lens.Create || op.Kind == lens.Delete) {
			continue // an empty deleted record stands in for it, and must still hide its children from a device that is behind
		} else if op.Kind != lens.Refuse {
			changed = x.op(op, position) || changed
		} else if changed = x.work(&op.Refused, position); x.covers(recordOf(op), position) || changed && len(op.Refused) == 0 {
			return "", true
		}
	}
	if changed {
		body = wire.Freeze(edit.Append(nil))
	}
	return body, changed
}

// edits redacts a run of edits that begins at a position.
func (x *redaction) edits(edits *wire.Edits, position uint64) (changed bool) {
	if edits.Patches() != "" { // what they replace is still there beneath them
		changed = x.edits(new(edits.Patched("")), position)
	}
	bodies := make([]string, 0, edits.Count)
	for i, body := range edits.All {
		body, altered := x.edit(body, position+uint64(i))
		bodies, changed = append(bodies, body), changed || altered
	}
	if changed {
		*edits = wire.MakeEdits(bodies...).Pack()
	}
	return changed
}

func (x *redaction) conflict(c *lens.Conflict) (stays, changed bool) {
	whole := x.covers(placeOf(c).record, c.Position())
	if c.Kind == lens.Chained && !whole {
		return true, x.blank(c)
	}
	if whole && x.noteItem != nil {
		x.noteItems(placeOf(c).record, c.Position(), append([]lens.Cell{c.Lost, c.Won}, c.Before...))
	}
	lost, won := x.drops(&c.Lost.Set, whole), x.drops(&c.Won.Set, whole)
	before, work := x.cells(&c.Before, whole), x.work(&c.Work, c.Position())
	stays = !lost && !won && !(work && len(c.Work) == 0)
	return stays, !stays || before || work
}

// blank takes the values of erased fields out of a chained conflict. Their cells stay, since later conflicts count them.
func (x *redaction) blank(c *lens.Conflict) (changed bool) {
	for _, cell := range c.Cells() {
		if cell.Value != "" && x.drops(&cell.Set, false) {
			cell.Blank()
			changed = true
		}
	}
	return changed
}

// mention reports whether a mention goes.
func (x *redaction) mention(m mention) bool {
	goes := x.covers(m.record, m.position) || slices.Contains(x.slots, m.slot) || m.record.Table == 0 && x.coversID(m.record.ID, m.position)
	if goes && (!m.bare || x.offered != nil && x.offered()[m.hash]) {
		x.files[m.hash] = true
	}
	return goes
}

// coversID reports whether an erased record of any collection has an id.
func (x *redaction) coversID(id string, position uint64) bool {
	if x.tables == nil {
		x.tables = tablesOf(x.catalog)
	}
	return id != "" && slices.ContainsFunc(x.tables, func(table schema.Slot) bool { return x.coversNamed(wire.Key{Table: table, ID: id}, position) })
}

// coversNamed is for an edit of which only the position says which record it means.
func (x *redaction) coversNamed(record wire.Key, position uint64) bool {
	return x.covers(record, position) && (x.isNamesakes == nil || !x.isNamesakes(record, position))
}

// tablesOf returns the tables of every version.
func tablesOf(catalog *schema.Catalog) (tables []schema.Slot) {
	for _, version := range catalog.Versions() {
		for _, table := range version.Tables {
			tables = append(tables, table.Slot)
		}
	}
	slices.Sort(tables)
	return slices.Compact(tables)
}

// record redacts the body of a record. It takes out only slots, since a whole record goes by an op in the log.
func (x *redaction) record(body *string) bool {
	var record lens.Record
	if len(x.slots) == 0 || wire.DecodeRecord(*body, &record) != nil || !x.cells(&record.Cells, false) {
		return false
	}
	*body = wire.Freeze(wire.AppendRecord(nil, &record))
	return true
}

// draft redacts an edit that was rejected at a position. Its other ops stay, for an admin to apply again.
func (x *redaction) draft(d *Draft, version uint32, position uint64) bool {
	var edit wire.Edit
	if d.JSON != "" {
		return x.named(d, x.catalog.Version(version), position)
	} else if edit.Decode(d.Body) != nil {
		return false
	}
	covers := x.covers
	defer func() { x.covers = covers }()
	if x.erasedFor != nil {
		isErased := x.erasedFor(&edit)
		x.covers = func(record wire.Key, position uint64) bool {
			erased, sure := isErased(record)
			return sure && erased || !sure && covers(record, position)
		}
	}
	if orphaned := x.orphans(&edit.Ops, position); !x.work(&edit.Ops, position) && !orphaned {
		return false
	}
	if d.Body = ""; len(edit.Ops) > 0 {
		d.Body = wire.Freeze(edit.Append(nil))
	}
	return true
}

// orphans drops the ops of a rejected edit on the children of erased records whose ids no record can have. Such an id
// is never planned, reserved or logged, so these ops go with the parent.
func (x *redaction) orphans(ops *[]lens.Op, position uint64) bool {
	gone := map[wire.Key]bool{}
	isGone := func(parent wire.Key) bool { return gone[parent] || x.covers(parent, position) }
	for i := range *ops {
		if op := &(*ops)[i]; !lens.IsID(op.ID) || len(gone) > 0 {
			if x.links == nil {
				x.links = linksOf(x.catalog)
			}
			if slices.ContainsFunc(x.links.parentsIn(op), isGone) {
				gone[recordOf(op)] = true
			}
		}
	}
	*ops = slices.DeleteFunc(*ops, func(op lens.Op) bool { return gone[recordOf(&op)] })
	return len(gone) > 0
}

// named redacts the ops of an HTTP writer that were too wrong to be encoded. Their names cannot be trusted, so it
// drops an op whose id or parent is that of an erased record in any collection, and a key that has the name of an erased field.
func (x *redaction) named(d *Draft, version *schema.Version, position uint64) (changed bool) {
	var ops any
	decoder := json.NewDecoder(strings.NewReader(d.JSON))
	if decoder.UseNumber(); decoder.Decode(&ops) != nil {
		return false
	}
	slots, notes, made := slotsByName(version), d.itemNotes(), map[wire.Key]bool{}
	isErased := func(item any) bool {
		return x.isErasedItem != nil && x.coversItem(item, notes, made, version, position) ||
			slices.ContainsFunc(idsIn(item), func(id string) bool { return x.coversID(id, position) })
	}
	erases := func(slot schema.Slot) bool { return slices.Contains(x.slots, slot) }
	var strip func(v any) any
	strip = func(v any) any {
		switch v := v.(type) {
		case []any:
			kept := slices.DeleteFunc(v, isErased)
			changed = changed || len(kept) < len(v)
			for i := range kept {
				kept[i] = strip(kept[i])
			}
			return kept
		case map[string]any:
			if isErased(v) { // one that is not among the items of an array
				changed = true
				return []any{}
			}
			for name := range v {
				if v[name] = strip(v[name]); slices.ContainsFunc(slots[name], erases) {
					changed = true
					delete(v, name)
				}
			}
		}
		return v
	}
	if ops = strip(ops); changed {
		x.noteFiles(d.JSON)
		var encoded strings.Builder
		encoder := json.NewEncoder(&encoded)
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(ops) // it has just been decoded
		if d.JSON = strings.TrimSuffix(encoded.String(), "\n"); d.JSON == "[]" {
			*d = Draft{}
		}
	}
	return changed
}

// slotsByName returns the fields that each key in an HTTP writer's ops could stand for.
func slotsByName(version *schema.Version) map[string][]schema.Slot {
	slots := map[string][]schema.Slot{}
	for _, table := range version.Tables {
		for _, field := range table.Fields {
			for _, name := range slices.Compact([]string{field.Path, field.Path[strings.LastIndex(field.Path, ".")+1:]}) {
				slots[name] = append(slots[name], field.Slot)
			}
		}
	}
	return slots
}

// idsIn returns the id and the parent that an HTTP writer has given an op or an item.
func idsIn(item any) (ids []string) {
	object, _ := item.(map[string]any)
	for name, member := range object {
		// A request is decoded without regard to the case of its names.
		if id, _ := member.(string); id != "" && len(id) <= lens.MaxIDBytes && (strings.EqualFold(name, "id") || strings.EqualFold(name, "parent")) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids) // so that every replica looks them up in one order
	return ids
}
