package lead

import (
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// On a crowded node, patient work is proposed at a beat, which is a multiple of beatInterval by the wall clock. All shards of all nodes
// then propose together, so their entries are fuller, and share syncs, packets and wake-ups. If clocks differ, they only share fewer.
// journal/beats.md has the measurements.
//
//   - A job waits for the first beat after its arrival. If it misses that, as when its space was held, it waits only for the next half beat.
//   - Any other work that joins its entry, or that needs one of its spaces, ends the wait.
const beatInterval = 30 * time.Millisecond

func nextMultiple(now time.Time, interval time.Duration) time.Time {
	return now.Add(interval - time.Duration(now.UnixNano())%interval)
}

// firstBeat returns until when patient work that arrives now may wait, or zero if that would save little.
func (l *Leader) firstBeat() time.Time {
	if l.config.IsCrowded == nil || !l.config.IsCrowded() {
		return time.Time{}
	}
	return nextMultiple(time.Now(), l.beatInterval)
}

func (j *job) isHurried() bool { return j.beat.IsZero() }

// beatOf returns until when a round that has run some jobs is to wait, or zero if it is not. The caller holds l.mu.
func (l *Leader) beatOf(r *round) time.Time {
	hasHurried := func(jobs []*job) bool { return slices.ContainsFunc(jobs, (*job).isHurried) }
	if hasHurried(r.ran) || hasHurried(r.refused) || slices.ContainsFunc(r.held, func(q *queue) bool { return hasHurried(q.waiting) }) {
		return time.Time{}
	}
	now := time.Now()
	if first := r.ran[0].beat; first.After(now) {
		return first
	}
	return nextMultiple(now, l.beatInterval/2)
}

// awaitBeat holds back a round that is too large to share an entry, such as one that seals its log. The next job to arrive ends the wait.
func (l *Leader) awaitBeat(r *round) {
	l.mu.Lock()
	beat := l.beatOf(r)
	if !beat.IsZero() {
		r.nudged = make(chan struct{}, 1)
	}
	if l.mu.Unlock(); !beat.IsZero() {
		pause.Until(l.ctx, time.Until(beat), r.nudged)
	}
}
