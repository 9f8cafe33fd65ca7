package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// This file says which bases matter. Most do not: a write to a field that has no lens and no rule replaces the
// value whatever its base. So a device keeps every base, and sends only those that its catalog can use.

// usesBase reports whether a device's write to a slot can ever merge under this catalog. It also says so of a
// slot that the catalog lacks, and of a condition, whose base marks a pin as a fill.
func (t *Translator) usesBase(id schema.Slot) bool {
	s := t.slot(id)
	return s == nil || s.origin.ruled || len(s.route) > 0 || s.condition != nil
}

// needsBase is usesBase for a set of an op. On top of a pending edit, a write to any array or map may be rebased.
func (t *Translator) needsBase(op *Op, set *Set) bool {
	return t.usesBase(set.Slot) || t.slot(set.Slot).hasPieces() && op.followsPending() || op.fills(set)
}

// fills reports whether a set is a fill. Only its base says so, and without that it would overwrite a record that exists.
func (op *Op) fills(set *Set) bool { return op.Kind == Create && set.IsFill() }

// UsefulBase returns the base of a set, unless it can make no difference under this catalog.
func (t *Translator) UsefulBase(set *Set) value.Diff {
	if !t.usesBase(set.Slot) {
		return ""
	}
	return set.Base
}

// MayMerge reports whether what an op leaves in its slots may be something other than its values.
func (t *Translator) MayMerge(op *Op) bool {
	return slices.ContainsFunc(op.Sets, func(set Set) bool { return set.Base != "" && (t.usesBase(set.Slot) || t.slot(set.Slot).hasPieces()) })
}

// LacksBases reports whether an update among ops has no base where the catalog could use one, or, if
// later is set, where a later catalog could.
func (t *Translator) LacksBases(ops []Op, later bool) bool {
	for i := range ops {
		for _, set := range ops[i].Sets {
			if ops[i].Kind == Update && set.Base == "" && (later || t.needsBase(&ops[i], &set)) && !t.IsStructure(set.Slot) {
				return true
			}
		}
	}
	return false
}

// MayContest reports whether an op could add a cell to a chain.
func (t *Translator) MayContest(op *Op) bool { return t.MostContests(op) > 0 }

// MostContests returns how many cells an op could add to a chain.
func (t *Translator) MostContests(op *Op) (count int) {
	for i := range op.Sets {
		if t.mayContest(op, &op.Sets[i]) {
			count++
		}
	}
	return count
}

// mayContest reports whether a set has a base for a slot that a lens joins to another, or whose merges can be too large to make at once.
func (t *Translator) mayContest(op *Op, set *Set) bool {
	s := t.slot(set.Slot)
	return set.Base != "" && s != nil && (len(s.route) > 0 || s.mayBeBulky() || s.hasPieces() && op.followsPending())
}

// MayLengthen reports whether an op could add to a chain, given whether its author has seen the record's last write.
// If it has, then only a write that is on top of a pending edit, or that repeats a rejected one, still merges.
func (t *Translator) MayLengthen(op *Op, sawAll bool) bool {
	merges := !sawAll || op.Repeats() != 0
	return slices.ContainsFunc(op.Sets, func(set Set) bool {
		return t.mayContest(op, &set) && (merges || op.followsPending())
	})
}

// mayBeBulky reports whether some version merges s as a text or as an array.
func (s *slot) mayBeBulky() bool { return s.origin.ruled && !schema.MergeSum.Suits(&s.def.Type) }

// Clears reports whether set writes null, an empty text or an empty array.
func (set *Set) Clears() bool {
	const emptyText = 2 // bytes, and likewise an empty array
	return set.Value == value.Null || set.Value.Tag() >= value.TagString && len(set.Value) <= emptyText
}
