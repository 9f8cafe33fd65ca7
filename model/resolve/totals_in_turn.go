package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// The side that loses to the clearing of a sum is a total of several ops' work. If those return after the clearing, none of them meets
// that total. Only a replay in turn has it, and a keep must bring back the same figure as before the restore.

func isTotal(f *compiledField, c *lens.Conflict, lost lens.Set) bool {
	return c.Lost.Op != c.Won.Op && f.Rule(f.index(lost.Slot)) == schema.MergeSum
}

// totalsInTurn returns those of an exact replay's conflicts that a result is about to open, and whose lost sides are totals.
func totalsInTurn(f *compiledField, r *turns, result *field.Result) []lens.Conflict {
	return slices.DeleteFunc(slices.Clone(r.conflicts), func(c lens.Conflict) bool {
		willOpen := func(l field.Loss) bool { return l.Lost.By.Op == c.Lost.Op && l.Won.By.Op == c.Won.Op }
		return !slices.ContainsFunc(result.Losses, willOpen) || !slices.ContainsFunc(c.Lost.Sets, func(lost lens.Set) bool { return isTotal(f, &c, lost) })
	})
}

// withReturnedAdditions returns a value of a conflict's lost side. A total gains the additions that had been in it before a restore,
// and that have returned since the conflict arose again.
func (s *step) withReturnedAdditions(f *compiledField, c *lens.Conflict, lost lens.Set) lens.Set {
	if !isTotal(f, c, lost) {
		return lost
	}
	won := s.loggedActor(&c.Won.Stamp)
	hasReturnedSince := func(e *entry) bool {
		return e.stamp.Position > max(c.Lost.Position, c.Won.Position) && len(e.actor().Former) > 0 && e.actor().Turn().Before(won.Turn())
	}
	if !won.Turn().IsLost || !slices.ContainsFunc(s.record.writesTo(f, 0), hasReturnedSince) {
		return lost
	}
	r := s.replayInTurn(f, &lens.Write{}, true)
	for _, inTurn := range r.conflicts {
		i := slices.IndexFunc(inTurn.Lost.Sets, func(set lens.Set) bool { return set.Slot == lost.Slot })
		if r.isWhole && i >= 0 && inTurn.ID() == c.ID() {
			return inTurn.Lost.Sets[i]
		}
	}
	return lost
}
