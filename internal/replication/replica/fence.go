package replica

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// # The fence
//
// Raft assumes that a replica remembers its term, its vote and every entry that it acknowledged. A disk that
// was emptied, or put back to an older copy, breaks that assumption, and nothing on the disk says so. So every
// start is treated as a start from such a disk, and what the replica may have promised is recovered from
// those to whom it promised it.
//
// For example, A leads, and commits an entry with B while C lags. A goes down, and B comes back with last
// week's disk. B and C are a majority, and neither has the entry. So B waits until it has heard from A, and
// then votes for nobody whose log is shorter than A's.
//
// # The rules
//
//  1. A replica that starts asks for a Report from every member that it can name. Members answer even while
//     they are fenced themselves. Let K be the latest members that any report, or its own log, shows to be
//     committed. It must hear from every voter and interim member of K, and of any change that follows K in
//     a reported log. It need not hear from learners.
//
//  2. It does this twice. The second round counts only if each of those members answers from the same life,
//     and with the same members in its log, as in the first.
//
//  3. Let T be the highest term reported. It stores T, and a vote for itself unless one is recorded.
//
//  4. If the leader of T counts on an acknowledgement of entries that it no longer holds, it stores T+1
//     instead, which deposes that leader.
//
//  5. The floor is the best log among the reports. The log of a member that is no voter by that log counts
//     only as far as it is committed, since such a member cannot stand. Until the replica's own log reaches the
//     floor, it neither stands nor votes for a log below the floor.
//
//  6. The floor may be the end of a tail that is never committed, and later vanishes. So it is not stored, and
//     is lowered to that of any later pair of rounds.
//
//  7. If no member that answers is past its own fence and has reached its floor, the group is starting cold. The replica then
//     waits until its own node and that of each fenced member has listened for a newer map, and has any that it heard of. It must
//     also hear from each voter in the map that none of their logs has heard of. A node is still listening while a seed to which
//     replicas may have moved is silent. All of this also holds for the rounds that lower a floor.
//
//  8. A member that the map has retired gets no report.
//
// # Why that is safe
//
// Assume that fewer than half of a group's replicas have bad logs at once. A majority of the voters is never
// less than half of the replicas, since vacancies count towards it (see seats), so it includes a good log. Nothing more arrives from the
// replica's earlier process (see Core.Receive). Call the moment between the two rounds "now".
//
// K is nearly the newest. A change is committed by a majority of the voters before it, and is proposed only
// once the one before is committed. If K+2 were committed, a good voter of K+1 would hold it, and so would report
// K+1 as committed. That voter is asked, since a good voter of K reports K+1. So at most K+1 is committed.
//
// Whoever matters is asked. A replica that wins an election after K was committed holds K, so the latest members
// in its log are K, K+1 or K+2, and it is a voter of those or of the ones before. A member is interim just before
// and just after it votes, so all such voters are voters or interim members of K or of K+1. This is what lets a
// dead voter go unasked: once it is interim, and then once it is a learner, no future leader can count it.
//
// No term has two leaders. A candidate stores its term before it asks for votes. So any vote of ours that can
// still matter was in a term up to T: the candidate reports that term or, if its log is bad and it had won, a good
// voter does. By rule 3 we never vote in such a term again, nor follow a leader that we helped to depose.
//
// No committed entry is lost. Take the last entry E that is committed now, and the last members M at or before it.
// The leader had M in its log when it committed E, so a majority of M's voters hold E (see quorum). No later change
// is committed, so each of them is still a voter by its own log, and its whole log counts. One of them is good. If
// that is this replica, it has lost nothing. If not, the floor is at least E, and a log that reaches the floor holds
// every committed entry.
//
// An entry may also be committed after now, with an acknowledgement that we have lost. Then its leader has been
// alive since before the first round, by rule 2, and held that acknowledgement. So it reported a log with
// the entry, and a leader's whole log counts for the floor.
//
// A group that began on a single node once had one voter, and a replica may have copied a state from that time. Such
// members say nothing about who has the later entries. So while K has one voter, the voters in the map are asked too.
//
// # Disks that are older than the members
//
// The proof starts from a K of which fewer than half have bad logs. But say that a group began in one zone and was later
// spread over three, and that the first zone is put back to copies from the beginning. One of today's members is bad,
// and all of K are. Nothing on those disks, and nothing that they can tell each other, differs from a cluster that never
// grew and has lost power. That one must start, so no rule can keep these from starting while they hear nobody else.
// But the other nodes call them at every tick. Rule 7 gives those calls time to arrive, and the newer map leads to a good log.
// A node's flags are not on its disk. If they list a seed that joined later, they show that there is somebody to wait for.
// So does a seed in another zone, if the stored map has yet to spread a group out of this one.
//
// One of K may be a member still, and be the first to hear the others. It passes its fence with them, but until it reaches its
// floor, its log names only K. So it must not end the wait of the rest of K, nor may their old logs lower its floor. And nobody
// calls those that have been retired, so they might never hear of the newer map. Rule 8 keeps them fenced until they do.
//
// # After an unsafe recovery
//
// A disk from before the recovery may come back with a history that was given up, in terms that the chosen history has
// not reached. So every replica leaps to Conditions.LeastTerm before it does anything in the new epoch. Whatever is then
// acknowledged or read follows a committed entry of such a term, which outranks every older log: as a floor, in an
// election, and as a witness to who the members are.
//
// # Members that are gone
//
// A member deletes its log once the map says that its removal is committed, and then answers nobody. That must not hold up
// a start, even if every voter has since forgotten the commit. So a member is a learner for one entry before it is removed:
// a good voter holds the removal, and therefore reports that entry as committed. Another log may still follow K with a
// promotion of that learner, from a leader that was deposed. The removal has taken that promotion's place, so it is ignored.
//
// # The price
//
// A replica cannot start while a voter is down, until that voter returns or is demoted, which takes a quorum. So
// nodes that go down together must all come back, unless an operator says that a disk is destroyed. That is as
// safe as an empty disk at its address. An operator may also order an unsafe recovery, and then nothing above holds.
//
// If the other voters are no quorum without a destroyed one, they cannot even promote a learner that has come back. Then
// the one with the best log among them decrees that change, and takes its whole log for committed. Its log reaches the
// floor, so it lacks no committed entry. And nobody else can commit anything in the place of its tail: the voters that are
// left are no quorum of its last two sets of members, and those differ by one, so without it they are a quorum of neither.
// Only one may do so, and a late message from a destroyed leader could change whose log is the best. So each voter first
// seals its log, by leaving the terms that such a leader can have had, and logs are compared only once all are sealed.
//
// # Beyond the assumption
//
// If every voter has a bad disk while another member is not asked, they go on without entries that it has. That cannot
// be prevented, but the two histories must not pass for one. So a replica that starts with no leader, and either cold
// or without hearing from every member, leaps to a random term. Whoever then sees that its leader has committed different
// entries sets its own log aside for an operator, and is refilled. One that only lacks what its leader counts on goes
// through the fence again.

