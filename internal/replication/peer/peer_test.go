package peer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func testContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// start returns a network of the given cluster, with an "echo" call and an "echo stream".
func start(t testing.TB, cluster uint64, config Config) *Network {
	t.Helper()
	if config.Listen == "" {
		config.Listen = "127.0.0.1:0"
	}
	n, err := Listen(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	n.SetCluster(cluster)
	n.Handle("echo", echo)
	n.HandleStream("echo stream", func(ctx context.Context, s *Stream) {
		for {
			msg, err := s.Recv(ctx)
			if err != nil || len(msg) == 0 || s.Send(msg) != nil {
				return
			}
		}
	})
	return n
}

func echo(_ context.Context, req []byte) ([]byte, error) {
	if string(req) == "fail" {
		return nil, errors.New("as asked")
	}
	return req, nil
}

// eachWay runs a test between two nodes, and from a node to itself.
func eachWay(t *testing.T, test func(t *testing.T, from, to *Network)) {
	t.Run("remote", func(t *testing.T) { test(t, start(t, 1, Config{}), start(t, 1, Config{})) })
	t.Run("self", func(t *testing.T) { n := start(t, 1, Config{}); test(t, n, n) })
}

var sizes = []int{1, pieceBytes, pieceBytes + 1, 2, 3 * slowBytesPerWrite, 100, 8 << 20, 3}

func patterned(size int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(i*size + i>>8)
	}
	return b
}

func TestCallsOfEverySizeInBothDirections(t *testing.T) {
	eachWay(t, func(t *testing.T, a, b *Network) {
		var calls sync.WaitGroup
		for _, size := range sizes {
			for from, to := range map[*Network]*Network{a: b, b: a} {
				calls.Go(func() {
					answer, err := from.Call(testContext(t), to.Address(), "echo", patterned(size))
					if err != nil || !bytes.Equal(answer, patterned(size)) {
						t.Errorf("%d bytes came back as %d, %v", size, len(answer), err)
					}
				})
			}
		}
		calls.Wait()
	})
}

func TestCallErrors(t *testing.T) {
	eachWay(t, func(t *testing.T, from, to *Network) {
		if _, err := from.Call(testContext(t), to.Address(), "echo", []byte("fail")); err != RemoteError("as asked") {
			t.Errorf("a failing handler gave %v", err)
		}
		if _, err := from.Call(testContext(t), to.Address(), "unknown", nil); !errors.Is(err, ErrUnreachable) {
			t.Errorf("an unknown method gave %v", err)
		}
		ctx, giveUp := context.WithCancel(context.Background())
		cancelled := make(chan struct{})
		to.Handle("wait", func(ctx context.Context, _ []byte) ([]byte, error) {
			giveUp()
			<-ctx.Done()
			close(cancelled)
			return nil, ctx.Err()
		})
		if _, err := from.Call(ctx, to.Address(), "wait", nil); err != context.Canceled {
			t.Errorf("a cancelled call gave %v", err)
		}
		<-cancelled
	})
}

func TestAHandlerThatPanicsFailsOnlyItsCall(t *testing.T) {
	eachWay(t, func(t *testing.T, from, to *Network) {
		to.Handle("first", func(_ context.Context, req []byte) ([]byte, error) { return []byte{req[0]}, nil })
		if _, err := from.Call(testContext(t), to.Address(), "first", nil); err == nil {
			t.Error("the call has succeeded")
		}
	})
}

func TestAHandlerThatPanicsBreaksOnlyItsStream(t *testing.T) {
	eachWay(t, func(t *testing.T, from, to *Network) {
		to.HandleStream("first", func(_ context.Context, s *Stream) { _ = s.Send(s.unread[:1][0]) })
		s, err := from.Open(testContext(t), to.Address(), "first")
		if err != nil {
			t.Fatal(err)
		}
		if _, err := s.Recv(testContext(t)); err == nil || errors.Is(err, io.EOF) {
			t.Errorf("the stream has ended with %v", err)
		}
		callUntilAnswered(t, from, to)
	})
}

func TestStreamKeepsOrderAndEndsCleanly(t *testing.T) {
	eachWay(t, func(t *testing.T, from, to *Network) {
		ctx := testContext(t)
		s, err := from.Open(ctx, to.Address(), "echo stream")
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		for _, size := range append(sizes, 0) {
			if err := s.Send(patterned(size)); err != nil {
				t.Fatal(err)
			}
		}
		for _, size := range sizes {
			if msg, err := s.Recv(ctx); err != nil || !bytes.Equal(msg, patterned(size)) {
				t.Fatalf("got %d bytes, %v; want %d", len(msg), err, size)
			}
		}
		if _, err := s.Recv(ctx); err != io.EOF {
			t.Errorf("the end of the stream is %v", err)
		}
	})
}

