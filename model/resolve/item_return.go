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

// awaitItem rejects the returning move of an item that neither of its records has ever had, if the caller can hold it.
func (d *decision) awaitItem() *lens.Error {
	move, from := d.op.Move, d.op.Key
	if d.edit.AwaitsReturn == nil || !WasApplied(d.op) || !d.isFromBeforeRestore() {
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
		if !own.isOwnStray(c.ID()) || len(c.Lost.Sets) == 0 {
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
