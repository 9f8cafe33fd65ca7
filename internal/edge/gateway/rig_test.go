package gateway_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/flow"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	crew       = "north:crew-12"
	migrations = "../../../examples/fernhollow/migrations"
	// patience is how long a test waits for something that must happen.
	patience = time.Minute
)

// apps has the versions that test devices are built with. Version 6 is not published at first.
var apps = must.Get(lens.New(must.Get(migration.Catalog(migrations, "../../../examples/fernhollow/incident/006-bad.yaml"))))

// tokens takes a token to be "subject:group", and grants that group. The subject "brief" expires soon.
type tokens struct{}

func (tokens) Verify(_ context.Context, token string) (*auth.Grant, error) {
	subject, group, ok := strings.Cut(token, ":")
	if !ok {
		return nil, auth.ErrInvalid
	}
	grant := &auth.Grant{Subject: subject, Write: []string{group + ":*"}}
	if subject == "brief" {
		grant.Expires = time.Now().Add(time.Second)
	}
	return grant, nil
}

// A server is a real node, in this process.
type server struct{ nodetest.Node }

func startNodes(t testing.TB, count int, adjust func(*node.Config)) (servers []server) {
	nodes := nodetest.Start(t, count, func(config *node.Config) {
		config.Cluster.Shards, config.Verifier = 4, tokens{}
		if config.Migrations = must.Get(migration.Load(migrations)); adjust != nil {
			adjust(config)
		}
	})
	for _, n := range nodes {
		servers = append(servers, server{n})
	}
	return servers
}

func (s server) evolve(t *testing.T, next func(*schema.Catalog) (schema.Entry, bool, error)) {
	if err := s.Shards.Evolve(t.Context(), next); err != nil {
		t.Fatal(err)
	}
}

// A device speaks the protocol frame by frame, and checks its feeds for gaps.
type device struct {
	t       *testing.T
	socket  *websocket.Conn
	unread  string
	cursors map[string]uint64
	inbox   flow.Inbox
	deaf    bool // it answers no Ping
}

func hello(token string, version uint32) *wire.Hello {
	return &wire.Hello{
		Protocol: wire.Protocol, Token: token, Author: token, Level: expr.Level,
		Version: version, Fingerprint: apps.Catalog().Version(version).Fingerprint,
	}
}

func (s server) dial(t *testing.T, frames ...wire.Frame) *device {
	socket, _, err := websocket.Dial(t.Context(), s.URL+wire.Path+"?at="+s.URL, nil)
	if err != nil {
		t.Fatal(err)
	}
	d := newDevice(t, socket)
	d.send(frames...)
	return d
}

func newDevice(t *testing.T, socket *websocket.Conn) *device {
	socket.SetReadLimit(wire.MaxServerMessageBytes)
	t.Cleanup(func() { _ = socket.CloseNow() })
	return &device{t: t, socket: socket, cursors: map[string]uint64{}}
}

func (d *device) send(frames ...wire.Frame) {
	var message []byte
	for _, frame := range frames {
		message = wire.AppendFrame(message, frame)
		if push, ok := frame.(*wire.Push); ok {
			for _, run := range push.AllRuns() {
				d.inbox.Keep(&run)
			}
		}
	}
	d.write(message)
}

func (d *device) write(message []byte) {
	if err := d.socket.Write(d.t.Context(), websocket.MessageBinary, message); err != nil {
		d.t.Fatal(err)
	}
}

func (d *device) receive() {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.t.Context(), patience)
	defer cancel()
	_, message, err := d.socket.Read(ctx)
	if err != nil {
		d.t.Fatal(err)
	}
	d.unread = string(message)
}

// nextWhole returns the next frame that is not about the link. It answers Pings, joins parts, and lengthens short changes.
func (d *device) nextWhole() wire.Frame {
	d.t.Helper()
	for {
		if d.unread == "" {
			d.receive()
		}
		frame, rest, err := wire.NextFrame(d.unread)
		d.unread = rest
		must.Do(d.t, err)
		whole := ""
		switch f := frame.(type) {
		case *wire.Ping: // a node that is closing reads no more, and its Close is still to be read
			if !d.deaf {
				go d.socket.Write(d.t.Context(), websocket.MessageBinary, wire.AppendFrame(nil, &wire.Pong{}))
			}
		case *wire.Begin:
			whole = must.Get(d.inbox.Begin(f))
		case *wire.Part:
			whole = must.Get(d.inbox.Part(f))
		case *wire.ShortChange:
			return new(must.Get(d.inbox.Lengthen(f)))
		case *wire.Change:
			d.inbox.Remember(f)
			return f
		default:
			return f
		}
		if whole != "" {
			frame, _, err = wire.NextFrame(whole)
			must.Do(d.t, err)
			return frame
		}
	}
}

func (d *device) next() wire.Frame {
	d.t.Helper()
	frame := d.nextWhole()
	if _, ok := frame.(*wire.Pace); ok { // any node may send one on a busy machine
		return d.next()
	}
	if echo, ok := frame.(*wire.Echo); ok {
		change, kept := d.inbox.Echoed(echo)
		if frame = &change; !kept {
			d.t.Fatalf("%+v echoes nothing that was pushed", echo)
		}
	}
	switch frame := frame.(type) {
	case *wire.Segment:
		d.unread = must.Get(frame.Frames.Unpack(wire.MaxUnpackedBytes)) + d.unread
	case *wire.Snapshot:
		if frame.Resume == "" {
			d.cursors[frame.Space] = frame.Cursor
		}
	case *wire.Change:
		if frame.Previous() != d.cursors[frame.Space] {
			d.t.Fatalf("position %d follows %d", frame.Position, d.cursors[frame.Space])
		}
		d.cursors[frame.Space] = frame.Last()
	}
	return frame
}

// await skips to the next frame of a type. A Close on the way fails the test.
func await[F wire.Frame](d *device) F {
	d.t.Helper()
	for {
		switch frame := d.next().(type) {
		case F:
			return frame
		case *wire.Close:
			d.t.Fatalf("closed: %v", frame)
		}
	}
}

func (d *device) awaitClose(want wire.Cause) *wire.Close {
	d.t.Helper()
	got := await[*wire.Close](d)
	if got.Cause != want || got.Reason == "" {
		d.t.Fatalf("closed with %v, want %s and a reason", got, want)
	}
	return got
}

// push sends runs until they are all answered, as a device that is told to wait does.
func (d *device) push(runs ...wire.Run) []wire.Outcome {
	d.t.Helper()
	for {
		d.send(&wire.Rewind{}, &wire.Push{Runs: runs})
		verdicts := await[*wire.Verdicts](d)
		if n := len(verdicts.Outcomes); n == len(runs) || n > 0 && verdicts.Outcomes[n-1].Status != wire.Decided {
			return verdicts.Outcomes
		}
		time.Sleep(time.Duration(verdicts.Wait) * time.Millisecond)
	}
}

func run(space string, seq uint64, version uint32, bodies ...string) wire.Run {
	return wire.Run{
		Space: space, Writer: 1, Seq: seq, Version: version,
		Fingerprint: apps.Catalog().Version(version).Fingerprint, Edits: wire.MakeEdits(bodies...),
	}
}

// create returns the body of an edit that is valid in every version if title is a string.
func create(id string, title any) string { return bodyOf("create", id, title) }

func bodyOf(kind, id string, title any) string {
	op := lens.NamedOp{Op: kind, Collection: "inspections", ID: id, Set: map[string]any{"title": title}}
	return string((&wire.Edit{Ops: must.Get(lower.Resolve(apps, 1, []lens.NamedOp{op}))}).Append(nil))
}
