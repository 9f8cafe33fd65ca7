package webhook

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

const (
	// queueBytes is how much of the feed may be in memory.
	queueBytes = 64 << 20
	// failingEvents is how many events may wait behind a request that has failed, so that one space leaves room for the others.
	failingEvents = 1000
	// failingBytes is the same for all failing spaces together.
	failingBytes = queueBytes / 2
	// longestPause is where the wait after a failure stops doubling.
	longestPause = 5 * time.Minute
)

var errStale = errors.New("the events that are due must be read again")

// A lane is the events of one space that the receiver has yet to accept. It has a goroutine while it has any.
type lane struct {
	queue     []queued
	pause     time.Duration // after the last request, or 0 if that succeeded
	notBefore time.Time
	// failing is the weight of the queue since a request failed, and otherwise 0.
	failing int64
}

type queued struct {
	admin.RawEvent
	read time.Time
	asOf time.Time // of the last progress before it
}

func (q *queued) weight() int64 { return int64(min(len(q.JSON), queueBytes)) }

// A delivery is one stream of the feed on its way to the receiver.
type delivery struct {
	*run
	// live ends with the stream. Requests that are open then may finish, unless the whole run ends.
	live, whole context.Context
	end         context.CancelCauseFunc
	room, slots *semaphore.Weighted
	// retries keeps the lanes that keep failing to half of the slots.
	retries *semaphore.Weighted
	working sync.WaitGroup
	// cut has the spaces whose later events have been dropped, and are left to the next stream.
	cut map[string]bool
	// failing is the sum of that of the lanes.
	failing int64
}

// stream delivers from the cursors on. It returns nil only if the feed has come to its end, and all of it has been accepted.
func (r *run) stream(ctx context.Context) error {
	requests := int64(cmp.Or(r.Requests, DefaultRequests))
	d := &delivery{run: r, whole: ctx, room: semaphore.NewWeighted(queueBytes), slots: semaphore.NewWeighted(requests)}
	d.cut, d.retries = map[string]bool{}, semaphore.NewWeighted(max(requests/2, 1))
	d.live, d.end = context.WithCancelCause(ctx)
	request := r.request
	request.Cursors, r.asOf = maps.Clone(r.cursors), time.Time{}
	var saving sync.WaitGroup
	saving.Go(func() {
		for pause.For(d.live, saveEvery) {
			if err := r.save(); err != nil {
				d.end(refusal{err})
			}
			d.report()
		}
	})
	for event, err := range r.Client.Events(d.live, request) {
		if err == nil {
			err = d.take(event)
		}
		if err != nil {
			d.end(err)
			break
		}
	}
	d.working.Wait()
	err := context.Cause(d.live)
	d.end(nil)
	saving.Wait()
	for _, l := range r.lanes {
		l.queue, l.failing = nil, 0
	}
	return err
}

func (d *delivery) take(event admin.RawEvent) error {
	if err := d.checkClock(event); err != nil {
		return refusal{err}
	}
	q := queued{RawEvent: d.withoutPast(event), read: time.Now()}
	if event.Type == model.EventProblem {
		d.trouble(fmt.Errorf("the edits of %s are waiting: %w", event.Space, problemOf(event)))
	} else if event.Cursor != "" {
		if err := d.room.Acquire(d.live, q.weight()); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case event.Type == model.EventProblem:
		d.incomplete = true
	case event.Type == model.EventProgress:
		d.asOf = event.Timestamp
	case event.Cursor != "":
		l := d.lanes[event.Space]
		if l == nil {
			l = new(lane)
			d.lanes[event.Space] = l
		}
		if d.cut[event.Space] {
			d.room.Release(q.weight())
			break
		}
		q.asOf = d.asOf
		if l.queue = append(l.queue, q); len(l.queue) == 1 {
			d.working.Go(func() { d.drain(l) })
		}
		if l.pause > 0 {
			d.ration(l, q.weight(), max(len(l.queue)-1, 1))
		}
	}
	return nil
}

