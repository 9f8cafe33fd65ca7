package replica

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// silentTicks is how long a voter's node may be silent before the voter is demoted.
const silentTicks = 25

// A Role is a member's part in its group. It changes by one step at a time, so a member is Interim both
// before and after it votes, and is a Learner before it is removed. The fence relies on both.
type Role uint8

const (
	absent Role = iota
	// A Learner is sent the log, and that is all.
	Learner
	// An Interim member has no vote, but a replica that starts must hear from it.
	Interim
	// A Voter counts towards quorums, and may lead.
	Voter
)

// A Member is one replica of a group.
type Member struct {
	ID      uint64
	Address string
	Role    Role
}

// Members are a group's members as of one entry of its log. Once shared, they are never changed.
type Members struct {
	// At is the position of that entry.
	At Position
	// NextID is above every id that has been used. One below it that is not listed has been removed for good.
	NextID uint64
	List   []Member
	// Barred is the latest entry that was known to be barred when the change was proposed (see refusal.go). It is stored
	// only in the entry, since a state that is past that knows as much.
	Barred Position
	// Demoted is the member that the change turns into a learner, if any, and Told is the last entry that it can have been
	// told is committed. They too are stored only in the entry.
	Demoted, Told uint64
}

// Found returns the records that begin the log of each group which a process was chosen to found. The host
// stores them together with that map, so that no crash leaves a founder that seems to have lost its disk.
func Found(layout *placement.Map, address string, process uint64) (records []Record) {
	for group := range layout.Groups {
		plan := &layout.Groups[group]
		if self, ok := plan.At(address); ok && self.Process == process && plan.Revision == 1 {
			records = append(records, Record{
				Group: uint64(group), Head: Head{ID: self.ID, Term: genesis.Term, Commit: genesis.Index},
				Base: &Base{Position: genesis, Members: founders(plan, genesis)}, Reset: true,
			})
		}
	}
	return records
}

// Widen returns the records that turn a single node's logs into those of the groups in a map that has more replicas.
// The host stores them together with that map. Each log gains an entry with the new voters, in a new term, so from
// then on the node commits nothing and leads nothing without them.
func Widen(layout *placement.Map, stored map[uint64]Stored) (records []Record) {
	for group := range layout.Groups {
		s, members := stored[uint64(group)], founders(&layout.Groups[group], Position{})
		s.Head.Term, s.Head.Vote = s.Head.Term+1, s.Head.ID
		entry := Entry{Term: s.Head.Term, Index: s.Last + 1, Type: EntryMembers, Data: members.Append(nil)}
		records = append(records, Record{Group: uint64(group), Head: s.Head, Entries: []Entry{entry}})
	}
	return records
}

// Forget returns the records that drop every log. They are for a disk from before its node was widened, on which each
// group has one voter and would elect itself.
func Forget(stored map[uint64]Stored) (records []Record) {
	for _, group := range slices.Sorted(maps.Keys(stored)) {
		records = append(records, Record{Group: group, Base: &Base{}, Reset: true})
	}
	return records
}

// founders returns the members of a group that begins with the voters of its plan.
func founders(plan *placement.Group, at Position) Members {
	m := Members{At: at, NextID: plan.NextID}
	for _, voter := range plan.Voters() {
		m.List = append(m.List, Member{voter.ID, voter.Address, Voter})
	}
	return m
}

func (m *Members) find(id uint64) *Member {
	for i := range m.List {
		if m.List[i].ID == id {
			return &m.List[i]
		}
	}
	return nil
}

func (m *Members) role(id uint64) Role {
	if member := m.find(id); member != nil {
		return member.Role
	}
	return absent
}

func (m *Members) removed(id uint64) bool { return id < m.NextID && m.find(id) == nil }

