package replica

import (
	"log/slog"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestAChangeOfLeaderIsLoggedOnceWithItsCause(t *testing.T) {
	r, hear := standIn()
	var log strings.Builder
	r.logger = slog.New(slog.NewTextHandler(&log, nil))
	expect := func(line string) {
		t.Helper()
		if got := strings.Count(log.String(), line); got != 1 {
			t.Errorf("%s is %d times in:\n%s", line, got, log.String())
		}
	}
	for range 3 {
		hear(raftpb.MsgAppResp)
		r.core.Receive("b", &Message{Kind: kindBeat, Beat: &Beat{Process: 2, Ready: true, Pulses: []Pulse{{From: 2, To: r.ID, Term: 3, Current: true}}}})
		r.core.Tick()
	}
	expect(`"handing over the lead" cause=planned to=b`)

	for range abdicationTicks {
		r.core.Tick()
	}
	expect(`"a handover timed out" cause=planned to=b`)
	expect(`"gave up the lead" cause=no-quorum`)

	r.core.Receive("b", &Message{Kind: kindBeat, Beat: &Beat{Process: 2, Pulses: []Pulse{{From: 2, To: r.ID, Term: 4, Leads: true}}}})
	for range 2 * electionTicks {
		r.core.Tick()
	}
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		r.receive("c", &Message{Kind: kindRaft, From: 3, To: r.ID, Raft: raftpb.Message{Type: kind, Term: 5}})
	}
	expect(`"won an election" cause=silence`)
}
