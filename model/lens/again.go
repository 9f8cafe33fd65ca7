package lens

import (
	"cmp"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A rejected edit can be made again by its device, by whoever deleted its record, and by an admin, and none of them
// knows of the others. So each op that is made again names the edit that it repeats, and a space applies it once.

// Ticket returns the number that names a rejected edit. An HTTP writer has no launch, so its edit goes by its position.
func Ticket(launch, seq, position uint64) uint64 {
	if launch == 0 {
		return position
	}
	return launch%(1<<52) + seq%seqSpan
}

// Repeats returns the ticket of the edit that op makes again, or 0. It is among those that op follows, with the
// number 0, which no edit has. So it is still there if op is rejected in its turn.
func (op *Op) Repeats() uint64 {
	for e := range op.Follows.All {
		if e.Seq == 0 {
			return e.Launch
		}
	}
	return 0
}

// SetRepeats gives op a ticket in place of any that it has, unless it already follows as many edits as an op may.
func (op *Op) SetRepeats(ticket uint64) {
	follows := slices.DeleteFunc(slices.Collect(op.Follows.All), func(e Followed) bool { return e.Seq == 0 })
	if len(follows) < MaxFollows {
		op.Follows = MakeFollows(append(follows, Followed{Launch: ticket})...)
	}
}

// Again returns the ops of a rejected edit as they should be when they are made again, as a new edit.
//
// ticket is 0 if nobody can tell whether the edit was applied. A write that may be added to a sum then loses its
// base, so that it replaces the present value and cannot count twice.
func (t *Translator) Again(ops []Op, version uint32, ticket uint64) []Op {
	again := make([]Op, len(ops))
	for i, op := range ops {
		repeats := cmp.Or(op.Repeats(), ticket)
		if op.Follows, op.Sets = "", slices.Clone(op.Sets); repeats != 0 {
			op.Follows = MakeFollows(Followed{Launch: repeats})
		}
		for j, set := range op.Sets {
			if tag := set.Value.Tag(); repeats == 0 && (tag >= value.TagUint && tag <= value.TagFloat || t.setsSum(set.Slot, version)) {
				op.Sets[j].Base = ""
			}
		}
		again[i] = op
	}
	return again
}

// setsSum reports whether a write to a slot would now set a sum, directly or through lenses.
func (t *Translator) setsSum(id schema.Slot, version uint32) bool {
	s, now := t.slot(id), &Origin{Stamp: Stamp{Version: version}, Revision: math.MaxUint64}
	return s != nil && slices.ContainsFunc(s.graph.slots, func(other *slot) bool { return s.sets(other) && t.rule(other, now) == Sum })
}
