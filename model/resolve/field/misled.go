package field

import "github.com/shapeshift-sync/shapeshift/model/schema"

// A wrong lens shows a sum of 1.2 as 12. Whoever writes 13 over that may mean to add 1, and whoever writes 1.2 is putting it right.

// isMisled reports whether a figure may have been typed over one that the sum never held, and that only a wrong function showed.
// A program that gives a base of 0 is spelling an increment.
func (r *resolution) isMisled(c change) bool {
	w := r.w
	if c.rule != schema.MergeSum || w.Misled == nil || w.Keeps || w.Increment && (!w.By.Program || number(w.Base) == 0) ||
		!schema.MergeSum.Suits(r.slots[w.Slot].Type) || !r.isForm(w.Slot, c.slot) || isNear(r.now[w.Slot].Value, w.Base) {
		return false
	}
	return !r.hasHeldBase() && w.Misled()
}

// makeMisled adds the difference, and offers the figure in a conflict. It does the opposite if the figure is the true one, or if the
// difference would take the sum below zero. If both are so, there is no doubt.
func (r *resolution) makeMisled(state State, c change) State {
	w, total := r.w, number(r.now[r.w.Slot].Value)+r.difference()
	isTrue, overdraws := isNear(r.now[w.Slot].Value, w.Value), r.overdraws()
	if !isTrue && (!overdraws || r.missesAddition()) {
		r.lose(w.By, w.Slot, encode(w.Value))
		return r.make(state, c)
	} else if isTrue != overdraws && r.holds(w.Slot, total) {
		r.lose(w.By, w.Slot, encode(total))
	}
	return r.Plain(state, w.Slot, w.Value)
}

// missesAddition reports whether the author's cursor shows that she had missed a write, which her figure must not replace.
func (r *resolution) missesAddition() bool { return !r.w.View.NoCursor && r.missesAny() }
