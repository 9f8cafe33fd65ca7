package session

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/lab/link"
	"github.com/shapeshift-sync/shapeshift/model/flow"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These tests run a real session over the lab's links, on a clock of their own, against a model of a cluster.

// A model is a cluster with a catalog of one entry, one space to download, and any spaces to push to.
type model struct {
	t         *testing.T
	accepted  chan net.Conn
	entry     string
	changes   []string
	forgetful bool   // it keeps no parts from one connection to the next
	frozen    string // a node that accepts connections, and does nothing more
	mute      string // a node that opens WebSockets, and then says nothing
	onPing    func()
	requests  atomic.Int64

	mu      sync.Mutex
	dice    *rand.Rand
	want    []queued // the device's queue, from the first edit that has not been decided
	next    map[string]uint64
	uploads map[uint64]map[wire.Name][]byte // by node
	offered bool                            // it has had the token, and so knows the ticket
}

type queued struct {
	head wire.Run
	body string
}

func (m *model) Accept() (net.Conn, error) {
	if conn, ok := <-m.accepted; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (m *model) Close() error   { return nil }
func (m *model) Addr() net.Addr { return nil }

func (m *model) dial(_ context.Context, _, address string) (net.Conn, error) {
	near, far := net.Pipe()
	if address != m.frozen {
		m.accepted <- far
	} else {
		time.AfterFunc(time.Minute, func() { far.Close() })
	}
	return near, nil
}

// A visit is one connection to the model.
type visit struct {
	*model
	node    uint64
	out     flow.Outbox
	began   time.Time
	halted  bool
	current *wire.Begin
}

func (m *model) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.requests.Add(1)
	socket, err := websocket.Accept(w, r, nil)
	if err != nil {
		return
	}
	defer socket.CloseNow()
	socket.SetReadLimit(wire.MaxDeviceMessageBytes)
	node, _ := strconv.ParseUint(r.Host, 10, 64)
	v := &visit{model: m, node: node, began: time.Now()}
	for err == nil {
		var message []byte
		if _, message, err = socket.Read(context.Background()); err != nil {
			return
		}
		if r.Host == m.mute {
			continue
		}
		v.handleMessage(string(message))
		for message = v.out.Next(nil, time.Since(v.began)); len(message) > 0 && err == nil; message = v.out.Next(nil, time.Since(v.began)) {
			err = socket.Write(context.Background(), websocket.MessageBinary, message)
		}
	}
}

func encode(f wire.Frame) string { return string(wire.AppendFrame(nil, f)) }

func (v *visit) handleMessage(message string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for message != "" {
		frame, rest, err := wire.NextDeviceFrame(message)
		if message = rest; err != nil {
			v.t.Error(err)
		}
		v.handle(frame)
	}
}

func (v *visit) handle(frame wire.Frame) {
	switch f := frame.(type) {
	case *wire.Hello:
		if v.forgetful {
			clear(v.uploads)
		}
		if v.uploads[v.node] == nil {
			v.uploads[v.node] = map[wire.Name][]byte{}
		}
		if v.out.Control(encode(&wire.Welcome{Node: v.node})); f.Revision == 0 {
			v.out.Ordered(encode(&wire.Catalog{Entry: v.entry}))
		}
	case *wire.Brief:
		if v.out.SetBrief(); f.Ticket && !v.offered {
			v.t.Error("a ticket came before its token")
		}
		v.offered = true
	case *wire.Follow:
		v.out.Urgent(encode(&wire.Behind{Space: f.Space, Head: uint64(len(v.changes))}))
		for _, change := range v.changes[f.Cursor:] {
			v.out.Bulk(change)
		}
		v.out.Bulk(encode(&wire.CaughtUp{Space: f.Space, Cursor: uint64(len(v.changes))}))
	case *wire.Ping:
		if v.onPing != nil {
			v.onPing()
		}
		v.out.Control(encode(&wire.Pong{At: uint64(time.Since(v.began).Milliseconds())}))
	case *wire.Pong:
		v.out.Pong(f, time.Since(v.began))
	case *wire.Holding:
		v.out.Holding(f)
	case *wire.Rewind:
		v.halted = false
	case *wire.Begin:
		if theirs := v.uploads[f.Holder][f.Name]; len(theirs) > len(v.uploads[v.node][f.Name]) {
			v.uploads[v.node][f.Name] = slices.Clone(theirs)
		}
		if held := uint64(len(v.uploads[v.node][f.Name])); held > f.Offset || held == f.Offset && v.out.IsBrief() {
			v.out.Control(encode(&wire.Holding{Name: f.Name, Bytes: held}))
		}
		v.current = f
		v.part("")
	case *wire.Part:
		v.part(f.Data)
	case *wire.Push:
		v.decide(f.Runs)
	}
}

