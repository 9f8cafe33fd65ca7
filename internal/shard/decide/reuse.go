package decide

import (
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Most passes decide one live edit in one space. New memory has left the processor's caches, so to allocate a work's buffers afresh
// would cost as much as all that is done with them. journal/a-backlogs-edit.md has the measurements.

var spareWorks = sync.Pool{New: func() any { return new([1]work) }}

// newWorks returns works that have not begun.
func newWorks(count int) []work {
	if count == 1 {
		return spareWorks.Get().(*[1]work)[:]
	}
	return make([]work, count)
}

// releaseWorks lets another pass have the buffers of some works, which have ended. A reply shares none of those.
func releaseWorks(works []work) {
	if len(works) != 1 {
		return
	}
	w := &works[0]
	*w = work{edit: w.edit, judge: w.judge.Buffers(), spare: w.spare, log: stretch{bodies: w.log.bodies[:0], results: w.log.results.Buffers()}}
	spareWorks.Put((*[1]work)(works))
}

// spare is memory for the [progress] of each run in turn.
type spare struct {
	spans [rowSpans + 1]wire.Verdict
	fresh [1]wire.Verdict
}