func (m *Members) voters() (ids []uint64) {
	for _, member := range m.List {
		if member.Role == Voter {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// with returns the members after one of them has taken a new role.
func (m *Members) with(member Member) Members {
	next := Members{NextID: max(m.NextID, member.ID+1), List: slices.Clone(m.List)}
	if had := next.find(member.ID); had != nil {
		had.Role = member.Role
	} else {
		next.List = append(next.List, member)
	}
	next.List = slices.DeleteFunc(next.List, func(m Member) bool { return m.Role == absent })
	return next
}

// latest returns the last members in the log. settled returns the last that are known to be committed.
// A leader proposes a change only once the one before is committed, so only the latest can be in doubt.
func (r *Replica) latest() *Members { return r.log.membersAt(r.log.last.Index) }

func (r *Replica) settled() *Members {
	if latest := r.latest(); latest.At.Index > r.head.Commit {
		return r.log.membersAt(latest.At.Index - 1)
	}
	return r.latest()
}

// A quorum is a majority of the settled voters together with a majority of the latest. So a change binds a
// replica from the moment that it is in its log, and the old voters count until it is committed.
type quorum struct {
	settled, latest *Members
	replicas        int
}

func (r *Replica) quorum() quorum { return quorum{r.settled(), r.latest(), r.core.layout.Replicas} }

// fewestVoters is more than half of the replicas, so that a quorum is always larger than the disks that may be bad.
// It is never one, since an old copy of a lone voter's disk could elect itself.
func fewestVoters(replicas int) int { return max(replicas/2+1, 2) }

// firstVacancy is above the id of every member.
const firstVacancy = 1 << 48

// seats returns the voters of m, and the ids of any vacancies. Those are voters that never answer, and keep a majority from
// shrinking below half of the replicas. With five replicas of which two are demoted, it is three of four, and not two of three.
func (q quorum) seats(m *Members) []uint64 {
	ids := m.voters()
	for range q.vacancies(len(ids)) {
		ids = append(ids, firstVacancy+uint64(len(ids)))
	}
	return ids
}

func (q quorum) vacancies(voters int) int {
	if voters < fewestVoters(q.replicas) {
		return 0 // these are from before a single node was widened
	}
	return max(q.replicas-1-voters, 0)
}

func (q quorum) includes(id uint64) bool {
	return q.settled.role(id) == Voter || q.latest.role(id) == Voter
}

// agreed returns the highest value that a quorum has reached.
func (q quorum) agreed(value func(id uint64) uint64) uint64 {
	majority := func(m *Members) uint64 {
		values := make([]uint64, 0, 8)
		for _, member := range m.List {
			if member.Role == Voter {
				values = append(values, value(member.ID))
			}
		}
		values = append(values, make([]uint64, q.vacancies(len(values)))...)
		slices.Sort(values)
		return values[(len(values)-1)/2]
	}
	if q.settled == q.latest {
		return majority(q.latest)
	}
	return min(majority(q.settled), majority(q.latest))
}

func (q quorum) agrees(yes func(id uint64) bool) bool {
	return q.agreed(func(id uint64) uint64 {
		if yes(id) {
			return 1
		}
		return 0
	}) == 1
}

// confState is the quorum as Raft knows it: a joint configuration while the voters are changing.
func (q quorum) confState() raftpb.ConfState {
	s := raftpb.ConfState{Voters: q.seats(q.latest)}
	if old := q.seats(q.settled); !slices.Equal(old, s.Voters) {
		s.VotersOutgoing = old
	}
	for _, member := range q.latest.List {
		switch {
		case member.Role == Voter:
		case slices.Contains(s.VotersOutgoing, member.ID):
			s.LearnersNext = append(s.LearnersNext, member.ID)
		default:
			s.Learners = append(s.Learners, member.ID)
		}
	}
	return s
}

// onSettled follows the commit of a change of members.
func (r *Replica) onSettled() {
	// Whether a dead member must be waited for depends on this, so it is not left to be stored later.
	r.write(Record{})
	if !r.leads() {
		return
	}
	if len(r.raft.Status().Config.Voters[1]) > 0 {
		r.raft.ApplyConfChange(raftpb.ConfChangeV2{})
		r.advance()
	}
	if r.leads() {
		r.reshape()
	}
}

// reshape makes at most one change of membership, towards what the map asks for and away from silent voters.
func (r *Replica) reshape() {
	members := r.latest()
	if members.At.Index > r.head.Commit || r.head.Commit < r.tenure.first || r.tenure.transferee != 0 {
		return
	}
	for _, member := range members.List {
		if member.ID == r.ID {
			continue // a leader that is to go transfers its leadership first
		}
		if role := r.nextRole(member); role != member.Role {
			r.changeRole(Member{member.ID, member.Address, role})
			return
		}
	}
	for _, planned := range r.plan().Members {
		switch {
		case planned.ID < members.NextID:
		case planned.Leaving: // it was given up before it was added, and now never can be
			r.changeRole(Member{planned.ID, planned.Address, absent})
			return
		case r.core.live(planned.Address):
			r.changeRole(Member{planned.ID, planned.Address, Learner})
			return
		}
	}
}

// nextRole returns the role that a member should take next, which may be the one that it has.
func (r *Replica) nextRole(member Member) Role {
	planned, listed := r.plan().Member(member.ID)
	leaving := planned.Leaving || r.plan().Retired(member.ID)
	voters, replicas := r.latest().voters(), r.core.layout.Replicas
	if member.Role == Voter {
		// These count the other voters: those that would commit the change, and those that can also serve.
		acking, serving := 1, 1
		for _, id := range voters {
			if id == r.ID || id == member.ID {
				continue
			}
			if f := r.follower(id); r.core.now-f.heardAt <= recentTicks && f.acked.Index >= r.head.Commit {
				acking++
			}
			if r.keepsUp(id) {
				serving++
			}
		}
		silent := r.isSilent(member) && len(voters) > fewestVoters(replicas)
		// One that works goes only when another has come, and enough others work.
		replaced := leaving && len(voters) > replicas && (serving >= replicas || !r.keepsUp(member.ID) || r.keepsSilentVoter())
		if (silent || replaced) && acking > max(len(voters)-1, replicas-1)/2 && !r.crowds(member, Interim) {
			return Interim
		}
		return Voter
	}
	switch {
	case !listed && !leaving: // an earlier leader had a newer map
		return member.Role
	case leaving && (!planned.Voter || len(voters) >= replicas):
		if member.Role == Learner && r.applied < r.latest().At.Index {
			return Learner // it may yet be needed to refuse a command from before its demotion
		}
		return member.Role - 1
	case r.crowds(member, Voter):
	// A vote needs only the log, so a member that has that need not have applied it. One that has stored nothing
	// yet would look like a lost disk after a crash.
	case planned.Voter && (r.keepsUp(member.ID) && r.follower(member.ID).acked.Index != 0 || r.hasLog(member.ID)):
		return member.Role + 1
	case planned.Voter && member.Role == Interim && r.core.now < r.follower(member.ID).ackedUntil:
		return Interim // its acknowledgement of that very change may be on its way
	}
	return Learner
}

func (r *Replica) isSilent(member Member) bool {
	return r.core.silence(member.Address) >= silentTicks && r.core.now >= r.follower(member.ID).ackedUntil
}

func (r *Replica) changeRole(member Member) {
	had := r.latest().role(member.ID)
	assert(max(had, member.Role)-min(had, member.Role) <= 1, "a role changes by one step at a time")
	next := r.latest().with(member)
	next.Barred = r.barred()
	if had == Interim && member.Role == Learner {
		next.Demoted, next.Told = member.ID, max(r.follower(member.ID).acked.Index, r.tenure.first-1)
	}
	assert(len(next.voters()) >= min(len(r.latest().voters()), fewestVoters(r.core.layout.Replicas)), "enough voters are left")
	if had == Voter || member.Role == Voter {
		r.logger.Info("changing the voters", "member", member.Address, "votes", member.Role == Voter)
	}
	change := raftpb.ConfChangeV2{Changes: []raftpb.ConfChangeSingle{{NodeID: member.ID, Type: raftpb.ConfChangeAddLearnerNode}}}
	switch {
	case member.Role == absent:
		change.Changes[0].Type = raftpb.ConfChangeRemoveNode
	case member.Role == Voter:
		change.Changes[0].Type, change.Transition = raftpb.ConfChangeAddNode, raftpb.ConfChangeTransitionJointExplicit
	case had == Voter:
		change.Transition = raftpb.ConfChangeTransitionJointExplicit
	}
	before, after := r.quorum().seats(r.latest()), r.quorum().seats(&next)
	for _, id := range slices.Concat(before, after) {
		if id >= firstVacancy && !slices.Contains(before, id) {
			change.Changes = append(change.Changes, raftpb.ConfChangeSingle{NodeID: id, Type: raftpb.ConfChangeAddNode})
		} else if id >= firstVacancy && !slices.Contains(after, id) {
			change.Changes = append(change.Changes, raftpb.ConfChangeSingle{NodeID: id, Type: raftpb.ConfChangeRemoveNode})
		}
	}
	r.raft.ApplyConfChange(change)
	r.propose(Entry{Type: EntryMembers, Data: next.Append(nil)})
}