const maxTermLeap = 1 << 16

var errForked = errors.New("the other replicas have gone on without entries that this one knows to be committed")

// quietTicks is how long a replica may wait before it says why in the log. It does so again each minute.
const (
	quietTicks     = 50
	complaintTicks = 600
)

// A Report is one member's answer to a replica that wants to start. It may include a term or entries that are not yet
// on the member's disk. That is safe, since they can only make the fence stricter.
type Report struct {
	Life, Term      uint64
	Last, Committed Position
	// Settled are the last members that it knows to be committed. Latest are the last in its log.
	Settled, Latest Members
	// Acked is the asker's highest acknowledgement, if this member leads.
	Acked Position
	// Barred is the latest entry that it knows to be barred. See refusal.go.
	Barred       Position
	Sound, Leads bool
	// Running says that it is past the fence. Listening says that its node may yet find a newer map (rule 7).
	Running, Listening bool
	// BelowFloor says that it is running, but that its log may still be an old copy. Release 0.3 never says so.
	BelowFloor bool
	// Sealed says that no leader which there has been so far can add to its log.
	Sealed bool
}

// fence is a replica's progress through the rules.
type fence struct {
	round             uint64
	roundAt           int
	reports, previous map[uint64]*Report // by id: this round's, and those of the last that was complete
	// floor is zero once the log has reached it.
	floor Position
	// obstacle says what the last round showed that the replica must wait for.
	obstacle      string
	obstacleTicks int
	settingAside  bool
	// sealed lasts until it has a leader.
	sealed bool
}

