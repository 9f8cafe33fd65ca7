package session

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A row is some nodes on the test's own clock. The first few never answer, not even to TCP's handshake.
type row struct {
	*model
	silent int
	lines  chan *script

	mu    sync.Mutex
	dials []time.Time
	nodes string // a digit for each dial
	// The first few refuse connections.
	refusing int
}

func inRow(t *testing.T, silent int, test func(r *row, network Network)) {
	synctest.Test(t, func(t *testing.T) {
		r := &row{model: &model{t: t, accepted: make(chan net.Conn)}, silent: silent, lines: make(chan *script, 100)}
		go http.Serve(r.model, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if socket, err := websocket.Accept(w, request, nil); err == nil {
				r.lines <- &script{t: t, socket: socket}
			}
		}))
		t.Cleanup(func() {
			time.Sleep(time.Hour) // for the sockets to close
			close(r.accepted)
		})
		network := Network{Dial: r.dial}
		for i := range maxCandidates {
			network.URLs = append(network.URLs, fmt.Sprint("http://", i))
		}
		test(r, network)
	})
}

func (r *row) dial(ctx context.Context, kind, address string) (net.Conn, error) {
	r.mu.Lock()
	r.dials = append(r.dials, time.Now())
	isSilent := int(address[0]-'0') < r.silent
	isRefused := int(address[0]-'0') < r.refusing
	r.nodes += address[:1]
	r.mu.Unlock()
	if isRefused {
		return nil, errors.New("refused")
	} else if isSilent {
		<-ctx.Done()
		return nil, errors.New("no answer")
	}
	return r.model.dial(ctx, kind, address)
}

func (r *row) dialled() []time.Time {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.dials)
}

func (r *row) nodesDialled() string {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.nodes
}

func (r *row) refuse(nodes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refusing = nodes
}

func (r *row) silence(nodes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.silent = nodes
}

// greeted returns the next connection once it has been welcomed. It goes on reading, and answers nothing.
func (r *row) greeted(frames ...wire.Frame) *script {
	line := <-r.lines
	welcome(line)
	go func() {
		for err := error(nil); err == nil; {
			_, _, err = line.socket.Read(context.Background())
		}
	}()
	if len(frames) > 0 {
		line.send(frames...)
	}
	synctest.Wait()
	return line
}

func TestEachSilentNodeCostsHalfASecondEvenAtALaunch(t *testing.T) {
	for silent := range maxCandidates {
		inRow(t, silent, func(r *row, network Network) {
			began := time.Now()
			start(r.t, network)
			r.greeted()
			if took := time.Since(began); took != time.Duration(silent)*minDoubt {
				t.Errorf("%d silent nodes took %v", silent, took)
			}
		})
	}
}

func TestADeviceThatIsMovedToASilentNodeGoesOnToItsOwn(t *testing.T) {
	inRow(t, 1, func(r *row, network Network) {
		network.URLs, network.Home = network.URLs[1:], space
		start(r.t, network)
		began := time.Now()
		r.greeted(&wire.Close{Cause: wire.Moved, URL: "http://0"})
		if r.greeted(); time.Since(began) != minDoubt {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

// ample shows that a link's connections are not brief.
var ample = &wire.Denied{Space: "north:other", Reason: strings.Repeat("x", briefBytes)}

func TestABriefConnectionGetsAFreshSocket(t *testing.T) {
	inRow(t, 0, func(r *row, network Network) {
		start(r.t, network)
		r.greeted()
		<-r.lines // which only tests the link
		if r.greeted(); r.nodesDialled() != "011" {
			t.Errorf("it has dialled %s", r.nodesDialled())
		}
	})
}

func TestADeviceLeavesASilentZoneForTheNodeThatAnswered(t *testing.T) {
	inRow(t, 0, func(r *row, network Network) {
		start(r.t, network)
		r.greeted(ample)
		r.silence(3)
		began := time.Now()
		if r.greeted(); time.Since(began) > 5*minDoubt || len(r.dialled()) != 4 { // the socket that has tested the link is kept
			t.Errorf("it took %v and %d dials", time.Since(began), len(r.dialled()))
		}
	})
}

// In an overload, thousands of such handshakes made the nodes later still.
func TestATestOfTheLinkIsGivenUpAsSoonAsTheNodeIsHeard(t *testing.T) {
	inRow(t, 0, func(r *row, network Network) {
		tests := make(chan context.Context, maxCandidates)
		network.Dial = func(ctx context.Context, kind, address string) (net.Conn, error) {
			if address[0] == '0' {
				return r.dial(ctx, kind, address)
			}
			tests <- ctx
			<-ctx.Done()
			return nil, ctx.Err()
		}
		start(r.t, network)
		line := r.greeted(ample)
		test := <-tests
		line.send(ample)
		if synctest.Wait(); test.Err() == nil {
			t.Error("it goes on")
		}
	})
}

func TestAnIdleDeviceInACrowdDoesNotTestItsLink(t *testing.T) {
	inRow(t, 0, func(r *row, network Network) {
		_, s := start(r.t, network)
		r.greeted(&wire.Pace{Spread: 8000}, &wire.CaughtUp{Space: space, Cursor: 2})
		if time.Sleep(idlePing + 2*minDoubt + minDoubt/2); len(r.dialled()) != 1 {
			t.Errorf("it has dialled %s", r.nodesDialled())
		}
		if s.Follow("north:other"); len(r.dialled()) != 2 {
			t.Errorf("with work to do, it has dialled %s", r.nodesDialled())
		}
	})
}

func TestADeviceIsQuietForAsLongAsABusyNodeAsks(t *testing.T) {
	inRow(t, 0, func(r *row, network Network) {
		start(r.t, network)
		r.greeted(&wire.Pace{Quiet: 4000})
		if time.Sleep(4*time.Second - time.Millisecond); len(r.dialled()) != 1 {
			t.Error("it has dialled again")
		}
		if time.Sleep(5 * time.Second); len(r.dialled()) == 1 {
			t.Error("it never doubts the node")
		}
	})
}

func TestOnlyIdleDevicesSpreadTheirReturn(t *testing.T) {
	const devices, spread = 30, 8 * time.Second
	for _, work := range []string{"none", "unfinished", "new"} {
		inRow(t, 0, func(r *row, network Network) {
			network.URLs = network.URLs[:1]
			var sessions []*Session
			var lines []*script
			for range devices {
				_, s := start(r.t, network)
				sessions, lines = append(sessions, s), append(lines, r.greeted(&wire.Pace{Spread: uint64(spread.Milliseconds())}))
			}
			for i, line := range lines {
				if work != "unfinished" {
					line.send(&wire.CaughtUp{Space: space, Cursor: 2})
				}
				synctest.Wait()
				line.socket.CloseNow()
				if synctest.Wait(); work == "new" {
					sessions[i].Follow("north:other")
				}
			}
			time.Sleep(firstBackoff)
			if back := len(r.dialled()) - devices; (back == devices) == (work == "none") {
				t.Errorf("with %s work, %d of %d are back at once", work, back, devices)
			}
			if time.Sleep(spread); len(r.dialled()) < 2*devices {
				t.Errorf("with %s work, some have stayed away", work)
			}
		})
	}
}