func TestStreamThatIsNotReadBreaks(t *testing.T) {
	eachWay(t, func(t *testing.T, from, to *Network) {
		to.HandleStream("deaf", func(ctx context.Context, _ *Stream) { <-ctx.Done() })
		s, err := from.Open(testContext(t), to.Address(), "deaf")
		if err != nil {
			t.Fatal(err)
		}
		for range 2 * maxUnreadBytes >> 20 {
			_ = s.Send(make([]byte, 1<<20))
		}
		if _, err := s.Recv(testContext(t)); err == io.EOF || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the stream ended with %v", err)
		}
	})
}

// tap is a connection whose writes a test can change.
type tap struct {
	net.Conn
	change func([]byte) []byte
}

func (c tap) Write(p []byte) (int, error) {
	_, err := c.Conn.Write(c.change(p))
	return len(p), err
}

func tapped(change func([]byte) []byte) Config {
	return Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return tap{conn, change}, err
	}}
}

func TestBrokenLinksFailWhatIsPendingAndAreMadeAgain(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"silence":     func([]byte) []byte { return nil },
		"flipped bit": func(p []byte) []byte { p[len(p)-1] ^= 1; return p },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var broken atomic.Bool
			from := start(t, 1, tapped(func(p []byte) []byte {
				if broken.Load() {
					return damage(p)
				}
				return p
			}))
			to, ctx := start(t, 1, Config{}), testContext(t)
			s, _ := from.Open(ctx, to.Address(), "echo stream")
			callUntilAnswered(t, from, to)
			broken.Store(true)
			if answer, err := from.Call(ctx, to.Address(), "echo", []byte("hello")); !errors.Is(err, ErrUnreachable) {
				t.Errorf("the call gave %q, %v", answer, err)
			}
			if _, err := s.Recv(ctx); !errors.Is(err, ErrUnreachable) || errors.Is(err, io.EOF) {
				t.Errorf("the stream ended with %v", err)
			}
			broken.Store(false)
			callUntilAnswered(t, from, to)
		})
	}
}

func callUntilAnswered(t *testing.T, from, to *Network) {
	t.Helper()
	for ctx := testContext(t); ; time.Sleep(10 * time.Millisecond) {
		if _, err := from.Call(ctx, to.Address(), "echo", nil); err == nil {
			return
		} else if ctx.Err() != nil {
			t.Fatal(err)
		}
	}
}

func TestOnlyOneClusterTalks(t *testing.T) {
	ours, foreign, guest := start(t, 1, Config{}), start(t, 2, Config{}), start(t, 0, Config{})
	ours.HandleGuest("join", echo)
	for _, method := range []string{"echo", "join"} {
		var refusal OtherClusterError
		if _, err := foreign.Call(testContext(t), ours.Address(), method, nil); !errors.As(err, &refusal) ||
			refusal.Cluster != 1 {
			t.Errorf("%s from another cluster gave %v", method, err)
		}
		if _, err := guest.Call(testContext(t), ours.Address(), method, nil); (err == nil) != (method == "join") {
			t.Errorf("%s from a guest gave %v", method, err)
		}
	}
	guest.SetCluster(1)
	callUntilAnswered(t, guest, ours)
}

func TestANodeOfAnotherProtocolIsRefusedAndReported(t *testing.T) {
	var log bytes.Buffer
	n := start(t, 1, Config{Logger: slog.New(slog.NewTextHandler(&log, nil))})
	conn, err := net.Dial("tcp", n.Address())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	old := hello{protocols: Protocols{19, 19}, addr: "old:1"} // release 0.2
	if _, err := conn.Write(old.frame()); err != nil {
		t.Fatal(err)
	}
	answers := &frameReader{in: bufio.NewReader(conn)}
	if _, err := readHello(answers, old.protocols); !errors.Is(err, errProtocol) {
		t.Errorf("the old node can say only this: %v", err)
	}
	if _, err := answers.readFrame(); err == nil {
		t.Error("it got more than a hello")
	}
	if n.Close(); !strings.Contains(log.String(), "old:1") {
		t.Errorf("the log has %q", log.String())
	}
}

// A movingAddress leads to the process that was last started at it. The earlier ones run on.
type movingAddress struct{ holder atomic.Pointer[Network] }

func (a *movingAddress) start(t *testing.T) *Network {
	n := start(t, 1, Config{Advertise: "node:1"})
	a.holder.Store(n)
	return n
}

