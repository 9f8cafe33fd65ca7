package budget

import (
	"bytes"
	"context"
	"io"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// Suppose that Mallory sends fifteen bodies of 8 MB at once, which her share of memory has room for. Fifteen goroutines
// then fill new memory as fast as they can, the heap doubles several times, and everybody's requests wait at every step
// for a core or for the garbage collector. So a subject's large messages enter memory at a steady rate, with no
// more than a short burst, however much time it has in hand.
const (
	// pieceBytes is how much of a message is read at a time. A message that is shorter never waits.
	pieceBytes = 64 << 10
	// perTakenByte is how long a byte of new memory takes. A large message is copied twice, so it gets 50 MB a second.
	perTakenByte = 10 * time.Nanosecond
)

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// ReadUpTo reads r to its end, or to a limit. It keeps a large message in pieces until it is whole, so one that never
// ends holds what has arrived, and no buffer that has grown to twice that. The caller charges the memory.
func (a *Account) ReadUpTo(ctx context.Context, r io.Reader, limit int) ([]byte, error) {
	buffer := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buffer)
	var pieces [][]byte
	for size := 0; ; {
		buffer.Reset()
		n, err := buffer.ReadFrom(io.LimitReader(r, int64(min(limit-size, pieceBytes))))
		if size += int(n); err != nil {
			return nil, err
		} else if size < pieceBytes {
			return bytes.Clone(buffer.Bytes()), nil
		} else if n < pieceBytes {
			if err := a.Intake(ctx, size); err != nil {
				return nil, err
			}
			return bytes.Join(append(pieces, buffer.Bytes()), nil), nil
		} else if err := a.Intake(ctx, pieceBytes); err != nil {
			return nil, err
		}
		pieces = append(pieces, bytes.Clone(buffer.Bytes()))
	}
}

// Intake waits until the subject may fill so many more bytes of the node's memory.
func (a *Account) Intake(ctx context.Context, bytes int) error {
	return a.Steady(ctx, time.Duration(bytes)*perTakenByte)
}

// Steady waits until the subject's last piece of bulky work has had its time, and gives this piece so much. Unlike
// [Account.Pace] it allows no burst, so others' work gets through between the pieces.
func (a *Account) Steady(ctx context.Context, work time.Duration) error {
	if a.unlimited() {
		return nil
	}
	now := time.Now()
	a.mu.Lock()
	wait := max(a.taken.Sub(now), -window)
	a.taken = now.Add(wait + work)
	a.mu.Unlock()
	if wait > 0 && !pause.For(ctx, wait) {
		return ErrNoTime
	}
	return nil
}
