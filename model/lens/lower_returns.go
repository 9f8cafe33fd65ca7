package lens

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// An app may put back an item that it has removed, as a copy that the device cannot recognise. That may as well be a new item with the
// same texts, so it gets none of the old one's hidden values. The write instead repeats the removal as a guess, which is a conflict
// if there were any.

// doubtEarlierRemovals adds to a write the author's earlier removals that its fresh items may undo.
func (d *draft) doubtEarlierRemovals(key Key, s *Slot, w *Write, fresh map[string]worded) {
	if len(s.route) == 0 || w.Base == "" {
		return
	}
	wanted, met := map[string]bool{}, map[string]worded{}
	for id, item := range fresh {
		wanted[item.texts] = item.texts != "" && (w.Items == nil || !slices.Contains(w.Items.Returned, id))
	}
	base := w.Base.Apply(w.Value).Decode()
	for _, v := range []any{base, w.Value.Decode(), d.FoldField(s, d.Space.Record(key.Table, key.ID).withOwnCells().Cells)[s.Index].Value} {
		collectTexts(s.Def.Type, v, "", met)
	}
	for op := range d.Earlier(key) {
		former := op.Find(w.Slot)
		if former == nil {
			continue
		}
		gone, _ := goneAndFresh(s, former)
		for _, id := range slices.Sorted(maps.Keys(gone)) {
			if _, isMet := met[id]; !isMet && wanted[gone[id].texts] && (former.Items == nil || !slices.Contains(former.Items.Guessed, id)) {
				base, wanted[gone[id].texts] = withItem(base, former.Base.Apply(former.Value).Decode(), id), false
				w.Base = value.MakeDiff(encoded(base), w.Value)
				w.guess(id)
			}
		}
		maps.Copy(met, gone)
	}
}

// withItem returns a value, which it changes, with an item at the end of the array in which a former value had it.
func withItem(v, former any, id string) any {
	array, _ := v.([]any)
	if was, _ := former.([]any); items.Index(was, id) >= 0 {
		return append(array, was[items.Index(was, id)])
	}
	selves := members(former)
	for i, item := range array {
		array[i] = withItem(item, selves[items.ID(item)], id)
	}
	object, _ := v.(map[string]any)
	for name, part := range object {
		object[name] = withItem(part, selves[name], id)
	}
	return v
}
