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

// As above, but the leader's log now begins after the demotion. The member holds that entry, and has acknowledged only 6.
func TestAMemberIsToldOfNoCommitFromBeforeItsLeadersLogBegins(t *testing.T) {
	r := stored(9)
	r.log.trim(Base{Position: Position{2, 8}, Members: r.latest().with(Member{3, "c", Learner})})
	if permit := r.permit(&follower{id: 3, acked: Position{2, 6}}); permit > 4 {
		t.Errorf("it may be told of %d", permit)
	}
	if permit := r.permit(&follower{id: 3, acked: Position{2, 8}}); permit != 8 {
		t.Errorf("having acknowledged its demotion, it may be told of %d", permit)
	}
}

// A replica that is slow to apply asks for a copy, and gets one from a replica that is slower still.
func TestAReplicaRefusesNothingThatItAppliedBeforeACopyTookItsStateBack(t *testing.T) {
	r := stored(9)
	r.Opened(genesis.Index, nil)
	r.admit()
	if r.core.Take(); r.handed != 9 || r.MayHaveApplied(9) {
		t.Fatalf("it has been given entries up to %d", r.handed)
	}
	r.refilling = true
	if r.Refilled(Base{Position: Position{2, 5}, Members: *r.latest()}); !r.MayHaveApplied(9) || r.MayHaveApplied(10) {
		t.Errorf("it may have applied entries up to %d", r.forgotten)
	}
}
