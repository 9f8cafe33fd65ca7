package client

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// erase forgets the records and the fields that a change announces as erased, if it is such a change. The records
// themselves have been purged already.
func (c *Client) erase(s *Space, change *wire.Change) error {
	if !change.IsPurge() {
		return nil
	}
	erased := map[replica.Key]bool{} // a field has its slot for a table, and no id
	// An erased record may have got its id from one that moved away. An edit from before that move is for that one.
	since := map[replica.Key]uint64{}
	for _, body := range change.Edits.All {
		var edit wire.Edit
		if err := edit.Decode(body); err != nil {
			return err
		}
		for _, op := range edit.Ops {
			if op.Kind == lens.Erase {
				erased[keyOf(&op)] = true
				for departure := range op.Follows.All {
					since[keyOf(&op)] = departure.Seq
				}
			}
		}
	}
	if len(erased) == 0 {
		return nil
	}
	c.erasing = true
	isErased := func(cell lens.Cell) bool { return erased[replica.Key{Table: cell.Slot}] }
	drops := func(op *lens.Op, set lens.Set) bool {
		return erased[replica.Key{Table: op.Table, ID: op.ID}] || erased[replica.Key{Table: set.Slot}]
	}
	for key, record := range s.replica.All {
		if slices.ContainsFunc(record.Cells, isErased) {
			record.Cells = slices.DeleteFunc(record.Cells, isErased)
			c.unsaved[recordKey(s.name, key)] = wire.AppendRecord(nil, record)
		}
	}
	for key, found := range c.conflicts {
		if found.space != s.name {
			continue
		} else if gone := erased[replica.Key{Table: found.Table, ID: found.ID}]; !gone && found.Kind == lens.Chained {
			found.Before = slices.Clone(found.Before)
			for _, cell := range found.Cells() {
				if isErased(*cell) {
					cell.Blank()
				}
			}
			c.putConflict(key, found)
			continue
		} else if gone || isErased(found.Lost) || isErased(found.Won) {
			delete(c.conflicts, key)
			c.unsaved[key] = nil
			continue
		}
		found.Before = slices.DeleteFunc(slices.Clone(found.Before), isErased)
		found.Work, _ = withoutSets(found.Work, drops)
		c.putConflict(key, found)
	}
	for _, e := range slices.Concat(c.queue, c.rejected) {
		if e.Space != s.name {
			continue
		}
		isGone := func(key replica.Key) bool { return erased[key] && (e.seen == 0 || e.seen >= since[key]) }
		c.redact(e, func(op *lens.Op, set lens.Set) bool { return isGone(keyOf(op)) || erased[replica.Key{Table: set.Slot}] })
		for i := range e.ops {
			if key := keyOf(&e.ops[i]); isGone(key) && !slices.Contains(e.entry.Erased, key) {
				e.entry.Erased = append(e.entry.Erased, key)
				c.expireOver(e)
				c.saveEdit(e)
			}
		}
	}
	return nil
}

// redact takes some values out of one of the device's own edits. Its ops stay, so it still gets its verdict.
func (c *Client) redact(e *Edit, drops func(*lens.Op, lens.Set) bool) {
	ops, changed := withoutSets(e.ops, drops)
	if !changed {
		return
	}
	e.ops, e.entry.Body = ops, (&wire.Edit{Seen: e.seen, Time: e.time, Ops: ops}).Append(nil)
	if v := e.entry.Verdict; v != nil && v.Code == lens.Invalid {
		e.entry.Verdict = &Verdict{v.Code, "erased"} // the reason may have quoted a value
	}
	c.erasing = true
	c.saveEdit(e)
}

func withoutSets(ops []lens.Op, drops func(*lens.Op, lens.Set) bool) (_ []lens.Op, changed bool) {
	ops = slices.Clone(ops)
	for i := range ops {
		op, had := &ops[i], len(ops[i].Sets)
		op.Sets = slices.DeleteFunc(slices.Clone(op.Sets), func(set lens.Set) bool { return drops(op, set) })
		changed = changed || len(op.Sets) < had
	}
	return ops, changed
}
