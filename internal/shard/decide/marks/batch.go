package marks

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A backlog goes from an array to a text to a sum, and the code and tables for each have left the processor's caches by the next write
// of its kind. A batch is a forecast that the space's own goroutine resolves at once, a field at a time. journal/batches.md has the measurements.

// maxBatchBytes replaces [maxForecastBytes]. A transaction ends at about so many bytes of results, and the rest would be thrown away.
const maxBatchBytes = 8 << 20

// A Batch says which edits are to be resolved together.
type Batch struct {
	// Row has their bodies, joined, and may have more. Count is the most to take.
	Row   string
	Count int
	// EndsAt reports whether an op may keep the later edits from being decided in this transaction. They are then left out.
	EndsAt func(*lens.Op) bool
	Core   *pause.Yielder
}

// Resolve is [Space.Forecast] for a batch. It returns how many edits it has taken, once those have been resolved.
func (s *Space) Resolve(b Batch, stamp lens.Stamp, now, rejected uint64) (taken int) {
	work := &forecasting{resolver: s.layout.resolver, maxBytes: maxBatchBytes}
	s.expectAll(work, stamp, func(yield func(string, *wire.Edit) bool) {
		for body, edit := range editsIn([]string{b.Row}) {
			if taken == b.Count || b.endsAt(edit) || !yield(body, edit) {
				return
			}
			taken++
			b.Core.Yield()
		}
	}, now, rejected)
	slices.SortFunc(s.forecasts, func(a, b *forecast) int { return cmp.Compare(a.name.field, b.name.field) })
	for _, f := range s.forecasts {
		for goesOn := true; goesOn; goesOn = f.step(&s.tail) {
			b.Core.Yield()
		}
		f.isClosed.Store(true)
	}
	return taken
}

func (b *Batch) endsAt(edit *wire.Edit) bool {
	for i := range edit.Ops {
		if b.EndsAt(&edit.Ops[i]) {
			return true
		}
	}
	return false
}
