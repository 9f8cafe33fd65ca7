package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Bare returns what is left of an op once its record is erased: its address, its parents and its key.
func (op *Op) Bare() Op {
	return Op{Address: op.Address, Parents: op.Parents, Ties: op.Ties, Again: op.Again}
}

// IsBare reports whether an op would do nothing.
func (op *Op) IsBare() bool {
	return !op.Create && len(op.Writes) == 0 && op.Move == nil && op.Settle == nil && op.Transfer == nil && op.Extra == ""
}

// EraseSlot takes every value of a slot out of r. It returns the conflicts that it has closed because they had one,
// and reports whether any cell has changed.
func (r *Record) EraseSlot(slot schema.Slot) (closed []ConflictID, isChanged bool) {
	isErased := func(set Set) bool { return set.Slot == slot }
	r.Conflicts = slices.DeleteFunc(r.Conflicts, func(c Conflict) bool {
		has := slices.ContainsFunc(c.Lost.Sets, isErased) || slices.ContainsFunc(c.Won.Sets, isErased)
		if has {
			closed = append(closed, c.ID())
		}
		return has
	})
	kept := r.Cells[:0]
	for _, c := range r.Cells {
		sets := slices.Collect(c.All)
		var wide Wide
		has := slices.ContainsFunc(sets, isErased)
		for i := 0; c.Wide != nil && i < len(c.Wide.Untranslated); i++ {
			if f := c.Wide.Untranslated[i]; f.Slot != slot {
				has = has || slices.ContainsFunc(f.Offer, isErased)
				wide.Untranslated = append(wide.Untranslated, Failure{f.Slot, slices.DeleteFunc(slices.Clone(f.Offer), isErased)})
			}
		}
		if isChanged, sets = isChanged || has, slices.DeleteFunc(sets, isErased); len(sets) == 0 {
			continue
		} else if has {
			c.Set, wide.Sets, c.Wide = sets[0], sets[1:], &wide
		}
		kept = append(kept, c)
	}
	clear(r.Cells[len(kept):])
	r.Cells = kept
	return closed, isChanged
}
