// Package polling carries a WebSocket over ordinary POST requests, for devices on networks that block upgrades.
// spec/protocol.md has the format, and journal/polling.md the reasons.
//
// The package moves bytes, and knows nothing of tokens or messages. It hands each connection to the handler that
// serves real WebSockets, as an upgrade, so every limit and guard of that handler applies.
//
// A connection lives on the node that opened it. A load balancer may send its later requests to any node, which
// passes them on. No request or answer is streamed, so a proxy may buffer both.
package polling

import (
	"container/list"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"strconv"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/descriptors"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const peerMethod = "poll"

var (
	errGone = errors.New("the connection has ended")
	errBusy = errors.New("the node cannot take this request now")
)

// A step is what a request asks of an open connection.
type step struct {
	verb, name string
	offset     uint64
	data       []byte
}

// A Server holds the connections that one node has opened.
type Server struct {
	node   *cluster.Node
	logger *slog.Logger
	most   int

	serving context.Context // ends when the node drains
	drain   context.CancelFunc

	mu         sync.Mutex
	conns      map[string]*conn
	unanswered list.List // of *conn whose handlers have said nothing, oldest first
}

// New returns a server, which also takes the requests that other nodes pass on.
func New(node *cluster.Node, logger *slog.Logger) *Server {
	s := &Server{node: node, logger: logger, most: descriptors.Connections(), conns: map[string]*conn{}}
	s.serving, s.drain = context.WithCancel(context.Background())
	node.Peers().Handle(peerMethod, func(ctx context.Context, request []byte) ([]byte, error) {
		in := wire.NewReader(string(request))
		asked := step{in.Text(), in.Text(), in.Uint(), []byte(in.Rest())}
		if err := in.Done(); err != nil {
			return nil, err
		}
		return s.runHere(ctx, asked)
	})
	return s
}

// Count returns how many connections live on this node.
func (s *Server) Count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.conns)
}

// Drain stops passing requests on, since one that waits at another node would hold up this one's shutdown.
// This node's own connections are ended by their handlers, which first tell the devices why.
func (s *Server) Drain() { s.drain() }

// add makes a connection. Connections hold no file descriptors, so the limit that those put on sockets is repeated
// here. At that limit the oldest that has not been answered gives way, as it has yet to show a token.
func (s *Server) add() (string, *conn, error) {
	name := tagOf(s.node.Peers().Address()) + "." + rand.Text()
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.conns) >= s.most {
		if s.unanswered.Len() == 0 {
			return "", nil, errBusy
		}
		go s.unanswered.Remove(s.unanswered.Front()).(*conn).discard()
	}
	var place *list.Element
	answered := func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unanswered.Remove(place)
	}
	c := newConn(sync.OnceFunc(answered), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unanswered.Remove(place)
		delete(s.conns, name)
	})
	s.conns[name], place = c, s.unanswered.PushBack(c)
	return name, c, nil
}

// tagOf names a node without showing its address to a caller who has no token.
func tagOf(address string) string { return strconv.FormatUint(xxh3.HashString(address), 36) }

// run takes a step at whichever node has its connection.
func (s *Server) run(ctx context.Context, asked step) ([]byte, error) {
	if tag, _, _ := strings.Cut(asked.name, "."); tag != tagOf(s.node.Peers().Address()) {
		for _, node := range s.node.Nodes() {
			if tagOf(node.Address) == tag {
				return s.runAt(ctx, node.Address, asked)
			}
		}
	}
	return s.runHere(ctx, asked)
}

func (s *Server) runAt(ctx context.Context, address string, asked step) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.serving, cancel)()
	request := wire.AppendUint(wire.AppendString(wire.AppendString(nil, asked.verb), asked.name), asked.offset)
	answer, err := s.node.Peers().Call(ctx, address, peerMethod, append(request, asked.data...))
	if err == nil {
		return answer, nil
	} else if s.serving.Err() != nil {
		return nil, errBusy
	}
	return nil, errGone // a new connection is quicker than waiting for a node that may be dead
}

func (s *Server) runHere(ctx context.Context, asked step) ([]byte, error) {
	s.mu.Lock()
	c := s.conns[asked.name]
	s.mu.Unlock()
	if c == nil {
		return nil, errGone
	}
	return c.run(ctx, asked)
}
