package lead

// Transact makes one transaction for some work, while more is waiting for the same space. It returns how much of that it has not taken up.
func (l *Leader) Transact(shard uint32, name string, work func(*Tx) error) int {
	jobs := func() []*job { return []*job{{work: work, done: make(chan error, 1)}} }
	q := &queue{spaceID: spaceID{shard, name}, waiting: jobs()}
	l.transact(q, jobs())
	return len(q.waiting)
}
