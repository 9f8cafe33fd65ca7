package replica

import "slices"

// While a replica moves within its zone, that zone has two of the group's members. If another zone's member lost its vote
// then, those two would be a quorum, and edits would be acknowledged that no other zone has. So the one that is leaving
// gives up its vote first, and neither gains one while that would make them a quorum.

// crowds reports whether a member's new role would make one zone a quorum, in a group that the map has spread.
func (r *Replica) crowds(member Member, role Role) bool {
	member.Role = role
	return !r.restsOnOneZone(r.latest()) && r.restsOnOneZone(new(r.latest().with(member))) && r.core.layout.Spreads(r.plan())
}

// restsOnOneZone reports whether the voters in some zone are a quorum of m.
func (r *Replica) restsOnOneZone(m *Members) bool {
	layout := r.core.layout
	zoneOf := func(id uint64) string { return layout.ZoneOf(r.addressOf(id)) }
	return slices.ContainsFunc(m.voters(), func(one uint64) bool {
		return quorum{m, m, layout.Replicas}.agrees(func(id uint64) bool { return zoneOf(id) == zoneOf(one) })
	})
}

// keepsSilentVoter reports whether a silent member has its vote only so that another zone is no quorum.
func (r *Replica) keepsSilentVoter() bool {
	return slices.ContainsFunc(r.latest().List, func(m Member) bool {
		return m.ID != r.ID && m.Role == Voter && r.isSilent(m) && r.crowds(m, Interim)
	})
}
