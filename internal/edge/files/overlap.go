package files

import (
	"bytes"
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/contain"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// To store a file takes two commits and a write to the store. A device with many photos does not wait for those. It numbers its
// uploads, and sends the bytes of one directly behind those of the last. The socket answers each piece as it reads it, and a
// goroutine for each file does the rest and sends its outcome. The claims and receipts of files that overlap share their commits.

const (
	// A socket reads no further while so many files have no outcome, or so many of their bytes wait for their goroutines.
	maxOverlappingFiles = 64
	maxWaitingBytes     = 4 * wire.MaxFilePart
	// maxWaitingPieces is the same for the pieces of one file.
	maxWaitingPieces = 64
)

// overlapping is the numbered uploads of one socket.
type overlapping struct {
	places, waiting *semaphore.Weighted
	storing         sync.WaitGroup
	// pieces takes the bytes of the last upload, until another begins. It is nil if that has no number.
	pieces   chan []byte
	received int64
}

func newOverlapping() overlapping {
	return overlapping{places: semaphore.NewWeighted(maxOverlappingFiles), waiting: semaphore.NewWeighted(maxWaitingBytes)}
}

// beginNumbered starts an upload whose outcome is sent under its request's id.
func (c *socket) beginNumbered(ctx context.Context, request wire.FileRequest, file schema.FileRef) error {
	if err := c.places.Acquire(ctx, 1); err != nil {
		return err
	}
	pieces := make(chan []byte, maxWaitingPieces)
	c.pieces, c.received = pieces, 0
	c.storing.Go(func() {
		defer c.places.Release(1)
		var outcome wire.FileAnswer
		if err := contain.Run(c.Logger, func() (err error) {
			outcome, err = c.store(ctx, request.Space, file, pieces)
			return err
		}); err != nil {
			outcome = answerTo(err)
		}
		outcome.ID = request.ID
		_ = c.send(ctx, wire.AppendFileHead(nil, outcome)) // a device that does not hear it asks again
		for piece := range pieces {
			c.release(piece)
		}
	})
	return nil
}

// pass hands the next bytes to the goroutine of the last numbered upload.
func (c *socket) pass(ctx context.Context, data []byte) error {
	if err := c.waiting.Acquire(ctx, int64(len(data))); err != nil {
		return err
	} else if !c.account.TryBuffer(len(data)) {
		c.waiting.Release(int64(len(data)))
		return budget.ErrNoRoom
	}
	c.pieces <- bytes.Clone(data)
	c.received += int64(len(data))
	return nil
}

func (c *socket) release(piece []byte) {
	c.waiting.Release(int64(len(piece)))
	c.account.Release(len(piece))
}

// store takes a file's bytes from its start. If an earlier connection has sent some, it says how many and takes none.
func (c *socket) store(ctx context.Context, name string, file schema.FileRef, pieces <-chan []byte) (outcome wire.FileAnswer, _ error) {
	stop := c.sayStillWorking(ctx)
	upload, err := c.Begin(ctx, c.grant, c.account, name, file)
	if stop(); err != nil {
		return outcome, err
	}
	defer upload.Close()
	progress := upload.Progress()
	for isWanted := progress.Received == 0; isWanted && !progress.Stored; progress = upload.Progress() {
		var piece []byte
		if piece, isWanted = <-pieces; isWanted {
			if err := c.write(ctx, upload, piece); err != nil {
				return outcome, err
			}
		}
	}
	return wire.FileAnswer{Received: progress.Received, Stored: progress.Stored}, nil
}

func (c *socket) write(ctx context.Context, upload *Upload, piece []byte) error {
	defer c.release(piece)
	defer c.sayStillWorking(ctx)()
	return upload.Write(ctx, piece)
}
