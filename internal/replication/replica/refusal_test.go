package replica

import (
	"slices"
	"testing"
)

// Entry 8 makes a learner of member 3, which had acknowledged 4 by then. It comes back, and acknowledges the rest bit by bit.
func TestADemotedMemberIsToldOfNoCommitUntilItCanBeToldOfItsDemotion(t *testing.T) {
	r := stored(9)
	demotion := r.latest().with(Member{3, "c", Learner})
	demotion.At, demotion.Demoted, demotion.Told = Position{2, 8}, 3, 4
	r.log.changes = []Members{demotion}
	for _, c := range []struct{ acked, commit, want uint64 }{{3, 9, 3}, {6, 9, 4}, {9, 7, 4}, {8, 9, 8}} {
		r.head.Commit = c.commit
		if permit := r.permit(&follower{id: 3, acked: Position{2, c.acked}}); permit != c.want {
			t.Errorf("%+v: it may be told of %d", c, permit)
		}
		if waits := slices.Contains(r.Deciders(5), "c"); waits != (c.commit < 8) || !slices.Contains(r.Deciders(4), "c") {
			t.Errorf("%+v: the deciders of entry 4 are %v, and those of 5 are %v", c, r.Deciders(4), r.Deciders(5))
		}
	}
}