func (a *movingAddress) dial(ctx context.Context, addr string) (net.Conn, error) {
	if addr == "node:1" {
		addr = a.holder.Load().listener.Addr().String()
	}
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

func TestAReplacedProcessThatWakesIsNeverHeardAgain(t *testing.T) {
	var at movingAddress
	witness := start(t, 1, Config{Dial: at.dial})
	replaced := at.start(t)
	callUntilAnswered(t, replaced, witness)
	replacement := at.start(t)
	callUntilAnswered(t, replacement, witness)

	refused := func(what string, from, to *Network) {
		t.Helper()
		for range 3 { // the first may find the link that was closed
			if _, err := from.Call(testContext(t), to.Address(), "echo", nil); !errors.Is(err, ErrUnreachable) {
				t.Fatalf("a call %s gave %v", what, err)
			}
		}
	}
	refused("from the replaced process", replaced, witness)
	select {
	case <-replaced.Superseded():
	case <-testContext(t).Done():
		t.Error("the replaced process was not told")
	}
	refused("from the replaced machine after a restart", start(t, 1, Config{Advertise: "node:1"}), witness)
	callUntilAnswered(t, replacement, witness)

	// A node that has restarted, and for which the address still leads to the old machine, learns of it from the witness.
	var stale movingAddress
	stale.holder.Store(replaced)
	restarted := start(t, 1, Config{Dial: stale.dial})
	callUntilAnswered(t, restarted, witness)
	refused("to the replaced process", restarted, replaced)
}

func TestAReplacedProcessIsNotHeardAfterItsWitnessRestarts(t *testing.T) {
	var at movingAddress
	witness := start(t, 1, Config{Dial: at.dial})
	restart := func(dial *movingAddress) (recall func()) {
		stored, _ := witness.Succession(0)
		witness.Close()
		witness = start(t, 1, Config{Dial: dial.dial})
		return func() { witness.Recall(*stored) }
	}
	replaced := at.start(t)
	callUntilAnswered(t, replaced, witness)
	restart(&at)() // so it never hears both in one life
	replacement := at.start(t)
	callUntilAnswered(t, replacement, witness)

	var stale movingAddress
	stale.holder.Store(replaced)
	recall := restart(&stale)
	callUntilAnswered(t, replaced, witness) // while the witness reads its disk
	recall()
	for range 3 {
		if _, err := replaced.Call(testContext(t), witness.Address(), "echo", nil); err == nil {
			t.Fatal("the replaced process has been heard")
		}
	}
	callUntilAnswered(t, replacement, witness)
}

func TestANodeThatAnswersAtAnothersAddressIsOnlyAGuestThere(t *testing.T) {
	var at movingAddress
	from, other := start(t, 1, Config{Dial: at.dial}), start(t, 1, Config{})
	at.holder.Store(other)
	if _, err := from.Call(testContext(t), "node:1", "echo", nil); !errors.Is(err, ErrUnreachable) {
		t.Errorf("a call that reached another node gave %v", err)
	}
	callUntilAnswered(t, at.start(t), from)
	callUntilAnswered(t, from, other) // so it has not been taken for superseded
}

func TestEarlierProcessIsNotHeardAfterALaterOne(t *testing.T) {
	var at movingAddress
	to := start(t, 1, Config{Dial: at.dial})
	earlier := at.start(t)
	s, _ := earlier.Open(testContext(t), to.Address(), "echo stream")
	callUntilAnswered(t, earlier, to)
	callUntilAnswered(t, at.start(t), to)
	_ = s.Send([]byte("late"))
	if msg, err := s.Recv(testContext(t)); !errors.Is(err, ErrUnreachable) {
		t.Errorf("the earlier process's link carried %q, %v", msg, err)
	}
}

func TestSmallMessagesPassLargeOnesOfOtherFlows(t *testing.T) {
	o := outbox{wake: make(chan struct{}, 1), flowBytes: map[flow]int{}}
	var written bytes.Buffer
	write := func() bool {
		b, more := o.take(nil)
		written.Write(b)
		return more
	}
	_ = o.put(message{kind: kindPost, method: "large", body: make([]byte, 4<<20)}, flow{id: 1})
	write()
	_ = o.put(message{kind: kindPost, method: "behind it"}, flow{id: 1})
	_ = o.put(message{kind: kindPost, method: "heartbeat"}, flow{})
	for write() {
	}
	if got := fmt.Sprintf("%q", methodsIn(&written)); got != `["heartbeat" "large" "behind it"]` {
		t.Errorf("the order is %s", got)
	}
}

func TestAPostWaitsForOneLargeAnswerAndCancelledAnswersAreNotSent(t *testing.T) {
	o := outbox{wake: make(chan struct{}, 1), flowBytes: map[flow]int{}, lines: map[string]*line{}}
	body := make([]byte, 1<<20)
	for id, name := range []string{"first", "second", "cancelled", "last"} {
		_ = o.put(message{kind: kindAnswer, id: uint64(id), method: name, body: body}, flow{})
	}
	_ = o.put(message{kind: kindPost, method: "entries", body: body}, flow{id: 1})
	o.withdraw(2)
	answers := o.lines[""]
	var written bytes.Buffer
	for b, more := []byte(nil), true; more; written.Write(b) {
		b, more = o.take(nil)
	}
	if got := fmt.Sprintf("%q", methodsIn(&written)); got != `["first" "entries" "second" "last"]` || len(o.lines) != 0 || o.slowBytes != 0 || answers.bytes != 0 {
		t.Errorf("the order is %s, and %d bytes and %d lines are left", got, o.slowBytes+answers.bytes, len(o.lines))
	}
}

func TestALargeAnswerWaitsForOneAnswerOfAnotherMethod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Network{ctx: t.Context(), links: map[*link]struct{}{}}
		n.Handle("download", echo)
		n.Handle("propose", echo)
		l := n.newLinkLocked("node:1", false)
		for id, method := range []string{"download", "download", "download", "propose", "propose"} {
			l.serveCall(message{kind: kindCall, id: uint64(id), method: method, body: patterned(pieceBytes + 1)})
			synctest.Wait()
		}
		var written bytes.Buffer
		for b, more := []byte(nil), true; more; written.Write(b) {
			b, more = l.outbox.take(nil)
		}
		var order []uint64
		reader := frameReader{in: bufio.NewReader(&written)}
		for m, err := reader.readMessage(); err == nil; m, err = reader.readMessage() {
			order = append(order, m.id)
		}
		if !slices.Equal(order, []uint64{0, 3, 1, 4, 2}) {
			t.Errorf("the calls were answered in the order %v", order)
		}
	})
}