func (r *Replica) report(asker uint64) *Report {
	report := &Report{
		Life: r.life, Term: r.head.Term, Last: r.log.last, Committed: r.log.at(r.head.Commit),
		Settled: *r.settled(), Latest: *r.latest(), Sound: r.sound, Leads: r.leads(), Running: r.phase == running,
		Sealed: r.sealed, Barred: r.barred(), BelowFloor: r.phase == running && r.floor.Index != 0,
	}
	if r.leads() {
		report.Acked = r.follower(asker).acked
	}
	return report
}

// counted returns the end of that part of a member's log which counts for the floor (rule 5).
func (report *Report) counted(id uint64) Position {
	if report.stands(id) {
		return report.Last
	}
	return report.Committed
}

// stands reports whether a member is a voter by its own log.
func (report *Report) stands(id uint64) bool {
	return quorum{settled: &report.Settled, latest: &report.Latest}.includes(id)
}

func (r *Replica) onQuestion(from string, m *Message) {
	if r.plan().Retired(m.From) {
		return
	}
	report := r.report(m.From)
	report.Listening = !report.Running && r.core.listening()
	r.send(from, m.From, Message{Kind: kindReport, Read: m.Read, Report: report})
}

func (r *Replica) onReport(m *Message) {
	if m.Read.Life == r.life && m.Read.Number == r.round && r.reports != nil {
		r.reports[m.From] = m.Report
		r.noteBarred(m.Report.Barred)
		r.judge()
	}
}

// others returns every other member that the map, the log or the reports name, in the order of their ids.
func (r *Replica) others() []Member {
	byID := map[uint64]Member{}
	add := func(members []Member) {
		for _, member := range members {
			byID[member.ID] = member
		}
	}
	add(r.latest().List)
	for _, reports := range []map[uint64]*Report{r.previous, r.reports} {
		for _, report := range reports {
			add(report.Settled.List)
			add(report.Latest.List)
		}
	}
	for _, planned := range r.plan().Members {
		byID[planned.ID] = Member{ID: planned.ID, Address: planned.Address}
	}
	delete(byID, r.ID)
	others := make([]Member, 0, len(byID))
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		others = append(others, byID[id])
	}
	return others
}

// tickFence asks the others again, for as long as the replica has any use for their reports.
func (r *Replica) tickFence() {
	if r.phase == running && r.floor.Index != 0 && !r.log.last.Less(r.floor) {
		r.liftFloor()
	}
	directed := r.core.conditions.UnsafeRecovery || len(r.core.conditions.Destroyed) > 0
	stuck := !r.sound && r.refills > 1 || directed && r.leader == 0
	if r.phase == running && r.floor.Index == 0 && !stuck {
		r.reports, r.previous, r.obstacle, r.obstacleTicks = nil, nil, "", 0
		return
	}
	if r.reports == nil {
		r.nextRound()
	}
	r.ask()
	r.judge()
	if r.obstacle != "" {
		if r.obstacleTicks++; r.obstacleTicks%complaintTicks == quietTicks {
			r.logger.Warn("replica is fenced", "waiting_for", r.obstacle)
		}
	}
}

func (r *Replica) nextRound() {
	r.round, r.roundAt, r.previous, r.reports = r.round+1, r.core.now, r.reports, map[uint64]*Report{}
}

func (r *Replica) ask() {
	for _, member := range r.others() {
		r.send(member.Address, member.ID, Message{Kind: kindQuestion, Read: Read{Life: r.life, Number: r.round}})
	}
}

