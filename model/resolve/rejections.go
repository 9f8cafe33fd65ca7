package resolve

import (
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Rejections ranges, newest first, over the codes and the ops of the rejected edits that the author of an op may have had on show.
type Rejections = iter.Seq2[lens.Code, []lens.Op]

// A slotRejection says that a rejected edit was in the base of a write.
type slotRejection struct {
	slot schema.Slot
	kind field.Rejection
}

// rejectionOf returns how the last rejected write to a field was rejected, among those that the op's author had on show, and notes that.
// The base of an op that is repeated, or is from before a restore, may lack edits for other reasons.
func (s *step) rejectionOf(slot schema.Slot) field.Rejection {
	if i := slices.IndexFunc(s.note.rejections, func(noted slotRejection) bool { return noted.slot == slot }); i >= 0 {
		return s.note.rejections[i].kind
	}
	d := s.decision
	if d == nil || s.by.Repeats || d.crossesRestore() || !d.followsRejection(slot) {
		return field.NotRejected
	} else if s.readsBeyondHeads = true; d.edit.Rejections == nil {
		return field.NotRejected
	}
	writesField := func(op lens.Op) bool {
		return op.Key == s.key && slices.ContainsFunc(op.Writes, func(w lens.Write) bool { return s.sameField(w.Slot, slot) })
	}
	for code, ops := range d.edit.Rejections(d.op) {
		if slices.ContainsFunc(ops, writesField) {
			kind := field.Rejected
			if code == lens.RuleRefused {
				kind = field.Refused
			}
			s.note.rejections = append(s.note.rejections, slotRejection{slot, kind})
			return kind
		}
	}
	return field.NotRejected
}
