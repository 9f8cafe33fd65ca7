package space

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A shard is sent to another replica as its keys and values in order, each with its length; then
// an empty key; then a checksum of all that.
//
// A transfer keeps the store's tables as they were when it began, with any values that have been erased since, in any shard.
// So once it has outlasted an erasure, it goes on from a later moment. It then begins a new pass over the keys, which has
// only what has changed until it reaches the point where the last pass stopped. The receiver merges each pass into what it has.
//
// The changes may take long to send, as when an erased field was in every page. Both ends keep the old values meanwhile. So a pass
// may hurry: it has the receiver drop all that it has yet to bring up to date, or it stops before it has gained much.
//
// If that happens again and again, the shard changes faster than it can be sent. The copy is then paced: edits wait whenever the shard
// has changed by more than a share of what the pass has sent. A paced pass ends in time even if nothing is erased, so its changes stay few.
const (
	maxTransferItemBytes = 1 << 30
	transferBufferBytes  = 256 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// readTransfer calls f with each key and value of a stream, which are valid until the next.
func readTransfer(r *bufio.Reader, f func(k, stored []byte) error) (err error) {
	in := transferReader{Reader: r}
	var k, stored []byte
	for {
		if k, err = in.item(k); err != nil {
			return err
		}
		if len(k) == 0 {
			break
		}
		if stored, err = in.item(stored); err != nil {
			return err
		}
		if err := f(k, stored); err != nil {
			return err
		}
	}
	var sum uint32
	if err := binary.Read(r, binary.BigEndian, &sum); err != nil {
		return err
	}
	if sum != in.sum {
		return fmt.Errorf("%w: the checksum of a shard is wrong", wire.ErrMalformed)
	}
	return nil
}

type transferReader struct {
	*bufio.Reader
	sum uint32
}

// item takes memory as the bytes arrive, and not on the word of their length.
func (in *transferReader) item(buffer []byte) ([]byte, error) {
	n, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, err
	}
	if n > maxTransferItemBytes {
		return nil, wire.ErrMalformed
	}
	buffer = wire.AppendUint(buffer[:0], n)
	in.sum = crc32.Update(in.sum, castagnoli, buffer)
	for buffer = buffer[:0]; len(buffer) < int(n) && err == nil; {
		have := len(buffer)
		more := min(int(n)-have, transferBufferBytes)
		buffer = slices.Grow(buffer, more)[:have+more]
		_, err = io.ReadFull(in, buffer[have:])
	}
	in.sum = crc32.Update(in.sum, castagnoli, buffer)
	return buffer, err
}