// required returns the members that must be heard from (rule 1), this replica perhaps among them.
func (r *Replica) required() (required []Member) {
	all := append(make([]*Report, 0, len(r.reports)+1), r.report(0))
	for _, id := range slices.Sorted(maps.Keys(r.reports)) {
		all = append(all, r.reports[id])
	}
	recovered := r.core.conditions.LeastTerm
	if slices.ContainsFunc(all, func(report *Report) bool { return report.Committed.Term >= recovered }) {
		all = slices.DeleteFunc(all, func(report *Report) bool { return report.Last.Term < recovered })
	}
	newest, unheardOf := &all[0].Settled, uint64(0)
	for _, report := range all {
		if newest.At.Less(report.Settled.At) {
			newest = &report.Settled
		}
		unheardOf = max(unheardOf, report.Latest.NextID)
	}
	// In an unsafe recovery a learner may hold entries that the others go on without, so it is heard or abandoned too.
	least := Interim
	if r.core.conditions.UnsafeRecovery {
		least = Learner
	}
	require := func(members *Members) {
		for _, member := range members.List {
			gone := newest.role(member.ID) == Learner && r.plan().Retired(member.ID)
			if member.Role >= least && !gone && !slices.ContainsFunc(required, func(m Member) bool { return m.ID == member.ID }) {
				required = append(required, member)
			}
		}
	}
	require(newest)
	for _, report := range all {
		if report.Settled.At == newest.At {
			require(&report.Latest)
		}
	}
	// With no log among them, the map is all there is to go by. So it is if their logs end before a single node was widened.
	if len(newest.voters()) < min(r.core.layout.Replicas, 2) || r.core.conditions.UnsafeRecovery {
		require(new(founders(r.plan(), Position{})))
	} else if r.cold() {
		planned := founders(r.plan(), Position{})
		planned.List = slices.DeleteFunc(planned.List, func(m Member) bool { return m.ID < unheardOf })
		require(&planned)
	}
	return required
}

// cold reports whether neither the replica nor any member that has answered in this round is past the fence and has reached its floor.
func (r *Replica) cold() bool {
	for _, report := range r.reports {
		if report.Running && !report.BelowFloor {
			return false
		}
	}
	return r.phase == fenced || r.floor.Index != 0
}

// A round is the answers of all who must be heard.
type round struct {
	required []Member
	reports  map[uint64]*Report
	// empty are the required members that have no log. destroyed and excused are those that did not
	// answer, and that an operator has spoken for.
	empty, destroyed, excused []uint64
	// cold and listening are as in rule 7.
	cold, listening bool
}

// judge acts on the round, if it is complete.
func (r *Replica) judge() {
	conditions, round := &r.core.conditions, round{required: r.required(), reports: r.reports, cold: r.cold()}
	var silent []Member
	steady := true
	for _, member := range round.required {
		now, before := r.reports[member.ID], r.previous[member.ID]
		switch {
		case member.ID == r.ID:
			if r.log.empty() {
				round.empty = append(round.empty, member.ID)
			}
		case now != nil:
			steady = steady && before != nil && now.Life == before.Life &&
				now.Settled.At == before.Settled.At && now.Latest.At == before.Latest.At
			round.listening = round.listening || now.Listening
			if now.Last.Index == 0 {
				round.empty = append(round.empty, member.ID)
			}
		case conditions.UnsafeRecovery && r.plan().Retired(member.ID):
		case slices.Contains(conditions.Destroyed, member.Address) && !r.core.live(member.Address):
			round.destroyed = append(round.destroyed, member.ID)
		case conditions.UnsafeRecovery && slices.Contains(conditions.Excused, member.Address):
			round.excused = append(round.excused, member.ID)
		default:
			silent = append(silent, member)
		}
	}
	if len(silent) > 0 {
		if r.phase == fenced && r.core.now-r.roundAt > 1 {
			r.obstacle = r.name(silent) + " to answer"
		}
		return
	}
	switch r.nextRound(); {
	case !steady:
		r.ask()
	case round.cold && (round.listening || r.core.listening()):
		if r.obstacle = ""; len(conditions.Unheard) > 0 {
			r.obstacle = strings.Join(conditions.Unheard, " and ") + " to answer, or to be taken off the seeds"
		}
	default:
		r.decide(round)
	}
}

// name lists the addresses of silent members. If the map has replaced some, it is their successors who can say so.
func (r *Replica) name(silent []Member) string {
	var addresses []string
	for _, member := range silent {
		addresses = append(addresses, member.Address)
	}
	var successors []string
	for _, planned := range r.plan().Voters() {
		if planned.ID != r.ID && r.reports[planned.ID] == nil {
			successors = append(successors, planned.Address)
		}
	}
	if len(successors) > 0 && slices.ContainsFunc(silent, func(m Member) bool { return r.plan().Retired(m.ID) }) {
		addresses = successors
	}
	return strings.Join(addresses, " and ")
}

