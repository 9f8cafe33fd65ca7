package lead

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/prefetch"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
)

const (
	// A transaction takes no further work once it has written batchBytes or has run for batchTime. So the first work in it does not
	// wait long for the last, and other spaces' proposals do not wait long behind it.
	batchBytes = 512 << 10
	batchTime  = 20 * time.Millisecond
	// awaitedAfter is how long a space must work without a break for [Tx.IsAwaited].
	awaitedAfter = 25 * time.Millisecond
	// maxStale is how many times work is computed again because the space has changed, before its caller is told to come back.
	maxStale = 8
)

// computing paces transactions, since thousands of spaces may have work at once.
var computing = pause.Turnstile{Slice: 8 * time.Millisecond, PerCore: 4}

// A queue is the work that waits for one space. While there is any, one goroutine does it, and that alone uses the memos.
type queue struct {
	spaceID
	waiting []*job
	place   *list.Element // in Leader.idle, or nil while it is at work
	memos   memos
	counted int // the bytes of those in Leader.memoBytes
	// worked is the time that its work has taken, without the commits, since it was last idle.
	worked time.Duration
}

type job struct {
	work       func(*Tx) error
	regardless bool // of a quarantine
	atGate     bool // it need not wait for the gate
	done       chan error
	stale      int
	endsBatch  bool

	mu        sync.Mutex // is held while work runs
	abandoned bool
}

// Do runs work in a transaction on a space of a shard that this node leads, and returns once that is committed and applied here.
// Work that writes nothing is confirmed in the same way, so all that it has read was current at some time during the call.
//
// Work may run several times, so it must begin afresh each time. If Do fails, the transaction may still be committed. A caller that
// repeats it must therefore be able to tell, from what it has written, that it has run before. Work never runs once Do has returned.
//
// If work fails or panics, nothing that it has written is kept, and the space loses its memos. An error is also not confirmed, and
// may come from an old state. So an ordinary refusal should be a result, and not an error.
//
// Do fails with [space.ErrMoved], [space.ErrRestoring] or [space.ErrQuarantined] if the space can take no transaction for now.
func (l *Leader) Do(ctx context.Context, shard uint32, name string, work func(*Tx) error) error {
	return l.do(ctx, spaceID{shard, name}, &job{work: work})
}

// DoRegardless is [Leader.Do] for an operator's work, which a quarantine does not stop.
func (l *Leader) DoRegardless(ctx context.Context, shard uint32, name string, work func(*Tx) error) error {
	return l.do(ctx, spaceID{shard, name}, &job{work: work, regardless: true})
}

// SetGate keeps each shard from taking work in an epoch until isOpen says so. Callers are told to come back meanwhile.
func (l *Leader) SetGate(isOpen func(shard uint32, epoch uint64) bool) { l.gate.Store(&isOpen) }

// DoAtGate is [Leader.DoRegardless] for the work that must be done before the gate can open.
func (l *Leader) DoAtGate(ctx context.Context, shard uint32, name string, work func(*Tx) error) error {
	return l.do(ctx, spaceID{shard, name}, &job{work: work, regardless: true, atGate: true})
}

func (l *Leader) do(ctx context.Context, id spaceID, j *job) error {
	j.done = make(chan error, 1)
	if err := ctx.Err(); err != nil {
		return err
	} else if err := l.enqueue(id, j); err != nil {
		return err
	}
	select {
	case err := <-j.done:
		return err
	case <-ctx.Done():
		j.abandon()
		return ctx.Err()
	}
}

func (j *job) abandon() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.abandoned = true
}

func (l *Leader) enqueue(id spaceID, j *job) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		return cluster.ErrNotLeader
	}
	q := l.queues[id]
	switch {
	case q == nil:
		q = &queue{spaceID: spaceID{id.shard, strings.Clone(id.name)}}
		l.queues[q.spaceID] = q
	case q.place != nil:
		l.wake(q)
	default:
		q.waiting = append(q.waiting, j)
		return nil
	}
	l.running.Go(func() { l.drain(q, []*job{j}) })
	return nil
}

func (l *Leader) drain(q *queue, jobs []*job) {
	q.worked = 0
	prefetch.Stack()
	for more := true; more; {
		jobs = l.transact(q, jobs)
		l.mu.Lock()
		l.count(q)
		jobs, q.waiting = append(jobs, q.waiting...), nil
		if more = len(jobs) > 0; !more {
			l.rest(q)
		}
		l.mu.Unlock()
	}
}

