package gateway_test

import (
	"context"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/flow"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// pipes are connections to a node that use no ports and have no buffers, so a write returns only
// once the node has read it.
type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }
func (p pipes) Close() error   { close(p); return nil }

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (s server) piped(t testing.TB) (dial func(*testing.T, ...wire.Frame) *device) {
	listener, front := make(pipes), &http.Server{Handler: s}
	go front.Serve(listener)
	t.Cleanup(func() { front.Close() })
	client := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		listener <- theirs
		return ours, nil
	}}}
	return func(t *testing.T, frames ...wire.Frame) *device {
		socket, _, err := websocket.Dial(t.Context(), "http://node"+wire.Path, &websocket.DialOptions{HTTPClient: client})
		if err != nil {
			t.Fatal(err)
		}
		d := newDevice(t, socket)
		if len(frames) > 0 {
			d.send(frames...)
		}
		return d
	}
}

// isServed checks that another subject can still write and read.
func (s server) isServed(t *testing.T) {
	d := s.dial(t, hello("honest:south", 1), &wire.Follow{Space: "south:a"})
	await[*wire.CaughtUp](d)
	d.send(&wire.Push{Runs: []wire.Run{run("south:a", 1, 1, create("a", "a"))}})
	await[*wire.Change](d)
}

// memory returns the process's figures with no garbage in them. All that is allocated during a collection survives it, and
// on a busy machine one can last for half a second. So it collects again if much has been.
func memory() (stats runtime.MemStats) {
	const fewBytes, tries = 8 << 20, 10
	runtime.GC() // pools last for two
	runtime.ReadMemStats(&stats)
	for range tries {
		before := stats.TotalAlloc
		runtime.GC()
		if runtime.ReadMemStats(&stats); stats.TotalAlloc-before < fewBytes {
			break
		}
	}
	return stats
}

// The tests that measure the process do not run beside others.

func TestHugeListsAreNotDecoded(t *testing.T) {
	const connections, items = 16, wire.MaxDeviceMessageBytes/7 - 10
	s := startNodes(t, 1, nil)[0]
	for _, frame := range []wire.Frame{&wire.Push{Runs: make([]wire.Run, items)},
		&wire.Verdicts{Outcomes: make([]wire.Outcome, 2*items)}} {
		message, before := wire.AppendFrame(nil, frame), memory().TotalAlloc
		for range connections {
			d := s.dial(t, hello("eve:north", 1))
			d.write(message)
			d.awaitClose(wire.Malformed)
		}
		each := (memory().TotalAlloc - before) / connections
		if t.Logf("a %T of %d bytes allocates %d", frame, len(message), each); each > 12*wire.MaxDeviceMessageBytes {
			t.Errorf("a %T of %d bytes allocates %d", frame, len(message), each)
		}
	}
	s.isServed(t)
}

func TestUnfinishedMessagesOfOneSubjectTakeBoundedMemory(t *testing.T) {
	const connections, large = 256, 32
	s := startNodes(t, 1, nil)[0]
	dial, part, read := s.piped(t), make([]byte, wire.MaxDeviceMessageBytes*3/4), make(chan struct{}, connections)
	before := memory().HeapAlloc
	for range connections {
		d := dial(t, hello("eve:north", 1))
		go func() {
			if w, err := d.socket.Writer(context.Background(), websocket.MessageBinary); err == nil {
				_, _ = w.Write(part)
				read <- struct{}{}
			}
		}()
	}
	for range large {
		<-read
	}
	s.isServed(t)
	held := int64(memory().HeapAlloc - before)
	if t.Logf("%d connections hold %d bytes", connections, held); held > connections*int64(len(part))/2 {
		t.Errorf("%d connections hold %d bytes", connections, held)
	}
}

func TestFollowingAgainAndAgainWithoutReadingLeavesNothingBehind(t *testing.T) {
	const follows = 2000
	s := startNodes(t, 1, nil)[0]
	writer := s.dial(t, hello("ana:north", 1))
	writer.push(run(crew, 1, 1, create("a", strings.Repeat("x", 400<<10)), create("b", strings.Repeat("x", 900<<10))))
	d := s.piped(t)(t, hello("eve:north", 1), &wire.Sync{ID: 1})
	await[*wire.Synced](d)
	// The first page fills the device's outbox, and the device reads only the start of it.
	d.send(&wire.Follow{Space: crew})
	if _, _, err := d.socket.Reader(t.Context()); err != nil {
		t.Fatal(err)
	}
	before := runtime.NumGoroutine()
	for range follows {
		d.send(&wire.Follow{Space: crew})
	}
	s.isServed(t)
	for deadline := time.Now().Add(patience / 4); runtime.NumGoroutine() > before+follows/20; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d follows of one space left %d goroutines", follows, runtime.NumGoroutine()-before)
		}
	}
}