// BenchmarkPosts reports how many posts share one write, at 20,000 posts a second.
func BenchmarkPosts(b *testing.B) {
	for _, pace := range []time.Duration{time.Nanosecond, defaultPace} {
		b.Run(pace.String(), func(b *testing.B) {
			from, to := start(b, 1, Config{Pace: pace}), start(b, 1, Config{})
			body, due := make([]byte, 100), time.Now()
			for b.Loop() {
				for due = due.Add(50 * time.Microsecond); time.Now().Before(due); {
				}
				_ = from.Post(to.Address(), "post", 0, body)
			}
			b.ReportMetric(float64(b.N)/float64(from.Traffic().Writes), "posts/write")
		})
	}
}

func TestAnUnhurriedMessageGoesWithTheNextOrAlone(t *testing.T) {
	o := outbox{wake: make(chan struct{}, 1), flowBytes: map[flow]int{}}
	fired := make(chan struct{}, 1)
	o.ride = time.AfterFunc(time.Hour, func() { fired <- struct{}{} })
	if err := o.put(message{kind: kindData, body: []byte("a"), unhurried: true}, flow{}); err != nil || len(o.wake) != 0 {
		t.Fatalf("the writer was woken for it, or %v", err)
	}
	<-fired
	if err := o.put(message{kind: kindData, body: []byte("b")}, flow{}); err != nil || len(o.wake) != 1 {
		t.Fatalf("the writer was not woken, or %v", err)
	}
	want := appendFrame(appendFrame(nil, message{kind: kindData, body: []byte("a")}),
		message{kind: kindData, body: []byte("b")})
	if got, _ := o.take(nil); !bytes.Equal(got, want) {
		t.Errorf("wrote %q, want %q", got, want)
	}
}

func TestOnlyARefusalMeansThatAPeerIsGone(t *testing.T) {
	ctx, b := testContext(t), start(t, 1, Config{})
	a := start(t, 1, Config{})
	cutOff := start(t, 1, Config{Dial: func(context.Context, string) (net.Conn, error) {
		return nil, os.ErrDeadlineExceeded
	}})
	if _, err := a.Call(ctx, b.Address(), "echo", nil); err != nil || len(a.Refusing()) > 0 {
		t.Fatalf("a peer that answers is gone, or %v", err)
	}
	if _, err := cutOff.Call(ctx, b.Address(), "echo", nil); err == nil || len(cutOff.Refusing()) > 0 {
		t.Fatalf("a peer that is only silent is gone, or %v", err)
	}
	for b.Close(); !slices.Contains(a.Refusing(), b.Address()); time.Sleep(10 * time.Millisecond) {
		_ = a.Post(b.Address(), "echo", 0, nil)
		if ctx.Err() != nil {
			t.Fatal("a peer that has closed its port is not gone")
		}
	}
}
