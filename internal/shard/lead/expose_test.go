package lead

import "time"

// Transact plays one round for some work, while more has come for the same space since it started. It reports whether it has run that too.
func (l *Leader) Transact(shard uint32, name string, work func(*Tx) error) bool {
	q := &queue{spaceID: spaceID{shard, name}}
	for range 2 {
		q.waiting = append(q.waiting, &job{work: onOne(work), queues: []*queue{q}, arrival: l.arrivals.Add(1), done: make(chan error, 1)})
	}
	r := &round{first: q.waiting[0]}
	r.take(r.first)
	l.play(r)
	return len(r.ran) == 2
}

// SetBurstTime must be called before there is any work.
func (l *Leader) SetBurstTime(d time.Duration) { l.burstTime = d }

// Depart ends the gathering of a shard's entry.
func (l *Leader) Depart(shard uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.outboxes[shard].depart()
}

// Gathered returns how many rounds are in the entry that a shard is gathering.
func (l *Leader) Gathered(shard uint32) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if box := l.outboxes[shard]; box != nil && box.gathering != nil {
		return len(box.gathering.rounds)
	}
	return 0
}
