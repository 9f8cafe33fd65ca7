package resolve

import (
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A RejectedEdit is one that has not been applied.
type RejectedEdit struct {
	lens.Numbered
	Code lens.Code
	// IsHeld says that it may yet be.
	IsHeld bool
	Ops    []lens.Op
}

// Rejections ranges, newest first, over the rejected edits that the author of an op may have had on show.
type Rejections = iter.Seq[RejectedEdit]

// A slotRejection says that a rejected edit was in the base of a write.
type slotRejection struct {
	slot schema.Slot
	kind field.Rejection
	// held has the keys of the ops, if the kind is [field.Held].
	held []lens.OpKey
}

// rejectionOf returns how the last rejected write to a field was rejected, among those that the op's author had on show, and notes that.
// Held writes count only if there is no other.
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
	found := slotRejection{slot: slot}
	for e := range d.edit.Rejections(d.op) {
		i := slices.IndexFunc(e.Ops, writesField)
		if i < 0 {
			continue
		} else if e.IsHeld {
			stamp := lens.Stamp{Op: lens.OpKey{Writer: e.Writer, Seq: e.Seq}}
			found.kind, found.held = field.Held, append(found.held, stamp.Of(&e.Ops[i], i).Op)
			continue
		}
		if found.kind, found.held = field.Rejected, nil; e.Code == lens.RuleRefused {
			found.kind = field.Refused
		}
		break
	}
	if found.kind != field.NotRejected {
		s.note.rejections = append(s.note.rejections, found)
	}
	return found.kind
}

// closeCarried closes the doubts about texts that were written on top of held edits, if the step applies the last of those.
func (s *step) closeCarried() {
	if s.record == nil || !s.by.Repeats {
		return
	}
	isUnapplied := func(op lens.OpKey) bool {
		return op != s.by.Op && s.record.find(s.by.Subject, op, s.by.Position) == nil
	}
	for i := range s.record.Conflicts {
		c := &s.record.Conflicts[i]
		if c.Kind != lens.Overwrite || c.Lost.Op != c.Won.Op || c.Lost.Author != s.by.Author || len(c.Lost.Sets) == 0 {
			continue
		}
		var noted []slotRejection
		if e := s.record.find(c.Lost.Subject, c.Lost.Op, s.by.Position); e != nil {
			noted = decodeNote(e.note).rejections
		}
		isStillInDoubt := func(lost lens.Set) bool {
			return !slices.ContainsFunc(noted, func(r slotRejection) bool {
				return s.sameField(r.slot, lost.Slot) && r.kind == field.Held && !slices.ContainsFunc(r.held, isUnapplied)
			})
		}
		if !slices.ContainsFunc(c.Lost.Sets, isStillInDoubt) {
			s.close(c.ID())
		}
	}
}
