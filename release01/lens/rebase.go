package lens

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/threeway"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A field with no rule is written whole, but its author may mean only a piece of it. Ana adds a seal to an array, and then a
// valve. If the first edit is rejected, the second still holds the seal. Likewise, a corrected house number comes with
// the rejected postcode.
//
// Usually the record's last cell holds the base of such a write, which shows that nothing was rejected. If it does not, the
// write is rebased: only its difference from its base is made, item by item, member by member or part by part.

// rebasing stands in a rebased cell where a contested one has the rule of its own slot.
const rebasing Rule = 6

// RetryLaunch is the launch under which a server applies a device's held edits. No device may push under it.
const RetryLaunch = value.MaxSafeInt

func (c *Cell) rebased() bool { return c.ownRule() == rebasing }

// hasPieces reports whether a value of s can have items or members.
func (s *slot) hasPieces() bool { return s.def.Type.Of != nil || s.def.Type.Kind == schema.JSON }

// parts returns the slots at which a write can merge apart from its own: the fields that lenses cut from it, and any form of it that has a rule.
func (w *write) parts(horizon uint32) []Contest { return w.slot.parts(horizon, w.sharedRule) }

func (s *slot) parts(horizon uint32, ruleOf func(*slot) Rule) (parts []Contest) {
	reached := []*slot{s}
	for _, h := range s.route {
		if h.version() > horizon || !slices.ContainsFunc(h.from, func(s *slot) bool { return slices.Contains(reached, s) }) || len(h.from) > 1 && len(h.to) == 1 && h.items == nil {
			continue
		}
		for i, s := range h.to {
			if h.items != nil && i > 0 {
				break // a memory
			} else if rule := ruleOf(s); rule != Last || h.items == nil && len(h.to) > 1 {
				parts = append(parts, Contest{s.id, rule})
			}
			reached = append(reached, s)
		}
	}
	return parts
}

// isAdrift reports whether the write has missed nobody else's, and yet the cells do not show that the record holds its base.
func (w *write) isAdrift(cells []Cell, diff value.Diff) bool {
	isHeld := w.from.Launch == RetryLaunch && w.slot.hasPieces() // its device has carried on without it
	if !isHeld && !w.op.followsPending() || w.endsFormula(cells) {
		return false
	}
	for i := len(cells) - 1; i >= 0 && cells[i].Position > w.from.Seen; i-- {
		isMissed := func(s Stamp) bool { return !isHeld || s.Subject != w.from.Subject || s.Author != w.from.Author }
		if w.overwrites(&cells[i]) && slices.ContainsFunc(w.unseen(&cells[i]), isMissed) {
			return false
		}
	}
	base := diff.Apply(w.cell.Value)
	if i := w.lastOverwritten(cells, w.slot); i >= 0 && cells[i].Slot == w.slot.id && cells[i].Value == base && (!cells[i].contested() || cells[i].tracked()) {
		return false
	}
	return base == value.Null || w.slot.def.Type.Holds(base)
}

// known returns the value of the write's slot, if that takes no lens.
func (w *write) known(cells []Cell) (_ any, ok bool) {
	s := w.slot
	if i := w.lastOverwritten(cells, s); i >= 0 && cells[i].Slot == s.id && !cells[i].contested() {
		return cells[i].Value.Decode(), true
	} else if i < 0 && !s.altered && !s.amendable {
		return s.fallback.Decode(), true
	}
	return nil, false
}

// rebase makes only the write's change, at once or in the fold. It reports false if the write has a rule, or if its field is one whole.
func (w *write) rebase(cells []Cell, diff value.Diff, index int) bool {
	s, horizon := w.slot, w.horizon()
	if w.rule(s, &w.from) != Last {
		return false
	}
	parts := w.parts(horizon)
	if len(parts) == 0 && !s.hasPieces() {
		return false
	}
	base, ours := diff.Apply(w.cell.Value).Decode(), w.cell.Value.Decode()
	if theirs, ok := w.known(cells); ok && same(theirs, base) {
		return true
	} else if ok && len(parts) == 0 && !tooBulky(base, theirs, ours, slackOf(index)) {
		if merged, _, ok := rebasing.merge(s, base, theirs, ours); ok && size(merged) <= maxMergedBytes {
			w.cell.Value, _ = value.Encode(merged) // it fits the slot
			return true
		}
	}
	parts = append(parts, Contest{s.id, rebasing})
	slices.SortFunc(parts, func(a, b Contest) int { return cmp.Compare(a.Slot, b.Slot) })
	w.cell.Base, w.cell.Merge = diff, &Merge{Contested: slices.Compact(parts), Horizon: horizon}
	return true
}

