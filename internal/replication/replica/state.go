package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// Raft's safety rests on the logs alone. A replica's state is only the result of applying its log, so a replica whose
// state is damaged keeps its log and its vote. It answers no read until it has copied the state of a sound replica.
// That need not be the leader, since every state holds only committed entries.

const (
	// applyBytes bounds one Apply task, and twice that bounds those that are not yet done.
	applyBytes = 2 << 20
	// lagTicks is how far behind its leader a replica may be and still be current.
	lagTicks = 20
	// stuckTicks is how long a committed entry may wait to be applied before the replica stops wanting to lead.
	stuckTicks = 30
	// refillTicks is the pause before a copy of the state is first asked for, in which a leader is usually
	// heard, and between two attempts.
	refillTicks = 2
	// maxSpareTicks is how long a leader puts off trimming its log for a follower that is not copying the state: five minutes.
	maxSpareTicks = 3000
	// maxReplacing is how many of a node's replicas may receive a copy at once while they keep a state of their own,
	// since the disk must hold both.
	maxReplacing = 2
)

// A TaskKind is something that the host does with a replica's state machine. Most end in a call of the
// method that is named here. If one finds damage, the host calls [Replica.Damaged] instead, and passes
// over all but Refill, Discard, Begin and SetAside tasks until one of those has replaced the state.
type TaskKind int

const (
	// Open opens the state machine, and ends in Opened.
	Open TaskKind = iota
	// Apply applies the commands among Entries, and ends in Applied.
	Apply
	// Answer lets the reads up to the ticket in Index be answered.
	Answer
	// Flush makes the state durable, and ends in Flushed.
	Flush
	// Refill replaces the state with the one that the node at Source offers, if that has reached Index.
	// It ends in Refilled or RefillFailed.
	Refill
	// Begin replaces the state with an empty one, and ends in Refilled with the task's Base.
	Begin
	// Discard deletes the state for good, and ends in Discarded.
	Discard
	// SetAside keeps a copy of the log, which has the entries after Index and up to Base, and ends in SetAside.
	SetAside
)

// A Task is one piece of work for a replica's state machine.
type Task struct {
	Kind    TaskKind
	Replica *Replica
	Entries []Entry
	Index   uint64
	Source  string
	Base    *Base
	// Barred is the latest entry that any replica is known to have barred. Entries up to it are doubted.
	Barred Position
}

// Doubts reports whether an entry of an Apply task may be one that the other replicas have refused.
func (t *Task) Doubts(e *Entry) bool { return e.Index <= t.Barred.Index && e.Term <= t.Barred.Term }

// state is what a replica knows of its state machine.
type state struct {
	sound  bool
	damage error
	// handed is the last index given out to be applied, and command is the last of those that is a command.
	// Both may be past the commit index after a restart.
	handed, command uint64
	applied         uint64
	applyingBytes   int

	// flushed has handed and command as they were at the last Flush, and flushing for one that is not done.
	flushed, flushing flushPoint
	trimTo            uint64

	advanced  uint64 // see [Replica.RefillAdvanced]
	needed    uint64 // the index that a copy must have reached, for the leader's log to follow on from it
	refilling bool
	refillAt  int
	refills   int // attempts since it last had all that it needed

	// goal is a commit index that the leader had at goalAt. caughtUp says that the last was reached in
	// time, and served that it has ever been both caught up and a voter.
	goal             uint64
	goalAt           int
	caughtUp, served bool
	// due is an index that was committed at dueAt. Unlike goal, it outlasts a leader.
	due   uint64
	dueAt int
}

type flushPoint struct{ handed, command uint64 }

// ErrOverruled is the damage of a state that has been overruled.
var ErrOverruled = errors.New("a majority of the replicas hold other records")

func (r *Replica) task(t Task) {
	t.Replica = r
	r.core.out.Tasks = append(r.core.out.Tasks, t)
}

// Opened says how far the state machine has applied, or that its state is damaged.
func (r *Replica) Opened(applied uint64, damage error) {
	if r.phase != opening {
		return
	}
	switch base, last := r.log.base, r.log.last.Index; {
	case damage != nil:
	case r.damage != nil:
		damage = r.damage
	case r.head.Overruled:
		damage = ErrOverruled
	case applied > last:
		damage = fmt.Errorf("the state has entry %d, but the log ends at %d", applied, last)
	case applied < base.Applied:
		damage = fmt.Errorf("the state ends at entry %d, but the log begins after %d", applied, base.Index)
	case !r.log.empty():
		r.beginState(max(applied, base.Index), applied)
		r.flushed = flushPoint{} // a process that was killed may have left it unsynced
	}
	if damage != nil {
		if r.Damaged(damage); r.core.layout.Replicas == 1 {
			return // nothing can refill it, and a log that grew would come to hide the damage
		}
	}
	r.phase = fenced
	if r.changed(); r.fresh {
		r.admit()
		r.foundChild()
	} else {
		r.tickFence()
	}
}

