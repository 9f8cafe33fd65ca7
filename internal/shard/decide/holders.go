package decide

import (
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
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

// departures is a history that also has the records which have moved away, since a child that stays may have been below one.
type departures struct{ history }

func (h departures) Past(key lens.Key) rules.Past {
	if h.marks.Exists(key) {
		return h.history.Past(key)
	}
	record, _ := departed(h.tx.View, key)
	return pastOf(record)
}

// departed returns a record as it left a space, and the position at which it did. It is nil if the space has no such copy.
func departed(v *space.View, key lens.Key) (_ *resolve.Record, left uint64) {
	for _, s := range seat.Read(v, key) {
		if record := move.Copy(v, lens.Address{Key: key, Home: s.Home}); !s.IsHere() && record.Exists() {
			return record, s.Left
		}
	}
	return nil, 0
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
	known, record := max(op.Position, h.tx.Floor()+1), h.marks.Cells(key)
	if record == nil {
		copied, _ := departed(h.tx.View, key)
		record = copied.Public()
	}
	if record != nil {
		known = max(known, record.Arrived)
	}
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
