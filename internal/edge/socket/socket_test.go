package socket_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"

	"github.com/shapeshift-sync/shapeshift/internal/edge/socket"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// A rig is a server whose sockets the test holds.
type rig struct {
	*httptest.Server
	*testing.T
	accepted chan *socket.Conn
}

func newRig(t *testing.T, secure bool, limit int) *rig {
	r := &rig{T: t, accepted: make(chan *socket.Conn, limit)}
	r.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if c, err := socket.Accept(w, request); err == nil {
			t.Cleanup(func() { _ = c.Close() })
			r.accepted <- c
		}
	}))
	if r.Listener = socket.Listen(r.Listener.(*net.TCPListener), limit, slog.New(slog.DiscardHandler)); secure {
		r.StartTLS()
	} else {
		r.Start()
	}
	t.Cleanup(r.Close)
	return r
}

func withAndWithoutTLS(t *testing.T, test func(*rig)) {
	t.Run("plain", func(t *testing.T) { test(newRig(t, false, 1)) })
	t.Run("TLS", func(t *testing.T) { test(newRig(t, true, 1)) })
}

// dial connects with another library than the server's.
func (r *rig) dial() (*websocket.Conn, *socket.Conn) {
	client, _, err := websocket.Dial(r.Context(), r.URL, &websocket.DialOptions{HTTPClient: r.Client()})
	r.check(err)
	client.SetReadLimit(-1)
	r.Cleanup(func() { _ = client.CloseNow() })
	return client, <-r.accepted
}

const upgrade = "GET / HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
	"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n"

// dialRaw sends the upgrade and some frames in one write, and leaves the rest to the test.
func (r *rig) dialRaw(frames ...ws.Frame) (net.Conn, *socket.Conn) {
	client := must.Get(net.Dial("tcp", r.Listener.Addr().String()))
	if r.TLS != nil {
		client = tls.Client(client, &tls.Config{InsecureSkipVerify: true})
	}
	r.Cleanup(func() { _ = client.SetDeadline(time.Now()); _ = client.Close() })
	must.Get(client.Write(append([]byte(upgrade), masked(frames...)...)))
	return client, <-r.accepted
}

func masked(frames ...ws.Frame) (b []byte) {
	for _, f := range frames {
		b = append(b, ws.MustCompileFrame(ws.MaskFrame(f))...)
	}
	return b
}

