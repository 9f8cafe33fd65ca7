package lens

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/expr"
	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/threeway"
	"github.com/shapeshift-sync/shapeshift/internal/release01/value"
)

// Ana adds a saw to an array, and then marks it as worn. The first edit is rejected, and the second brings the saw along. If she
// retries the addition, it must neither add another saw nor undo her change. But the saw that the record has may be Bo's, so her
// device needs proof that her change found none. The TypeScript SDK does the same, in edit/brought.ts.

// LessBrought changes an op that a device makes again, so that it does not add the items which one of its later writes has brought
// along. own has the conflicts that those writes have won. With no proof there, it disputes an addition that the record may have.
func (t *Translator) LessBrought(op *Op, src Source, own []Conflict) {
	record := src.Record(op.Table, op.ID)
	for i := 0; i < len(op.Sets) && record.Status() == Live; i++ {
		set := &op.Sets[i]
		for _, added := range t.additionsIn(op.ID, *set, src) {
			item := added.items[added.index]
			now := added.find(record.Cells, set.Slot, append(slices.Clone(added.former), item), len(added.former))
			if now != nil && slices.ContainsFunc(own, added.isBroughtBy) {
				base, _ := set.Base.Apply(set.Value).Decode().([]any)
				raw, _ := value.Encode(slices.Insert(base, min(added.index, len(base)), item)) // all of it has been decoded
				set.Base = value.MakeDiff(raw, set.Value)
			} else if now != nil && !same(withoutNulls(now), withoutNulls(item)) {
				op.Dispute(set.Slot)
			}
		}
	}
}

// DisputeAdditions is [Translator.LessBrought] for a device that cannot see the record any more.
func (t *Translator) DisputeAdditions(op *Op, src Source) {
	for _, set := range op.Sets {
		if len(t.additionsIn(op.ID, set, src)) > 0 {
			op.Dispute(set.Slot)
		}
	}
}

// An addedItem is one that a write adds to some form of an array.
type addedItem struct {
	keyedArray
	id            string
	former, items []any // of the write
	index         int
}

// A keyedArray is the form of a record's array in which the items have ids. An old app's items have those that a lens gives them.
type keyedArray struct {
	*Translator
	slot   schema.Slot
	record string
	src    Source
}

func (t *Translator) additionsIn(record string, set Set, src Source) (all []addedItem) {
	s := t.slot(set.Slot)
	items, isArray := set.Value.Decode().([]any)
	if s == nil || set.Base == "" || !isArray {
		return nil
	}
	forms := append([]*slot{s}, s.graph.slots...)
	at := slices.IndexFunc(forms, func(form *slot) bool { return form.def.Type.Keyed && s.sets(form) })
	if at < 0 {
		return nil
	}
	array, base := keyedArray{t, forms[at].id, record, src}, set.Base.Apply(set.Value)
	former, _ := base.Decode().([]any)
	had := map[string]bool{}
	for _, id := range array.ids([]Cell{{Set: Set{Slot: set.Slot, Value: base}}}) {
		had[id] = true
	}
	for i, id := range array.ids([]Cell{{Set: Set{Slot: set.Slot, Value: set.Value}}}) {
		if !had[id] && i < len(items) {
			all = append(all, addedItem{array, id, former, items, i})
		}
	}
	return all
}

func (a keyedArray) itemsIn(cells []Cell, form schema.Slot) []any {
	items, _ := a.Values(a.record, &Record{Born: 1, Cells: cells}, a.src, []schema.Slot{form})[0].([]any)
	return items
}

func (a keyedArray) ids(cells []Cell) (ids []string) {
	for _, item := range a.itemsIn(cells, a.slot) {
		fields, _ := item.(map[string]any)
		ids = append(ids, text(fields["id"]))
	}
	return ids
}

// find returns the item as some cells have it in one form, or nil. An id that a lens makes from an item's content changes with
// that, so such an item is found by its likeness to the i-th of some others.
func (a *addedItem) find(cells []Cell, form schema.Slot, others []any, i int) any {
	held, at := a.itemsIn(cells, form), slices.Index(a.ids(cells), a.id)
	if expr.IsGuessed(a.id) && form != a.slot {
		at = slices.Index(threeway.Pair(held, others), i)
	}
	if at < 0 || at >= len(held) {
		return nil
	}
	return held[at]
}

// isBroughtBy reports whether the winner of a conflict changed the item, and met cells that lacked it.
func (a *addedItem) isBroughtBy(c Conflict) bool {
	won, met := c.Won.Set, c.Before
	if met == nil && c.Lost.Slot == won.Slot && c.Lost.Value != "" {
		met = []Cell{c.Lost}
	}
	if len(met) == 0 || won.Base == "" || !a.Moves(won.Slot, a.slot) {
		return false
	}
	base := won.Base.Apply(won.Value)
	before, _ := base.Decode().([]any)
	after, _ := won.Value.Decode().([]any)
	was := slices.Index(a.ids([]Cell{{Set: Set{Slot: won.Slot, Value: base}}}), a.id)
	if was < 0 || was >= len(before) {
		return false
	}
	is := slices.Index(threeway.Pair(after, before), was)
	return is >= 0 && !same(after[is], before[was]) && a.find(met, won.Slot, before, was) == nil
}

func withoutNulls(item any) any {
	fields, ok := item.(map[string]any)
	if !ok {
		return item
	}
	fields = maps.Clone(fields)
	maps.DeleteFunc(fields, func(_ string, v any) bool { return v == nil })
	return fields
}
