package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

const (
	// A leader has only largeInFlight commands of over largeBytes in its log and unapplied, so a small
	// one waits behind no more than that, however many nodes forward them.
	largeBytes    = 20 << 10
	largeInFlight = 2

	// A leader takes one stalling command at a time, and then none for restPerStall times as long as that one took.
	// So a small command waits behind at most one, and most wait behind none. A stall counts as no more than longestStall.
	restPerStall = 2
	longestStall = time.Second

	// barrierTimeout is how long one try of a read may wait for its turn. Its messages are not repeated.
	barrierTimeout = time.Second
	// A read waits for the node's own replica for only localTimeout, and then its reads go straight to the leader for
	// laggingFor. If each waited for a replica that is behind, the gateway would get through only a few each second.
	localTimeout = barrierTimeout / 4
	laggingFor   = 5 * barrierTimeout

	// urgentAppliedBytes is how much a task must have applied for the loop to be woken to hear of it.
	urgentAppliedBytes = 64 << 10
)

// A worker is one group's state machine on this node, and the goroutine that carries out its tasks. It outlasts
// a replica that moves away, so that the tasks of one that comes later follow on from those.
type worker struct {
	node    *Node
	group   uint64
	applier *Applier
	large   chan struct{} // holds a place for each large command in flight
	stall   chan struct{} // holds the one place for a stalling command, and for the rest after it

	// These belong to the loop. They are the requests that wait for a task, oldest first.
	unproposed, proposals, reads []*request

	flushing sync.WaitGroup
	lagging  atomic.Bool
	// confirmed is the round of a recent read.
	confirmed atomic.Pointer[confirmation]

	wake signal
	mu   sync.Mutex
	jobs []job
}

// A job is a task with the requests that wait for it, or else a function.
type job struct {
	replica.Task
	waiting []*request
	run     func()
}

// A request is a proposal or a read, on its way through the loop and a worker.
type request struct {
	worker *worker
	done   chan error

	command, result []byte
	at              replica.Position

	reads              bool
	ticket, generation uint64
}

func (r *request) finish(err error) { r.done <- err }

func (l *loop) worker(group uint64) *worker {
	if l.workers[group] == nil {
		n := l.node
		w := &worker{node: n, group: group, large: make(chan struct{}, largeInFlight), stall: make(chan struct{}, 1), wake: newSignal()}
		if group == placement.Directory {
			w.applier = NewApplier(directoryMachines{n}, 0)
		} else {
			w.applier = NewApplier(n.machines, uint32(group-1))
			w.applier.isOnly = func() bool { return n.Identity().Replicas == 1 }
		}
		l.workers[group] = w
		n.workers.Go(w.run)
	}
	return l.workers[group]
}

// assign queues a task, with the requests that it will settle. Only the loop calls it.
func (w *worker) assign(t replica.Task) {
	j := job{Task: t}
	switch t.Kind {
	case replica.Apply:
		last := t.Entries[len(t.Entries)-1].Index
		j.waiting = takeWhile(&w.proposals, func(r *request) bool { return r.at.Index <= last })
	case replica.Answer:
		j.waiting = takeWhile(&w.reads, func(r *request) bool { return r.ticket <= t.Index })
	}
	w.enqueue(j)
}

func takeWhile(requests *[]*request, ready func(*request) bool) []*request {
	count := slices.IndexFunc(*requests, func(r *request) bool { return !ready(r) })
	if count < 0 {
		count = len(*requests)
	}
	taken := slices.Clone((*requests)[:count])
	*requests = slices.Delete(*requests, 0, count)
	return taken
}

// turnAway ends the requests that wait for a task. Only the loop calls it.
func (w *worker) turnAway() {
	for _, r := range slices.Concat(w.proposals, w.reads) {
		r.finish(replica.ErrNotHere)
	}
	w.proposals, w.reads = emptied(w.proposals), emptied(w.reads)
}

func (w *worker) enqueue(j job) {
	w.mu.Lock()
	w.jobs = append(w.jobs, j)
	w.mu.Unlock()
	w.wake.raise()
}

func (w *worker) run() {
	n := w.node
	defer func() {
		w.flushing.Wait()
		if err := w.applier.Close(); err != nil {
			n.logger.Warn("closing a replica's state", "group", placement.GroupName(w.group), "error", err)
		}
	}()
	var jobs []job
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-w.wake:
		}
		w.mu.Lock()
		jobs, w.jobs = w.jobs, jobs
		w.mu.Unlock()
		for i := 0; i < len(jobs) && n.ctx.Err() == nil; i++ {
			switch j := &jobs[i]; {
			case j.run != nil:
				j.run()
			case j.Kind == replica.Flush: // it may take a second, for which no edit should wait
				flush := *j
				w.flushing.Go(func() { w.check(w.perform(&flush)) })
			case j.Kind == replica.Apply || j.Kind == replica.Answer:
				w.check(w.perform(j))
			default:
				w.flushing.Wait()
				w.check(w.perform(j))
			}
		}
		jobs = emptied(jobs)
	}
}

func (w *worker) check(err error) {
	if err != nil {
		w.node.fail(fmt.Errorf("%s: %w", placement.GroupName(w.group), err))
	}
}