// foundChild begins the log of one of the first members of a split's child, as [Found] does for a new cluster. Having no
// past, it need not wait for the others, one of which may have just died.
func (r *Replica) foundChild() {
	if plan := r.plan(); plan.Parent != placement.Directory && plan.NextID == uint64(r.core.layout.Replicas+1) && r.log.empty() {
		r.refilling = true
		r.task(Task{Kind: Begin, Base: &Base{Position: genesis, Members: founders(plan, genesis)}})
	}
}

func (r *Replica) beginState(index, command uint64) {
	r.state = state{sound: true, handed: index, applied: index, command: command, flushed: flushPoint{index, command}, served: r.served}
	r.changed()
	r.finishLater()
}

// Damaged says that the state is not to be trusted.
func (r *Replica) Damaged(why error) {
	if r.phase == dropping || r.damage != nil {
		return
	}
	r.noteBarred(r.barred()) // before that goes with the state
	r.forgotten = max(r.forgotten, r.handed)
	r.state = state{damage: why, refilling: r.refilling, refillAt: r.core.now + refillTicks}
	r.changed()
}

// Overrule is Damaged for a state that reads well, but is contradicted by a majority. Nothing in the state
// would show that after a restart, so it is stored.
//
// Damage that a read finds is not stored. It gives no wrong answer, since it is found again. And if every
// replica only seemed to have some, as with a disk that was not mounted, a restart is the way back.
func (r *Replica) Overrule() {
	if r.phase != dropping {
		r.head.Overruled = true
		r.write(Record{})
		r.Damaged(ErrOverruled)
	}
}

// apply hands out the entries that are committed and on this disk, so that a state is never ahead of its log.
func (r *Replica) apply() {
	for end := min(r.head.Commit, r.log.durable, r.applicable()); r.sound && !r.refilling && !r.outdated() && r.handed < end && r.applyingBytes <= applyBytes; {
		entries := r.log.read(r.handed+1, end+1, applyBytes)
		if len(entries) == 0 {
			return
		}
		assert(entries[0].Index == r.handed+1, "entries are applied in order")
		for i := range entries {
			if r.applyingBytes += sizeOf(&entries[i]); entries[i].Type == EntryCommand {
				r.command = entries[i].Index
			}
		}
		r.handed += uint64(len(entries))
		r.task(Task{Kind: Apply, Entries: entries, Barred: r.barred()})
	}
	if r.sound {
		r.log.evict(r.handed)
	} else {
		r.log.evict(r.log.durable)
	}
}

// Applied says that the entries of an Apply task have been applied.
func (r *Replica) Applied(entries []Entry) {
	if !r.sound {
		return
	}
	for i := range entries {
		r.applyingBytes -= sizeOf(&entries[i])
	}
	r.applied = entries[len(entries)-1].Index
	r.reachGoal()
	r.finishLater()
}

// aimAt takes the leader's commit index, if that is known, as the next thing to catch up with.
func (r *Replica) aimAt(commit uint64) {
	if commit != 0 && (r.goal == 0 || r.core.now-r.goalAt > lagTicks) {
		r.caughtUp = r.caughtUp && r.goal == 0
		r.goal, r.goalAt = commit, r.core.now
	}
	r.reachGoal()
}

func (r *Replica) reachGoal() {
	if r.goal == 0 || !r.sound || r.applied < r.goal || r.floor.Index != 0 {
		return
	}
	if r.goal = 0; !r.caughtUp && r.core.now-r.goalAt <= lagTicks {
		r.caughtUp = true
		r.changed()
	}
	r.served = r.served || r.caughtUp && (r.settled().role(r.ID) == Voter || r.crowds(Member{ID: r.ID}, Voter))
}

// lags reports whether the state is far behind the replica's own log, as when its store is stuck.
func (r *Replica) lags() bool { return r.applied < r.due && r.core.now-r.dueAt > stuckTicks }

func (r *Replica) current() bool {
	return r.sound && r.caughtUp && r.leader != 0 && !r.refilling && !r.core.stalled()
}

// Trim asks the replica to drop the entries up to an index, as far as its state makes them needless.
func (r *Replica) Trim(index uint64) {
	r.trimTo = index
	if r.phase != running || !r.sound || r.refilling {
		return
	}
	index = min(index, r.handed, r.head.Commit, r.log.durable)
	if r.leads() {
		index = r.spareFollowers(index)
	}
	if reach := min(index, r.flushed.handed); reach > r.log.base.Index {
		base := Base{Position: r.log.at(reach), Applied: min(reach, r.flushed.command), Members: *r.log.membersAt(reach)}
		r.log.trim(base)
		r.write(Record{Base: &base})
	}
	if index > max(r.flushed.handed, r.log.base.Index) && r.flushing.handed == 0 {
		r.flushing = flushPoint{r.handed, r.command}
		r.task(Task{Kind: Flush})
	}
}

// sparing is what a leader knows of the entries that it keeps for one follower.
type sparing struct {
	since  int    // when it began to keep them
	busyAt int    // the same, or when the follower was last copying the state
	from   uint64 // those up to here are not kept
	copy   uint64
}

