package lead

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Each entry of the Raft log costs messages and wake-ups on every replica, whatever its size. So while a shard has some small entries
// in flight, further small rounds gather in one, which leaves as soon as one of those is done. On a quiet shard none waits.
// A busy gateway starts patient work in bursts, so an entry that begins with such work gathers for long enough to take the rest.
const (
	// partBytes is the size of the parts in which a large transaction is proposed.
	partBytes = 4 << 20
	// A round of at most smallBytes shares an entry of at most sharedBytes, which Raft still counts as small.
	smallBytes, sharedBytes = 4 << 10, 16 << 10
	// An entry gathers rounds while sharedInFlight others are in flight, but for no longer than maxGathering.
	sharedInFlight = 2
	maxGathering   = 10 * time.Millisecond
	// burstTime is about how long a node takes to compute a burst.
	burstTime = 3 * time.Millisecond
)

// An outbox is a shard's shared entries. It is guarded by Leader.mu.
type outbox struct {
	inFlight  int
	gathering *entry // or nil
}

// An entry is some rounds that are proposed together, each as a group of one batch.
type entry struct {
	epoch  uint64
	rounds []*round
	batch  command.Batch
	bytes  int
	due    chan struct{} // is closed when it has stopped gathering
}

// commit proposes the transactions of a round, and ends it. It may leave both to another round's goroutine.
func (l *Leader) commit(r *round, all []*command.Transaction) {
	if r.mayFly() {
		l.takeOff(r, all)
		l.end(r, l.proposeAlone(r.replica.ID, r.epoch, proposalOf(all)))
		return
	}
	p := proposalOf(all)
	if bytes := p.group.Bytes(); len(p.parts) == 0 && bytes <= smallBytes && !all[0].Urgent && l.MayBatch() {
		l.share(r.replica.ID, &entry{epoch: r.epoch, rounds: []*round{r}, batch: command.Batch{p.group}, bytes: bytes})
	} else {
		l.end(r, l.proposeAlone(r.replica.ID, r.epoch, p))
	}
}

// A proposal is some transactions that take effect together, encoded.
type proposal struct {
	group command.Group
	parts [][]byte
	rows  int
	// endsStage says that it is a ruling or a release, which may use the disk's reserve.
	endsStage bool
}

func proposalOf(all []*command.Transaction) (p proposal) {
	p.group, p.parts = command.GroupOf(all, partBytes, func() uint64 { return rand.Uint64N(value.MaxSafeInt) })
	for _, t := range all {
		p.rows += len(t.Rows)
	}
	return p
}

// share adds the one round of an entry to the entry that is gathering. If it cannot, it sends that entry, with whichever join it.
func (l *Leader) share(shard uint32, e *entry) {
	l.mu.Lock()
	box := l.outboxes[shard]
	if box == nil {
		box = new(outbox)
		l.outboxes[shard] = box
	}
	if g := box.gathering; g != nil && g.epoch == e.epoch && g.bytes+e.bytes <= sharedBytes {
		g.rounds, g.batch, g.bytes = append(g.rounds, e.rounds...), append(g.batch, e.batch...), g.bytes+e.bytes
		l.mu.Unlock()
		return
	}
	if box.depart(); box.hasRoomFor(e) {
		box.inFlight++
	} else {
		l.gather(box, e)
	}
	l.mu.Unlock()

	result, err := l.propose(l.ctx, shard, e.epoch, e.batch.Encode())
	l.mu.Lock()
	box.inFlight--
	if box.gathering != nil && box.hasRoomFor(box.gathering) {
		box.depart()
	}
	l.mu.Unlock()
	for i, r := range e.rounds {
		l.end(r, cmp.Or(err, errorOf(result.Of(i))))
	}
}

// gather lets other rounds join an entry, and returns once it counts as in flight. It lets go of l.mu meanwhile.
func (l *Leader) gather(box *outbox, e *entry) {
	box.gathering, e.due = e, make(chan struct{})
	limit := maxGathering
	if e.isPatient() {
		limit = l.burstTime
	}
	l.mu.Unlock()
	pause.Until(l.ctx, limit, e.due)
	if l.mu.Lock(); box.gathering == e {
		box.depart()
	}
}

// hasRoomFor reports whether an entry need gather no longer.
func (box *outbox) hasRoomFor(e *entry) bool { return !e.isPatient() && box.inFlight < sharedInFlight }

func (e *entry) isPatient() bool { return e.rounds[0].first.isPatient }

// depart sends the entry that is gathering, if there is one.
func (box *outbox) depart() {
	if e := box.gathering; e != nil {
		box.gathering, box.inFlight = nil, box.inFlight+1
		close(e.due)
	}
}

// proposeAlone gives a proposal entries of its own, and returns any refusal as an error.
func (l *Leader) proposeAlone(shard uint32, epoch uint64, p proposal) error {
	if p.rows >= wideRows {
		defer l.awaitWideTurn(shard)()
	}
	ctx := l.ctx
	if p.endsStage {
		ctx = cluster.WithReserve(ctx)
	}
	for _, next := range append(p.parts, (&command.Batch{p.group}).Encode()) {
		if result, err := l.propose(ctx, shard, epoch, next); err != nil || result.Of(0) != command.NotRefused {
			return cmp.Or(err, errorOf(result.Of(0)))
		}
	}
	return nil
}

func (l *Leader) propose(ctx context.Context, shard uint32, epoch uint64, encoded []byte) (command.Result, error) {
	result, err := l.config.Cluster.ProposeHere(ctx, shard, epoch, encoded)
	if replica := l.Replica(shard); replica != nil {
		replica.NoteProposal(err == nil && !cluster.HasReserve(ctx))
	}
	if err != nil && l.ctx.Err() != nil {
		return command.Result{}, cluster.ErrNotLeader
	} else if err != nil {
		return command.Result{}, err
	}
	return command.DecodeResult(result)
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
