package decide

import (
	"runtime"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A foresight is a way to resolve a run's writes before their turns. Either way a result is used only if the guesses behind it have held.
type foresight uint8

const (
	noForesight foresight = iota
	// inBatches has the work's own goroutine resolve the next few edits together, which takes less CPU than one by one.
	inBatches
	// byHelpers has other goroutines resolve the rest of the run, and its sequels. That takes more CPU, but holds the space for less time.
	byHelpers
)

const (
	// minAheadEdits is the fewest edits for which either pays.
	minAheadEdits = 64
	// maxBatchEdits bounds the memory of a batch. One of 300 gains two thirds as much, and one of 100 nothing.
	maxBatchEdits = 2048
)

// chooseForesight comes at the start of a run.
func (w *work) chooseForesight() foresight {
	switch {
	case w.ahead != noForesight || len(w.run.Drafts) > 0 || w.isGuest() || w.run.isLate() || w.noShortcuts:
		return noForesight
	case w.forcedForesight != noForesight:
		return w.forcedForesight
	case w.run.Count() < minAheadEdits:
		return noForesight
	case w.tx.IsAwaited() && runtime.GOMAXPROCS(0) > 1:
		return byHelpers
	}
	return inBatches
}

// lookAhead follows each edit that has been applied. So many more are to be decided before the pass may end for lack of time.
func (w *work) lookAhead(e *edit, following int) {
	rows := w.rows
	switch {
	case w.foresight == byHelpers:
		w.foresight, w.ahead = noForesight, byHelpers
		w.marks.Forecast(w.stamp, w.sequel.appendRows([]string{rows.Rest()}), w.now, w.standing.rejected)
	case w.foresight != inBatches || e.index < w.batchEnd:
	case e.isRewritten: // the next will probably be too, which would end the batch
	case following >= minAheadEdits || w.forcedForesight == inBatches:
		w.endForecast()
		w.ahead = inBatches
		batch := marks.Batch{Row: rows.Rest(), Count: min(following, maxBatchEdits), EndsAt: w.mayStop, Core: &w.core}
		w.batchEnd = e.index + w.marks.Resolve(batch, w.stamp, w.now, w.standing.rejected)
	}
}

// mayStop reports whether an op concerns a record that moves. A run stops at each that has left, and is then sent again.
func (w *work) mayStop(op *lens.Op) bool {
	hasMoved := func(a lens.Address) bool { return a.Home != "" || w.seats.Has(a.Key) }
	return op.Transfer != nil || hasMoved(op.Address) || slices.ContainsFunc(op.Parents, func(p lens.Parent) bool { return hasMoved(p.Address) })
}

// endForecast may be called at any time.
func (w *work) endForecast() {
	if w.ahead != noForesight {
		w.reply.Work, w.ahead = w.reply.Work+w.marks.EndForecast(), noForesight
	}
}
