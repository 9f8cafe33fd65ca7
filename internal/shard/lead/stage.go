package lead

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Transactions on several shards take effect together by two-phase commit, in which the last shard's own commit is the decision:
//
//  1. Each shard but the last computes its transactions, and stages them: it stores each in a row of its space. From then on the space
//     takes no other transaction, and reads of it wait.
//  2. The last shard commits its transactions as usual. One of its spaces, the arbiter, gains a ruling for each staged space (ruling.go).
//  3. Each staged space is released: it installs what it had staged.
//
// The sender keeps no state. If it has not released a space in time, the space's leader asks the arbiter. An arbiter with no ruling
// makes one against the stage, which step 2 then finds and fails on. So every stage has one ruling, and all those of one sender are alike.
//
// A stage is known by its space's revision, which only rises. So an arbiter keeps just its latest ruling on each space, and needs no
// clock: a ruling on a later stage shows that the earlier one has been released. A sender waits for a staged space only if all that it has staged
// has lower hashes, an order which no split changes. So no two senders wait for each other. Stages and rulings are rows, so splits and backups take them along.
//
// A stage of an earlier epoch is dropped, since its arbiter may have lost the ruling. Nobody has been told of its results.

// A Part is a transaction that a space has staged.
type Part struct {
	Space string
	// Revision is the one from which it was computed.
	Epoch, Revision uint64
}

// Append appends the part.
func (p *Part) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendString(b, p.Space), p.Epoch), p.Revision)
}

// Read reads what Append wrote.
func (p *Part) Read(r *wire.Reader) { *p = Part{r.Text(), r.Uint(), r.Uint()} }

// Staging says how some transactions are to be staged.
type Staging struct {
	// Arbiter is a space whose hash is above every hash of their shard.
	Arbiter string
	// IsOutOfOrder says that their sender may have staged a higher shard. They then fail with [space.ErrStaged] rather than wait for a release.
	IsOutOfOrder bool
	// IsGuest says that they have edits that were sent to another group. Their own leader sets it. See prompt.go.
	IsGuest bool
}

// Stage is [Leader.DoAcross], but it only stages the transactions, and returns the parts that those which change anything have become.
// The work's results hold only if [Affirm] takes the parts. It fails with [space.ErrSlow] if one of the spaces has been slow.
func (l *Leader) Stage(ctx context.Context, shard uint32, names []string, how Staging, work func([]*Tx) error) ([]Part, error) {
	j := &job{work: work, staging: how, endsRound: true}
	if err := l.do(ctx, shard, names, j); err != nil {
		return nil, err
	}
	return j.parts, nil
}

func (j *job) stages() bool { return j.staging.Arbiter != "" }

// stage returns what stands for a transaction of a job that is to be staged. The queue's memos are then those of the state that its
// release would leave.
func (j *job) stage(q *queue, t *command.Transaction) *command.Transaction {
	if q.memos.basis.Revision++; len(t.Entries) == 0 {
		q.memos = memos{} // the log would not show whether it has taken effect
	}
	q.stagedHead, j.stagedAt = q.tx.Head(), time.Now()
	j.parts = append(j.parts, Part{t.Space, q.tx.Epoch(), t.Revision})
	return (&space.Stage{Arbiter: j.staging.Arbiter, Epoch: q.tx.Epoch(), Transaction: t}).Enter()
}

// A Release names some parts on one shard.
type Release struct {
	Parts []Part
	Fate  Fate
}

// A Fate is what the sender of some parts knows of them.
type Fate string

// The fates.
const (
	Unknown   Fate = "unknown"   // their arbiter must be asked
	Affirmed  Fate = "affirmed"  // it has ruled for them
	Withdrawn Fate = "withdrawn" // it has never been told of them, and never will be
)

// ReleaseMethod returns once none of some parts is staged any longer. It fails if their epoch has ended.
var ReleaseMethod = Method[Release, struct{}]{Name: "release"}

// answerRelease needs no place in the spaces' queues, whose rounds may be waiting for it.
func (l *Leader) answerRelease(ctx context.Context, shard uint32, q Release) (struct{}, error) {
	replica := l.Replica(shard)
	var all []*command.Transaction
	for _, p := range q.Parts {
		stage, basis, epoch, err := l.stageOf(replica, spaceID{shard, p.Space})
		switch {
		case err != nil:
			return struct{}{}, err
		case epoch != p.Epoch:
			return struct{}{}, errEpochEnded
		case basis.Revision <= p.Revision: // it is a new leader, and has yet to apply the stage
			return struct{}{}, cluster.ErrBusy
		case stage == nil || stage.Revision != p.Revision:
			continue
		}
		takesEffect := q.Fate == Affirmed
		if q.Fate == Unknown {
			if takesEffect, err = l.ask(ctx, stage.Arbiter, p); err != nil {
				return struct{}{}, err
			}
		}
		all = append(all, stage.Release(basis, takesEffect))
	}
	if len(all) == 0 {
		return struct{}{}, nil
	}
	return struct{}{}, l.proposeReleases(replica, shard, q.Parts[0].Epoch, all)
}