// A small push that waits for its turn keeps alive the message that it came in.
func TestPaddedPushesOfOneSubjectTakeBoundedMemory(t *testing.T) {
	const connections = 400
	s := startNodes(t, 1, nil)[0]
	dial, before := s.piped(t), memory().HeapAlloc
	backlog := &wire.Push{Runs: []wire.Run{run(crew, 1, 1, make([]string, wire.MaxPushEdits)...)}}
	padded := wire.AppendFrame(wire.AppendFrame(nil, &wire.Push{Runs: []wire.Run{run(crew, 1, 1, "")}}), &wire.Part{Data: large + large})
	var devices []*device
	for range connections {
		devices = append(devices, dial(t, hello("eve:south", 1), &wire.Part{}))
	}
	for _, d := range devices[:100] { // 40 s of waiting, for those that come after
		d.send(backlog)
	}
	together(devices[100:], func(d *device) { _ = d.socket.Write(t.Context(), websocket.MessageBinary, padded) })
	if held := int64(memory().HeapAlloc - before); held > 300<<20 {
		t.Errorf("%d connections hold %d MiB", connections, held>>20)
	}
}

// A subject may send 160,000 edits at once, and then 20,000 a second.
func TestTheLimitOnEditsSurvivesAReconnection(t *testing.T) {
	t.Parallel()
	s, began := startNodes(t, 1, nil)[0], time.Now()
	backlog := run(crew, 1, 1, make([]string, wire.MaxPushEdits)...)
	for sent := 0; sent < 160_000+3*20_000; sent += wire.MaxPushEdits {
		d := s.dial(t, hello("eve:south", 1))
		d.push(backlog)
		_ = d.socket.Close(websocket.StatusNormalClosure, "")
	}
	if took := time.Since(began); took < 2*time.Second {
		t.Errorf("all the edits were decided in %v", took)
	}
}

func TestStrangersCannotFillANode(t *testing.T) {
	const places = 16
	s := startNodes(t, 1, func(c *node.Config) { c.MaxConnections = places })[0]
	early := s.dial(t, hello("ana:north", 1))
	await[*wire.Welcome](early)
	dial := s.piped(t)
	for range 4 * places {
		// Half a message, which the node has read by the time that the next connects.
		w := must.Get(dial(t).socket.Writer(t.Context(), websocket.MessageBinary))
		must.Get(w.Write(make([]byte, 8<<10)))
	}
	s.isServed(t)
	early.send(&wire.Ping{})
	await[*wire.Pong](early)
}

// A lone node's resume tokens begin with a random number, their scope. Each process that fuzzes has a
// node of its own, so an input has anyScope in its place.
const anyScope = "scope"

// lastPhase follows the scope in a forged token that claims to have all the pages of a snapshot.
var lastPhase = string(wire.AppendKey(make([]byte, 10), wire.LastKey))

// scope reads the node's in a token, as any device can, and checks that the forged token is then taken.
func (s server) scope(t testing.TB, target string) string {
	const own = "north:large"
	must.Get(s.Shards.Submit(t.Context(), routing.Submission{
		Subject: "eve", Author: "eve", Caller: 1,
		Runs: []routing.Run{{Run: run(own, 1, 1, create("a", large), create("b", large))}},
	}))
	given := wire.NewReader(must.Get(s.Shards.Pull(t.Context(), &query.Pull{Space: own, Snapshot: true, Lone: true})).Resume)
	scope := string(wire.AppendUint(nil, given.Uint()))
	page := must.Get(s.Shards.Pull(t.Context(), &query.Pull{Space: target, Resume: scope + lastPhase, Lone: true}))
	if frame, _, _ := wire.NextFrame(page.Frames); frame.(*wire.Snapshot).First {
		t.Fatal("the forged token is out of date")
	}
	return scope
}

