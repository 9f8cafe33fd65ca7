package field

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A whole copy is of unknown age. Ana copies a record, Bo changes its city, and she saves the copy. Her device sends the old city
// as a change from Bo's. So such an op has not seen a colleague's claim that it ends by going back to what the field has held.

// findUndoing finds the changes of a whole copy that may only be old, and reports a sum that has gone back to an old figure.
func (r *resolution) findUndoing() {
	w := r.w
	if !w.By.WholeCopy {
		return
	}
	for _, c := range r.made {
		if c.rule != schema.MergeSum {
			if _, held := r.book.replaced.last(hashOf(r.slots[c.slot].ID, encode(c.value))); held || c.rule != "" || c.shifts && r.returnsAPart(c.slot) || schema.Slot(r.slots[c.slot].ID) == lens.DeletedSlot {
				r.undoing = append(r.undoing, c)
			}
			continue
		}
		since, held := r.book.replaced.last(hashOf(r.slots[w.Slot].ID, encode(w.Value)))
		if w.Value == 0.0 && !held {
			since, held = r.book.replaced.last(hashOf(r.slots[w.Slot].ID, encode(nil)))
		}
		for _, other := range r.book.claims {
			if held && !w.Increment && other.kind == share && other.by.Position >= since.position && other.by.IsColleague(w.By) && r.isForm(c.slot, r.Index(other.slot)) {
				r.lose(other.by, w.Slot, r.before.raw(w.Slot))
			}
		}
	}
}

// returnsAPart reports whether the write takes any part of a whole back to a value that it has held.
func (r *resolution) returnsAPart(whole int) bool {
	return slices.ContainsFunc(r.slots[whole].reach, func(s int) bool {
		_, held := r.book.replaced.last(hashOf(r.slots[s].ID, r.after.raw(s)))
		return held && r.slots[s].isPart && !r.same(s, r.now, r.after.state)
	})
}

// findReturns adds the words and members that a whole copy has brought back, after a colleague had removed them.
func (r *resolution) findReturns(losses []pieceLoss) []pieceLoss {
	for _, c := range r.undoing {
		if c.rule == "" {
			continue
		}
		added, _ := difference(c)
		for _, piece := range added {
			for _, remover := range r.standingRemovers(c.slot, piece) {
				if remover.IsColleague(r.w.By) {
					losses = addPieceLoss(losses, remover, c.slot, []string{piece})
				}
			}
		}
	}
	return losses
}

// standingRemovers returns the ops by whose wish a slot lacks a piece: the one that took it out, and those that have removed it again.
func (r *resolution) standingRemovers(slot int, piece string) (removers []*Actor) {
	hash := hashOf(r.slots[slot].ID, piece)
	if r.before.has(slot, piece) {
		return nil
	}
	since, _ := r.book.replaced.last(hash) // it is zero if the piece has yet to return from a restore, and then every removal counts
	for _, gone := range r.book.lastRemovals(hash) {
		if gone.by.Position >= since.position {
			removers = append(removers, gone.by)
		}
	}
	return removers
}
