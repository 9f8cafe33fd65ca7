package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A backlog may type several figures into a sum while a colleague types one. Its author needs one conflict, which offers her last.
// So each figure opens a conflict, and closes that of the one before.

// A retypedFigure is what an op has typed into a sum.
type retypedFigure struct {
	op   lens.OpKey
	at   uint64 // the op's position
	slot schema.Slot
}

// retypes reports whether a conflict is a doubt that offers only figures which the step has corrected.
func (s *step) retypes(c lens.Conflict) bool {
	isStillOffered := func(lost lens.Set) bool {
		return !slices.ContainsFunc(s.retyped, func(f retypedFigure) bool { return f.op == c.Lost.Op && s.sameField(f.slot, lost.Slot) })
	}
	return len(s.retyped) > 0 && c.Lost.Op == c.Won.Op && len(c.Lost.Sets) > 0 && !slices.ContainsFunc(c.Lost.Sets, isStillOffered)
}

// closeRetyped closes those conflicts.
func (s *step) closeRetyped() {
	for i := 0; s.record != nil && i < len(s.retyped); i++ {
		if c := s.conflictOver(s.retyped[i]); c != nil && s.retypes(*c) {
			s.close(c.ID())
		}
	}
}

// conflictOver returns the open conflict that offers a figure, or nil. A step on heads knows at most the recent conflicts, so it can
// go on only if it finds one.
func (s *step) conflictOver(figure retypedFigure) *lens.Conflict {
	id := lens.ConflictID{Kind: lens.Overwrite, Lost: figure.op, Won: figure.op}
	if s.recent == nil {
		s.readsBeyondHeads = true
		return s.conflict(id)
	}
	c := lastConflict(s.recent(figure.at), id)
	s.readsBeyondHeads = s.readsBeyondHeads || c == nil
	return c
}