func (w *worker) perform(j *job) error {
	n := w.node
	if j.Kind == replica.SetAside {
		err := n.setLogAside(j.Task)
		if err == nil {
			n.loop.soon(j.Replica.SetAside)
		}
		return err
	}
	var fetch Fetcher
	if j.Kind == replica.Refill {
		copier := &copier{node: n, group: w.group}
		defer copier.close()
		fetch = copier.fetch
	}
	outcome, err := w.applier.Run(j.Task, fetch)
	if err != nil {
		return err
	}
	j.settle(outcome)
	if outcome.Refilled {
		n.metrics.restores.Inc()
	}
	applied := 0
	for i := range j.Entries {
		applied += len(j.Entries[i].Data) + 64
	}
	switch {
	case outcome.Tell == nil:
	case outcome.Results != nil && applied < urgentAppliedBytes && w.current():
		n.loop.later(outcome.Tell) // nothing waits for this
	default:
		n.loop.soon(outcome.Tell)
	}
	return nil
}

func (w *worker) current() bool {
	v := w.node.groups[w.group].view.Load()
	return v != nil && v.Current
}

// settle ends the requests that waited for a job.
func (j *job) settle(outcome Outcome) {
	results := outcome.Results
	for _, r := range j.waiting {
		for len(results) > 0 && results[0].Index < r.at.Index {
			results = results[1:]
		}
		switch {
		case r.reads && outcome.Generation != 0:
			r.generation = outcome.Generation
			r.finish(nil)
		case len(results) > 0 && results[0].Index == r.at.Index && j.Entries[r.at.Index-j.Entries[0].Index].Term == r.at.Term:
			r.result = results[0].Result
			r.finish(nil)
		default:
			r.finish(replica.ErrNotHere)
		}
	}
}

// await has the loop begin a request, and waits for its end.
func (w *worker) await(ctx context.Context, r *request, timeout <-chan time.Time) error {
	r.worker, r.done = w, make(chan error, 1)
	led := w.node.groups[w.group].route.hop.Load()
	w.node.loop.submit(r)
	select {
	case err := <-r.done:
		return err
	case <-led.ctx.Done(): // its task may be stuck here, while another leads
		return replica.ErrNotHere
	case <-timeout:
		return replica.ErrBusy
	case <-ctx.Done():
		return ctx.Err()
	case <-w.node.ctx.Done():
		return replica.ErrNotHere
	}
}

func (w *worker) propose(ctx context.Context, cmd []byte) ([]byte, error) {
	n := w.node
	if !n.groups[w.group].view.Load().leads() {
		return nil, replica.ErrNotHere
	}
	if !n.hasRoomFor(ctx) && w.group != placement.Directory {
		return nil, errNoRoom
	}
	if w.holdsBack(cmd) {
		return nil, replica.ErrBusy
	}
	if n.config.Stalls != nil && w.group != placement.Directory && n.config.Stalls(cmd) {
		select {
		case w.stall <- struct{}{}:
			defer w.restAfter(ctx, time.Now())
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if n.isLarge(cmd) {
		select {
		case w.large <- struct{}{}:
			defer func() { <-w.large }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	r := &request{command: cmd}
	if err := w.await(ctx, r, nil); err != nil {
		return nil, err
	}
	return r.result, nil
}

// restAfter frees the place of a stalling command, once the shard has had its rest.
func (w *worker) restAfter(ctx context.Context, began time.Time) {
	took := min(time.Since(began), longestStall)
	if ctx.Err() != nil { // the proposer has gone, but its command may yet be applied
		took = longestStall
	}
	time.AfterFunc(restPerStall*took, func() { <-w.stall })
}

func (n *Node) isLarge(cmd []byte) bool {
	return len(cmd) > largeBytes || n.config.IsHeavy != nil && n.config.IsHeavy(cmd)
}

func (w *worker) query(ctx context.Context, req []byte) ([]byte, error) {
	return w.queryWithin(ctx, barrierTimeout, req)
}

func (w *worker) queryWithin(ctx context.Context, limit time.Duration, req []byte) ([]byte, error) {
	timeout := time.NewTimer(limit)
	defer timeout.Stop()
	r, round := &request{reads: true}, &confirmation{began: time.Now(), layout: w.node.layout.Load()}
	if err := w.await(ctx, r, timeout.C); err != nil {
		return nil, err
	}
	round.generation = r.generation
	w.confirmed.Store(round)
	return w.ask(r.generation, req)
}

func (w *worker) peek(_ context.Context, req []byte) ([]byte, error) { return w.ask(0, req) }

func (w *worker) ask(generation uint64, req []byte) ([]byte, error) {
	w.node.storage.readers.Add(1)
	defer w.node.storage.readers.Add(-1)
	answer, err := w.applier.Query(generation, req)
	if err == replica.ErrNotHere && w.applier.Damage() != nil {
		w.reportDamage()
	}
	return answer, err
}

// reportDamage tells the replica of damage that was found outside a task. It goes through the worker, so that it
// is not taken for damage to a state that has replaced that one meanwhile.
func (w *worker) reportDamage() {
	l := w.node.loop
	w.enqueue(job{run: func() {
		if why := w.applier.Damage(); why != nil {
			l.soon(func() {
				if r := l.core.Replica(w.group); r != nil {
					r.Damaged(why)
				}
			})
		}
	}})
}
