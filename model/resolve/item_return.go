package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/array"
)

// An op that was applied before a restore had found its items, since one that strays has no former place. If it misses one
// when it returns, that is only because the item's addition or its moves have returned in another order.

// AnyReturn stands in [Outcome.Missing] for something that any edit from before a restore may bring. It is no record's key.
var AnyReturn = lens.Key{ID: "any"}

// awaitItem rejects a move from before a restore, of an item that neither of its records has ever had, if the caller can hold it.
func (d *decision) awaitItem() *lens.Error {
	move, from := d.op.Move, d.op.Key
	if d.edit.AwaitsReturn == nil || !d.edit.IsFromBeforeRestore(d.op) {
		return nil
	}
	trace := d.find(from, move.Slot, move.Item)
	if trace.IsHere || trace.LeftFor.ID != "" || d.holds(move.To.Key, move.Slot, items.Rehome(trace.ID, from.ID, move.To.ID)) {
		return nil
	}
	d.out.Missing = AnyReturn
	return &lens.Error{Code: lens.RecordMissing, Reason: d.name(from) + " does not have the item that is to move"}
}

// followItems takes the strays of a returning op to the records to which their items have moved. own is its step on its own record.
func (d *decision) followItems(own *step) {
	if !WasApplied(d.op) || d.op.Create || !d.out.Stray {
		return
	}
	var holders []lens.Key
	lands := map[lens.Key][]lens.Write{}
	own.effect.Opened = slices.DeleteFunc(own.effect.Opened, func(c lens.Conflict) bool {
		if !own.isOwnStray(c.ID()) || !keepsItem(&c) {
			return false
		}
		in, id, err := d.traceFrom(own.key, &c, map[lens.Key]bool{})
		if err != nil || in.ID == "" || in == own.key {
			return false
		} else if lands[in] == nil {
			holders = append(holders, in)
		}
		lands[in] = append(lands[in], undoWrites(new(array.Rename(array.Rehome(d.t.Catalog(), c, own.key.ID, in.ID), id)))...)
		own.close(c.ID())
		return true
	})
	own.dismissFollowed()
	for _, in := range holders {
		d.step(in).actFirst(&itemNote{slot: lands[in][0].Slot, lands: lands[in]})
	}
	isStray := func(c lens.Conflict) bool { return c.Kind == lens.Stray }
	d.out.Stray = len(holders) == 0 || slices.ContainsFunc(d.steps, func(s *step) bool { return slices.ContainsFunc(s.effect.Opened, isStray) }) ||
		slices.ContainsFunc(d.out.Effects, func(e lens.Effect) bool { return slices.ContainsFunc(e.Opened, isStray) })
}

// keepsItem reports whether a stray's lost side has its item. A removal stays a conflict, since it may have lost a race with the
// item's move, and have its former place only from an earlier restore in which it returned first.
func keepsItem(c *lens.Conflict) bool {
	return slices.ContainsFunc(c.Lost.Sets, func(set lens.Set) bool {
		_, item := items.Take(set.Value.Decode(), c.Item)
		return item != nil
	})
}

func (s *step) isOwnStray(id lens.ConflictID) bool {
	return id.Kind == lens.Stray && id.Lost == s.by.Op
}

// dismissFollowed forgets the step's changes that [decision.followItems] has made elsewhere, or they would be made again if their items came back.
func (s *step) dismissFollowed() {
	for _, id := range s.closed() {
		if s.isOwnStray(id) {
			s.dismiss(id)
		}
	}
}

// underLaterWholes revises the result of a returning write to items, so that it changes no value beyond a convert which somebody
// has written who had seen it.
func (s *step) underLaterWholes(f *compiledField, scene *array.Scene, result array.Result) array.Result {
	if len(s.by.Former) == 0 || s.writesFromNote() {
		return result
	} else if s.decision != nil && s.note.items == "" {
		s.noteLaterWholes(f)
	}
	if s.note.items != "" {
		n := decodeItemNote(s.note.items)
		for i := 0; i < len(n.lands) && f.has(n.slot); i++ {
			result = f.items.Repeat(scene, result, s.t.Slot(n.lands[i].Slot), n.by)
		}
	}
	return result
}

