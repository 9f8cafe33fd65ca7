package lens

import (
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/threeway"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// To keep one side of an overwrite is to choose what the two sides fought over, and nothing else. Suppose that an old app's
// street beat a new app's, and that the new app's postcode merged. To write the old app's address again would put the old
// postcode back. So we work out the record with each side winning, and make only the change from the one to the other.

// keeping returns the write that makes one side of an overwrite, c.Lost or c.Won, stand in a record that has these cells.
// It returns nothing if that side stands already.
func (t *Translator) keeping(cells []Cell, c *Conflict, side *Cell) []Set {
	s, lost := t.slot(side.Slot), t.slot(c.Lost.Slot)
	if s == nil || lost == nil || t.slot(c.Won.Slot) == nil {
		return []Set{{Slot: side.Slot, Value: side.Value}}
	}
	marked := slices.DeleteFunc(slices.Clone(s.graph.slots), func(other *slot) bool { return !s.sets(other) })
	after := t.rewritten(cells, side)
	// A sum's difference would count twice.
	isSum := func(s *slot) bool { return t.rule(s, strangerAt(side)) == Sum }
	if (c.Won.tracked() || c.Won.rebased()) && c.Lost.Value != "" {
		after = t.keepingInDoubt(cells, c, side)
	} else if c.Lost.Value != "" && c.Won.Value != "" && (len(s.route) > 0 || s.origin.ruled) && !slices.ContainsFunc(marked, isSum) {
		chosen, other := t.rewritten(t.rewritten(cells, &c.Lost), &c.Won), t.rewritten(t.rewritten(cells, &c.Won), &c.Lost)
		if c.Won.Base != "" {
			base := Cell{Set: Set{Slot: c.Won.Slot, Value: c.Won.Base.Apply(c.Won.Value)}}
			saw := t.rewritten(cells, &base)
			chosen = t.changed(t.rewritten(saw, &c.Lost), &c.Won, state{value: base.Value.Decode()}, c.Won.Value.Decode())
			other = t.changed(chosen, &c.Lost, t.stateOf(lost, saw), c.Lost.Value.Decode())
		}
		if side == &c.Lost {
			chosen, other = other, chosen
		}
		if wanted := t.stateOf(s, chosen); !wanted.untranslated {
			after = t.changed(cells, side, t.stateOf(s, other), wanted.value)
		}
	}
	states := t.statesOf(marked, after)
	if same(states, t.statesOf(marked, cells)) {
		return nil
	}
	raw, _ := value.Encode(states[slices.Index(marked, s)].value) // it came from a fold
	return []Set{{Slot: s.id, Value: raw}}
}

// keepingInDoubt returns some cells followed by the write that keeps one side of a conflict whose winner had seen the
// loser. To keep the lost side is to take back the winner's change, and no other. To keep the winner is to make it again if that has been done.
func (t *Translator) keepingInDoubt(cells []Cell, c *Conflict, side *Cell) []Cell {
	undone := c.Before
	if len(undone) == 0 {
		undone = t.rewritten(cells, &c.Lost)
	}
	done := t.rewritten(undone, &c.Won)
	change := func(of *Cell, from, to []Cell) (_ []Cell, changes bool) {
		s := t.slot(of.Slot)
		present := t.stateOf(s, cells).value
		merged, _ := threeway.Changes(t.stateOf(s, from).value, present, t.stateOf(s, to).value)
		raw, _ := value.Encode(merged) // it came from folds
		if same(merged, present) {
			return cells, false
		}
		return t.rewritten(cells, &Cell{Set: Set{Slot: s.id, Value: raw}}), true
	}
	after, stands := change(&c.Lost, done, undone)
	if side == &c.Lost {
		return after
	} else if stands {
		return cells
	}
	after, _ = change(&c.Won, undone, done)
	return after
}

// strangerAt returns the origin of a write that is made now, at the version of c, by somebody who has seen nothing.
func strangerAt(c *Cell) *Origin {
	return &Origin{Stamp: Stamp{Version: c.Version, Launch: 1}, Revision: math.MaxUint64}
}

// rewritten returns some cells followed by the value of c, as a write that merges with nothing.
func (t *Translator) rewritten(cells []Cell, c *Cell) []Cell {
	w := write{Translator: t, slot: t.slot(c.Slot), cell: Cell{Stamp: Stamp{Position: 1}, Set: Set{Slot: c.Slot, Value: c.Value}}, from: *strangerAt(c)}
	if w.slot != nil {
		w.trackWhole(cells)
	}
	return append(slices.Clip(cells), w.cell)
}

// changed returns some cells followed by a change to the slot of c, which merges with them as far as it can.
func (t *Translator) changed(cells []Cell, c *Cell, base state, to any) []Cell {
	from, _ := value.Encode(base.value) // both came from a cell or a fold
	raw, _ := value.Encode(to)
	cell, diff := Cell{Set: Set{Slot: c.Slot, Value: raw}}, value.MakeDiff(from, raw)
	cell.Position = 1 // so that a further change meets it
	w := write{Translator: t, slot: t.slot(c.Slot), cell: cell, op: new(Op), from: *strangerAt(c)}
	if !base.untranslated && !w.mergeAtOnce(cells, diff, 0) && w.meetsUnseen(cells) {
		w.contest(cells, diff)
	}
	return append(slices.Clip(cells), w.cell)
}

func (t *Translator) stateOf(s *slot, cells []Cell) state { return t.statesOf([]*slot{s}, cells)[0] }
