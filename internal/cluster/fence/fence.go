// Package fence keeps a replica that may have lost data from doing harm with its vote.
//
// Raft assumes that a replica remembers its term, its vote and every entry that it acknowledged.
// A disk that was emptied, or put back to an older copy, breaks that assumption, and nothing on
// the disk says so. So every start is treated as a start from such a disk, and what the replica
// may have promised is recovered from those to whom it promised it.
//
// # The safety argument
//
// Assume that fewer than half of a group's disks are bad at once. Before a replica starts:
//
//  1. It gets a Report from every other voter. Voters answer even while they are fenced.
//     A quorum of answers is not enough: a promise may be known to one candidate alone.
//
//  2. The list of voters is known to be complete. It comes from a placement map, perhaps an old
//     one from the suspect disk, but every voter on it must report the same revision of the list.
//     A new voter is promoted only when a quorum of the old ones has stored the list that names
//     it, so one of them would have reported a later revision. Members dropped from the list need
//     not be asked: they were removed by a quorum of a larger group, which leaves their entries on
//     at least half of this one, and a Gate admits nothing more from them.
//
//  3. Nothing more arrives from its earlier process (package peer sees to that), and each report
//     covers all that did arrive: the highest term heard, and our highest acknowledgement. A
//     leader sends entries before it has synced them, so we ask again until its disk covers what
//     we acknowledged. Then every entry that was or will be committed with our help is at or below
//     the best position reported. That position is the floor.
//
//  4. Let T be the highest term reported. Every vote that we cast was in a term up to T, since the
//     candidate synced that term first. We store T, and a vote for ourselves unless one is
//     recorded, so we cannot vote twice in a term, nor follow a leader that we helped to depose.
//
//  5. If we acknowledged more in T than we now hold, its leader counts on entries that are gone. We
//     store T+1 instead, which deposes it.
//
//  6. Until our log reaches the floor, the Gate drops requests for votes, ours too, from logs below
//     it. So we vote as a replica with all that we ever acknowledged would, or more strictly.
//
//  7. The floor may be the tip of a tail that is never committed, and later vanishes. So it is not
//     stored, and it is lowered to the best position of any later complete round.
//
//  8. A replica whose state is damaged is wiped, log and all, but not while its log is better than
//     every sound one. That tail may have been committed with a disk that has since gone back, and
//     nothing tells it from one that was not. So the replica starts as a sound one would, but with no
//     state, and lends its log to the group until a sound replica has as much.
//
// Reads need no rule of their own: they go through the leader's ReadIndex.
//
// The price is that a replica cannot start while another voter is down, until that voter returns
// or is removed. An operator may waive that, and the refusal to go on when a quorum of disks is
// known to be lost. Nothing above holds then.
package fence

import (
	"errors"
	"slices"
)

// Genesis is the position at which every group's log begins.
var Genesis = Position{Term: 1, Index: 1}

var (
	// ErrUnsynced means that a leader has yet to sync entries that it sent. Ask again.
	ErrUnsynced = errors.New("the leader to sync its log")
	// ErrQuorumLost means that acknowledged entries may exist nowhere.
	ErrQuorumLost = errors.New("an operator: a quorum of the replicas have lost their data")
)

// A Position is a place in a log.
type Position struct{ Term, Index uint64 }

// Less orders positions as Raft orders logs in an election.
func (p Position) Less(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

func higher(p, q Position) Position {
	if p.Less(q) {
		return q
	}
	return p
}

// A Disk is what one replica holds durably.
type Disk struct {
	ID, Term, Vote uint64
	// Last is the end of its log, or zero if it has nothing.
	Last Position
	// Damaged says that its log is readable but its state is not to be trusted.
	Damaged bool
}

func (d Disk) blank() bool { return d.Last == Position{} }

// A Report is one voter's answer to a replica that wants to start.
type Report struct {
	Disk
	Heard
	Leads bool
}

// A Verdict says how a replica may start.
type Verdict struct {
	// Term and Vote must be stored first.
	Term, Vote uint64
	Floor      Position
	// Wipe says to drop the log and the state, which the leader will then refill.
	Wipe bool
	// Lend says to start with the log alone, serve nobody, and ask again (rule 8).
	Lend bool
	// Refound says that no replica has anything usable, and this one is to begin the log again.
	Refound bool
}

// Decide applies rules 3 to 5, and 8, to a complete round of reports. The group has the given number of
// replicas when none is moving. An error says what the replica must wait for.
func Decide(self Disk, reports []Report, replicas int, waived bool) (Verdict, error) {
	v := Verdict{Term: self.Term, Vote: self.Vote, Floor: Floor(reports), Wipe: self.Damaged || self.blank()}
	var acked Position
	for _, r := range reports {
		if r.Ack.Term == r.Term && r.Last.Index < r.Ack.Index {
			return Verdict{}, ErrUnsynced
		}
		// A replica that is wiped while its process lives may still have acknowledgements in
		// flight. Its own log bounds them.
		if self.Damaged && r.Leads && r.Term == self.Last.Term && r.Last.Less(self.Last) {
			return Verdict{}, ErrUnsynced
		}
		if term := max(r.Term, r.HighestTerm); term > v.Term {
			v.Term, v.Vote = term, 0
		}
		acked = higher(acked, r.Ack)
	}

	held := self.Last
	if v.Wipe {
		held = Position{}
		if !waived && lost(self, reports) > replicas/2 {
			return Verdict{}, ErrQuorumLost
		}
		if !waived && bestSound(reports).Less(self.Last) {
			v.Wipe, v.Lend, held = false, true, self.Last
		} else if !slices.ContainsFunc(reports, func(r Report) bool { return !r.Damaged && !r.blank() }) {
			// There is nothing to copy. One replica begins again, and the others wait for it.
			if slices.ContainsFunc(reports, func(r Report) bool { return r.ID < self.ID }) {
				return Verdict{}, ErrQuorumLost
			}
			v.Refound = true
		}
	}
	if acked.Term == v.Term && held.Less(acked) || self.Damaged && self.Term == v.Term {
		v.Term, v.Vote = v.Term+1, 0
	} else if v.Vote == 0 {
		v.Vote = self.ID
	}
	return v, nil
}

// Floor returns the best position in a complete round of reports.
func Floor(reports []Report) (floor Position) {
	for _, r := range reports {
		floor = higher(floor, r.Last)
	}
	return floor
}

func bestSound(reports []Report) (best Position) {
	for _, r := range reports {
		if !r.Damaged {
			best = higher(best, r.Last)
		}
	}
	return best
}

// lost counts the replicas that may have held entries which no sound replica holds.
func lost(self Disk, reports []Report) (count int) {
	disks := []Disk{self}
	for _, r := range reports {
		disks = append(disks, r.Disk)
	}
	sound := bestSound(reports) // self is blank or damaged
	if higher(self.Last, Floor(reports)) == Genesis && sound == Genesis {
		return 0 // the founding was interrupted, and nothing has been written
	}
	for _, d := range disks {
		if d.blank() || d.Damaged && sound.Less(d.Last) {
			count++
		}
	}
	return count
}
