package client

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// erase forgets the records and the fields that a change announces as erased, if it is such a change. The records
// themselves have been purged already.
func (c *Client) erase(s *Space, change *wire.Change) error {
	if !change.IsPurge() {
		return nil
	}
	erased := map[replica.Key]bool{} // a field has its slot for a table, and no id
	spared, stays := map[replica.Key]wire.Spared{}, map[replica.Key]lens.Stays{}
	for _, body := range change.Edits.All {
		var edit wire.Edit
		if err := edit.Decode(body); err != nil {
			return err
		}
		for _, op := range edit.Ops {
			if op.Kind == lens.Erase {
				erased[keyOf(&op)], spared[keyOf(&op)] = true, wire.SparedBy(&op)
				stays[keyOf(&op)] = op.Meant.Stays()
			}
		}
	}
	c.forget(s, erased, spared, stays)
	return nil
}

// notePurges follows a change that has been applied, and hides the children of the records that it has purged.
//
// An erasure turns a record's earlier ops in the log into purges. A device that is behind meets those before the erasure
// itself, which takes the children too. So until then it keeps a tombstone: a deleted record with no values.
func (c *Client) notePurges(s *Space, change *wire.Change, leaving map[replica.Key]bool) {
	var purged []replica.Key
	for i, body := range change.Edits.All {
		var edit wire.Edit
		if body == "" || edit.Decode(body) != nil {
			continue
		}
		for _, op := range edit.Ops {
			switch {
			case op.Kind != lens.Purge || leaving[keyOf(&op)]:
			case change.IsPurge():
				purged = append(purged, keyOf(&op))
			case s.stored(keyOf(&op)) == nil:
				s.replica.Put(op.Table, strings.Clone(op.ID), &lens.Record{Born: (change.Position + uint64(i)) * lens.MaxOps, Deleted: true})
			}
		}
	}
	c.hidePendingChildren(s, purged)
}

// leavingBy returns the records that a move is about to take from the space. Only a record that is here can leave, so the move's
// purge of any other is an arrival that an erasure has emptied.
func (s *Space) leavingBy(move *wire.Change) map[replica.Key]bool {
	leaving := map[replica.Key]bool{}
	for _, body := range move.Edits.All {
		var edit wire.Edit
		if edit.Decode(body) != nil {
			continue
		}
		for _, op := range edit.Ops {
			leaving[keyOf(&op)] = op.Kind == lens.Purge && s.stored(keyOf(&op)) != nil
		}
	}
	return leaving
}

func isTombstone(r *lens.Record) bool {
	return r != nil && r.Deleted && r.Deletion.Position == 0 && len(r.Cells) == 0
}

// hidePendingChildren hides the records that queued edits create below some which the space no longer has.
func (c *Client) hidePendingChildren(s *Space, gone []replica.Key) {
	if len(gone) == 0 {
		return
	}
	for _, on := range c.editsTo(&arrival{Space: s.name, Position: math.MaxUint64, Keys: gone}, nil) {
		if on.Space == s.name && !on.entry.Left {
			on.entry.Left, s.overlay = true, nil
			c.saveEdit(on.Edit)
		}
	}
}