// withScope puts a scope in place of anyScope in each Follow, and leaves all other bytes as they are.
func withScope(message, scope string) []byte {
	var scoped []byte
	for {
		frame, rest, err := wire.NextDeviceFrame(message)
		if err != nil {
			return append(scoped, message...)
		}
		if follow, ok := frame.(*wire.Follow); ok && strings.HasPrefix(follow.Resume, anyScope) {
			follow.Resume = scope + follow.Resume[len(anyScope):]
			scoped = wire.AppendFrame(scoped, follow)
		} else {
			scoped = append(scoped, message[:len(message)-len(rest)]...)
		}
		message = rest
	}
}

// FuzzConnection sends any bytes to a real node, with or without a good Hello before them. The node
// must answer or hang up, and neither show nor change a space that the token does not cover.
func FuzzConnection(f *testing.F) {
	const vault, secret = "vault:codes", "the gate code"
	s := startNodes(f, 1, nil)[0]
	must.Get(s.Shards.Submit(f.Context(), routing.Submission{
		Subject: "ana", Author: "ana", Caller: 1, Runs: []routing.Run{{Run: run(vault, 1, 1, create("a", secret))}},
	}))
	scope, old := s.scope(f, vault), hello("eve:north", 1)
	old.Protocol = 1
	for _, name := range []string{crew, vault} {
		var message []byte
		for _, frame := range []wire.Frame{
			&wire.Follow{Space: name, Cursor: 1, Resume: anyScope + lastPhase},
			&wire.Push{Runs: []wire.Run{run(name, 1, 1, create("a", "a"), ""), run(name, 3, 5, create("b", 2))}},
			&wire.Token{Token: "eve:south"}, &wire.Sync{ID: 1}, &wire.Leave{Space: name}, &wire.Ping{},
		} {
			message = wire.AppendFrame(message, frame)
			f.Add(true, wire.AppendFrame(nil, frame))
			f.Add(false, wire.AppendFrame(wire.AppendFrame(nil, hello("eve:north", 1)), frame))
		}
		f.Add(false, append(wire.AppendFrame(nil, old), message...))
		f.Add(true, wire.AppendFrame(nil, &wire.Follow{Space: name, Cursor: 1, Time: 1}))
		f.Add(true, wire.AppendFrame(wire.AppendFrame(nil, &wire.Rewind{}),
			&wire.Push{Runs: []wire.Run{run(name, value.MaxSafeInt-1, 1, "")}}))
		upload := flow.NewTransfer(string(wire.AppendFrame(nil, &wire.Push{Runs: []wire.Run{backlogRun(name, 1, 40)}})))
		f.Add(true, upload.AppendPart(upload.AppendPart(upload.AppendBegin(nil, 1), 100), len(upload.Frame)))
		f.Add(true, message)
		f.Add(false, append(wire.AppendFrame(nil, hello("eve:north", 1)), message...))
	}
	dial := s.piped(f)
	f.Fuzz(func(t *testing.T, greet bool, message []byte) {
		if strings.Contains(strings.ReplaceAll(string(message), vault, ""), "vault") ||
			strings.Contains(string(message), "gate code") {
			return // it may hold a token for the vault, or be quoted
		}
		if message = withScope(string(message), scope); greet {
			message = append(wire.AppendFrame(nil, hello("eve:north", 1)), message...)
		}
		d := dial(t)
		go func() {
			_ = d.socket.Write(context.Background(), websocket.MessageBinary, message)
			_ = d.socket.Write(context.Background(), websocket.MessageBinary,
				wire.AppendFrame(nil, &wire.Sync{ID: value.MaxSafeInt}))
		}()
		for ended := false; !ended; {
			frame := d.nextWhole()
			if strings.Contains(string(wire.AppendFrame(nil, frame)), secret) {
				t.Fatal("the device was sent a record of the vault")
			}
			synced, _ := frame.(*wire.Synced)
			_, closed := frame.(*wire.Close)
			ended = closed || synced != nil && synced.ID == value.MaxSafeInt
		}
		if page := must.Get(s.Shards.Pull(t.Context(), &query.Pull{Space: vault, Tail: true})); page.Head != 1 {
			t.Fatal("the device wrote to the vault")
		}
	})
}