// decide applies rules 3 to 6 to a round that agrees with the one before.
func (r *Replica) decide(round round) {
	var floor, best Position
	term, deposes, widening, led := r.head.Term, uint64(0), false, false
	for id, report := range round.reports {
		if slices.ContainsFunc(round.required, func(m Member) bool { return m.ID == id }) {
			floor = higher(floor, report.counted(id))
		}
		floor, best, term = higher(floor, report.Committed), higher(best, report.Last), max(term, report.Term)
		widening = widening || len(report.Settled.voters()) == 1 && len(report.Latest.voters()) > 1
		led = led || report.Acked.Index != 0
		if acked := report.Acked; acked.Index > r.head.Commit && !r.log.holds(acked) {
			deposes = max(deposes, report.Term)
		}
	}
	if r.phase == fenced {
		// If the best log is where all logs begin, the founding was interrupted and nothing has been written. And if a
		// single node's widening is not yet committed, the replicas that it gained have had nothing to lose.
		// Nor has the child of a split that is under way.
		unbegun := higher(best, r.log.last) == genesis || widening || r.plan().Parent != placement.Directory
		if r.lostQuorum(round) && !unbegun && (r.log.empty() || len(round.destroyed) > 0) && !r.core.conditions.UnsafeRecovery {
			r.obstacle = "an operator: a quorum of the replicas have lost their data"
			return
		}
		r.noteEarlierLives(round.reports, term)
		term = max(term, r.core.conditions.LeastTerm)
		if !led && (round.cold && r.core.layout.Replicas > 1 || len(round.reports) < len(r.others())) {
			term += 1 + r.core.config.Random.Uint64N(maxTermLeap)
		}
		if term > r.head.Term || r.head.Vote == 0 {
			r.head.Term, r.head.Vote = term, r.ID
			r.write(Record{})
		}
		if deposes == term && term != 0 {
			r.head.Term, r.head.Vote = term+1, 0
			r.write(Record{})
		}
		r.floor = floor
		r.admit()
		for _, member := range round.required {
			if report := round.reports[member.ID]; report != nil && report.Leads {
				r.greet(member.Address, member.ID, report.Term)
			}
		}
	} else if floor.Less(r.floor) {
		r.floor = floor
	}
	if !r.log.last.Less(r.floor) {
		r.liftFloor()
	}
	if !r.replaceLostVoters(round, term) {
		r.recover(round, term)
	}
}

// lostQuorum reports whether the members that have lost their logs may have committed an entry that no other has. While
// a replica moves there is one more voter, and two of four, as in one zone, are no quorum.
func (r *Replica) lostQuorum(round round) bool {
	lost := slices.Concat(round.empty, round.destroyed)
	if len(lost) <= r.core.layout.Replicas/2 {
		return false
	}
	reports := append(slices.Collect(maps.Values(round.reports)), r.report(0))
	newest := slices.MaxFunc(reports, func(a, b *Report) int { return a.Settled.At.compare(b.Settled.At) }).Settled
	among := func(m *Members) bool {
		return len(m.voters()) < 2 || quorum{m, m, r.core.layout.Replicas}.agrees(func(id uint64) bool { return slices.Contains(lost, id) })
	}
	return among(&newest) || slices.ContainsFunc(reports, func(report *Report) bool { return report.Settled.At == newest.At && among(&report.Latest) })
}

// replaceLostVoters gives the votes of members that are gone for good to learners, if the group has no quorum without them
// and this replica has the best log of the voters that are left. It reports whether it has done that, or sealed its log for it.
func (r *Replica) replaceLostVoters(round round, term uint64) bool {
	c, gone := r.core, slices.Concat(round.destroyed, round.excused)
	if len(gone) == 0 || r.leader != 0 || !r.quorum().includes(r.ID) ||
		len(gone)+len(round.empty) > (c.layout.Replicas-1)/2 && !c.conditions.UnsafeRecovery {
		return false
	}
	hasQuorum := r.quorum().agrees(func(id uint64) bool { return !slices.Contains(gone, id) })
	anySealed := slices.ContainsFunc(slices.Collect(maps.Values(round.reports)), func(report *Report) bool { return report.Sealed })
	if !r.sealed && (!hasQuorum || anySealed) {
		r.head.Term, r.head.Vote, r.sealed = max(term, r.head.Term)+1, r.ID, true
		r.write(Record{})
		r.startRaft()
		return true
	}
	if hasQuorum || r.refilling || r.settingAside || !r.mayStand() {
		return false
	}
	for id, report := range round.reports {
		// One that is still fenced leaps to a new term as it is admitted, since it has not heard from every member.
		if report.stands(id) && report.Running && !report.Sealed {
			return false
		}
		if report.stands(id) && (r.log.last.Less(report.Last) || report.Last == r.log.last && id < r.ID) {
			return false
		}
	}
	members := *r.latest()
	for _, member := range r.latest().List {
		planned, _ := r.plan().Member(member.ID)
		if slices.Contains(gone, member.ID) {
			members = members.with(Member{member.ID, member.Address, Learner})
		} else if planned.Voter && (member.ID == r.ID || c.live(member.Address)) {
			members = members.with(Member{member.ID, member.Address, Voter})
		}
	}
	if len(members.voters()) < fewestVoters(c.layout.Replicas) {
		return false
	}
	r.logger.Warn("giving the votes of nodes that are gone to the other replicas, as the operator allowed")
	r.head.Commit = r.log.last.Index + 1
	r.decree(max(term, r.head.Term)+1, members)
	return true
}

