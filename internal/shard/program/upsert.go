package program

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// An upsert's edit holds the changes that one row has had since the last import. Each run has another name, so no receipt can tell
// that two runs send the same changes. Instead the edit says when its row was compared, and stands only if no import has come between.

// lowerUpsert is [lowering.lower] for such an edit, which may end in ops of the kind [lens.Said].
func (l *lowering) lowerUpsert() ([]lens.Op, error) {
	var named []lens.NamedOp
	if err := json.Unmarshal([]byte(l.draft.Ops), &named); err != nil {
		return nil, err
	}
	changes, said := *l, []lens.NamedOp(nil)
	if first := slices.IndexFunc(named, func(n lens.NamedOp) bool { return n.Op == lens.Said }); first > 0 {
		text, _ := json.Marshal(named[:first]) // they have come from JSON
		changes.draft.Ops, said = string(text), named[first:]
	}
	ops, err := changes.lower()
	for i := 0; i < len(said) && err == nil; i++ {
		var more []lens.Op
		more, err = l.say(&said[i], ops)
		ops = append(ops, more...)
	}
	if err == nil && l.isOvertaken(ops) {
		return nil, lens.Invalidf("%s", lens.OutdatedUpsert)
	}
	return ops, err
}

// isOvertaken reports whether another run has written to a record of some ops, or to a list that they add to, since the comparison.
func (l *lowering) isOvertaken(ops []lens.Op) bool {
	isNewer := func(r *lens.Record) bool {
		return r != nil && slices.ContainsFunc(r.Cells, func(c lens.Cell) bool {
			return c.Position > l.draft.Compared.Position && c.Author != l.Stamp.Author && c.IsImport()
		})
	}
	lists := map[lens.Key]bool{} // by the list's table and the id of its parent
	for i := range ops {
		op, table := &ops[i], l.version.TableBySlot(ops[i].Table)
		if isNewer(l.Records.Record(op.Table, op.ID)) {
			return true
		} else if op.Create && table != nil && table.List != nil && op.Find(table.Link.Slot) != nil {
			lists[lens.Key{Table: op.Table, ID: op.Find(table.Link.Slot).Value.Text()}] = true
		}
	}
	for list := range lists {
		for _, item := range l.Records.Children(list.Table, l.version.TableBySlot(list.Table).Link.Slot, list.ID) {
			if isNewer(item) {
				return true
			}
		}
	}
	return false
}

// unchanging returns a write that changes nothing, and that the ledger keeps for the import's base.
func unchanging(slot schema.Slot, v value.Raw) lens.Write {
	return lens.Write{Set: lens.Set{Slot: slot, Value: v}, Base: value.MakeDiff(v, v)}
}

func (l *lowering) opOn(key lens.Key, writes ...lens.Write) lens.Op {
	slices.SortFunc(writes, func(a, b lens.Write) int { return int(a.Slot) - int(b.Slot) })
	return lens.Op{Address: lens.Address{Key: key}, Program: true, Writes: writes}
}

// say returns the ops that tell a ledger what a row has, behind the ops that make its changes.
func (l *lowering) say(n *lens.NamedOp, changes []lens.Op) ([]lens.Op, error) {
	if c := l.t.Composite(l.version.Number, n.Collection); c != nil && c.Kind == schema.Items {
		return l.sayItem(c.Sources[0], n, changes), nil
	}
	table, id := l.version.Table(n.Collection), n.ID
	if row, isRow := l.t.Row(l.version.Number, n.Collection, n.ID, l.Records); isRow && row.Table.Source.Kind == schema.Union {
		table, id = row.Table, row.Record
	}
	if table == nil || n.Op != lens.Said || !l.Stamp.IsImport() {
		return nil, lens.Invalidf("only an import may send ops of the kind %s, behind all others, and on stored records", lens.Said)
	}
	var writes []lens.Write
	for path, v := range n.Set {
		i := slices.IndexFunc(table.Fields, func(f schema.Field) bool { return f.Path == path })
		raw, err := value.Encode(v)
		if i < 0 || err != nil || l.t.Slot(table.Fields[i].Slot).HasItems() {
			return nil, lens.Invalidf("%s has no field %s that could be said to have that value", n.Collection, lens.Quote(path))
		}
		writes = append(writes, unchanging(table.Fields[i].Slot, raw))
	}
	return []lens.Op{l.opOn(lens.Key{Table: table.Slot, ID: id}, writes...)}, nil
}

// sayItem is say for an item of an array. The base has the item where its row does, with just that row's values, wherever the item
// really is. So the row is written to the bases of its holders, and each array that the changes touch is then said whole.
//
// If the row's holder has gone, or the id is none that a row could create, the base is left with the changes as they were made.
func (l *lowering) sayItem(sh *lens.Shape, n *lens.NamedOp, changes []lens.Op) (ops []lens.Op) {
	slot, bases := sh.Shown[0].Slot, lens.NewState(l.t)
	holder, _ := n.Set[sh.Source.Parent].(string)
	holders := []string{holder, n.Parent}
	for i := range changes {
		if holders = append(holders, changes[i].ID); changes[i].Move != nil {
			holders = append(holders, changes[i].Move.To.ID)
		}
	}
	arrays := map[string]value.Raw{}
	for _, id := range holders {
		key := lens.Key{Table: sh.Slot, ID: id}
		if id == "" || !l.Records.Record(key.Table, id).IsLive() {
			continue
		}
		arrays[id] = value.Null
		if base := resolve.ImportedBy(l.t, key.Table, l.Whole(key), l.Stamp.Subject); base.Record != nil {
			arrays[id] = lens.Encoded(l.t.FoldField(slot, base.Cells)[slot.Index].Value)
		}
		bases.Put(key, &lens.Record{Born: 1, Cells: []lens.Cell{{Set: lens.Set{Slot: slot.ID, Value: arrays[id]}}}})
	}
	row := []lens.NamedOp{{Op: lens.Create.String(), Collection: n.Collection, ID: n.ID, Set: n.Set}}
	if n.Parent == holder {
		row[0].Op = lens.Update.String()
	} else if arrays[n.Parent] != "" {
		row = slices.Insert(row, 0, lens.NamedOp{Op: lens.Delete.String(), Collection: n.Collection, ID: n.ID})
	}
	made, _, err := lower.Edit(l.t, &lower.Author{Version: l.version.Number, Space: bases, Seed: l.seed() + 1}, row)
	if err != nil || arrays[holder] == "" || !l.Stamp.IsImport() {
		return nil
	}
	for i := range made {
		if w := made[i].Find(slot.ID); w != nil {
			arrays[made[i].ID] = w.Value
		}
	}
	for _, id := range slices.Sorted(maps.Keys(arrays)) {
		ops = append(ops, l.opOn(lens.Key{Table: sh.Slot, ID: id}, unchanging(slot.ID, arrays[id])))
	}
	return ops
}
