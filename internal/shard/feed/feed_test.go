package feed_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/internal/shard/feed"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	crew     = "north:crew"
	patience = time.Minute
)

// A node has a source, and a replica of the only shard that a test moves by hand.
type node struct {
	*feed.Source
	network *peer.Network
	route   []string // the leader first
	current atomic.Bool
	head    atomic.Uint64
}

func (n *node) Peers() *peer.Network                { return n.network }
func (n *node) Current(uint32) bool                 { return n.current.Load() }
func (n *node) Head(uint32, string) (uint64, error) { return n.head.Load(), nil }
func (n *node) Route(uint32) (string, []string)     { return n.route[0], n.route }

// start returns the hub of a node with no replica, a leader at position 10, and a follower at 20.
// The follower is out of touch at first, so that the first source is known.
type oneShard struct{}

func (oneShard) Of(string) uint32                             { return 0 }
func (oneShard) Count() int                                   { return 1 }
func (oneShard) Head(context.Context, string) (uint64, error) { return 0, peer.ErrUnreachable }

func start(t *testing.T) (hub *feed.Hub, leader, follower *node) {
	_, hub, leader, follower = startWithOwn(t)
	return hub, leader, follower
}

func startWithOwn(t *testing.T) (own *node, hub *feed.Hub, leader, follower *node) {
	var nodes [3]*node
	for i := range nodes {
		n := &node{Source: feed.NewSource(), network: must.Get(peer.Listen(peer.Config{Listen: "127.0.0.1:0"}))}
		t.Cleanup(func() { _ = n.network.Close() })
		n.network.SetCluster(1)
		n.current.Store(i == 1)
		n.head.Store(10 * uint64(i))
		go n.Serve(t.Context(), n.network, n, nil)
		nodes[i] = n
	}
	nodes[0].route = []string{nodes[1].network.Address(), nodes[2].network.Address()}
	hub = feed.NewHub(nodes[0], oneShard{})
	go hub.Run(t.Context())
	return nodes[0], hub, nodes[1], nodes[2]
}

// apply appends a change of two edits to a space, and returns its frame.
func (n *node) apply(space string) string {
	change := wire.Change{Space: space, Position: n.head.Add(2) - 1, Revision: 3, Edits: wire.MakeEdits("", "")}
	frame := wire.AppendFrame(nil, &change)
	n.Appended(0, space, frame)
	return string(frame)
}

type inbox chan feed.Update

func (in inbox) Changed(u feed.Update) { in <- u }

func subscribe(hub *feed.Hub, space string) (in inbox, cancel func()) {
	in = make(inbox, 1000)
	return in, hub.Subscribe(space, in)
}

// await returns the first update that reaches a position. Earlier ones may come any number of times.
func (in inbox) await(t *testing.T, head uint64) feed.Update {
	t.Helper()
	for timeout := time.After(patience); ; {
		select {
		case u := <-in:
			if u.Head >= head {
				return u
			}
		case <-timeout:
			t.Fatalf("heard nothing of position %d", head)
		}
	}
}

func TestSubscribersHearOfTheHeadAndThenOfEachChangeToTheirSpace(t *testing.T) {
	t.Parallel()
	hub, leader, _ := start(t)
	first, leave := subscribe(hub, crew)
	if u := first.await(t, 1); u != (feed.Update{Head: 10}) {
		t.Fatalf("got %+v, want only the head", u)
	}
	second, _ := subscribe(hub, crew)
	leader.apply("north:depot")
	want := feed.Update{Head: 14, Frame: leader.apply(crew), Previous: 12, Revision: 3}
	for _, in := range []inbox{first, second} {
		if u := in.await(t, 11); u != want {
			t.Fatalf("got %+v, want %+v", u, want)
		}
	}
	leave()
	leader.apply(crew)
	if second.await(t, 16); len(first) > 0 {
		t.Errorf("got %+v after leaving", <-first)
	}
}

func TestAHubTurnsToItsOwnReplicaOnceThatIsCurrent(t *testing.T) {
	t.Parallel()
	own, hub, _, _ := startWithOwn(t)
	in, _ := subscribe(hub, crew)
	in.await(t, 10)
	own.head.Store(30)
	own.current.Store(true)
	in.await(t, 30)
}

func TestASubscriberHearsOfWhatItsSourceDidNotSend(t *testing.T) {
	t.Parallel()
	for name, mishap := range map[string]func(leader *node){
		"it dies":               func(leader *node) { _ = leader.network.Close() },
		"it falls out of touch": func(leader *node) { leader.current.Store(false) },
		"it takes a snapshot": func(leader *node) {
			leader.head.Store(20)
			leader.Skipped(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hub, leader, follower := start(t)
			in, _ := subscribe(hub, crew)
			in.await(t, 10)
			follower.current.Store(true)
			mishap(leader)
			if u := in.await(t, 11); u != (feed.Update{Head: 20}) {
				t.Errorf("got %+v, want the new head", u)
			}
		})
	}
}
