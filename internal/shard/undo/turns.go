package undo

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
)

// onlyAdd reports whether each of a field's steps is an increment. Those give the same sum in any order.
func (y *replay) onlyAdd(steps []*resolve.PastStep) bool {
	return !slices.ContainsFunc(steps, func(step *resolve.PastStep) bool {
		writes := y.writesOf(step)
		return len(writes) != 1 || !writes[0].Increment
	})
}

// inTurn returns the steps of a field that each write replaces, as they would have been if they had come in their turn.
func (y *replay) inTurn(steps []*resolve.PastStep) (sorted []*resolve.PastStep) {
	for _, step := range slices.SortedStableFunc(slices.Values(steps), resolve.CompareTurns) {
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
