package routing

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A node that wants a shard opens a stream to its leader, and sends the shard and the index that
// the copy must include. It gets pages, and answers each with an empty message, so that only
// pagesAhead are ever in memory. A page starts with its kind.
const (
	copyMethod = "backup"

	pageData   = 0
	pageEnd    = 1
	pageFailed = 2 // the reason follows

	pageBytes  = 256 << 10
	pagesAhead = 8
	// pageTimeout is how long either end waits for the other. A reader that has stalled would
	// otherwise keep old files of the store from being deleted.
	pageTimeout = 2 * time.Minute
	// A leader waits up to applyTimeout to have applied the index, and looks every applyPoll.
	applyTimeout, applyPoll = 10 * time.Second, 10 * time.Millisecond

	// windowBytes is how far back compression looks, and so the memory that a reader needs.
	windowBytes = 4 << 20
)

// ServeCopies lets any node copy the replicas in a store, for a split or a backup.
func ServeCopies(network *peer.Network, replicas *machine.Store) {
	network.HandleStream(copyMethod, func(ctx context.Context, stream *peer.Stream) {
		last := []byte{pageEnd}
		if err := sendCopy(&pager{ctx: ctx, stream: stream}, replicas); err != nil {
			last = append([]byte{pageFailed}, err.Error()...)
		}
		// The asker hangs up once it has the last page. Until then it may still be answering others.
		for err := stream.Send(last); err == nil; {
			_, err = receive(ctx, stream)
		}
	})
}

func sendCopy(out *pager, replicas *machine.Store) error {
	request, err := receive(out.ctx, out.stream)
	if err != nil {
		return err
	}
	r := wire.NewReader(string(request))
	shard, index := r.Uint32(), r.Uint()
	if err := r.End(); err != nil {
		return err
	}
	packer, err := zstd.NewWriter(out, zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(windowBytes), zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return err
	}
	// The index may come from a follower, which can apply an entry before its leader does.
	patience, cancel := context.WithTimeout(out.ctx, applyTimeout)
	defer cancel()
	for err = replicas.Backup(shard, index, packer); errors.Is(err, store.ErrBehind) && pause.For(patience, applyPoll); {
		err = replicas.Backup(shard, index, packer)
	}
	if err != nil {
		return err
	}
	return packer.Close()
}

// A pager writes to a stream no faster than the other end reads.
type pager struct {
	ctx    context.Context
	stream *peer.Stream
	sent   int
}

func (p *pager) Write(data []byte) (written int, err error) {
	for written < len(data) {
		if p.sent++; p.sent > pagesAhead {
			if _, err := receive(p.ctx, p.stream); err != nil {
				return written, err
			}
		}
		page := data[written:min(written+pageBytes, len(data))]
		if err := p.stream.Send(append([]byte{pageData}, page...)); err != nil {
			return written, err
		}
		written += len(page)
	}
	return written, nil
}

func receive(ctx context.Context, stream *peer.Stream) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	return stream.Recv(ctx)
}

// Barrier returns an index that a replica has reached once it holds every edit that its shard
// acknowledged before the call.
func (c *Client) Barrier(ctx context.Context, shard uint32) (uint64, error) {
	holding, err := Ask(ctx, c, shard, query.Holds, struct{}{})
	if err == nil && holding.Bounds[command.Closed] < holding.Bounds[command.Purged] {
		err = space.ErrMoved // two parts would have those spaces
	}
	return holding.Applied, err
}

// ReadCopy is [Client.Copy] and [Unpack] in one.
func (c *Client) ReadCopy(ctx context.Context, shard uint32, index uint64, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		w.CloseWithError(c.Copy(ctx, shard, index, func(page []byte) error {
			_, err := w.Write(page)
			return err
		}))
	}()
	return Unpack(r, read)
}

// Copy passes on the compressed backup of a shard, which includes the entry at index.
func (c *Client) Copy(ctx context.Context, shard uint32, index uint64, write func([]byte) error) error {
	leader, _ := c.node.Route(shard)
	if leader == "" {
		return fmt.Errorf("shard %d has no leader", shard)
	}
	stream, err := c.node.Peers().Open(ctx, leader, copyMethod)
	if err != nil {
		return err
	}
	defer stream.Close()
	for next := wire.AppendUint(wire.AppendUint(nil, shard), index); ; next = nil {
		if err := stream.Send(next); err != nil {
			return err
		}
		switch page, err := receive(ctx, stream); {
		case err != nil:
			return err
		case len(page) == 0:
			return wire.ErrMalformed
		case page[0] == pageEnd:
			return nil
		case page[0] == pageFailed:
			return errors.New(string(page[1:]))
		default:
			if err := write(page[1:]); err != nil {
				return err
			}
		}
	}
}

// Unpack calls read with the decompressed bytes of a part.
func Unpack(part io.Reader, read func(io.Reader) error) error {
	unpacker, err := zstd.NewReader(part, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowBytes))
	if err != nil {
		return err
	}
	defer unpacker.Close()
	return read(unpacker)
}
