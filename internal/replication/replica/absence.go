package replica

import "slices"

// AwaitsAbsentee reports whether some member that has been away can still catch up from a log on this node, or is doing so. The host
// then keeps more of its log, since the member would otherwise copy the whole state while its group has no vote to spare.
func (c *Core) AwaitsAbsentee() bool { return slices.ContainsFunc(c.held, (*Replica).awaitsAbsentee) }

// awaitsAbsentee goes by the members in the log, so a follower keeps what it would need as a leader.
func (r *Replica) awaitsAbsentee() bool {
	members := r.latest()
	if members.At.Index <= r.log.base.Index { // whoever left before that change needs what has been trimmed
		return false
	}
	isDemoted := func(m Member) bool {
		planned, _ := r.plan().Member(m.ID)
		return m.Role != Voter && planned.Voter && !planned.Leaving
	}
	// One that has got its vote back may have much of the log still to apply.
	return slices.ContainsFunc(members.List, isDemoted) || r.sound && r.applied < members.At.Index
}
