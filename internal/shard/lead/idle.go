package lead

import (
	"cmp"
	"container/list"
	"maps"
	"strings"
	"time"
)

// coldAfter is for how long a space counts as busy after its last transaction.
const coldAfter = time.Minute

// idleQueues are the queues that have only memos. There may be a million, and all work needs Leader.mu, so nothing here walks them all.
type idleQueues struct {
	// Both have the last used first. The cold ones were last used longer ago than any of the others.
	recent, cold list.List
	coldBytes    int
}

func (all *idleQueues) remove(q *queue) {
	if q.isCold {
		all.cold.Remove(q.place)
		all.coldBytes -= q.counted
	} else {
		all.recent.Remove(q.place)
	}
	q.place, q.isCold = nil, false
}

// oldest returns nil if there is none.
func (all *idleQueues) oldest() *queue {
	if place := cmp.Or(all.cold.Back(), all.recent.Back()); place != nil {
		return place.Value.(*queue)
	}
	return nil
}

// cool makes those cold that were last used before some time.
func (all *idleQueues) cool(before time.Time) {
	for all.recent.Len() > 0 && all.recent.Back().Value.(*queue).memos.measured.Before(before) {
		q := all.recent.Remove(all.recent.Back()).(*queue)
		q.place, q.isCold = all.cold.PushFront(q), true
		all.coldBytes += q.counted
	}
}

// queueOf returns the queue of a space that is about to have work. The caller holds l.mu.
func (l *Leader) queueOf(id spaceID) *queue {
	q := l.queues[id]
	if q == nil {
		q = &queue{spaceID: spaceID{id.shard, strings.Clone(id.name)}}
		l.queues[q.spaceID] = q
		l.queued[q.shard]++
	} else if q.place != nil {
		l.idle.remove(q)
		q.worked, q.wasAwaited = 0, false
	}
	return q
}

// rest files a queue that has no work. The caller holds l.mu.
func (l *Leader) rest(q *queue) {
	if q.place = l.idle.recent.PushFront(q); q.counted == 0 {
		l.forget(q)
	}
}

func (l *Leader) forget(q *queue) {
	l.idle.remove(q)
	l.memoBytes -= q.counted
	delete(l.queues, q.spaceID)
	l.queued[q.shard]--
}

// Tidy drops the memos of shards that this node no longer leads. Call it every second or so.
func (l *Leader) Tidy() {
	l.mu.Lock()
	defer l.mu.Unlock()
	lost := maps.Clone(l.queued)
	maps.DeleteFunc(lost, func(shard uint32, queues int) bool { return queues == 0 || l.Leads(shard) })
	if len(lost) == 0 {
		return
	}
	for _, q := range l.queues {
		if q.place != nil && lost[q.shard] > 0 {
			l.forget(q)
		}
	}
}

// BusyMemoBytes returns the size of the memos that have been used in the last minute, and the bound of all. The others can be dropped cheaply.
func (l *Leader) BusyMemoBytes() (bytes, bound int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.idle.cool(time.Now().Add(-coldAfter))
	return l.memoBytes - l.idle.coldBytes, l.config.MemoBytes
}