// emptyAsLastWritten adds a cell if a returning write has left a field with no items, and the last write in turn had emptied it too.
// That one decides whether it is null, which no item can tell.
func (s *step) emptyAsLastWritten(f *compiledField, result array.Result) {
	if len(s.by.Former) == 0 || s.record == nil || s.logged != nil || len(result.Cell) == 0 || !hasNoItems(result.Next[result.Cell[0].Index].Value) {
		return
	}
	_, steps := s.turnsAt(f)
	last := slices.MaxFunc(steps, func(a, b *step) int { return a.by.Turn().Compare(b.by.Turn()) })
	if last.op == nil || !s.by.GivesWayTo(last.by) {
		return
	}
	for _, w := range last.op.Writes {
		if !f.has(w.Slot) || w.Fill || !f.items.Has(s.t.Slot(w.Slot)) || !hasNoItems(w.Value.Decode()) {
			continue
		} else if now := f.fold(s.claims.cells)[f.index(w.Slot)]; !now.Untranslated && hasNoItems(now.Value) && encode(now.Value) != w.Value {
			s.addCell(f, nil, &lens.Cell{Set: w.Set})
		}
	}
}

// reportLaterReplacement reports a returning write that has changed a field which a program had then replaced with no base. That write
// means the whole value, but it could change only what was back when it returned. before are the cells without this write's.
func (s *step) reportLaterReplacement(f *compiledField, before []lens.Cell) {
	if len(s.by.Former) == 0 || s.record == nil || s.logged != nil || s.writesFromNote() || len(before) == len(s.claims.cells) {
		return
	}
	for _, e := range slices.Backward(s.record.writesTo(f, 0)) {
		if e.op == nil || !e.op.Program || !e.op.WholeCopy || !WasApplied(e.op) || !s.by.GivesWayTo(e.actor()) {
			continue
		}
		for _, w := range e.op.Writes {
			if !f.has(w.Slot) || w.Fill {
				continue
			}
			side := func(stamp lens.Stamp, cells []lens.Cell) lens.Side {
				return lens.Side{Stamp: stamp, Sets: []lens.Set{{Slot: w.Slot, Value: encode(f.fold(cells)[f.index(w.Slot)].Value)}}}
			}
			lost, won := side(e.actor().Stamp, before), side(s.by.Stamp, s.claims.cells)
			isTold := slices.ContainsFunc(s.effect.Opened, func(c lens.Conflict) bool { return c.Won.Op == e.stamp.Op })
			if !isTold && !s.isSameBare(w.Slot, lost.Sets[0].Value.Decode(), won.Sets[0].Value.Decode()) {
				s.report(lens.Conflict{Lost: lost, Won: won})
			}
			return
		}
	}
}

// hasNoItems reports whether a value is null, or an empty array or map.
func hasNoItems(v any) bool {
	members, isArray := v.([]any)
	entries, isMap := v.(map[string]any)
	return v == nil || (isArray || isMap) && len(members)+len(entries) == 0
}

// noteLaterWholes notes the slots of such values, without the values, and the last op that has written one.
func (s *step) noteLaterWholes(f *compiledField) {
	if !slices.ContainsFunc(f.slots, f.items.IsBeyondConvert) {
		return
	}
	n := itemNote{slot: f.id(0)}
	entries, _ := s.turnsAt(f)
	for _, e := range entries {
		later := e.actor()
		for i := 0; e.op != nil && i < len(e.op.Writes) && s.by.Turn().Before(later.Turn()); i++ {
			slot := e.op.Writes[i].Slot
			if view := later.View(s.lineage, aboutSlot(slot)); !f.has(slot) || !f.items.IsBeyondConvert(s.t.Slot(slot)) || !view.Saw(s.by) {
				continue
			} else if n.by = later; !slices.ContainsFunc(n.lands, func(w lens.Write) bool { return w.Slot == slot }) {
				n.lands = append(n.lands, lens.Write{Set: lens.Set{Slot: slot, Value: encode(nil)}})
			}
		}
	}
	if n.by != nil {
		s.note.items = n.encode()
	}
}
