package lead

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