// noteCopy takes a follower's word of the copy that it is receiving. Entries are kept for as long as one copy runs, which holds on
// to the same old values in any case. But copies that keep failing must not keep the log for ever, and a new one needs only its end.
func (r *Replica) noteCopy(f *follower, number uint64) {
	if number == 0 {
		return
	}
	if now := r.core.now; number != f.copy && now-f.since >= maxSpareTicks {
		f.since, f.from = now, min(r.trimTo, r.handed)
	}
	f.copy, f.busyAt = number, r.core.now
}

// spareFollowers lowers the index to trim through, so that a follower which is catching up finds the entries that it
// needs next. Otherwise one whose copy of the state takes a while would need another by then, and so on for ever.
func (r *Replica) spareFollowers(index uint64) uint64 {
	c, spared := r.core, index
	for _, member := range r.latest().List {
		if member.ID == r.ID {
			continue
		}
		f := r.follower(member.ID)
		if f.acked.Index >= index || c.now-f.heardAt > electionTicks || c.contact(member.Address).beat.Closed {
			f.since, f.busyAt = c.now, c.now
		} else if c.now-f.busyAt < maxSpareTicks && !c.conditions.Closed {
			spared = min(spared, max(f.acked.Index, f.from))
		}
	}
	return spared
}

// Flushed says that a Flush task is done.
func (r *Replica) Flushed() {
	if r.sound && r.flushing.handed != 0 {
		r.flushed, r.flushing = r.flushing, flushPoint{}
		r.Trim(r.trimTo)
	}
}

// Offer returns what the state will stand for, once the tasks given out so far are done, if another replica
// may copy it and it has reached an index.
func (r *Replica) Offer(index uint64) (Base, error) {
	if r.phase != running || !r.sound || r.refilling || r.outdated() || r.handed < index || r.handed > r.head.Commit {
		return Base{}, ErrNotHere
	}
	return Base{Position: r.log.at(r.handed), Applied: r.command, Members: *r.log.membersAt(r.handed)}, nil
}

// tickState asks for a copy of the state if one is needed: from the leader first, and then from each in turn.
func (r *Replica) tickState() {
	c := r.core
	if r.applied >= r.due {
		r.due, r.dueAt = r.head.Commit, c.now
	}
	// One that applies more slowly than its leader would keep ever more of its log.
	outrun := r.trimTo > r.handed && r.applied < r.due && c.now-r.dueAt > maxSpareTicks
	if outrun {
		r.needed = max(r.needed, r.due)
	}
	needs, hasRoom := !r.sound || r.needed > r.head.Commit || outrun, !c.conditions.Full || r.Group == placement.Directory
	if !needs || !hasRoom || r.refilling || r.settingAside || c.now < r.refillAt || r.sound && c.replacing >= maxReplacing {
		return
	}
	var sources []string
	consider := func(address string) {
		if address != "" && address != c.config.Address && c.live(address) && !slices.Contains(sources, address) {
			sources = append(sources, address)
		}
	}
	consider(r.leaderAddress)
	consider(r.plan().Leader)
	for _, member := range r.others() {
		consider(member.Address)
	}
	if len(sources) > 0 {
		if r.refilling, r.copies, r.advanced = true, r.copies+1, 0; r.sound {
			c.replacing++
		}
		r.task(Task{Kind: Refill, Source: sources[r.refills%len(sources)], Index: max(r.needed, r.log.base.Index, genesis.Index)})
	}
	r.refills++
}

// RefillAdvanced says that the copy under way has gone on from the state at a later index. So the leader need not keep
// the entries up to that, whose values may have been erased.
func (r *Replica) RefillAdvanced(index uint64) { r.advanced = index }

// RefillFailed says that a Refill task left the state as it was, or that it is still not to be trusted.
func (r *Replica) RefillFailed() {
	r.refilling, r.needed, r.refillAt = false, 0, r.core.now+refillTicks
	r.finishLater()
}

// Refilled says that the state has been replaced, durably, by one that stands for base.
func (r *Replica) Refilled(base Base) {
	if r.phase == dropping {
		return
	}
	assert(r.refilling && base.Index >= r.log.base.Index, "a copy of the state is one that was asked for")
	known := base.Index <= r.head.Commit
	if known && !r.log.holds(base.Position) {
		// The copy is of another history. Which of the two is to go on is for a leader to show (see forked).
		r.RefillFailed()
		r.Overrule()
		return
	}
	r.forgotten = max(r.forgotten, r.handed) // the copy may be older than the state that it replaces
	r.beginState(base.Index, base.Applied)
	r.head.Overruled, r.obstacle = false, ""
	if base.Term > r.head.Term {
		r.head.Term, r.head.Vote = base.Term, 0
	}
	if r.log.holds(base.Position) {
		r.log.trim(base)
		r.head.Commit = max(r.head.Commit, base.Index)
		r.write(Record{Base: &base})
	} else {
		r.resetLog(base)
	}
	if !known {
		r.startRaft()
	}
}

// Discarded says that a replica which has moved has no state left.
func (r *Replica) Discarded() {
	r.head = Head{}
	r.write(Record{Base: &Base{}, Reset: true})
	r.core.forget(r)
}