// transact does the first few jobs in one transaction, and returns those that are left to do.
func (l *Leader) transact(q *queue, jobs []*job) (left []*job) {
	rank := pause.Arrival()
	_ = computing.Pass(l.ctx, rank) // if the leader has closed, begin fails
	jobs = l.withWaiting(q, jobs)
	replica, passed := l.Replica(q.shard), time.Now()
	begun, err := l.begin(replica, q.spaceID)
	if err != nil {
		q.memos = memos{}
		return finish(jobs, nil, err)
	}
	defer begun.Close()
	if time.Since(passed) > time.Millisecond { // it has waited for the store, and hundreds may have been let go together
		_ = computing.Pass(l.ctx, rank)
	}
	if q.memos.basis != begun.Basis() || q.memos.loading != begun.Facts().Loading {
		q.memos = memos{basis: begun.Basis(), loading: begun.Facts().Loading}
	}
	tx, began := &Tx{Tx: begun, memos: &q.memos, isAwaited: q.worked >= awaitedAfter}, time.Now()
	var taken []*job
	gate := l.gate.Load()
	isShut := gate != nil && !(*gate)(q.shard, tx.Epoch())
	for full := false; len(jobs) > 0 && !full; jobs = jobs[1:] {
		j := jobs[0]
		if isShut && !j.atGate {
			j.done <- cluster.ErrBusy
			continue
		} else if tx.Quarantined() && !j.regardless {
			j.done <- space.ErrQuarantined
			continue
		}
		switch ran, err := j.run(replica, tx); {
		case errors.Is(err, store.ErrStale):
			q.memos = memos{}
			return again(append(taken, j), jobs[1:])
		case err != nil:
			// Those before it run again by themselves, so none runs more than twice however many others fail.
			j.done <- err
			if q.memos = (memos{}); len(taken) > 0 {
				taken[len(taken)-1].endsBatch = true
			}
			return append(taken, jobs[1:]...)
		case ran:
			taken = append(taken, j)
		}
		full = j.endsBatch || tx.Size() >= batchBytes || len(jobs) > 1 && time.Since(began) >= batchTime
	}
	if q.worked += time.Since(began); len(taken) == 0 {
		return jobs
	}
	if err = l.commit(replica, tx); err != nil {
		q.memos = memos{}
	}
	if errors.Is(err, store.ErrStale) {
		return again(taken, jobs)
	}
	return finish(taken, jobs, err)
}

// withWaiting adds the work that has come while the space waited for its turn. So the busier the node, the more each transaction does.
func (l *Leader) withWaiting(q *queue, jobs []*job) []*job {
	l.mu.Lock()
	defer l.mu.Unlock()
	jobs, q.waiting = append(jobs, q.waiting...), nil
	return jobs
}

func finish(jobs, left []*job, err error) []*job {
	for _, j := range jobs {
		j.done <- err
	}
	return left
}

// again puts jobs back in front of those that are left.
func again(jobs, left []*job) []*job {
	return append(slices.DeleteFunc(jobs, func(j *job) bool {
		if j.stale++; j.stale > maxStale {
			j.done <- cluster.ErrBusy
		}
		return j.stale > maxStale
	}), left...)
}

func (j *job) run(replica *space.Replica, tx *Tx) (ran bool, err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.abandoned {
		return false, nil
	}
	defer func() { err = cmp.Or(tx.Err(), err) }() // a failed read explains whatever followed it
	defer replica.Contain(&err)
	return true, j.work(tx)
}

// begin begins a transaction, once the shard has the cluster's lineage.
func (l *Leader) begin(replica *space.Replica, id spaceID) (*space.Tx, error) {
	epochs := l.config.Cluster.Epochs()
	if !l.Leads(id.shard) || len(epochs) == 0 || l.ctx.Err() != nil {
		return nil, cluster.ErrNotLeader
	}
	epoch := epochs[len(epochs)-1]
	if f := replica.Facts(); f != nil && !f.Importing && !slices.Contains(f.Epochs, epoch) {
		if _, err := l.propose(id.shard, epoch, new(command.Epochs(epochs)).Encode()); err != nil {
			return nil, err
		}
	}
	tx, err := replica.Begin(id.name)
	if err == nil && tx.Epoch() != epoch { // the shard has heard of a recovery that this node has yet to
		return nil, cmp.Or(tx.Close(), cluster.ErrBusy)
	}
	return tx, err
}

func (l *Leader) commit(replica *space.Replica, tx *Tx) (err error) {
	defer replica.Contain(&err)
	tx.memos.measure()
	commands, changes, err := tx.Finish()
	if err == nil && tx.RowsWritten() >= wideRows {
		defer l.awaitWideTurn(replica.ID)()
	}
	for i := 0; i < len(commands) && err == nil; i++ {
		var result command.Result
		if result, err = l.propose(replica.ID, tx.Epoch(), commands[i]); err == nil {
			err = errorOf(result.Refusal)
		}
	}
	if changes {
		tx.memos.basis.Revision++
	}
	return err
}

func errorOf(refusal command.Refusal) error {
	switch refusal {
	case command.NotRefused:
		return nil
	case command.Stale:
		return store.ErrStale
	case command.Restoring:
		return space.ErrRestoring
	case command.Moved:
		return space.ErrMoved
	}
	return fmt.Errorf("%w: the replicas have refused a transaction", space.ErrFault)
}

func (l *Leader) propose(shard uint32, epoch uint64, proposal []byte) (command.Result, error) {
	encoded, err := l.config.Cluster.ProposeHere(l.ctx, shard, epoch, proposal)
	if err != nil && l.ctx.Err() != nil {
		return command.Result{}, cluster.ErrNotLeader
	} else if err != nil {
		return command.Result{}, err
	}
	return command.DecodeResult(encoded)
}
