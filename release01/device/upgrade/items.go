package upgrade

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
)

func (q *queue) valueOf(record *edited, s *lens.Slot) any {
	return q.New.FoldField(s, record.record().Clone().Cells)[s.Index].Value
}

func sidesOf(w *lens.Write) (base, v any) { return w.Base.Apply(w.Value).Decode(), w.Value.Decode() }

// matchItems makes a write's ids those on show. It comes with those that release 0.1 showed, where an item with no key might get
// another id with each change. arrived is the index of an item that the op before has moved here, or -1.
func matchItems(s *lens.Slot, w *lens.Write, record string, shown any, arrived int) {
	t := s.Def.Type
	base, old := sidesOf(w)
	if now, _ := shown.([]any); arrived >= 0 {
		item := old.([]any)[arrived].(items.Item)
		if i := items.Index(now, items.Rehome(items.ID(item), record, record)); i >= 0 {
			item = withID(now[i].(items.Item), items.ID(item))
		}
		base = items.Insert(base, item, items.IDs(old))
	}
	base, old, guessed := items.Rematch(t, s.Keys(), nil, shown, base, old)
	v, notes := items.Give(t, base, items.Strip(t, old), items.Save{Keys: s.Keys(), Seed: rand.Uint64()})
	if list, ok := v.([]any); ok && items.IsList(t) && slices.ContainsFunc(s.Field(), func(form *lens.Slot) bool { return form.Def.Type.Keyed }) {
		v = withShownIDs(t, items.IDs(base), list, old.([]any))
	}
	w.Value = encoded(v)
	if w.Base = value.MakeDiff(encoded(base), w.Value); len(notes.Guessed)+len(guessed) > 0 {
		w.Items = &lens.ItemNotes{Guessed: append(notes.Guessed, guessed...)}
	}
}

// withShownIDs gives each item that is not in a base the id under which apps have seen it.
func withShownIDs(t schema.Type, base []string, list, old []any) []any {
	list, taken := slices.Clone(list), slices.Clone(base)
	for i, item := range list {
		if slices.Contains(base, items.ID(item)) {
			continue
		}
		id := items.ID(old[i])
		for slices.Contains(taken, id) {
			id += "+"
		}
		added := withID(item.(items.Item), id)
		if list[i], taken = added, append(taken, id); t.Keyed && old[i].(items.Item)["id"] == nil {
			delete(added, "id")
		}
	}
	return list
}

func withID(item items.Item, id string) items.Item {
	item = maps.Clone(item)
	item[items.IDKey] = id
	return item
}

// encoded returns the bytes of a value that differs from a decoded one only in its hidden ids.
func encoded(v any) value.Raw {
	raw, _ := value.Encode(v)
	return raw
}

// rows returns the ids of the rows in the base and in the value of an op, if all that it does is to write a keyed array.
func (q *queue) rows(op *oldlens.Op) (before, after []string) {
	if op.Kind != oldlens.Update || len(op.Sets) != 1 || op.Sets[0].Base == "" {
		return nil, nil
	} else if s := q.New.Slot(schema.Slot(op.Sets[0].Slot)); s == nil || !s.Def.Type.Keyed {
		return nil, nil
	}
	ids := func(array any) (rows []string) {
		for _, id := range items.IDs(array) {
			rows = append(rows, items.RowID(op.ID, id))
		}
		return rows
	}
	base, v := sidesOf(new(q.Write(op.Sets[0], nil, nil)))
	return ids(base), ids(v)
}

// movedItem returns -1 unless the op at an index removes just one item, which the next adds to another record. It then returns its index there.
func (q *queue) movedItem(old *entry, index int) int {
	if index < 0 || index+1 >= len(old.body.Ops) {
		return -1
	}
	from, to := &old.body.Ops[index], &old.body.Ops[index+1]
	had, left := q.rows(from)
	before, after := q.rows(to)
	removed := slices.DeleteFunc(had, func(row string) bool { return slices.Contains(left, row) })
	if len(removed) != 1 || !q.onlyRemoves(from) || after == nil || from.ID == to.ID || from.Sets[0].Slot != to.Sets[0].Slot || slices.Contains(before, removed[0]) {
		return -1
	}
	return slices.Index(after, removed[0])
}

func (q *queue) onlyRemoves(op *oldlens.Op) bool {
	w := q.Write(op.Sets[0], nil, nil)
	t := q.New.Slot(w.Slot).Def.Type
	base, v := sidesOf(&w)
	return len(items.Cut(t, base, v)) == 1
}

// makeMove turns such a removal into the move of its item.
func (q *queue) makeMove(old *entry, index int, op *lens.Op) {
	s, to := q.New.Slot(op.Writes[0].Slot), &old.body.Ops[index+1]
	base, v := sidesOf(&op.Writes[0])
	changes := items.Cut(s.Def.Type, base, v)
	removal := changes[len(changes)-1]
	at, holder := q.find(old, cells.KeyOf(to.Table, to.ID), to.Meant.Record())
	order := items.IDs(q.valueOf(holder, s))
	order = slices.Insert(order, min(q.movedItem(old, index), len(order)), items.Rehome(removal.ID, op.ID, to.ID))
	op.Writes, op.Move = nil, &lens.ItemMove{Slot: s.ID, Item: removal.ID, Value: encoded(removal.Old), To: at, ToNeeds: holder.create, Order: order}
}
