package replica

// A cause says in the log why a group's leader changes. A handover is logged by the leader that orders it, and an
// election by its winner, so each change has one line.
type cause string

// The causes of a handover.
const (
	causePlanned cause = "planned" // the map prefers another node, or that one has returned
	causeDeputy  cause = "deputy"  // the preferred node is away or unfit, and this is not the deputy
	causeLeaving cause = "leaving"
	causeDamaged cause = "damaged"
	causeLagging cause = "lagging" // its state is far behind its log
	causeClosed  cause = "closed"  // the node is draining, short of disk or starved
	causeStalled cause = "stalled" // a sync of its log has taken over stalledTicks
)

// The causes of an election.
const (
	causeSilence  cause = "silence"
	causeGone     cause = "gone" // the leader's process has ended
	causeResigned cause = "resigned"
	causeNoQuorum cause = "no-quorum" // this replica led, and did not hear from enough others
)

func (r *Replica) handoverCause() cause {
	self, _ := r.plan().Member(r.ID)
	switch {
	case !r.sound:
		return causeDamaged
	case r.core.conditions.Closed:
		return causeClosed
	case r.core.stalled():
		return causeStalled
	case r.lags():
		return causeLagging
	case self.Leaving:
		return causeLeaving
	case r.heir() == r.plan().Leader:
		return causePlanned
	}
	return causeDeputy
}
