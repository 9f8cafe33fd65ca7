package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// A follower that was held up answers its whole backlog at once. It acknowledges what it had already, and rejects what follows a gap.
func TestALeaderAnswersManyRejectionsForOneReasonOnce(t *testing.T) {
	const has, last = 5, 20
	r := stored(last)
	r.Opened(last, nil)
	r.admit()
	r.startRaft()
	_ = r.raft.Campaign()
	r.advance()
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
