package lead

import (
	"cmp"
	"errors"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/prefetch"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
)

const (
	// A round takes no further work once it has written roundBytes or has run for roundTime. So the first work in it does not
	// wait long for the last, and other spaces' proposals do not wait long behind it.
	roundBytes = 512 << 10
	roundTime  = 20 * time.Millisecond
	// awaitedAfter is how long a space must work without a break for [Tx.IsAwaited].
	awaitedAfter = 25 * time.Millisecond
	// maxStale is how many times work is computed again because the space has changed, before its caller is told to come back.
	maxStale = 8
	// idleWorkersPerCore is how many goroutines are kept for rounds, which come in bursts. A new one would first have to grow a deep stack.
	idleWorkersPerCore = 64
)

// computing paces rounds, since thousands of spaces may have work at once.
var computing = pause.Turnstile{Slice: 8 * time.Millisecond, PerCore: 4}

// A round runs the jobs that have waited for some spaces, with one transaction on each space, and commits those together.
// It holds the spaces until it knows what has become of that, or until it is in flight.
type round struct {
	replica *space.Replica
	epoch   uint64 // of its transactions
	first   *job
	held    []*queue
	// ran are the jobs whose work is in the transactions, and refused those that have their errors already.
	ran, refused []*job
	// isSpoiled says that the transactions hold work which is not to be committed.
	isSpoiled bool
	// isAwaiting says that it waits for the release of a staged space. It is guarded by Leader.mu.
	isAwaiting bool
	// flight is nil until it has let go of its spaces early. It may then use their queues only under Leader.mu.
	flight *flight
	// nudged is nil until it has waited for a flight. It is then sent to when a job arrives, and is guarded by Leader.mu.
	nudged chan struct{}
}

// start begins a round with a job that may join one. The caller holds l.mu.
func (l *Leader) start(first *job) {
	r := &round{first: first}
	r.take(first)
	if last := len(l.workers) - 1; last >= 0 {
		l.workers[last] <- r
		l.workers = l.workers[:last]
	} else {
		l.running.Go(func() { l.work(r) })
	}
}

// work plays a round, and then any that it is given while it is idle.
func (l *Leader) work(r *round) {
	prefetch.Stack()
	mostIdle := idleWorkersPerCore * runtime.GOMAXPROCS(0)
	for next := make(chan *round, 1); r != nil; r = <-next {
		l.play(r)
		l.mu.Lock()
		if l.ctx.Err() == nil && len(l.workers) < mostIdle {
			l.workers = append(l.workers, next)
		} else {
			close(next)
		}
		l.mu.Unlock()
	}
}

func (l *Leader) play(r *round) {
	l.compute(r)
	if err := r.awaitFlights(); err != nil {
		r.ran, r.refused = append(r.ran, r.refused...), nil
		l.end(r, err)
	} else if r.isSpoiled || len(r.ran) == 0 {
		l.end(r, nil)
	} else if all, err := r.finish(); err != nil {
		l.end(r, err)
	} else {
		l.commit(r, all)
	}
}

// compute runs the first job, and then those that came while the round waited for its turn. So the busier the node, the more each does.
// While it could not be proposed anyway, it also runs those that come later.
func (l *Leader) compute(r *round) {
	_ = computing.Pass(l.ctx, pause.Arrival()) // if the leader has closed, begin fails
	r.replica = l.Replica(r.held[0].shard)
	through, worked := l.arrivals.Load(), time.Duration(0)
	for j := r.first; j != nil; {
		began := time.Now()
		l.run(r, j)
		if worked += time.Since(began); r.isSpoiled || j.endsRound || r.size() >= roundBytes {
			break
		} else if j = l.nextBeforeLanding(r); j == nil && worked < roundTime {
			j = l.nextFor(r, through)
		}
	}
	for _, q := range r.held {
		q.worked += worked
	}
}

