package feed

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// reattachEvery is how often a hub looks for sources for the shards that have none.
const reattachEvery = 100 * time.Millisecond

// pollEvery is how often it asks for the heads of spaces whose replicas it cannot reach itself. Each question has pollTimeout.
const pollEvery, pollTimeout = time.Second, 5 * time.Second

// An Update says that a space's log has reached Head. If Frame is set, it is the change that took
// the log there from Previous, and reading it needs the catalog through Revision.
type Update struct {
	Head     uint64
	Frame    string
	Previous uint64
	Revision uint64
	// MayDepart is that of the change, so that each subscriber need not unpack it.
	MayDepart bool
}

// Continues reports whether the update has the change that comes next after a cursor.
func (u Update) Continues(cursor uint64) bool { return u.Frame != "" && u.Previous == cursor }

// A Subscriber hears of a space's changes.
type Subscriber interface {
	// Changed must not block, and must not call the hub.
	Changed(Update)
}

// A Prefetcher is a subscriber that wants warning of a change, to ask the processor for the memory that it will touch.
type Prefetcher interface{ Prefetch() }

// prefetchedSubscribers is how many are warned at a time.
const prefetchedSubscribers = 32

// Cluster is what a hub needs to find a source.
type Cluster interface {
	Peers() *peer.Network
	Current(shard uint32) bool
	Route(shard uint32) (leader string, replicas []string)
}

// Shards says which shard holds a space. That changes only when there come to be more of them.
type Shards interface {
	Of(space string) uint32
	Count() int
	// Head returns the last position in a space's log. Unlike a stream, it can go through another node.
	Head(ctx context.Context, space string) (uint64, error)
}

// A Hub gathers the changes that this node's subscribers follow.
type Hub struct {
	cluster Cluster
	layout  Shards

	mu        sync.RWMutex
	topics    map[string][]Subscriber // each slice is replaced, not changed, once it is in the map
	homes     map[string]uint32       // the shard in which each topic is watched
	shards    map[uint32]*watched
	upstreams map[string]*peer.Stream // by address
}

// watched is the followed spaces of one shard, and where their changes come from.
type watched struct {
	spaces  map[string]struct{}
	source  *peer.Stream // nil while there is none
	failed  bool         // the last source was lost, so the obvious choice may be a bad one
	polling bool
}

// NewHub returns a hub with no subscribers. It needs [Hub.Run].
func NewHub(cluster Cluster, layout Shards) *Hub {
	return &Hub{
		cluster: cluster, layout: layout, homes: map[string]uint32{},
		topics: map[string][]Subscriber{}, shards: map[uint32]*watched{}, upstreams: map[string]*peer.Stream{},
	}
}

// Subscribe tells s of a space's changes until cancel is called, once. To miss nothing, subscribe
// first and read the log afterwards.
func (h *Hub) Subscribe(space string, s Subscriber) (cancel func()) {
	space = strings.Clone(space)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.topics[space] = append(h.topics[space], s) // readers see only the part that was there before
	if len(h.topics[space]) == 1 {
		h.watch(space)
	}
	return func() { h.unsubscribe(space, s) }
}

// watch and unwatch need h.mu.
func (h *Hub) watch(space string) {
	shard := h.layout.Of(space)
	w := h.shards[shard]
	if w == nil {
		w = &watched{spaces: map[string]struct{}{}}
		h.shards[shard] = w
	}
	h.homes[space], w.spaces[space] = shard, struct{}{}
	if w.source != nil {
		message{kind: kindWatch, shard: shard, space: space}.send(w.source)
	} else if !w.failed {
		h.attach(shard, w)
	}
}

func (h *Hub) unwatch(space string) {
	shard := h.homes[space]
	w := h.shards[shard]
	delete(h.homes, space)
	delete(w.spaces, space)
	if w.source != nil {
		message{kind: kindUnwatch, shard: shard, space: space}.send(w.source)
	}
}

func (h *Hub) unsubscribe(space string, s Subscriber) {
	h.mu.Lock()
	defer h.mu.Unlock()
	others := make([]Subscriber, 0, len(h.topics[space]))
	for _, other := range h.topics[space] {
		if other != s {
			others = append(others, other)
		}
	}
	if h.topics[space] = others; len(others) > 0 {
		return
	}
	delete(h.topics, space)
	h.unwatch(space)
}

