package decide

import (
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/rules"
)

// history is a work as the [rules.History] of its space.
type history struct{ *work }

func (h history) Past(key lens.Key) rules.Past { return pastOf(h.marks.Record(key.Table, key.ID)) }

func pastOf(record *resolve.Record) rules.Past {
	if record == nil {
		return rules.Past{}
	}
	past := record.Past()
	steps := make([]rules.PastStep, len(past.Steps))
	for i, step := range past.Steps {
		if steps[i] = (rules.PastStep{Stamp: step.Stamp, Cells: step.Cells}); step.HasReturned() {
			steps[i].Lost, steps[i].Written = step.Turn().Cursor, step.Written()
		}
	}
	birth := rules.PastStep{Stamp: past.Birth}
	if past.BirthTurn.IsLost {
		birth.Lost = past.BirthTurn.Cursor
	}
	return rules.Past{Birth: birth, Start: past.Start, Steps: steps}
}

// Counts also requires that the space had met the writer by then, or somebody who joins a crew could edit the jobs that it once had.
// The space to which a late edit was sent has been asked the same about the record's move, also if the edit has been held here since.
func (h history) Counts(key lens.Key, ended *rules.PastStep, limit time.Duration) bool {
	isLate := h.isGuest() || h.sentTo() != h.tx.Name()
	isNewcomer := !isLate && h.request.Subject != "" && (h.standing.met == 0 || h.standing.met > ended.Position)
	return !isNewcomer && h.now < h.timeOf(key, ended)+uint64(limit.Milliseconds())
}

// clockSlack is how far ahead of the leader's the time of an edit may be that ends a tenure.
const clockSlack = time.Minute

// capTime gives the present time to a handover that claims a later one. Otherwise its author could prolong her own tenure.
func (w *work) capTime(e *edit) {
	handsOver := func(op lens.Op) bool {
		return op.Settle != nil && w.book.HasFormerHolders() || slices.ContainsFunc(op.Writes, func(write lens.Write) bool { return w.book.NamesHolders(write.Slot) })
	}
	if w.edit.Time > w.now+uint64(clockSlack.Milliseconds()) && slices.ContainsFunc(w.edit.Ops, handsOver) {
		w.edit.Time = w.now
		w.rewrite(e)
	}
}

// timeOf returns when the server applied an op to a record. If that was in another space or a lost history, or the log no longer has it, it is the time
// that the op's author gave, which [work.capTime] has kept from being later, and no later than the first entry that this log has since.
func (h history) timeOf(key lens.Key, op *rules.PastStep) uint64 {
	known := max(op.Position, h.marks.Cells(key).Arrived, h.tx.Floor()+1)
	logged := h.now
	for change := range h.tx.Log(known - 1) {
		logged = change.Time
		break
	}
	if known == op.Position && !op.HasReturned() {
		return logged
	}
	return min(op.Time, logged)
}