// admit lets the replica into Raft.
func (r *Replica) admit() {
	r.obstacle, r.obstacleTicks = "", 0
	r.startRaft()
	r.leaveOldTerms()
	r.standAt, r.refillAt = r.core.now+r.standDelay(0), r.core.now+refillTicks
	if !r.log.last.Less(r.floor) {
		r.liftFloor()
	}
	r.standIfDue()
}

// leaveOldTerms deposes any leader from before an unsafe recovery. A replica that is fenced does so as it is admitted.
func (r *Replica) leaveOldTerms() {
	if least := r.core.conditions.LeastTerm; r.phase == running && r.head.Term < least {
		r.head.Term, r.head.Vote = least, r.ID
		r.write(Record{})
		r.startRaft()
	}
}

// outdated reports whether the log ends before an unsafe recovery that others have gone on from. It may be of the
// history that was given up, so until a leader has added to it, the state is neither read, copied nor applied to.
func (r *Replica) outdated() bool {
	least := r.core.conditions.LeastTerm
	return r.log.last.Term < least && least <= r.floor.Term
}

// liftFloor is for a log that has reached the floor, and so holds every entry that was committed before the
// start. Whatever the state has applied is among those, even if the stored commit index is behind it.
func (r *Replica) liftFloor() {
	r.floor = Position{}
	if r.sound && r.handed > r.head.Commit && r.handed <= r.log.last.Index && !r.leads() {
		r.head.Commit = r.handed
		r.startRaft()
	}
}

// recover looks for the ways in which a group can be stuck when too many disks are bad. Each needs an unsafe recovery.
// The child of a split is in the last of those ways by birth, and needs none.
func (r *Replica) recover(round round, term uint64) {
	anyLog, anySource, anyCandidate, first := false, false, false, true
	for id, report := range round.reports {
		anyLog = anyLog || report.Last.Index != 0
		// A sound replica can bring its state up to this log if its own log reaches that far, or will lead.
		reaches := report.Committed.Index >= r.log.base.Index || r.log.holds(report.Last) || !report.Last.Less(r.log.last)
		anySource = anySource || report.Sound && reaches
		anyCandidate = anyCandidate || report.stands(id) && !report.Last.Less(r.log.at(r.head.Commit))
		first = first && (report.Last.Less(r.log.last) || report.Last == r.log.last && id > r.ID)
	}
	unsafe, newborn := r.core.conditions.UnsafeRecovery, r.plan().Parent != placement.Directory
	switch r.obstacle = ""; {
	case r.sound && unsafe && first && !r.refilling && !r.quorum().agrees(func(id uint64) bool { return !r.plan().Retired(id) }):
		// The best log that is left is from before its voters moved. They are gone, so nobody can agree to replace them.
		r.logger.Error("this log's voters no longer exist: taking those in the map, as the operator allowed")
		members := founders(r.plan(), Position{})
		members.NextID = max(members.NextID, r.latest().NextID)
		r.head.Commit = r.log.last.Index + 1
		r.decree(term+1, members.with(Member{r.ID, r.core.config.Address, Voter}))
	case r.sound:
		// A learner has the best log that is left, and no voter can catch up with it. It makes itself one.
		if unsafe && first && !anyCandidate && !r.refilling && !r.quorum().includes(r.ID) {
			r.logger.Error("no voter has what this learner has: making it a voter, as the operator allowed")
			r.decree(term+1, r.latest().with(Member{r.ID, r.core.config.Address, Voter}))
		}
	case anySource:
	case newborn && r.log.base.Position == genesis && !r.settingAside:
		// Its state was damaged before anybody had copied it. That state was empty where the log begins.
		if !r.refilling {
			r.refilling = true
			r.task(Task{Kind: Begin, Base: new(r.log.base)})
		}
	case !unsafe && (!newborn || !r.log.empty()):
		r.obstacle = "an operator: the replicas that could refill it have lost their data"
	case r.settingAside:
	case !r.log.empty():
		r.setAside()
	case anyLog || !first || r.refilling:
	case len(round.excused) > 0:
		r.obstacle = "every voter to answer: only the silent ones can have any data"
	default:
		at := genesis // so that a newborn which begins twice does so in the same way
		if !newborn {
			r.logger.Error("every copy is lost: beginning again with no data, as the operator allowed")
			at.Term = term + 1
		}
		r.refilling = true
		r.task(Task{Kind: Begin, Base: &Base{Position: at, Members: founders(r.plan(), at)}})
	}
}