// nextBeforeLanding waits for a job that the round may take. It returns nil as soon as no flight is ahead of the round.
func (l *Leader) nextBeforeLanding(r *round) *job {
	for f := r.flightAhead(); f != nil; f = r.flightAhead() {
		if r.nudged == nil {
			l.mu.Lock()
			r.nudged = make(chan struct{}, 1)
			l.mu.Unlock()
		}
		if j := l.nextFor(r, math.MaxUint64); j != nil {
			return j
		}
		select {
		case <-f.landed:
		case <-r.nudged:
		}
	}
	return nil
}

// nudge tells a round that a job has arrived for one of its spaces. The caller holds l.mu.
func (r *round) nudge() {
	select {
	case r.nudged <- struct{}{}:
	default:
	}
}

// nextFor has a round take the oldest job that it may, of those through some arrival. It returns nil if there is none.
func (l *Leader) nextFor(r *round, through uint64) (next *job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, q := range r.held {
		if j := q.firstFor(r); j != nil && j.arrival <= through {
			next, through = j, j.arrival
		}
	}
	if next != nil {
		r.take(next)
	}
	return next
}

func (r *round) size() (bytes int) {
	for _, q := range r.held {
		if q.tx != nil {
			bytes += q.tx.Size()
		}
	}
	return bytes
}

// run adds a job to those that the round has run, or to those that it has refused.
func (l *Leader) run(r *round, j *job) {
	if j.isAbandoned() { // to begin its transactions may take long
		return
	}
	txs, err := l.admit(r, j)
	if err != nil {
		j.err, r.refused = err, append(r.refused, j)
		return
	}
	began := time.Now()
	ran, err := j.run(r.replica, txs)
	for _, q := range j.queues {
		r.replica.NoteWork(q.name, time.Since(began))
	}
	switch {
	case errors.Is(err, store.ErrStale):
		j.stale, r.ran, r.isSpoiled = j.stale+1, append(r.ran, j), true
	case err != nil:
		// Those before it run again by themselves, so none runs more than twice however many others fail.
		j.err, r.refused, r.isSpoiled = err, append(r.refused, j), true
		if len(r.ran) > 0 {
			r.ran[len(r.ran)-1].endsRound = true
		}
	case ran:
		r.ran = append(r.ran, j)
	}
}

// admit returns the round's transactions on the spaces of a job, unless one of those cannot take it.
func (l *Leader) admit(r *round, j *job) ([]*Tx, error) {
	txs, gate := make([]*Tx, len(j.queues)), l.gate.Load()
	for i, q := range j.queues {
		if q.tx == nil {
			if err := l.begin(r, j, q); err != nil {
				return nil, err
			}
		}
		if txs[i] = q.tx; !j.atGate && gate != nil && !(*gate)(q.shard, q.tx.Epoch()) {
			return nil, cluster.ErrBusy
		} else if !j.regardless && q.tx.Quarantined() {
			return nil, space.ErrQuarantined
		} else if j.stages() && q.tx.IsSlow(q.name) {
			return nil, space.ErrSlow
		}
	}
	return txs, nil
}

func (j *job) run(replica *space.Replica, txs []*Tx) (ran bool, err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.abandoned {
		return false, nil
	}
	defer func() {
		for _, tx := range txs {
			err = cmp.Or(tx.Err(), err) // a failed read explains whatever followed it
		}
	}()
	defer replica.Contain(&err)
	return true, j.work(txs)
}

