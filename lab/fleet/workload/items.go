package workload

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

const (
	// These are shares of the edits to items. The others change one field of one item.
	resizes, reorders = 0.3, 0.05
	// fullArray is the length at which a device only ever removes. The shorter an array is, the more likely it is to add.
	fullArray = 12
)

// An array is a field whose items a version edits.
type array struct {
	table *table
	slot  schema.Slot
	item  maker
}

func holdsRows(t *schema.Table) bool { return t.Source != nil && t.Source.Kind == schema.Items }

// extractedFrom returns the arrays of a table that a version shows as collections.
func extractedFrom(v *schema.Version, table schema.Slot) (slots []schema.Slot) {
	for i := range v.Tables {
		if t := &v.Tables[i]; t.Slot == table && holdsRows(t) {
			slots = append(slots, t.Fields[0].Slot)
		}
	}
	return slots
}

// itemMaker returns a maker of an array's items, which leaves their ids to the device.
func itemMaker(t schema.Type) maker {
	fields := maps.Clone(t.Of.Fields)
	if t.Keyed {
		delete(fields, "id")
	}
	return objects(fields)
}

// editItem makes an update of one item. An app that shows the items as rows says which it means. Any other saves
// the whole array without ids, and its device matches the items, which is sometimes a guess.
func (e *Editor) editItem(h *Hand, a array) {
	s := h.Model.translator.Slot(a.slot)
	e.writes = append(e.writes, lens.Write{Set: lens.Set{Slot: a.slot}})
	op := e.add(a.table, e.pick(h, a.table.slot, func() int { return e.choose(h, a.table.stock) }), 0)
	e.show(h, op, nil)
	w, shown, asRows := &op.Writes[0], e.shown(h, op.ID, s), a.table.field(a.slot).asRows
	list, _ := shown.([]any)
	var saved any = e.changeItem(slices.Clone(list), a.item)
	if !asRows {
		saved = s.Bare(saved)
	}
	e.save(w, s, shown, saved, asRows)
	w.Base = value.MakeDiff(encode(shown), w.Value)
	h.tell(op)
	h.lay(op)
}

// changeItem returns a list with one change. It may reuse the list, but changes none of its items.
func (e *Editor) changeItem(list []any, item maker) []any {
	rng := e.spare
	fresh := value.Raw(item(nil, rng)).Decode().(items.Item)
	roll, i := rng.Float64(), rng.IntN(max(len(list), 1))
	switch {
	case len(list) == 0 || roll < resizes && rng.IntN(fullArray) >= len(list):
		return append(list, fresh)
	case roll < resizes:
		return slices.Delete(list, i, i+1)
	case roll < resizes+reorders && i > 0:
		return slices.Concat(list[i:i+1], list[:i], list[i+1:])
	}
	changed, names := maps.Clone(list[i].(items.Item)), slices.Sorted(maps.Keys(fresh))
	for _, n := range rng.Perm(len(names)) {
		if name := names[n]; encode(changed[name]) != encode(fresh[name]) {
			changed[name], list[i] = fresh[name], changed
			return list
		}
	}
	return append(list, fresh)
}

// save makes a saved value that of a write, with a hidden id in each item.
func (e *Editor) save(w *lens.Write, s *lens.Slot, shown, saved any, exact bool) {
	given, notes := items.Give(s.Def.Type, shown, saved, items.Save{Keys: s.Keys(), Seed: e.spare.Uint64(), Exact: exact})
	if w.Value = encode(given); len(notes.Guessed) > 0 {
		w.Items = &lens.ItemNotes{Guessed: notes.Guessed}
	}
}
