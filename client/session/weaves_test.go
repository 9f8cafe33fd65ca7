package session

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/flow"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// alternating is a device whose edits go to two spaces in turn. They fill one push, and begin a second.
type alternating struct {
	*probe
	decided int
}

func (a *alternating) Fill(batch *Batch) {
	for i := a.decided; i < wire.MaxPushRuns+2; i++ {
		if !batch.Add(&wire.Run{Space: []string{space, "north:depot"}[i%2], Writer: 1, Seq: uint64(i/2 + 1)}, "edit") {
			return
		}
	}
}

// Outcome needs no lock, since no push is built while one waits for these verdicts.
func (a *alternating) Outcome(run *wire.Run, _ *wire.Outcome) error {
	a.decided += run.Edits.Count
	return nil
}

func TestAPushFollowsAWeaveOnceTheNodeIsKnownToReadIt(t *testing.T) {
	url, accept := listen(t)
	t.Cleanup(New(Network{URLs: []string{url}}, &alternating{probe: new(probe)}).Start(t.Context()))
	s := accept()
	expect[*wire.Hello](s)
	if push := s.nextPush(); len(push.Runs) != 1 || len(push.Weave.Runs) != 2 || len(push.Weave.Stretches) != wire.MaxPushRuns-1 {
		t.Fatalf("the first push has %d runs, and a weave of %d", len(push.Runs), len(push.Weave.Runs))
	}
	s.expectNoPush()
	s.send(&wire.Welcome{Epoch: 1, Can: wire.CanWeave})
	if push := s.nextPush(); push.Runs[0].Seq != wire.MaxPushRuns/2+1 {
		t.Fatalf("the second push is %+v", push)
	}
	s.socket.CloseNow()

	// What one node has said does not hold for the next.
	s = accept()
	expect[*wire.Hello](s)
	expect[*wire.Kept](s)
	for rest := expect[*wire.Begin](s); rest.Offset < rest.Size; {
		rest.Offset += uint64(len(expect[*wire.Part](s).Data))
	}
	s.expectNoPush()
	s.send(&wire.Welcome{Epoch: 1, Can: wire.CanWeave})
	expect[*wire.Push](s)
}

func TestWhatANodeHasIgnoredOfAWeaveGoesAgainAsRuns(t *testing.T) {
	url, accept := listen(t)
	t.Cleanup(New(Network{URLs: []string{url}}, &alternating{probe: new(probe)}).Start(t.Context()))
	s := accept()
	expect[*wire.Hello](s)
	s.nextPush()
	s.send(&wire.Welcome{Epoch: 1})
	s.expectNoPush()
	s.send(&wire.Verdicts{Outcomes: []wire.Outcome{{}}})
	expect[*wire.Rewind](s)
	if push := s.nextPush(); len(push.Runs) != wire.MaxPushRuns || push.Runs[0].Space == space || push.Runs[0].Seq != 1 {
		t.Fatalf("the next push has %d runs, from %+v", len(push.Runs), push.Runs[0])
	}
}

// nextPush skips other frames, and joins parts.
func (s *script) nextPush() *wire.Push {
	var inbox flow.Inbox
	for whole := ""; ; {
		switch f := expect[wire.Frame](s).(type) {
		case *wire.Push:
			return f
		case *wire.Ping:
			s.send(&wire.Pong{})
		case *wire.Begin:
			whole = must.Get(inbox.Begin(f))
		case *wire.Part:
			whole = must.Get(inbox.Part(f))
		}
		if f, _, err := wire.NextFrame(whole); err == nil {
			return f.(*wire.Push)
		}
	}
}

// expectNoPush has the device answer two Pings, after the first of which it has sent all that it would.
func (s *script) expectNoPush() {
	s.t.Helper()
	for range 2 {
		s.send(&wire.Ping{})
		expect[*wire.Pong](s)
	}
}
