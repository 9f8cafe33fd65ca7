package rules

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// A sum is 10, and may be at most 100. Offline, Ana mistypes 500, and on top of that she writes 12. Her first edit is refused, and
// her second subtracts 488. An app adds to a sum by writing a figure, so nothing in an edit tells "12" from "488 fewer". But
// the rules can tell that her 500 was a mistake. They need no memory of the first edit for that, so no move or restore can hide it.

// A Correction is a write on top that takes a sum from a figure which the rules refuse towards the one that the record holds.
type Correction struct {
	Op   int // its index in the edit
	Slot schema.Slot
}

// findCorrections notes those of an op that has made a change.
func (j *Judge) findCorrections(c *change, op *lens.Op, index int, from *lens.Origin) {
	if op.Kind != lens.Update || op.Follows == "" || j.verdict.Code != "" {
		return
	}
	for i, set := range op.Sets {
		base, isOnTop := j.Book.t.FigureUnder(op, &set, from)
		if !isOnTop || c.table.index(set.Slot) < 0 {
			continue
		}
		held, _ := j.value(c.table, c.before, c.table.index(set.Slot)).(float64) // null counts as 0
		if was, is := base.Decode().(float64), set.Value.Decode().(float64); (is-was)*(held-was) <= 0 {
			continue
		}
		// The figure is to blame only if it is refused both with the op's other writes and without them.
		with := slices.Clone(op.Sets)
		with[i] = lens.Set{Slot: set.Slot, Value: base}
		trial := change{table: c.table, before: c.before}
		if j.Book.t.Races(&c.before.Record, op, set.Slot, from) {
			trial.raced = set.Slot // the step from the record's figure to hers is not one that she took
		}
		if j.refuses(trial, *op, with, index, from) && (len(with) == 1 || j.refuses(trial, *op, with[i:i+1], index, from)) {
			j.Corrections = append(j.Corrections, Correction{index, set.Slot})
		}
	}
}

// refuses reports whether the rules would refuse an op if it had other sets. It leaves no verdict.
func (j *Judge) refuses(c change, op lens.Op, sets []lens.Set, index int, from *lens.Origin) bool {
	op.Sets, c.sets = sets, sets
	c.after = j.apply(c.table, c.before, &op, index, from)
	j.judge(&c)
	code := j.verdict.Code
	j.verdict = Verdict{}
	return code == lens.RuleRefused
}

// readsBefore reports whether a rule reads what a field held before the op.
func (j *Judge) readsBefore(r *rule, field schema.Slot) bool {
	return slices.ContainsFunc(r.Inputs, func(in schema.RuleInput) bool { return in.From == schema.FromBefore && j.moves(field, in.Slot) })
}
