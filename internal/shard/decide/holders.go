package decide

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
)

// history is a work as the [rules.History] of its space.
type history struct{ *work }

func (h history) Past(key lens.Key) (start []lens.Cell, steps []rules.PastStep) {
	record := h.marks.Record(key.Table, key.ID)
	if record == nil {
		return nil, nil
	}
	past := record.Past()
	for _, step := range past.Steps {
		steps = append(steps, rules.PastStep{Stamp: step.Stamp, Cells: step.Cells})
	}
	return past.Start, steps
}

// Counts also requires that the space had met the writer by then, or somebody who joins a crew could edit the jobs that it once had.
// A guest's own space has been asked the same about the record's move.
func (h history) Counts(key lens.Key, ended *lens.Stamp, limit time.Duration) bool {
	isNewcomer := !h.isGuest() && h.request.Subject != "" && (h.standing.met == 0 || h.standing.met > ended.Position)
	return !isNewcomer && h.now < h.timeOf(key, ended)+uint64(limit.Milliseconds())
}

// timeOf returns when the server applied an op to a record. If that was in another space, or the log no longer has it, it is the time
// that the op's author gave, but no later than the first entry that this log has since.
func (h history) timeOf(key lens.Key, op *lens.Stamp) uint64 {
	known := max(op.Position, h.marks.Cells(key).Arrived, h.tx.Floor()+1)
	logged := h.now
	for change := range h.tx.Log(known - 1) {
		logged = change.Time
		break
	}
	if known == op.Position {
		return logged
	}
	return min(op.Time, logged)
}