// askAboutErasures forgets what has been erased in the spaces of which the device keeps edits or conflicts, and has no feed.
func (c *Client) askAboutErasures(ctx context.Context) error {
	for name, records := range c.unwatched() {
		for some := range slices.Chunk(slices.Collect(maps.Keys(records)), wire.MaxErasedKeys) {
			answer, err := c.session.Erased(ctx, name, some)
			if err != nil {
				return err
			}
			erased, spared, stays := map[replica.Key]bool{}, map[replica.Key]wire.Spared{}, map[replica.Key]lens.Stays{}
			for i, key := range answer.Keys {
				if erased[key] = true; i < len(answer.Since) {
					spared[key] = append(spared[key], answer.Since[i])
				}
				if i < len(answer.Stays) {
					stays[key] = append(stays[key], answer.Stays[i]...)
				}
			}
			err = c.update(func() error {
				if s := c.space(name); c.holdsAny(s, erased) {
					c.forget(s, erased, spared, stays)
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// unwatched returns those records, by space.
func (c *Client) unwatched() map[string]map[replica.Key]bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	records := map[string]map[replica.Key]bool{}
	c.eachKept(func(name string, key replica.Key, _ schema.Slot) {
		if s := c.space(name); !s.followed || s.denied != "" {
			if records[name] == nil {
				records[name] = map[replica.Key]bool{}
			}
			records[name][key] = true
		}
	})
	return records
}

func (c *Client) holdsAny(s *Space, erased map[replica.Key]bool) (holds bool) {
	c.eachKept(func(name string, key replica.Key, slot schema.Slot) {
		holds = holds || name == s.name && (erased[key] || erased[replica.Key{Table: slot}])
	})
	return holds
}

// eachKept calls f for each value in the conflicts, and in the edits that are rejected or set aside.
func (c *Client) eachKept(f func(space string, record replica.Key, slot schema.Slot)) {
	for _, found := range c.conflicts {
		for _, cell := range append([]lens.Cell{found.Lost, found.Won}, found.Before...) {
			f(found.space, replica.Key{Table: found.Table, ID: found.ID}, cell.Slot)
		}
	}
	aside := slices.DeleteFunc(slices.Clone(c.queue), func(e *Edit) bool { return !e.entry.Aside })
	for _, e := range slices.Concat(aside, c.rejected) {
		for i := range e.ops {
			for _, set := range e.ops[i].Sets {
				f(e.Space, keyOf(&e.ops[i]), set.Slot)
			}
		}
	}
}

// forget drops the values of some records and fields.
func (c *Client) forget(s *Space, erased map[replica.Key]bool, spared map[replica.Key]wire.Spared, stays map[replica.Key]lens.Stays) {
	if len(erased) == 0 {
		return
	}
	c.erasing = true
	c.hidePendingChildren(s, slices.Collect(maps.Keys(erased)))
	isErased := func(cell lens.Cell) bool { return erased[replica.Key{Table: cell.Slot}] }
	for key, record := range s.replica.All {
		if slices.ContainsFunc(record.Cells, isErased) {
			record.Cells = slices.DeleteFunc(record.Cells, isErased)
			c.unsaved[recordKey(s.name, key)] = wire.AppendRecord(nil, record)
		}
	}
	for key, found := range c.conflicts {
		isGone := func(key replica.Key) bool {
			return erased[key] && !(spared[key].InUse() && spared[key].Has(found.Position()))
		}
		if found.space != s.name {
			continue
		} else if gone := isGone(replica.Key{Table: found.Table, ID: found.ID}); !gone && found.Kind == lens.Chained {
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
		found.Work, _ = withoutSets(found.Work, func(op *lens.Op, set lens.Set) bool { return isGone(keyOf(op)) || erased[replica.Key{Table: set.Slot}] })
		c.putConflict(key, found)
	}
	for _, e := range slices.Concat(c.queue, c.rejected) {
		if e.Space != s.name {
			continue
		}
		// If it has no seen and names no known record, the server gives an edit to whichever has the id.
		mayApply := e.seen == 0 && (e.entry.Verdict == nil || e.entry.Verdict.Code == "")
		isGone := func(op *lens.Op) bool {
			key, named := keyOf(op), op.Meant.Record()
			before, restored := op.Meant.Before()
			if !erased[key] || e.seen != 0 && !restored {
				return erased[key] && !spared[key].Has(e.reached())
			}
			if isErased, sure := stays[key].Erased(named, before, func(position uint64) bool { return !spared[key].Has(position) }); sure {
				return isErased
			}
			return !mayApply || !spared[key].InUse() && !(named.Identity == 0 && spared[key].Has(before))
		}
		c.redact(e, func(op *lens.Op, set lens.Set) bool {
			if len(op.Sets) == 1 && c.translator.IsOrder(set.Slot) { // see [lens.OnlyPlaces]
				return false
			}
			return isGone(op) || erased[replica.Key{Table: set.Slot}]
		})
		for i := range e.ops {
			if key := keyOf(&e.ops[i]); isGone(&e.ops[i]) && !slices.Contains(e.entry.Erased, key) {
				e.entry.Erased = append(e.entry.Erased, key)
				c.expireOver(e)
				c.saveEdit(e)
			}
		}
	}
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
