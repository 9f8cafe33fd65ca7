// Package pieces takes a long request body in several requests, since a proxy may limit the size of each.
//
// The node that gets the first piece reads the whole body, as it arrives, and keeps none of it. A load balancer may
// send a later piece to another node, which passes it on.
package pieces

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/contain"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// MaxBytes bounds one piece.
	MaxBytes = 4 << 20
	method   = "piece"
	// idleTimeout is how long a body waits for its next piece, and how long its result is kept for a repeat of the last.
	idleTimeout = 2 * time.Minute
)

var errUnknown = errors.New("the earlier pieces of this body are gone: send it again from the start")

// A Receiver holds the bodies that one node is reading.
type Receiver struct {
	node   *cluster.Node
	logger *slog.Logger
	bodies sync.Map // by name
}

type body struct {
	length int64
	pipe   *io.PipeWriter
	idle   *time.Timer
	done   chan struct{}
	result error // once done

	mu       sync.Mutex
	received int64
}

// New returns a receiver, which also takes the pieces that other nodes pass on.
func New(node *cluster.Node, logger *slog.Logger) *Receiver {
	r := &Receiver{node: node, logger: logger}
	node.Peers().Handle(method, func(ctx context.Context, request []byte) ([]byte, error) {
		in := wire.NewReader(string(request))
		name, offset, data := in.Text(), in.Uint(), in.Rest()
		if err := in.Done(); err != nil {
			return nil, err
		}
		return nil, r.addHere(ctx, name, int64(offset), []byte(data))
	})
	return r
}

// Begin starts read on a body of so many bytes, and returns the name under which to add its pieces.
func (r *Receiver) Begin(length int64, read func(context.Context, io.Reader) error) string {
	name := rand.Text() + "@" + r.node.Peers().Address()
	ctx, cancel := context.WithCancel(context.Background())
	from, to := io.Pipe()
	b := &body{length: length, pipe: to, done: make(chan struct{})}
	b.idle = time.AfterFunc(idleTimeout, func() {
		r.bodies.Delete(name)
		to.CloseWithError(errUnknown)
		cancel()
	})
	r.bodies.Store(name, b)
	go func() {
		b.result = contain.Run(r.logger, func() error { return read(ctx, from) })
		close(b.done)
		from.Close()
	}()
	return name
}

// Add gives a body its next piece, or one that it has had. The last piece gets the result of reading the whole.
func (r *Receiver) Add(ctx context.Context, name string, offset int64, data []byte) error {
	_, address, _ := strings.Cut(name, "@")
	isThere := func(node cluster.NodeInfo) bool { return node.Address == address }
	if address == r.node.Peers().Address() || !slices.ContainsFunc(r.node.Nodes(), isThere) {
		return r.addHere(ctx, name, offset, data)
	}
	request := append(wire.AppendUint(wire.AppendString(nil, name), offset), data...)
	_, err := r.node.Peers().Call(ctx, address, method, request)
	return err
}

func (r *Receiver) addHere(ctx context.Context, name string, offset int64, data []byte) error {
	found, ok := r.bodies.Load(name)
	if !ok {
		return errUnknown
	}
	b := found.(*body)
	b.idle.Reset(idleTimeout)
	if more, err := b.write(offset, data); more || err != nil {
		return err
	}
	select {
	case <-b.done:
		return b.result
	case <-ctx.Done():
		return ctx.Err()
	}
}

// write reports whether the reader wants more.
func (b *body) write(offset int64, data []byte) (more bool, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	end := offset + int64(len(data))
	if offset < 0 || offset > b.received || end > b.length {
		return false, fmt.Errorf("%d bytes of %d have arrived, so a piece from %d to %d does not fit", b.received, b.length, offset, end)
	} else if end > b.received {
		if _, err := b.pipe.Write(data[b.received-offset:]); err != nil {
			return false, nil // the reader has ended, and its result says why
		}
		b.received = end
	}
	if b.received == b.length {
		b.pipe.Close()
	}
	return end < b.length, nil
}
