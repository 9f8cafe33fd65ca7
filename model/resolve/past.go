package resolve

import (
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// At returns the record as it was at a position, without its conflicts. It is missing if it was not yet created, or had yet to
// arrive. prune is given the cells from time to time. exact is false if the history no longer reaches back to that position.
// After a repair, the past is as it would have been with the right lenses.
func (r *Record) At(position uint64, prune func([]lens.Cell) []lens.Cell) (then lens.Record, exact bool) {
	if !r.Exists() || r.CreatedAt() > position || r.Arrived > position {
		return lens.Record{}, true
	}
	then = lens.Record{Home: r.Home, Born: r.Born, FirstBorn: r.FirstBorn, Arrived: r.Arrived, Cells: slices.Clone(r.Cells)}
	if position >= r.last {
		return then, true
	}
	start := r.start()
	known := len(start)
	then.Cells = slices.DeleteFunc(start, func(c lens.Cell) bool { return c.Position > position })
	exact = len(then.Cells) == known
	var steps []rawEntry
	for _, raw := range r.entries(0) {
		if raw.kind() != stepEntry {
			continue
		} else if e, _ := raw.head(); e.stamp.Position > position {
			break
		}
		steps = append(steps, raw)
	}
	replay(&then, steps, prune)
	return then, exact
}

// Earliest returns the cells that the record had where its history begins.
func (r *Record) Earliest() []lens.Cell { return r.start() }

// replay installs some steps of a history as they were logged.
func replay(then *lens.Record, steps []rawEntry, prune func([]lens.Cell) []lens.Cell) {
	const spareCells = 64
	limit := 2*len(then.Cells) + spareCells
	for _, raw := range steps {
		e := raw.decode()
		lens.Install(then, &lens.Step{Op: e.op, Effect: &lens.Effect{Omitted: e.effect.Omitted, Cells: e.effect.Cells}, Stamp: e.stamp})
		if len(then.Cells) > limit {
			then.Cells = prune(then.Cells)
			limit = 2*len(then.Cells) + spareCells
		}
	}
}

// A PastStep is one op in a record's history, with the cells that it added.
type PastStep struct {
	lens.Stamp
	// Op has no address. It is nil if the op was on another record.
	Op    *lens.Op
	Cells []lens.Cell
}

// Turn returns where the step's op first took effect. After a restore that differs from the order of the log, in which devices came back.
// Its author has claimed it, so it may order what was allowed, and must never be the ground for allowing something.
func (s *PastStep) Turn() field.Rank { return TurnOf(s.Op, s.Stamp) }

// TurnOf is [PastStep.Turn] for an op, which may be nil, that is applied with a stamp.
func TurnOf(op *lens.Op, stamp lens.Stamp) field.Rank {
	if op != nil && op.Again != nil {
		if first := field.NewActor(op, stamp).First; first.IsLost {
			return first
		}
	}
	return field.RankOf(&stamp)
}

// HasReturned reports whether the step's op was sent again after a restore.
func (s *PastStep) HasReturned() bool { return s.Turn().IsLost }

// CompareTurns orders steps as their ops first took effect.
func CompareTurns(a, b *PastStep) int { return a.Turn().Compare(b.Turn()) }

// Written returns the cells of the step's writes as its author made them, even if they have given way to later ones.
func (s *PastStep) Written() []lens.Cell {
	if s.Op == nil || len(s.Op.Writes) == 0 { // a keep has cells, and no writes
		return s.Cells
	}
	return (&lens.Step{Op: s.Op, Effect: &lens.Effect{}, Stamp: s.Stamp}).AppendCells(nil)
}

// A Past is all that a record's history says of how it came by its values.
type Past struct {
	// Birth is the stamp of the record's create. It is zero if that is no longer known.
	Birth lens.Stamp
	// BirthTurn is as [PastStep.Turn].
	BirthTurn field.Rank
	// Start has the cells from before the first step: those of the create, and those of ops that have left the history.
	Start []lens.Cell
	Steps []PastStep
}

// Past returns the record's history, in the order in which its ops first took effect.
func (r *Record) Past() Past {
	past := r.Logged()
	past.Steps = past.StepsInTurn()
	return past
}

// StepsInTurn returns the steps in that order, whichever they are in.
func (p *Past) StepsInTurn() []PastStep {
	compare := func(a, b PastStep) int { return CompareTurns(&a, &b) }
	if slices.IsSortedFunc(p.Steps, compare) {
		return p.Steps
	}
	return slices.SortedStableFunc(slices.Values(p.Steps), compare)
}

// Logged returns the history in the order of the log. That is only for installing its cells, each of which rests on those logged before
// it. It does not say which op came first.
func (r *Record) Logged() Past {
	past := Past{Start: r.start()}
	for _, raw := range r.entries(0) {
		switch raw.kind() {
		case birthEntry:
			e := raw.decode()
			past.Birth, past.BirthTurn = e.stamp, TurnOf(e.op, e.stamp)
		case stepEntry:
			e := raw.decode()
			past.Steps = append(past.Steps, PastStep{e.stamp, e.op, e.cellsAfter(nil)})
		}
	}
	return past
}

// RevertedAcross ranges over the slots that a revert wrote after their fields had been written in another version's form, or had followed
// a formula, each with the catalog's revision at the time. Those gave such a write its value or its base, so a repair cannot make it right.
func (r *Record) RevertedAcross(t *lens.Translator) iter.Seq2[schema.Slot, uint64] {
	return func(yield func(schema.Slot, uint64) bool) {
		if !r.hasRevert() {
			return
		}
		written, typed := map[schema.Slot]bool{}, map[schema.Slot]bool{}
		for _, c := range r.start() {
			for set := range c.All {
				written[set.Slot], typed[set.Slot] = true, !c.Fill
			}
		}
		for _, raw := range r.entries(0) {
			if raw.kind() != stepEntry {
				continue
			}
			e := raw.decode()
			for _, slot := range e.written() {
				written[slot] = true
				isAcross := func(form *lens.Slot) bool { return written[form.ID] && form.ID.Version() != slot.Version() }
				mayBeComputed := func(form *lens.Slot) bool { return isAcross(form) || form.HasFormula() && !typed[form.ID] }
				if s := t.Slot(slot); s != nil && e.stamp.IsRevert() && slices.ContainsFunc(s.Field(), mayBeComputed) && !yield(slot, e.revision) {
					return
				}
			}
		}
	}
}

func (r *Record) hasRevert() bool {
	for _, raw := range r.entries(0) {
		if e, _ := raw.head(); e.stamp.IsRevert() {
			return true
		}
	}
	return false
}