func (v *visit) part(data string) {
	f := v.current
	if f == nil || v.uploads[v.node] == nil {
		return
	}
	held := v.uploads[v.node][f.Name]
	if int(f.Offset) > len(held) {
		v.current = nil
		v.answer(false, wire.Outcome{Status: wire.Incomplete})
		return
	}
	held = append(held, data[min(len(held)-int(f.Offset), len(data)):]...)
	if v.uploads[v.node][f.Name], f.Offset = held, f.Offset+uint64(len(data)); f.Offset == f.Size {
		frame, _, _ := wire.NextFrame(string(held))
		v.current = nil
		v.decide(frame.(*wire.Push).Runs)
	}
}

// decide sometimes gives up part of the way through a push, as a node does when a shard is slow.
func (v *visit) decide(runs []wire.Run) {
	var outcomes []wire.Outcome
	for _, run := range runs {
		if v.halted || v.dice.IntN(40) == 0 {
			break
		}
		for i, body := range run.Edits.All {
			if seq := run.Seq + uint64(i); seq > v.next[run.Space] {
				if want := v.want[0]; want.head.Space != run.Space || want.head.Seq != seq || want.body != body {
					v.t.Errorf("edit %d of %s came in place of edit %d of %s", seq, run.Space, want.head.Seq, want.head.Space)
				}
				v.want, v.next[run.Space] = v.want[1:], seq
			}
		}
		outcomes = append(outcomes, wire.Outcome{})
	}
	v.answer(len(outcomes) == len(runs), outcomes...)
}

func (v *visit) answer(whole bool, outcomes ...wire.Outcome) {
	if !v.halted {
		v.out.Urgent(encode(&wire.Verdicts{Outcomes: outcomes}))
		v.halted = !whole
	}
}

// A tablet checks what it is sent, and says when it has synced.
type tablet struct {
	Device
	model  *model
	synced chan struct{}

	mu               sync.Mutex
	queue            []queued
	revision, cursor uint64
	caughtUp         bool
}

func (d *tablet) update(change func()) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if change(); d.caughtUp && len(d.queue) == 0 && len(d.synced) == 0 {
		d.synced <- struct{}{}
	}
	return nil
}

func (d *tablet) Hello(h *wire.Hello)         { h.Revision = d.revision }
func (d *tablet) Follow(f *wire.Follow)       { f.Cursor = d.cursor }
func (d *tablet) Welcome(*wire.Welcome) error { return nil }
func (d *tablet) Status(Status)               {}

func (d *tablet) CaughtUp(*wire.CaughtUp) error { return d.update(func() { d.caughtUp = true }) }

func (d *tablet) Catalog(entry string) error {
	if d.revision++; entry != d.model.entry {
		d.model.t.Error("the catalog changed on its way")
	}
	return nil
}

func (d *tablet) Change(c *wire.Change) error {
	if d.cursor++; encode(c) != d.model.changes[d.cursor-1] {
		d.model.t.Errorf("change %d changed on its way", d.cursor)
	}
	return nil
}

func (d *tablet) Fill(b *Batch) {
	_ = d.update(func() {
		for i := 0; i < len(d.queue) && b.Add(&d.queue[i].head, d.queue[i].body); i++ {
		}
	})
}

func (d *tablet) Outcome(run *wire.Run, _ *wire.Outcome) error {
	return d.update(func() {
		if front := d.queue[0].head; front.Space != run.Space || front.Seq != run.Seq {
			d.model.t.Errorf("a verdict on edit %d of %s came for edit %d of %s", run.Seq, run.Space, front.Seq, front.Space)
		}
		d.queue = d.queue[run.Edits.Count:]
	})
}

// A job is what a device has to sync, in bytes that do not compress.
type job struct {
	edits, largestEdit, catalog, changes, changeBytes int
	tokenBytes                                        int
	forgetful                                         bool
	frozen, mute                                      string
	midway                                            func(sending, receiving Transfer)
	onPing                                            func()
	midwayAt                                          time.Duration
}

