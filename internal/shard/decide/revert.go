package decide

// dropOutdatedReversals takes out of a revert's edit the writes to fields that another run has reverted since this one made its plan.
// Both may be undoing the same work. If they are not, this run's next plan has the write again.
func (w *work) dropOutdatedReversals(e *edit) {
	for i := range w.edit.Ops {
		op := &w.edit.Ops[i]
		if w.resolver.DropOutdatedReversals(w.marks.Record(op.Table, op.ID), op, w.request.Author) {
			w.rewrite(e)
		}
	}
}
