package session

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	space    = "north:crew"
	patience = time.Minute
)

// A script is the server's end of one connection, played by the test.
type script struct {
	t      *testing.T
	socket *websocket.Conn
	unread string
}

// listen returns the URL of a server, and a function that waits for its next connection.
func listen(t *testing.T) (string, func() *script) {
	accepted := make(chan *script, 16)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if socket, err := websocket.Accept(w, r, nil); err == nil {
			accepted <- &script{t: t, socket: socket}
		}
	}))
	t.Cleanup(server.Close)
	return server.URL, func() *script {
		s := next(t, accepted)
		t.Cleanup(func() { s.socket.CloseNow() })
		return s
	}
}

func next[T any](t *testing.T, from <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-from:
	case <-time.After(patience):
		t.Fatal("nothing came")
	}
	return v
}

func (s *script) send(frames ...wire.Frame) {
	var message []byte
	for _, f := range frames {
		message = wire.AppendFrame(message, f)
	}
	if err := s.socket.Write(s.t.Context(), websocket.MessageBinary, message); err != nil {
		s.t.Fatal(err)
	}
}

// expect returns the next frame that is not about the link, which must be an F.
func expect[F wire.Frame](s *script) F {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	for {
		if s.unread == "" {
			_, message, err := s.socket.Read(ctx)
			if err != nil {
				s.t.Fatal(err)
			}
			s.unread = string(message)
		}
		f, rest, err := wire.NextFrame(s.unread)
		s.unread = rest
		if found, ok := f.(F); ok {
			return found
		}
		switch f.(type) {
		case *wire.Ping:
			s.send(&wire.Pong{})
		case *wire.Brief:
		default:
			s.t.Fatalf("got %#v (%v), want a %T", f, err, *new(F))
		}
	}
}

// A probe is a device that reports what its session tells it.
type probe struct {
	Device
	cursor  uint64
	changes chan string
	ends    chan error
}

func start(t *testing.T, network Network) (*probe, *Session) {
	p := &probe{cursor: 2, changes: make(chan string, 16), ends: make(chan error, 64)}
	s := New(network, p, space)
	t.Cleanup(s.Start(t.Context()))
	return p, s
}

func (p *probe) Hello(*wire.Hello)             {}
func (p *probe) Follow(f *wire.Follow)         { f.Cursor = p.cursor }
func (p *probe) Fill(*Batch)                   {}
func (p *probe) Welcome(*wire.Welcome) error   { return nil }
func (p *probe) CaughtUp(*wire.CaughtUp) error { return nil }

func (p *probe) Change(c *wire.Change) error {
	var bodies []string
	for _, body := range c.Edits.All {
		bodies = append(bodies, body)
	}
	p.changes <- fmt.Sprint(c.Position, c.Seq, bodies)
	return nil
}

func (p *probe) Status(s Status) {
	if s.Err != nil && len(p.ends) < cap(p.ends) {
		p.ends <- s.Err
	}
}

func welcome(s *script) *wire.Hello {
	hello := expect[*wire.Hello](s)
	expect[*wire.Follow](s)
	s.send(&wire.Welcome{Epoch: 1})
	return hello
}

func change(position uint64, bodies ...string) *wire.Change {
	return &wire.Change{Space: space, Position: position, Seq: 10, Edits: wire.MakeEdits(bodies...)}
}

func TestRepeatsAreSkippedAndAGapEndsTheConnection(t *testing.T) {
	url, accept := listen(t)
	p, _ := start(t, Network{URLs: []string{url}})
	s := accept()
	welcome(s)
	s.send(change(1, "a"), change(1, "a", "b", "c", "d"), change(6, "f"))
	if got := next(t, p.changes); got != "3 12 [c d]" {
		t.Errorf("the device got %s", got)
	}
	if err := next(t, p.ends); !errors.Is(err, ErrProtocol) || len(p.changes) > 0 {
		t.Errorf("the gap gave %v, and %d changes", err, len(p.changes))
	}
	welcome(accept())
}