// ration adds to a failing lane's weight, and drops its last events while it has more than its share. It keeps at least some.
func (d *delivery) ration(l *lane, added int64, atLeast int) {
	l.failing, d.failing = l.failing+added, d.failing+added
	for last := len(l.queue) - 1; last >= atLeast && (last >= failingEvents || d.failing > failingBytes); last-- {
		weight := l.queue[last].weight()
		l.failing, d.failing, d.cut[l.queue[last].Space] = l.failing-weight, d.failing-weight, true
		d.room.Release(weight)
		l.queue = slices.Delete(l.queue, last, last+1)
	}
}

func problemOf(event admin.RawEvent) error {
	problem := new(model.Problem)
	return cmp.Or[error](json.Unmarshal(event.Data, problem), problem)
}

// drain sends a lane's events, one request at a time, until it is empty or the stream ends.
func (d *delivery) drain(l *lane) {
	for more := true; more && d.waitUntil(l.notBefore); {
		if l.pause <= d.firstPause() {
			more = d.sendNext(l)
		} else {
			more = d.retry(l)
		}
	}
}

// retry is sendNext for a lane whose last two requests failed. If this one fails too, no other retry takes its place for a while.
// So a receiver that is down gets few of them, however many spaces are waiting.
func (d *delivery) retry(l *lane) (more bool) {
	if d.retries.Acquire(d.live, 1) != nil {
		return false
	}
	defer d.retries.Release(1)
	if more = d.sendNext(l); more && l.pause > 0 {
		pause.For(d.live, d.firstPause()/2)
	}
	return more
}

// sendNext makes a lane's next request, and reports whether to go on.
func (d *delivery) sendNext(l *lane) (more bool) {
	if d.slots.Acquire(d.live, 1) != nil {
		return false
	}
	defer d.slots.Release(1)
	d.mu.Lock()
	events, notBefore := d.sender.next(l.queue), d.notBefore
	d.mu.Unlock()
	if !d.waitUntil(notBefore) {
		return false
	} else if time.Since(events[0].read) > cmp.Or(d.Freshness, time.Minute) {
		d.end(errStale)
	} else if asked, err := d.sender.send(d.whole, events); err == nil {
		return d.accepted(l, events)
	} else if isFinal(err) || d.whole.Err() != nil {
		d.end(err)
	} else {
		d.backOff(l, len(events), asked, err)
	}
	return true
}

func (d *delivery) firstPause() time.Duration { return cmp.Or(d.FirstPause, time.Second) }

func (d *delivery) waitUntil(t time.Time) bool {
	return t.IsZero() || pause.For(d.live, time.Until(t))
}

// backOff puts off the lane's next request.
func (d *delivery) backOff(l *lane, sent int, asked time.Duration, err error) {
	d.mu.Lock()
	l.pause = min(max(2*l.pause, d.firstPause()), longestPause)
	l.notBefore = time.Now().Add(l.pause + rand.N(l.pause)/4)
	if until := time.Now().Add(asked); asked > 0 && until.After(d.notBefore) {
		d.notBefore = until
	}
	weight := int64(0)
	for i := range l.queue {
		weight += l.queue[i].weight()
	}
	d.ration(l, weight-l.failing, sent)
	d.mu.Unlock()
	d.trouble(err)
}

// accepted moves the cursor past the first events of a lane, and reports whether it has more.
func (d *delivery) accepted(l *lane, events []queued) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	last, weight := events[len(events)-1], int64(0)
	for i := range events {
		if weight += events[i].weight(); events[i].Type == model.EventGap {
			if d.incomplete = true; d.Gap != nil {
				d.Gap(problemOf(events[i].RawEvent))
			}
		}
	}
	d.room.Release(weight)
	d.failing -= l.failing
	clear(events)
	d.cursors[last.Space], d.unsaved[last.Space] = last.Cursor, last.Cursor
	if *l = (lane{queue: l.queue[len(events):]}); len(l.queue) == 0 {
		if delete(d.lanes, last.Space); d.cut[last.Space] {
			d.end(errStale)
		}
	}
	return len(l.queue) > 0
}

func (d *delivery) report() {
	d.mu.Lock()
	defer d.mu.Unlock()
	asOf := d.asOf
	for _, l := range d.lanes {
		if len(l.queue) > 0 && l.queue[0].asOf.Before(asOf) {
			asOf = l.queue[0].asOf
		}
	}
	if d.Progress != nil && !asOf.IsZero() && d.live.Err() == nil {
		d.Progress(asOf)
	}
}
