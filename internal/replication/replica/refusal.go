package replica

import "slices"

// # Refused commands
//
// A state machine that has a bug may refuse a committed command, if its replicas agree. Each first stores that it has
// barred the command, and refuses it once all the others have (see fault.go in package space). A replica that could
// apply the command, perhaps on a later release, must then not do so. That leaves two gaps, which this package closes:
// a disk that is put back forgets what it has barred, and a member that is down would hold up the refusal.
//
//  1. The deciders of an entry are the members that are voters or interim at it, or at any later place in the log of a
//     decider that has barred it. Only they need bar it.
//
//  2. Each replica knows of the latest entry that is barred: from its own state, from the reports in its fence, from
//     its leader's pulses, and from each change of members, which records what its leader knew. It marks the entries up to
//     that one as doubted, and its state machine asks the others before it applies such an entry.
//
//  3. A learner applies only what its leader has applied, until its promotion is committed.
//
// Suppose that an entry is refused, and take a replica that has yet to apply it. If that is a decider, it has barred the entry.
// It can have forgotten that only at a start. Whoever relied on its word had barred the entry before asking, and all the deciders
// did so before any went on, so the fence finds the entry in a good report. If it is no decider, it gets as far as the entry in one of two
// ways. Its leader has applied the entry, and says in the same pulse that it is barred. Or it is promoted, by a leader that had
// barred the entry by then, or that was itself promoted in this way. In each case the entry is doubted.
//
// A voter that dies is still a decider of the entries before its demotion. It may have applied one, and acknowledged it.

// refusals is what a replica knows for those rules. It outlasts both its state and its fence.
type refusals struct {
	lastBarred Position
	// vouched is an index up to which a leader has applied.
	vouched uint64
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
		if before.role(r.ID) >= Interim {
			return max(r.vouched, members.At.Index)
		}
		members = before
	}
	return r.vouched
}

// Deciders returns the addresses of the deciders of an entry, as far as this replica's log shows (rule 1).
func (r *Replica) Deciders(index uint64) (addresses []string) {
	add := func(members *Members) {
		for _, member := range members.List {
			if address := r.addressOf(member.ID); member.Role >= Interim && address != "" && !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	add(r.log.membersAt(index))
	for i := range r.log.changes {
		if r.log.changes[i].At.Index > index {
			add(&r.log.changes[i])
		}
	}
	return addresses
}
