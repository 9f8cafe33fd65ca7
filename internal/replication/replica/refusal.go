package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// # Refused commands
//
// A state machine that has a bug may refuse a committed command, if its replicas agree. Each first stores that it has
// barred the command, and refuses it once all the others have (see fault.go in package space). A replica that could
// apply the command, perhaps on a later release, must then not do so. That leaves gaps, which this package closes:
// a replica can forget what it has barred or applied, and a member that is down or has no state would hold up the refusal.
//
//  1. The deciders of an entry are the members that are voters or interim at it, or at any later place in the log of a
//     decider that has barred it. Only they need bar it. A member is no decider once a committed change
//     has made it a learner, and says that it was never told of the entry's commit.
//
//  2. Each replica knows of the latest entry that is barred: from its own state, from the reports in its fence, from
//     its leader's pulses, and from each change of members, which records what its leader knew. It marks the entries up to
//     that one as doubted, and its state machine asks the others before it applies such an entry.
//
//  3. A learner applies only what its leader has applied, until its promotion is committed.
//
//  4. A leader tells a member that an entry is committed only once that member has acknowledged it. So it knows how much
//     a member can have been told, and records that when it makes the member a learner. Nobody tells that member any more,
//     until it can be told that this change is committed too.
//
//  5. A replica may have applied an entry, and acknowledged it, in an earlier life or to a state that it has lost. If it now
//     fails on that entry, it does not agree to refuse it. The shard waits for a fixed release, or for an unsafe recovery.
//
//  6. A decider that waits for a copy of the state cannot try the entry, and none is sent while the others wait for it.
//     If it cannot have applied the entry, it abstains, and doubts the entry from then on.
//
// Suppose that an entry is refused, and take a replica that has yet to apply it. If that is a decider, it has barred the entry.
// It can have forgotten that only at a start. Whoever relied on its word had heard before asking that all the deciders
// had barred the entry, so the fence finds the entry in a good report. If it is no decider, it gets as far as the entry in one of two
// ways. Its leader has applied the entry, and says in the same pulse that it is barred. Or it is promoted, by a leader that had
// barred the entry by then, or that was itself promoted in this way. In each case the entry is doubted.
//
// Rule 4 binds later leaders too. One that has the change in its log keeps to it. One that lacks it tells of no new commit
// before it has committed an entry of its own, and then the change can never be committed.
//
// A voter that dies just after it has acknowledged an entry is still a decider of that. It may have applied it, and answered from it.

// refusals is what a replica knows for those rules. It outlasts both its state and its fence.
type refusals struct {
	lastBarred Position
	// vouched is an index up to which a leader has applied.
	vouched uint64
	// forgotten is an index up to which it may have applied entries that its state knows nothing of (rule 5).
	forgotten uint64
}

// noteEarlierLives takes the reports with which the replica passes the fence, and the highest term.
func (r *Replica) noteEarlierLives(reports map[uint64]*Report, term uint64) {
	told := r.log.last.Index
	for _, report := range reports {
		told = max(told, report.Last.Index)
	}
	for _, report := range reports {
		if report.Acked.Index != 0 && report.Acked.Term == term {
			told = report.Acked.Index // by rule 4
		}
	}
	r.forgotten = max(r.forgotten, told)
}

// MayHaveApplied reports whether rule 5 keeps the replica from agreeing to refuse an entry.
func (r *Replica) MayHaveApplied(index uint64) bool {
	return r.phase != running || index <= r.forgotten && !r.core.conditions.UnsafeRecovery
}

// Abstain reports whether the others may refuse an entry without this replica's trying it (rule 6).
func (r *Replica) Abstain(entry Position) bool {
	needsCopy := !r.sound || r.refilling || r.needed > r.head.Commit
	if !needsCopy || r.handed >= entry.Index || r.MayHaveApplied(entry.Index) {
		return false
	}
	r.noteBarred(entry)
	return true
}

// permit returns how much a follower may be told is committed (rule 4).
func (r *Replica) permit(f *follower) uint64 {
	if f.acked.Index < r.log.base.Index {
		return 0 // its demotion may be among the entries that have been trimmed
	}
	permit := min(r.head.Commit, f.acked.Index)
	for i := len(r.log.changes) - 1; i >= 0 && r.log.changes[i].At.Index > permit; i-- {
		if change := &r.log.changes[i]; change.Demoted == f.id {
			permit = min(permit, change.Told)
		}
	}
	return permit
}

// extendPermit tells a follower of entries that were committed before it acknowledged them.
func (r *Replica) extendPermit(f *follower) {
	if permit := r.permit(f); r.leads() && permit > f.permitted && permit >= r.log.base.Index {
		r.quietly = true
		r.sendRaft(&raftpb.Message{Type: raftpb.MsgApp, To: f.id, Term: r.head.Term, LogTerm: r.log.at(permit).Term, Index: permit, Commit: r.head.Commit})
		r.quietly = false
	}
}

// barred returns the position of the latest entry that is known to be barred (rule 2).
func (r *Replica) barred() Position {
	if index := r.core.config.Barred(r.Group); index != 0 && index <= r.log.last.Index {
		r.noteBarred(r.log.at(index))
	}
	r.noteBarred(r.latest().Barred)
	return r.lastBarred
}

func (r *Replica) noteBarred(p Position) { r.lastBarred = higher(r.lastBarred, p) }

// vouches returns the index up to which a leader lets learners apply.
func (r *Replica) vouches() uint64 { return max(r.applied, r.log.base.Index) }

// applicable returns the index up to which the replica may apply, as far as rule 3 goes.
func (r *Replica) applicable() uint64 {
	members := r.settled()
	if members.role(r.ID) >= Interim || r.core.conditions.UnsafeRecovery {
		return r.log.last.Index
	}
	for members.At.Index > r.log.base.Index {
		before := r.log.membersAt(members.At.Index - 1)
		if members.Demoted == r.ID {
			return max(r.vouched, members.Told)
		} else if before.role(r.ID) >= Interim {
			return max(r.vouched, members.At.Index)
		}
		members = before
	}
	return r.vouched
}

// Deciders returns the addresses of the deciders of an entry, as far as this replica's log shows (rule 1).
func (r *Replica) Deciders(index uint64) (addresses []string) {
	var ids []uint64
	add := func(members *Members) {
		for _, member := range members.List {
			if member.Role >= Interim {
				ids = append(ids, member.ID)
			}
		}
	}
	add(r.log.membersAt(index))
	for i := range r.log.changes {
		if change := &r.log.changes[i]; change.At.Index > index {
			if add(change); change.Told < index && change.At.Index <= r.head.Commit {
				ids = slices.DeleteFunc(ids, func(id uint64) bool { return id == change.Demoted })
			}
		}
	}
	for _, id := range ids {
		if address := r.addressOf(id); address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// At returns the position of an entry that the replica is applying.
func (r *Replica) At(index uint64) Position { return r.log.at(index) }