func (w *write) horizon() uint32 { return max(w.era(&w.from).latest, w.from.Version) }

// mergeChanges is the merge of a rebased cell's own slot. A value with no pieces can merge only by its parts.
func mergeChanges(base, theirs, ours any) (merged any, clashed, ok bool) {
	merged, trouble := threeway.Changes(base, theirs, ours)
	switch ours.(type) {
	case []any, map[string]any:
		return merged, trouble.Clashed, true
	}
	return nil, false, false
}

// findCarried appends a conflict for a write that is adrift, if it may bring in a rejected change. That happens when Ana's second
// edit changes the very item that her first had added: the item must be there for her change to be. The winner is a
// rebased cell, as no other conflict's is.
func (w *write) findCarried(cells []Cell, diff value.Diff, list listing, conflicts []Conflict) []Conflict {
	s, won := w.slot, w.cell
	if !s.hasPieces() || list.unwanted {
		return conflicts
	}
	won.Base, won.Merge = diff, &Merge{Contested: []Contest{{s.id, rebasing}}, Horizon: w.horizon()}
	// If only a lens can tell what the slot holds, the worst is that it holds none of the items.
	if theirs, ok := w.known(cells); !carries(&won, theirs) && (ok || won.Launch != RetryLaunch) {
		return conflicts
	}
	lost := &Cell{Stamp: won.Stamp, Set: Set{Slot: s.id, Value: s.fallback}}
	if i := w.lastOverwritten(cells, s); i >= 0 {
		lost = &cells[i]
	}
	c := w.inDoubt(cells, lost, won)
	if len(c.Before) == 0 && w.lastOverwritten(cells, s) >= 0 {
		c = w.chained(cells, list.chains)
		c.Won = won
	} else {
		c.blameAuthor(s, w.op.Follows)
	}
	return append(conflicts, c)
}

// blameAuthor makes the author of a write to s its own loser, if only its own edit can have had the item that it brings along.
// Had a pending edit hidden a colleague's removal, the write would not claim to have seen that: see [Translator.Covering].
// Nothing says so for a field that is cut up, or for an edit whose base is older than its cursor.
func (c *Conflict) blameAuthor(s *slot, follows Follows) {
	cut := s.parts(c.Won.Merge.Horizon, func(*slot) Rule { return Last })
	if version := c.Lost.Version; c.Won.Launch != RetryLaunch && (&Op{Follows: follows}).Repeats() == 0 && len(cut) == 0 {
		c.Lost.Stamp, c.Lost.Version = c.Won.Stamp, version // which says how to read the value
	}
}

// carries reports whether a rebased write does more than make its own change to a value. A held edit that changes
// what its device has changed since does so too.
func carries(won *Cell, present any) bool {
	_, trouble := threeway.Changes(won.Base.Apply(won.Value).Decode(), present, won.Value.Decode())
	return trouble.Carried || trouble.Clashed && won.Launch == RetryLaunch
}

// Replaces returns the slots in which a set of an op leaves nothing of its device's held edits. Items and members never are
// replaced, and a write with a base replaces only the parts that it changes.
func (t *Translator) Replaces(op *Op, set *Set) (slots []schema.Slot) {
	s := t.slot(set.Slot)
	if s == nil {
		return []schema.Slot{set.Slot}
	}
	w := write{Translator: t, slot: s, from: Origin{Revision: t.catalog.Revision()}}
	isRebased := set.Base != "" && op.followsPending() // it then clears only what its base has
	if set.Base != "" && t.rule(s, &w.from) != Last || op.Kind == Create && set.IsFill() || s.hasPieces() && (isRebased || !set.Clears()) {
		return nil
	}
	parts := w.parts(w.horizon())
	if base := set.Base; len(parts) == 0 || base == "" || base.Apply(set.Value) != value.Null && !s.def.Type.Holds(base.Apply(set.Value)) {
		slots = []schema.Slot{set.Slot}
		for _, part := range parts {
			slots = append(slots, part.Slot)
		}
		return slots
	}
	for _, part := range parts {
		read := func(v value.Raw) state { return t.stateOf(t.slot(part.Slot), []Cell{{Set: Set{Slot: s.id, Value: v}}}) }
		if part.Rule == Last && !same(read(set.Base.Apply(set.Value)), read(set.Value)) {
			slots = append(slots, part.Slot)
		}
	}
	return slots
}
