package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func candidate(last uint64) *Replica {
	r := stored(last)
	r.Opened(last, nil)
	r.admit()
	r.startRaft()
	_ = r.raft.Campaign()
	r.advance()
	return r
}

// A follower that was held up answers its whole backlog at once. It acknowledges what it had already, and rejects what follows a gap.
func TestALeaderAnswersManyRejectionsForOneReasonOnce(t *testing.T) {
	const has, last = 5, 20
	r := candidate(last)
	const term = 3
	// resent gives the leader some of member 2's messages, and counts the times that it sends that member the entries which it lacks.
	resent := func(messages ...raftpb.Message) (count int) {
		for _, m := range messages {
			m.Term = term
			r.receive("b", &Message{Kind: kindRaft, From: 2, To: r.ID, Raft: m})
		}
		out := r.core.Take()
		for _, e := range out.Messages {
			if e.Message.To == 2 && e.Raft.Index == has && len(e.Raft.Entries) > 0 {
				count++
			}
		}
		r.core.Synced(out.Batch)
		return count
	}
	resent(raftpb.Message{Type: raftpb.MsgPreVoteResp})
	if resent(raftpb.Message{Type: raftpb.MsgVoteResp}); !r.leads() {
		t.Fatal("it does not lead")
	}
	answers := []raftpb.Message{
		{Type: raftpb.MsgAppResp, Index: has},
		{Type: raftpb.MsgAppResp, Index: last, Reject: true, RejectHint: has, LogTerm: 2},
	}
	resent(answers[0])
	for round := range 2 {
		count := 0
		for range 100 {
			count += resent(answers...)
		}
		if count < 1 || count > 2 {
			t.Errorf("in round %d it sends the same entries %d times", round, count)
		}
		r.core.now += probeTicks
	}
}

// standIn returns a leader whose group the map gives to member 2, and what has it hear from that one.
func standIn() (r *Replica, hear func(raftpb.MessageType)) {
	r = candidate(20)
	r.plan().Leader = "b"
	hear = func(kind raftpb.MessageType) {
		r.core.Synced(r.core.Take().Batch)
		r.receive("b", &Message{Kind: kindRaft, From: 2, To: r.ID, Raft: raftpb.Message{Type: kind, Term: 3, Index: r.log.last.Index}})
	}
	hear(raftpb.MsgPreVoteResp)
	hear(raftpb.MsgVoteResp)
	return r, hear
}

func TestOnlyABusyShardWaitsToGoBackToANodeThatHasReturned(t *testing.T) {
	for _, c := range []struct {
		commands        int // in each tick
		stopping, waits bool
	}{{0, false, false}, {busyEntries, false, true}, {busyEntries, true, false}} {
		r, hear := standIn()
		orderedAt := 0
		r.core.SetConditions(Conditions{Closed: c.stopping})
		for orderedAt == 0 && r.core.now <= returnTicks+recentTicks {
			for range c.commands {
				_, _ = r.Propose([]byte("edit"))
			}
			hear(raftpb.MsgAppResp)
			beat := Beat{Process: 2, Ready: true, Pulses: []Pulse{{From: 2, To: r.ID, Term: 3, Current: true}}}
			r.core.Receive("b", &Message{Kind: kindBeat, Beat: &beat})
			if r.core.Tick(); r.tenure.ordered {
				orderedAt = r.core.now
			}
		}
		if orderedAt == 0 || orderedAt > recentTicks != c.waits {
			t.Errorf("%+v: leadership is passed on at tick %d", c, orderedAt)
		}
	}
}

func TestALeaderWaitsForAColdHeirUnlessItMustStop(t *testing.T) {
	const warmAt = 20
	for _, c := range []struct{ leaving, stopping, waits bool }{{waits: true}, {leaving: true, waits: true}, {stopping: true}} {
		r, hear := standIn()
		orderedAt := 0
		r.core.SetConditions(Conditions{Closed: c.stopping})
		for i := range r.plan().Members {
			r.plan().Members[i].Leaving = c.leaving && r.plan().Members[i].ID == r.ID
		}
		for orderedAt == 0 && r.core.now <= 2*warmAt {
			hear(raftpb.MsgAppResp)
			pulse := Pulse{From: 2, To: r.ID, Term: 3, Current: true}
			if r.core.now < warmAt {
				pulse.Vouched = coldMember
			}
			r.core.Receive("b", &Message{Kind: kindBeat, Beat: &Beat{Process: 2, Ready: true, Pulses: []Pulse{pulse}}})
			if r.core.Tick(); r.tenure.ordered {
				orderedAt = r.core.now
			}
		}
		if orderedAt == 0 || orderedAt >= warmAt != c.waits {
			t.Errorf("%+v: leadership is passed on at tick %d", c, orderedAt)
		}
	}
}

func TestAStrainedLeaderWaitsForAColdHeirOnlyIfThatHasJustReturned(t *testing.T) {
	for _, isStrained := range []bool{false, true} {
		r, hear := standIn()
		r.core.SetConditions(Conditions{Strained: isStrained})
		for !r.tenure.ordered && r.core.now < 2*returnTicks {
			hear(raftpb.MsgAppResp)
			pulse := Pulse{From: 2, To: r.ID, Term: 3, Current: true, Vouched: coldMember}
			r.core.Receive("b", &Message{Kind: kindBeat, Beat: &Beat{Process: 2, Ready: true, Pulses: []Pulse{pulse}}})
			r.applied = r.head.Commit
			r.core.Tick()
		}
		if r.tenure.ordered != isStrained || r.core.now < returnTicks {
			t.Errorf("strained is %v, and at tick %d it has handed over: %v", isStrained, r.core.now, r.tenure.ordered)
		}
	}
}

func TestALeaderGivesUpItsShardOnlyWhileItsDiskIsStalled(t *testing.T) {
	for _, hasRecovered := range []bool{false, true} {
		r := candidate(20)
		r.plan().Leader = r.core.config.Address
		hear := func(kind raftpb.MessageType) {
			r.receive("b", &Message{Kind: kindRaft, From: 2, To: r.ID, Raft: raftpb.Message{Type: kind, Term: 3, Index: r.log.last.Index}})
		}
		pass := func(ticks int, isPeerWell bool) {
			for range ticks {
				r.core.Receive("b", &Message{Kind: kindBeat, Beat: &Beat{Process: 2, Ready: true, Pulses: []Pulse{{From: 2, To: r.ID, Term: 3, Current: isPeerWell}}}})
				r.core.Tick()
			}
		}
		hear(raftpb.MsgPreVoteResp)
		r.core.Synced(r.core.Take().Batch)
		hear(raftpb.MsgVoteResp)
		batch := r.core.Take().Batch
		if pass(stalledTicks+2, false); hasRecovered {
			r.core.Synced(batch)
		}
		hear(raftpb.MsgAppResp)
		if pass(1, true); r.tenure.ordered == hasRecovered {
			t.Errorf("its disk has recovered: %v; it passes leadership on: %v", hasRecovered, r.tenure.ordered)
		}
	}
}