// Run finds new sources for shards that have lost theirs, and for spaces that have moved, until ctx ends.
func (h *Hub) Run(ctx context.Context) {
	for count := 0; pause.For(ctx, reattachEvery); {
		h.mu.Lock()
		if now := h.layout.Count(); now != count {
			count = now
			for space := range h.topics {
				if h.layout.Of(space) != h.homes[space] {
					h.unwatch(space)
					h.watch(space)
				}
			}
		}
		for shard, w := range h.shards {
			if w.source != nil && !w.source.Local() && h.cluster.Current(shard) { // as after an election, or once this node has caught up
				message{kind: kindLeave, shard: shard}.send(w.source)
				w.source = nil
			}
			if w.source == nil && len(w.spaces) > 0 {
				h.attach(shard, w)
				if _, replicas := h.cluster.Route(shard); !w.polling && len(slices.DeleteFunc(slices.Clone(replicas), h.cluster.Peers().Down)) == 0 {
					w.polling = true
					go h.poll(ctx, w, slices.Collect(maps.Keys(w.spaces)))
				}
			}
		}
		h.mu.Unlock()
	}
}

// poll tells the subscribers of some spaces where their logs end, so that they fetch what they lack.
func (h *Hub) poll(ctx context.Context, w *watched, spaces []string) {
	for _, space := range spaces {
		limited, cancel := context.WithTimeout(ctx, pollTimeout)
		head, err := h.layout.Head(limited, space)
		isLate := limited.Err() != nil
		if cancel(); err == nil {
			h.publish(space, Update{Head: head})
		} else if isLate {
			break
		}
	}
	pause.For(ctx, pollEvery)
	h.mu.Lock()
	defer h.mu.Unlock()
	w.polling = false
}

// attach picks a source for a shard and watches its spaces there. The caller holds h.mu.
func (h *Hub) attach(shard uint32, w *watched) {
	address, ok := h.choose(shard, w.failed)
	if !ok {
		return
	}
	stream := h.upstreams[address]
	if stream == nil {
		var err error
		if stream, err = h.cluster.Peers().Open(context.Background(), address, method); err != nil {
			return
		}
		h.upstreams[address] = stream
		go h.receive(address, stream)
	}
	w.source = stream
	for space := range w.spaces {
		message{kind: kindWatch, shard: shard, space: space}.send(stream)
	}
}

// choose prefers this node's own replica, and then the leader, which applies changes first.
func (h *Hub) choose(shard uint32, failed bool) (address string, ok bool) {
	leader, replicas := h.cluster.Route(shard)
	switch {
	case h.cluster.Current(shard):
		return h.cluster.Peers().Address(), true
	case leader != "" && !failed:
		return leader, true
	case len(replicas) > 0:
		return replicas[rand.N(len(replicas))], true
	}
	return "", false
}

func (h *Hub) receive(address string, stream *peer.Stream) {
	for h.receiveOne(stream) == nil {
	}
	_ = stream.Close()
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.upstreams, address)
	for _, w := range h.shards {
		if w.source == stream {
			w.source, w.failed = nil, true
		}
	}
}

func (h *Hub) receiveOne(stream *peer.Stream) error {
	received, err := stream.Recv(context.Background())
	if err != nil {
		return err
	}
	encoded := wire.Freeze(received)
	if h.publishChange(encoded) {
		return nil
	}
	m, err := decodeMessage(encoded)
	if err != nil {
		return err
	}
	if m.kind == kindHead {
		h.publish(m.space, Update{Head: m.position})
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if w := h.shards[m.shard]; w != nil && w.source == stream {
		w.source, w.failed = nil, true
		message{kind: kindLeave, shard: m.shard}.send(stream)
	}
	return nil
}

// publishChange reports whether the frame was a change.
func (h *Hub) publishChange(frame string) bool {
	var change wire.Change
	_, err := wire.DecodeChange(frame, &change)
	if err == nil {
		h.publish(change.Space, Update{change.Last(), frame, change.Previous(), change.Revision, change.MayDepart()})
	}
	return err == nil
}

func (h *Hub) publish(space string, update Update) {
	h.mu.RLock()
	subscribers := h.topics[space]
	h.mu.RUnlock()
	for some := range slices.Chunk(subscribers, prefetchedSubscribers) {
		for _, s := range some {
			if p, ok := s.(Prefetcher); ok {
				p.Prefetch()
			}
		}
		for _, s := range some {
			s.Changed(update)
		}
	}
}