func TestFollowingAgainWaitsOutTheOldFeed(t *testing.T) {
	url, accept := listen(t)
	p, session := start(t, Network{URLs: []string{url}})
	s := accept()
	welcome(s)
	session.Leave(space)
	session.Follow(space)
	expect[*wire.Leave](s)
	s.send(change(3, "old"), &wire.Synced{ID: expect[*wire.Sync](s).ID})
	expect[*wire.Follow](s)
	s.send(change(3, "new"))
	if got := next(t, p.changes); got != "3 10 [new]" {
		t.Errorf("the device got %s", got)
	}
}

func TestSyncOutlivesAConnection(t *testing.T) {
	first, acceptFirst := listen(t)
	second, acceptSecond := listen(t)
	_, session := start(t, Network{URLs: []string{first, second}})
	s := acceptFirst()
	welcome(s)
	synced := make(chan error, 1)
	go func() { synced <- session.Sync(t.Context()) }()
	expect[*wire.Sync](s)
	s.socket.CloseNow()

	s = acceptSecond()
	welcome(s)
	barrier := expect[*wire.Sync](s)
	if len(synced) > 0 {
		t.Fatal("Sync returned with no answer")
	}
	s.send(&wire.Synced{ID: barrier.ID})
	if err := next(t, synced); err != nil {
		t.Fatal(err)
	}
}

// holed is a device whose queue lacks some numbers, before its first edit and between the two.
type holed struct {
	*probe
	mu   sync.Mutex
	seqs []uint64
}

func (h *holed) Fill(batch *Batch) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, seq := range h.seqs {
		batch.Add(&wire.Run{Space: space, Writer: 1, Seq: seq}, "edit")
	}
}

func (h *holed) Outcome(_ *wire.Run, outcome *wire.Outcome) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if outcome.Status == wire.Decided {
		h.seqs = h.seqs[1:]
	}
	return nil
}

func TestAPushThatIsDecidedInPartGoesOnFromItsFirstUndecidedRun(t *testing.T) {
	url, accept := listen(t)
	t.Cleanup(New(Network{URLs: []string{url}}, &holed{probe: new(probe), seqs: []uint64{2, 4, 6}}, space).Start(t.Context()))
	s, later, decided := accept(), wire.Outcome{Status: 77}, wire.Outcome{}
	welcome(s)
	s.send(&wire.Unknown{Kind: 120})
	for i, step := range []struct {
		first  uint64
		answer []wire.Outcome
	}{
		{2, []wire.Outcome{later}},
		{2, nil},
		{2, []wire.Outcome{decided, later}},
		{4, []wire.Outcome{decided}},
		{6, nil},
	} {
		if i > 0 {
			expect[*wire.Rewind](s)
		}
		if push := expect[*wire.Push](s); push.Runs[0].Seq != step.first {
			t.Fatalf("push %d is %+v", i, push)
		}
		s.send(&wire.Verdicts{Outcomes: step.answer})
	}
}

func TestAFailedMoveIsNotOfferedAgain(t *testing.T) {
	own, acceptOwn := listen(t)
	other, acceptOther := listen(t)
	start(t, Network{URLs: []string{own}, Home: space})
	s := acceptOwn()
	homes := []string{expect[*wire.Hello](s).Home}
	s.send(&wire.Close{Cause: wire.Moved, URL: other})
	s = acceptOther()
	homes = append(homes, expect[*wire.Hello](s).Home)
	s.socket.CloseNow()
	homes = append(homes, expect[*wire.Hello](acceptOwn()).Home)
	if want := []string{space, "", ""}; !reflect.DeepEqual(homes, want) {
		t.Errorf("the device offered %q, want %q", homes, want)
	}
}

func TestTheTokenIsRenewedBeforeItExpires(t *testing.T) {
	url, accept := listen(t)
	var issued atomic.Int64
	start(t, Network{URLs: []string{url}, Token: func(context.Context) (string, error) {
		return fmt.Sprint("token-", issued.Add(1)), nil
	}})
	s := accept()
	first := welcome(s).Token
	s.send(&wire.Welcome{Epoch: 1, ExpiresIn: 1400})
	if second := expect[*wire.Token](s).Token; first != "token-1" || second != "token-2" {
		t.Errorf("the tokens were %s and %s", first, second)
	}
}