// begin begins a queue's transaction, and drops its memos unless they are right for that.
func (l *Leader) begin(r *round, j *job, q *queue) error {
	rank := pause.Arrival()
	var begun *space.Tx
	var err error
	if q.flight != nil {
		begun, err = l.beginAhead(r, q)
	}
	if begun == nil && err == nil {
		begun, err = l.beginReleased(r, j, q.spaceID)
	}
	if err != nil {
		if !errors.Is(err, space.ErrStaged) {
			q.memos = memos{} // the space may have gone for good
		}
		return err
	}
	if time.Duration(pause.Arrival()-rank) > time.Millisecond { // it has waited for the store, and hundreds may have been let go together
		_ = computing.Pass(l.ctx, rank)
	}
	if wasRuledOut := q.stagedHead != 0 && q.stagedHead != begun.Head(); wasRuledOut {
		q.memos = memos{}
	}
	q.memos.keepFor(begun.Basis(), begun.Facts().Loading)
	begun.UseRowCache(&q.memos.rows)
	q.stagedHead, q.tx = 0, &Tx{Tx: begun, memos: &q.memos, isAwaited: q.worked >= awaitedAfter}
	return nil
}

// beginInEpoch begins a transaction, once the shard has the cluster's lineage.
func (l *Leader) beginInEpoch(replica *space.Replica, id spaceID) (*space.Tx, error) {
	epochs := l.config.Cluster.Epochs()
	if !l.Leads(id.shard) || len(epochs) == 0 || l.ctx.Err() != nil {
		return nil, cluster.ErrNotLeader
	}
	epoch := epochs[len(epochs)-1]
	if f := replica.Facts(); f != nil && !f.Importing && !slices.Contains(f.Epochs, epoch) {
		if _, err := l.propose(l.ctx, id.shard, epoch, new(command.Epochs(epochs)).Encode()); err != nil {
			return nil, err
		}
	}
	tx, err := replica.Begin(id.name)
	if err == nil && tx.Epoch() != epoch { // the shard has heard of a recovery that this node has yet to
		return nil, cmp.Or(tx.Close(), cluster.ErrBusy)
	}
	return tx, err
}

// finish closes the round's transactions, and returns them. The memos are then those of the state that they will leave.
func (r *round) finish() (all []*command.Transaction, err error) {
	defer r.replica.Contain(&err)
	r.first.parts = nil
	for _, q := range r.held {
		if q.tx == nil {
			continue
		}
		q.memos.measure()
		r.epoch = q.tx.Epoch() // if they differ, the replicas refuse the older
		t, err := q.tx.Finish()
		if err != nil {
			return nil, err
		}
		if !t.IsEmpty() {
			q.memos.basis.Revision++
		}
		if !t.IsEmpty() && r.first.stages() {
			t = r.first.stage(q, t)
		}
		if all = append(all, t); len(q.tx.affirmed) > 0 {
			if t, err = q.tx.rulings(); err != nil {
				return nil, err
			}
			all = append(all, t)
		}
	}
	return all, nil
}

// end gives a round's jobs their results, or has them run again, and lets go of its spaces. err is that of its commit.
func (l *Leader) end(r *round, err error) {
	// A split refuses them all for one space's sake. The next try shows whose that is.
	isStale := errors.Is(err, store.ErrStale) || errors.Is(err, space.ErrMoved) && len(r.held) > 1
	if r.flight == nil {
		r.closeAll(err != nil || r.isSpoiled)
	}
	if err == nil {
		r.hastenGuests()
	}
	ended := r.refused
	l.mu.Lock()
	for _, j := range r.ran {
		if isStale {
			j.stale++
		}
		if !isStale && !r.isSpoiled {
			j.err, ended = err, append(ended, j)
		} else if j.stale > maxStale {
			j.err, ended = cluster.ErrBusy, append(ended, j)
		} else {
			j.putBack()
		}
	}
	if r.flight == nil {
		l.release(r)
	} else {
		l.land(r, err)
	}
	l.mu.Unlock()
	for _, j := range ended {
		j.done <- j.err
	}
}

// closeAll closes the transactions of a round that still holds its spaces.
func (r *round) closeAll(dropsMemos bool) {
	for _, q := range r.held {
		if q.tx != nil {
			_ = q.tx.Close() // a job or the commit has had its error
		}
		if dropsMemos {
			q.memos = memos{}
		}
	}
}
