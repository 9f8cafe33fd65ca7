package undo

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
)

// hasReturned reports whether a step's op was sent again after a restore. Such steps are in the order in which their devices came back.
func hasReturned(step *resolve.PastStep) bool {
	return step.Op != nil && step.Op.Again != nil && step.Op.Again.First != lens.Cursor{}
}

// compareTurns orders steps as their ops were first made.
func compareTurns(a, b *resolve.PastStep) int {
	switch {
	case hasReturned(a) && hasReturned(b) && a.Op.Again.First.Epoch == b.Op.Again.First.Epoch:
		return cmp.Compare(a.Op.Again.First.Position, b.Op.Again.First.Position)
	case hasReturned(a) || hasReturned(b): // the positions of two histories say nothing of each other
		return cmp.Compare(a.Time, b.Time)
	}
	return cmp.Compare(a.Position, b.Position)
}

// inTurn returns the steps of a field that each write replaces, as they would have been if they had come in their turn.
func (y *replay) inTurn(steps []*resolve.PastStep) (sorted []*resolve.PastStep) {
	for _, step := range slices.SortedStableFunc(slices.Values(steps), compareTurns) {
		remade := &resolve.PastStep{Stamp: step.Stamp, Op: step.Op}
		for _, w := range y.writesOf(step) {
			remade.Cells = append(remade.Cells, lens.Cell{Set: w.Set, Stamp: step.Stamp})
		}
		if remade.Cells == nil { // a keep has cells, and no writes
			remade = step
		}
		sorted = append(sorted, remade)
	}
	return sorted
}
