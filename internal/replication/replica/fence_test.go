package replica

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// In these tests a group was founded by a, b and c, whose disks are put back to when their logs ended at oldEnd.
const oldEnd, newEnd = 5, 50

// putBack returns the fenced replica at a, once its node has listened for long enough.
func putBack() *Replica {
	r := stored(oldEnd)
	r.Opened(oldEnd, nil)
	r.core.now = ListeningTicks
	return r
}

// answerTwice has some members answer two rounds, in the order of their ids.
func answerTwice(r *Replica, reports map[uint64]*Report) {
	for range 2 {
		r.tickFence()
		round := r.round
		for id := range uint64(6) {
			if report := reports[id]; report != nil {
				r.onReport(&Message{From: id, Read: Read{Life: r.life, Number: round}, Report: report})
			}
		}
	}
}

// belowItsFloor returns the replica at a, once it has learned that d and e have replaced b and c, and has passed the fence with them.
func belowItsFloor(t *testing.T) *Replica {
	r := putBack()
	plan := placement.Group{NextID: 6, Members: []placement.Member{
		{ID: 1, Address: "a", Voter: true}, {ID: 4, Address: "d", Voter: true}, {ID: 5, Address: "e", Voter: true},
	}}
	r.core.SetMap(&placement.Map{Replicas: 3, Groups: []placement.Group{plan}})
	end, members := Position{2, newEnd}, founders(&plan, Position{2, newEnd - 1})
	later := &Report{Term: 2, Last: end, Committed: end, Settled: members, Latest: members, Sound: true, Running: true}
	if answerTwice(r, map[uint64]*Report{4: later, 5: later}); r.phase != running || r.floor != end {
		t.Fatalf("the replica is %+v, with the floor %v", r.Status(), r.floor)
	}
	return r
}

// reportTo returns what a member receives when it asks r, or nil.
func reportTo(t *testing.T, r *Replica, asker uint64) *Report {
	r.core.Take()
	r.receive("asker", &Message{Kind: kindQuestion, From: asker, To: r.ID})
	r.core.Synced(r.core.out.Batch - 1)
	for _, sent := range r.core.out.Messages {
		if sent.Kind == kindReport {
			var received Message
			if err := received.Decode(sent.Append(nil)); err != nil {
				t.Fatal(err)
			}
			return received.Report
		}
	}
	return nil
}

func TestAMemberBelowItsFloorDoesNotEndTheWaitForASeed(t *testing.T) {
	reports := map[uint64]*Report{2: reportTo(t, belowItsFloor(t), 4), 3: putBack().report(0)}
	r := putBack()
	r.core.SetConditions(Conditions{Unheard: []string{"d"}})
	if answerTwice(r, reports); r.phase != fenced {
		t.Fatal("it has started among old logs, although a seed is silent")
	}
	r.core.SetConditions(Conditions{})
	if answerTwice(r, reports); r.phase != running {
		t.Errorf("it still waits for %s", r.waiting())
	}
}

func TestFormerMembersWithOldLogsDoNotLowerTheFloor(t *testing.T) {
	r, old := belowItsFloor(t), putBack().report(0)
	for range 2 {
		answerTwice(r, map[uint64]*Report{2: old, 3: old})
	}
	if r.floor.Index != newEnd {
		t.Errorf("the floor is %v", r.floor)
	}
}

func TestAMemberThatTheMapHasRetiredGetsNoReport(t *testing.T) {
	if report := reportTo(t, belowItsFloor(t), 2); report != nil {
		t.Errorf("it is told %+v", report)
	}
}
