// Package feed carries changes from the replicas that apply them to the nodes whose devices follow
// them. A change crosses the network once for each such node, however many devices it has.
//
// A feed may repeat changes or skip them, and may come from a replica that lags. It promises one
// thing: a subscriber soon hears of a position at least as high as any that has been committed.
// One that finds a gap pulls the log to fill it. So nothing here is stored, retried or ordered,
// and any failure is met by subscribing again somewhere else.
package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// method names the stream that a hub keeps to each of its sources.
const method = "feed"

// A message is one of these kinds, a shard, a space and a position. A source also sends changes,
// as frames, whose kind is none of these.
const (
	kindWatch   = iota + 1 // hub: send this space's head, and then its changes
	kindUnwatch            // hub: stop
	kindLeave              // hub: stop for every space of this shard
	kindHead               // source: this space's log has reached this position
	kindLost               // source: I can no longer speak for this shard
)

// healthCheck is how often a source makes sure that its replicas are still in touch.
const healthCheck = 500 * time.Millisecond

type message struct {
	kind     uint64
	shard    uint32
	space    string
	position uint64
}

// send ignores errors: a stream that fails is closed, which its reader sees.
func (m message) send(stream *peer.Stream) {
	b := wire.AppendUint(wire.AppendUint(make([]byte, 0, 64), m.kind), m.shard)
	_ = stream.Send(wire.AppendUint(wire.AppendString(b, m.space), m.position))
}

func decodeMessage(encoded string) (message, error) {
	r := wire.NewReader(encoded)
	return message{r.Uint(), r.Uint32(), r.Text(), r.Uint()}, r.End()
}

// Replicas is what a source needs of the replicas on its node.
type Replicas interface {
	// Current reports whether a shard has a replica here that is in touch with its leader.
	Current(shard uint32) bool
	Head(shard uint32, space string) (uint64, error)
}

// A Source sends the changes that this node's replicas apply to the hubs that watch them.
type Source struct {
	mu     sync.RWMutex
	shards map[uint32]watchers
	local  *Hub // this node's own
}

// watchers are the streams that watch each space of one shard.
type watchers map[string][]*peer.Stream

// NewSource returns a source that nobody watches.
func NewSource() *Source { return &Source{shards: map[uint32]watchers{}} }

// Serve takes streams from hubs until ctx ends. One of those may be local, the hub of this node.
func (s *Source) Serve(ctx context.Context, network *peer.Network, replicas Replicas, local *Hub) {
	s.local = local
	network.HandleStream(method, func(ctx context.Context, stream *peer.Stream) {
		defer s.forget(stream)
		for s.serveOne(ctx, stream, replicas) == nil {
		}
	})
	for pause.For(ctx, healthCheck) {
		for _, shard := range s.watchedShards() {
			if !replicas.Current(shard) {
				s.Skipped(shard)
			}
		}
	}
}

func (s *Source) serveOne(ctx context.Context, stream *peer.Stream, replicas Replicas) error {
	encoded, err := stream.Recv(ctx)
	if err != nil {
		return err
	}
	m, err := decodeMessage(wire.Freeze(encoded))
	if err != nil {
		return err
	}
	s.update(m, stream)
	if m.kind == kindWatch {
		// The head is read after the watch is in place, so no change falls between the two.
		reply := message{kind: kindHead, shard: m.shard, space: m.space}
		if reply.position, err = replicas.Head(m.shard, m.space); err != nil || !replicas.Current(m.shard) {
			reply.kind = kindLost
		}
		reply.send(stream)
	}
	return nil
}

func (s *Source) update(m message, stream *peer.Stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := s.shards[m.shard]
	switch m.kind {
	case kindWatch:
		if w == nil {
			w = watchers{}
			s.shards[m.shard] = w
		}
		if !slices.Contains(w[m.space], stream) {
			w[m.space] = append(w[m.space], stream)
		}
	case kindUnwatch:
		w.remove(m.space, stream)
	case kindLeave:
		for space := range w {
			w.remove(space, stream)
		}
	}
}

func (w watchers) remove(space string, stream *peer.Stream) {
	if rest := slices.DeleteFunc(w[space], func(s *peer.Stream) bool { return s == stream }); len(rest) > 0 {
		w[space] = rest
	} else {
		delete(w, space)
	}
}

func (s *Source) forget(stream *peer.Stream) {
	for _, shard := range s.watchedShards() {
		s.update(message{kind: kindLeave, shard: shard}, stream)
	}
}

func (s *Source) watchedShards() (shards []uint32) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for shard := range s.shards {
		shards = append(shards, shard)
	}
	return shards
}

// Appended sends a change, which it keeps, to the hubs that watch its space. This node's own subscribers have it when
// Appended returns. So the author's echo is queued before its verdict, and the two share a packet.
func (s *Source) Appended(shard uint32, space string, frame []byte) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, stream := range s.shards[shard][space] {
		if stream.Local() {
			s.local.publishChange(wire.Freeze(frame))
		} else {
			_ = stream.SendSoon(frame) // a stream that overflows breaks, and its hub starts again
		}
	}
}

// Skipped tells the hubs that watch a shard to start again, because they may have missed changes.
func (s *Source) Skipped(shard uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	told := map[*peer.Stream]bool{}
	for _, streams := range s.shards[shard] {
		for _, stream := range streams {
			if !told[stream] {
				told[stream] = true
				message{kind: kindLost, shard: shard}.send(stream)
			}
		}
	}
	delete(s.shards, shard)
}