func (r *rig) check(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) expect(c *socket.Conn, want []byte) {
	r.Helper()
	message, err := c.Next()
	r.check(err)
	if got := must.Get(io.ReadAll(message)); !bytes.Equal(got, want) {
		r.Fatalf("got %d bytes that are not the %d sent", len(got), len(want))
	}
	if _, err := message.Read(make([]byte, 1)); err != io.EOF {
		r.Fatalf("reading past the end gave %v", err)
	}
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func TestMessagesOfEverySizeGoBothWays(t *testing.T) {
	withAndWithoutTLS(t, func(r *rig) {
		client, server := r.dial()
		for _, size := range []int{0, 1, 125, 126, 250, 256, 16 << 10, 65535, 65536, 1 << 20} {
			sent := random(size)
			go func() { _ = client.Write(r.Context(), websocket.MessageBinary, sent) }()
			r.expect(server, sent)
			left := must.Get(server.Send(sent))
			if _, got, err := client.Read(r.Context()); err != nil || !bytes.Equal(got, sent) {
				r.Fatalf("%d bytes came back as %d: %v", size, len(got), err)
			}
			if left != nil {
				<-left
			}
		}
	})
}

// Bytes can wait in the HTTP server's buffer, in ours and in that of TLS, where the poller does not see them.
func TestMessagesThatArriveTogetherAreAllRead(t *testing.T) {
	withAndWithoutTLS(t, func(r *rig) {
		frames := []ws.Frame{
			ws.NewBinaryFrame([]byte("one")), ws.NewPingFrame(nil), ws.NewBinaryFrame(random(500)),
			ws.NewFrame(ws.OpBinary, false, []byte("th")), ws.NewPingFrame([]byte("?")),
			ws.NewFrame(ws.OpContinuation, true, []byte("ree")),
		}
		client, server := r.dialRaw(frames...)
		for range 2 {
			r.expect(server, []byte("one"))
			must.Get(server.Next()) // and left unread
			r.expect(server, []byte("three"))
			must.Get(client.Write(masked(frames...)))
		}
	})
}

func TestMessagesThatAreSentTogetherStayApartAndInOrder(t *testing.T) {
	withAndWithoutTLS(t, func(r *rig) {
		client, server := r.dial()
		messages := [][]byte{random(1), random(70_000), random(0), random(1024), random(8 << 20), random(126)}
		left, err := server.Send(messages...)
		r.check(err)
		for i, want := range messages {
			if _, got, err := client.Read(r.Context()); err != nil || !bytes.Equal(got, want) {
				r.Fatalf("message %d has %d bytes, want %d: %v", i, len(got), len(want), err)
			}
		}
		if left != nil {
			<-left
		}
	})
}

func TestSendingToAPeerThatDoesNotReadNeverBlocks(t *testing.T) {
	withAndWithoutTLS(t, func(r *rig) {
		client, server := r.dial()
		message, sent := random(100_000), 0
		fill := func() (left <-chan struct{}) {
			for ; left == nil; sent++ {
				left = must.Get(server.Send(message))
			}
			return left
		}
		left := fill()
		for ; sent > 0; sent-- {
			if _, got, err := client.Read(r.Context()); err != nil || !bytes.Equal(got, message) {
				r.Fatalf("a message was damaged: %v", err)
			}
		}
		<-left
		left = fill()
		r.check(server.Close())
		<-left
		if _, err := server.Send(message); err == nil {
			r.Error("a closed socket took a message")
		}
	})
}

func TestAPeerThatPingsAndNeverReadsIsDropped(t *testing.T) {
	withAndWithoutTLS(t, func(r *rig) {
		client, server := r.dialRaw()
		server.Hurry()
		pings := bytes.Repeat(masked(ws.NewPingFrame(random(125))), 500)
		go func() {
			for range 10_000 {
				if _, err := client.Write(pings); err != nil {
					return
				}
			}
			_, _ = client.Write(masked(ws.NewBinaryFrame(nil)))
		}()
		if _, err := server.Next(); err == nil {
			r.Error("it was still served after 600 MB of pongs")
		}
	})
}

func TestTheLastMessageReachesAPeerThatIsStillSending(t *testing.T) {
	withAndWithoutTLS(t, func(r *rig) {
		client, server := r.dial()
		r.check(client.Write(r.Context(), websocket.MessageText, []byte("hello")))
		if _, err := server.Next(); !errors.Is(err, socket.ErrText) {
			r.Fatal(err)
		}
		must.Get(server.Send([]byte("why")))
		server.SayGoodbye()
		ended := make(chan struct{})
		go func() { server.Linger(); close(ended) }()
		r.check(client.Write(r.Context(), websocket.MessageBinary, random(1<<20)))
		if _, got, err := client.Read(r.Context()); string(got) != "why" {
			r.Fatal(err)
		}
		if _, _, err := client.Read(r.Context()); websocket.CloseStatus(err) != websocket.StatusNormalClosure {
			r.Fatal(err)
		}
		<-ended
	})
}

func TestAFullListenerAcceptsAgainOnceASocketCloses(t *testing.T) {
	withAndWithoutTLS(t, func(r *rig) {
		_, first := r.dial()
		waiting := must.Get(net.Dial("tcp", r.Listener.Addr().String()))
		must.Get(io.WriteString(waiting, "GET / HTTP/1.0\r\n\r\n"))
		r.check(waiting.SetDeadline(time.Now().Add(100 * time.Millisecond)))
		if _, err := waiting.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			r.Fatalf("a connection over the limit got %v", err)
		}
		r.check(waiting.Close())
		r.check(first.Close())
		r.dial()
	})
}

// Nobody is charged for a frame that carries next to nothing, so a peer could otherwise keep a core busy with them.
func TestFramesThatCarryNothingAreReadSlowly(t *testing.T) {
	const excess, least = 8, 7 * time.Second / 16
	first, last := ws.NewFrame(ws.OpBinary, false, random(200)), ws.NewFrame(ws.OpContinuation, true, nil)
	for name, frames := range map[string][3][]ws.Frame{
		"pongs":           {nil, {ws.NewPongFrame(nil)}, {first, last}},
		"pings":           {{first}, {ws.NewPingFrame(nil)}, {last}},
		"empty messages":  {nil, {ws.NewBinaryFrame(nil)}, {first, last}},
		"empty fragments": {{first}, {ws.NewFrame(ws.OpContinuation, false, nil)}, {last}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			began := time.Now()
			_, server := newRig(t, false, 1).dialRaw(slices.Concat(frames[0], slices.Repeat(frames[1], 256+excess), frames[2])...)
			for len(must.Get(io.ReadAll(must.Get(server.Next())))) == 0 {
			}
			if took := time.Since(began); took < least {
				t.Errorf("they were read in %v", took)
			}
		})
	}
}