// decree appends a change of members that no leader has proposed, in a term that none has had.
func (r *Replica) decree(term uint64, members Members) {
	members.Barred, members.Demoted, members.Told = r.barred(), 0, 0
	entries := []Entry{{Term: term, Index: r.log.last.Index + 1, Type: EntryMembers, Data: members.Append(nil)}}
	r.head.Term, r.head.Vote = term, r.ID
	r.log.append(entries)
	r.write(Record{Entries: entries})
	r.floor = Position{}
	r.startRaft()
}

// forked reports whether a leader has committed other entries than this replica has, and if so gives up the log.
func (r *Replica) forked(m *raftpb.Message) bool {
	known := r.head.Commit
	if r.outdated() && r.sound {
		known = max(known, min(r.handed, r.log.last.Index)) // it has applied those, and may have acknowledged them
	}
	shared := min(known, m.Commit)
	if r.outdated() && !r.core.conditions.UnsafeRecovery {
		shared = known // the leader's history has been chosen, however little it knows to be committed
	}
	differs := func(p Position) bool {
		return p.Index <= shared &&
			(p.Index >= r.log.base.Index && !r.log.holds(p) || p.Term > r.log.at(known).Term)
	}
	if m.Term < r.head.Term || r.log.empty() || !differs(Position{m.LogTerm, m.Index}) &&
		!slices.ContainsFunc(m.Entries, func(e Entry) bool { return differs(Position{e.Term, e.Index}) }) {
		return false
	}
	r.giveUpLog()
	return true
}

func (r *Replica) giveUpLog() {
	if r.Damaged(errForked); r.settingAside || r.refilling {
		return
	}
	if r.log.last.Term < r.core.conditions.LeastTerm {
		r.logger.Warn("this log is of a history that an unsafe recovery gave up")
	} else {
		r.logger.Error("acknowledged writes are lost: run `shapeshift cluster abandon` to begin a new epoch", "reason", errForked)
	}
	r.setAside()
}

// forgot takes an entry that the leader believes this replica to hold. If it goes on lacking those, that leader was not
// asked by the fence, and would never send them again. So it goes through the fence once more, and reports that.
func (r *Replica) forgot(held Position) bool {
	if held.Index < r.log.base.Index || r.log.holds(held) || r.refilling || r.settingAside {
		r.forgetful = 0
		return false
	}
	if r.forgetful++; r.forgetful <= electionTicks {
		return false
	}
	r.logger.Warn("the leader counts on entries that this replica has lost")
	r.fenceAgain()
	return true
}

// fenceAgain takes a running replica out of Raft, and begins a new life.
func (r *Replica) fenceAgain() {
	r.follow(raft.StateFollower, 0)
	r.phase, r.raft, r.fence, r.life, r.forgetful = fenced, nil, fence{}, r.core.newLife(), 0
	r.changed()
}

func (r *Replica) setAside() {
	r.settingAside = true
	r.task(Task{Kind: SetAside, Index: r.log.base.Index, Base: &Base{Position: r.log.last}})
}

// SetAside says that a copy of the log has been kept. The replica gives the log up, and begins a new life.
func (r *Replica) SetAside() {
	if r.settingAside = false; r.phase != running || r.sound {
		return
	}
	r.startRaft()
	// Its acknowledgements may still be on their way to a leader, which the next term deposes.
	r.head.Term, r.head.Vote = r.head.Term+1, 0
	r.resetLog(Base{})
	r.fenceAgain()
}