const editBytes = 30

// sync returns how long the job took and what it cost. It fails the test if that is more than a day.
func (j job) sync(t *testing.T, shape link.Link, seed uint64) (took time.Duration, traffic link.Traffic) {
	synctest.Test(t, func(t *testing.T) {
		dice := rand.New(rand.NewPCG(seed, 1))
		noise := func(n int) string {
			b := make([]byte, n)
			for i := range b {
				b[i] = byte(dice.Uint32())
			}
			return "\xff\xff\xff\xff\xff\xff\xff\xff" + string(b[min(n, 8):])
		}
		m := &model{
			t: t, accepted: make(chan net.Conn), entry: noise(j.catalog), forgetful: j.forgetful, frozen: j.frozen, mute: j.mute, onPing: j.onPing,
			dice: dice, next: map[string]uint64{}, uploads: map[uint64]map[wire.Name][]byte{},
		}
		for i := range uint64(j.changes) {
			m.changes = append(m.changes, encode(change(i+1, noise(j.changeBytes))))
		}
		made, largest := map[string]uint64{}, dice.IntN(j.edits+1)
		for i := range j.edits + 1 {
			edit := queued{wire.Run{Space: fmt.Sprint("s:", i/97%3), Writer: 1}, noise(editBytes)}
			if i == largest {
				edit.body = noise(j.largestEdit)
			}
			made[edit.head.Space]++
			edit.head.Seq = made[edit.head.Space]
			m.want = append(m.want, edit)
		}
		go http.Serve(m, m)
		line, began := shape.Line(seed, m.dial), time.Now()
		d := &tablet{model: m, queue: m.want, synced: make(chan struct{}, 1)}
		token := func(context.Context) (string, error) { return strings.Repeat("x", j.tokenBytes), nil }
		session := New(Network{URLs: []string{"http://1", "http://2", "http://3"}, Dial: line.Dial, Token: token}, d, space)
		stop := session.Start(t.Context())
		if j.midway != nil {
			time.Sleep(j.midwayAt)
			synctest.Wait()
			j.midway(session.Progress(len(d.queue)))
		}
		select {
		case <-d.synced:
		case <-time.After(24 * time.Hour):
			t.Errorf("%+v over %+v: %d edits are left, and it has %d changes", j, shape, len(d.queue), d.cursor)
		}
		took, traffic = time.Since(began), line.Traffic()
		stop()
		time.Sleep(time.Hour) // for what is still on the link
		// A device that has no measure of its link may begin a second handshake of TCP. That counts only if it sends anything on it.
		traffic.Connections = m.requests.Load()
		close(m.accepted)
	})
	return took, traffic
}

// P13. The shortest connections last five round trips and the time that 3 KB takes.
func TestADeviceSyncsOverAnyLinkWhoseConnectionsLastAFewRoundTrips(t *testing.T) {
	for seed := range uint64(60) {
		dice := rand.New(rand.NewPCG(seed, 0))
		scale := func(least, doublings int) int { return least << dice.IntN(doublings+1) }
		shape := link.Link{
			KbitUp: float64(scale(32, 8)), KbitDown: float64(scale(32, 8)), RoundTrip: time.Duration(scale(20, 6)) * time.Millisecond,
			SlowStart: dice.IntN(2) == 0, Regular: dice.IntN(2) == 0, Silent: float64(dice.IntN(3)) / 2,
			Down: time.Duration(scale(250, 6)) * time.Millisecond,
		}
		shape.Up = 5*shape.RoundTrip + time.Duration(24_000/min(shape.KbitUp, shape.KbitDown))*time.Millisecond
		if shape.Up *= time.Duration(scale(1, 2)); dice.IntN(3) == 0 {
			shape.Stall, shape.StallEvery = time.Duration(scale(250, 4))*time.Millisecond, 20*time.Second
		}
		j := job{edits: scale(10, 8), largestEdit: scale(256, 8), catalog: scale(256, 8), changes: scale(1, 2), changeBytes: scale(256, 7)}
		switch seed % 12 {
		case 0:
			j.largestEdit = wire.MaxEditBytes
		case 1, 2: // a backlog gets through even if no server keeps a part
			j.forgetful, j.largestEdit = true, editBytes
		}
		j.sync(t, shape, seed)
	}
}