func TestBatchCutsRunsAndKeepsToItsLimits(t *testing.T) {
	b := Batch{limit: maxPushBytes}
	for i, name := range []string{"a", "a", "b", "a"} {
		b.Add(&wire.Run{Space: name, Seq: uint64(i)}, name)
	}
	b.Add(&wire.Run{Space: "a", Seq: 4}, strings.Repeat("x", wire.MaxEditBytes+1))
	want := []wire.Run{
		{Space: "a", Seq: 0, Edits: wire.MakeEdits("a", "a")},
		{Space: "b", Seq: 2, Edits: wire.MakeEdits("b")},
		{Space: "a", Seq: 3, Edits: wire.MakeEdits("a", "")},
	}
	if !reflect.DeepEqual(b.runs, want) {
		t.Errorf("got %+v", b.runs)
	}
	for step, limit := range map[uint64]int{1: wire.MaxPushEdits, 2: wire.MaxPushRuns} {
		b = Batch{limit: maxPushBytes}
		for seq := uint64(1); b.Add(&wire.Run{Seq: seq}, "x"); seq += step {
		}
		if b.edits != limit {
			t.Errorf("the batch took %d edits, want %d", b.edits, limit)
		}
	}
}

func TestSyncEndsAtTheFirstHeadThatItHeardOf(t *testing.T) {
	url, accept := listen(t)
	_, session := start(t, Network{URLs: []string{url}})
	s := accept()
	welcome(s)
	synced := make(chan error, 1)
	go func() { synced <- session.Sync(t.Context()) }()
	expect[*wire.Sync](s)
	s.socket.CloseNow()

	s = accept()
	welcome(s)
	expect[*wire.Sync](s)
	s.send(&wire.Behind{Space: space, Head: 3}, &wire.Close{Cause: wire.Busy})
	s = accept()
	welcome(s)
	if len(synced) > 0 {
		t.Fatal("Sync returned too soon")
	}
	s.send(&wire.Behind{Space: space, Head: 99}, change(3, "a"))
	if err := next(t, synced); err != nil {
		t.Fatal(err)
	}
}

// A brief connection may end before the feeds have caught up (P13).
func TestAQuestionAboutErasuresDoesNotWaitForTheFeeds(t *testing.T) {
	url, accept := listen(t)
	_, session := start(t, Network{URLs: []string{url}})
	answered := make(chan error, 1)
	go func() {
		_, err := session.Erased(t.Context(), "south:crew", nil)
		answered <- err
	}()
	s := accept()
	expect[*wire.Hello](s)
	expect[*wire.Follow](s)
	s.send(&wire.Welcome{Epoch: 1}, expect[*wire.Erased](s))
	if err := next(t, answered); err != nil {
		t.Error(err)
	}
}

type reportingProbe struct{ *probe }

func (reportingProbe) Fill(b *Batch)         { b.Add(&wire.Run{Space: space, Writer: 1, Seq: 1}, "edit") }
func (reportingProbe) Report(r *wire.Report) { r.Pending.Count = 1 }

func TestARefusedDeviceTellsOfItsWorkAlthoughAConnectionHasBeenLost(t *testing.T) {
	url, accept := listen(t)
	device := reportingProbe{&probe{ends: make(chan error, 64)}}
	t.Cleanup(New(Network{URLs: []string{url}}, device, space).Start(t.Context()))
	lost := accept()
	expect[*wire.Hello](lost)
	expect[*wire.Report](lost)
	expect[*wire.Follow](lost)
	expect[*wire.Push](lost) // so the device lists it as kept from now on
	lost.socket.CloseNow()

	brief := accept()
	expect[*wire.Hello](brief)
	expect[*wire.Brief](brief)
	brief.send(&wire.Close{Cause: wire.NeedsAuth})

	last := accept()
	expect[*wire.Hello](last)
	if report, _, _ := wire.NextFrame(last.unread); !reflect.DeepEqual(report, &wire.Report{Pending: wire.Tally{Count: 1}}) {
		t.Fatalf("behind the Hello is %#v", report)
	}
	expect[*wire.Report](last)
	expect[*wire.Kept](last)
}
