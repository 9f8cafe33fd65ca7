package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// DropOutdatedReversals takes out of the op of one run of a revert each write to a field that another run has changed unseen.
// It reports whether there was any.
func (res *Resolver) DropOutdatedReversals(r *Record, op *lens.Op, run string) bool {
	if !r.Exists() || !r.hasRevert() {
		return false
	}
	view := (&field.Actor{Seen: op.Seen}).View(res.lineage, func(*lens.Exception) bool { return true })
	count := len(op.Writes)
	for _, step := range r.Past().Steps {
		if !step.IsRevert() || step.Author == run || view.Saw(&field.Actor{Stamp: step.Stamp}) {
			continue
		}
		for _, c := range step.Cells {
			op.Writes = slices.DeleteFunc(op.Writes, func(w lens.Write) bool {
				s := res.t.Slot(w.Slot)
				return w.Slot == c.Slot || s != nil && slices.Contains(s.Field(), res.t.Slot(c.Slot))
			})
		}
	}
	return len(op.Writes) < count
}