// P13. These connections last three round trips, and the time that the bytes in docs/reference/limits.md take.
func TestADeviceSyncsOverConnectionsThatBarelyOutlastTheirHandshake(t *testing.T) {
	for _, shape := range []link.Link{
		{Kbit: 32, RoundTrip: 600 * time.Millisecond},
		{Kbit: 8, RoundTrip: 2500 * time.Millisecond, Silent: 0.5},
		{KbitUp: 256, KbitDown: 16, RoundTrip: 100 * time.Millisecond},
	} {
		shape.Up = 3*shape.RoundTrip + time.Duration(8*800/cmp.Or(shape.Kbit, shape.KbitDown))*time.Millisecond
		shape.Regular, shape.Down = true, 2*time.Second
		j := job{edits: 300, largestEdit: 5000, catalog: 3000, changes: 10, changeBytes: 500, tokenBytes: 1200}
		took, traffic := j.sync(t, shape, 1)
		t.Logf("%+v: %v and %+v", shape, took, traffic)
	}
}

var tunnel = link.Link{KbitUp: 128, KbitDown: 512, RoundTrip: 600 * time.Millisecond, Regular: true}

func TestLittleIsSentTwiceOnALinkThatKeepsDropping(t *testing.T) {
	dropping := tunnel
	dropping.Up, dropping.Down = 5*time.Second, 2*time.Second
	for _, j := range []job{{edits: 3000}, {largestEdit: wire.MaxEditBytes}, {changes: 1, changeBytes: 1 << 20}} {
		steadyTook, steady := j.sync(t, tunnel, 1)
		took, got := j.sync(t, dropping, 1)
		t.Logf("%+v: %v and %+v, where a steady link takes %v and %+v", j, took, got, steadyTook, steady)
		if steady.Connections != 1 || 2*(got.Sent+got.Received) > 3*(steady.Sent+steady.Received) {
			t.Errorf("%+v took %+v, and %+v on a steady link", j, got, steady)
		}
	}
}

func TestProgressIsKnownBothWaysBetweenConnections(t *testing.T) {
	j := job{edits: 9000, changes: 200, changeBytes: 4000, midwayAt: 13 * time.Second}
	j.midway = func(sending, receiving Transfer) {
		for want, got := range map[Amount]Transfer{{9001, 220_000}: sending, {200, 800_000}: receiving} {
			if got.Total.Edits != want.Edits || got.Done.Bytes < want.Bytes/8 || got.Done.Bytes > want.Bytes*3/4 ||
				got.Total.Bytes < want.Bytes*9/10 || got.Total.Bytes > want.Bytes*11/10 {
				t.Errorf("part of the way through %+v, it says %+v", want, got)
			}
		}
	}
	dropping := tunnel
	dropping.Up, dropping.Down = 5*time.Second, 2*time.Second
	j.sync(t, dropping, 1)
}

// These times are by the test's own clock, on which computing takes none.

func TestASmallBacklogIsSyncedInThreeRoundTrips(t *testing.T) {
	if took, _ := (job{edits: 90}).sync(t, link.Link{RoundTrip: 100 * time.Millisecond}, 1); took > 300*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}

func TestAFrozenNodeIsPassedOver(t *testing.T) {
	if took, _ := (job{frozen: "1:80"}).sync(t, link.Link{}, 1); took > time.Second {
		t.Errorf("it took %v", took)
	}
}

func TestANodeThatFallsSilentIsLeftOnceAnotherAnswers(t *testing.T) {
	if took, _ := (job{mute: "1"}).sync(t, link.Link{}, 1); took > 2*time.Second {
		t.Errorf("it took %v", took)
	}
}

// A paused node looks like a quiet space, and only a Ping tells them apart.
func TestADeviceAsksOnceWhenChangesStopComing(t *testing.T) {
	var first time.Time
	late := 0
	watcher := job{changes: 3, changeBytes: 20 << 10, edits: 1000, midwayAt: 20 * time.Second, midway: func(_, _ Transfer) {}}
	watcher.onPing = func() {
		if first.IsZero() {
			first = time.Now()
		} else if time.Since(first) > 3*time.Second {
			late++
		}
	}
	if watcher.sync(t, link.Link{}, 1); late != 1 {
		t.Errorf("it has asked %d times", late)
	}
}