// proposeReleases fails with [cluster.ErrBusy] if somebody else has released one of the spaces first. The sender, the poll of overdue stages and
// a waiting round may all try at once. Replicas keep the parts of only one attempt, so the releases that need parts take turns.
func (l *Leader) proposeReleases(replica *space.Replica, shard uint32, epoch uint64, all []*command.Transaction) error {
	p := proposalOf(all)
	p.endsStage = true
	if len(p.parts) > 0 {
		turn, _ := l.releasing.LoadOrStore(shard, new(sync.Mutex))
		turn.(*sync.Mutex).Lock()
		defer turn.(*sync.Mutex).Unlock()
		for _, t := range all {
			if _, basis, _, err := l.stageOf(replica, spaceID{shard, t.Space}); err != nil || basis.Revision != t.Revision {
				return cmp.Or(err, cluster.ErrBusy)
			}
		}
	}
	return busyIfStale(l.proposeAlone(shard, epoch, p))
}

// Overdue returns the spaces of a shard that have been staged for too long, or none unless this node leads it.
func (l *Leader) Overdue(shard uint32) []string {
	if replica := l.Replica(shard); replica != nil && l.Leads(shard) {
		return replica.Overdue()
	}
	return nil
}

// ReleaseOverdue releases whatever a space has staged, as its arbiter rules.
func (l *Leader) ReleaseOverdue(ctx context.Context, shard uint32, name string) error {
	replica := l.Replica(shard)
	stage, basis, epoch, err := l.stageOf(replica, spaceID{shard, name})
	if stage == nil {
		return err
	}
	takesEffect := false
	if stage.Epoch == epoch {
		if takesEffect, err = l.ask(ctx, stage.Arbiter, Part{name, epoch, stage.Revision}); err != nil {
			return err
		} else if !takesEffect {
			replica.NoteRuledOut(name)
		}
	}
	return l.proposeReleases(replica, shard, epoch, []*command.Transaction{stage.Release(basis, takesEffect)})
}

// stageOf returns what a space has staged, or nil, and the state in which it has found that.
func (l *Leader) stageOf(replica *space.Replica, id spaceID) (_ *space.Stage, _ command.Basis, epoch uint64, _ error) {
	tx, err := l.beginInEpoch(replica, id)
	if err != nil {
		return nil, command.Basis{}, 0, err
	}
	stage := tx.Stage()
	return stage, tx.Basis(), tx.Epoch(), busyIfStale(tx.Close())
}

func busyIfStale(err error) error {
	if errors.Is(err, store.ErrStale) {
		return cluster.ErrBusy
	}
	return err
}

// beginReleased begins a transaction for a job on a space that is not staged. It waits for the release of one that is, or sees to that.
func (l *Leader) beginReleased(r *round, j *job, id spaceID) (*space.Tx, error) {
	for range maxStale {
		tx, err := l.beginInEpoch(r.replica, id)
		if err != nil || !r.replica.IsStaged(id.name) {
			return tx, err
		} else if err := tx.Close(); err != nil || j.staging.IsOutOfOrder {
			return nil, cmp.Or(err, space.ErrStaged)
		} else if err := l.awaitRelease(r, id); err != nil {
			return nil, err
		}
	}
	return nil, cluster.ErrBusy
}

func (l *Leader) awaitRelease(r *round, id spaceID) error {
	l.setAwaiting(r, true)
	defer l.setAwaiting(r, false)
	if r.replica.AwaitRelease(id.name) {
		return nil
	}
	return l.ReleaseOverdue(l.ctx, id.shard, id.name)
}

// setAwaiting notes whether a round waits for a release. The jobs that may not do so may not wait behind it either.
func (l *Leader) setAwaiting(r *round, isAwaiting bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r.isAwaiting = isAwaiting
	for _, q := range r.held {
		for _, j := range q.waiting {
			j.turnAwayIfStuck()
		}
	}
}

// turnAwayIfStuck ends a job that waits, if it is out of order and is behind a release. The caller holds l.mu.
func (j *job) turnAwayIfStuck() {
	isStuck := func(q *queue) bool { return q.holder != nil && q.holder.isAwaiting }
	if j.staging.IsOutOfOrder && slices.ContainsFunc(j.queues, isStuck) && !j.isAbandoned() {
		j.abandon()
		j.done <- space.ErrStaged
	}
}
