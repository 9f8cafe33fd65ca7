package wire

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// zstdWindowBytes is how far back packed data may refer. A device sets this much memory aside.
const zstdWindowBytes = 256 << 10

// PackToKeep is [Pack] for what a server stores. Zstandard makes it no smaller than deflate does, but
// a server unpacks it four times as fast. The same data always gives the same bytes.
func PackToKeep(data string) Packed { return Packer{}.Pack(data) }

// PackQuickly is [PackToKeep] for data that is small and soon dropped. Its tables are a fifth of the size, and
// to bring them into the processor's cache is much of the work.
func PackQuickly(data string) Packed { return Packer{IsQuick: true}.Pack(data) }

// A Packer is [PackToKeep] with some choices.
type Packer struct {
	// IsQuick has it pack as [PackQuickly] does. A page then takes a third less time, and is a twelfth larger.
	IsQuick bool
	// Arena, which may be nil, has the packed bytes.
	Arena *Arena
}

// Pack compresses data, unless that would not make it smaller.
func (p Packer) Pack(data string) Packed {
	encoders := &thoroughEncoders
	if p.IsQuick {
		encoders = &quickEncoders
	}
	if len(data) >= minPackBytes {
		encoder := encoders.Get().(*zstd.Encoder)
		defer encoders.Put(encoder)
		if packed := encoder.EncodeAll(bytesOf(data), p.Arena.Room(len(data)*9/16)); len(packed) < len(data) {
			return Packed{Codec: Zstd, Size: len(data), Data: Freeze(packed)}
		}
	}
	return Packed{Size: len(data), Data: data}
}

// streamedBytes is the size from which data is worth a [packStream], and streamedBlockBytes how much that packs at a time.
const streamedBytes, streamedBlockBytes = 32 << 10, 16 << 10

// A packStream is [PackToKeep] for data that is still being written. Other goroutines pack it block by block, so the writer waits only for the last.
type packStream struct {
	encoder *zstd.Encoder
	out     bytes.Buffer
	size    int           // of the blocks so far
	packed  chan struct{} // is closed once those are packed
}

var packStreams = sync.Pool{New: func() any { return &packStream{encoder: newEncoder(zstd.SpeedDefault)} }}

func newPackStream() *packStream {
	s := packStreams.Get().(*packStream)
	s.out.Reset()
	s.encoder.Reset(&s.out)
	s.size, s.packed = 0, make(chan struct{})
	close(s.packed)
	return s
}

// extend takes all of the data so far, which must not change until the stream is finished.
func (s *packStream) extend(data []byte) {
	block := data[s.size:]
	if len(block) < streamedBlockBytes {
		return
	}
	earlier, packed := s.packed, make(chan struct{})
	s.size, s.packed = len(data), packed
	go func() {
		defer close(packed)
		<-earlier
		_, _ = s.encoder.Write(block) // Close reports any error again
		_ = s.encoder.Flush()
	}()
}

// finish returns the data packed, and ends the use of the stream.
func (s *packStream) finish(data string) Packed {
	defer packStreams.Put(s)
	<-s.packed
	if _, err := s.encoder.Write(bytesOf(data[s.size:])); err != nil || s.encoder.Close() != nil || s.out.Len() >= len(data) {
		return Packed{Size: len(data), Data: data}
	}
	return Packed{Codec: Zstd, Size: len(data), Data: s.out.String()}
}

// An encoder's own pool goes round one set of tables for each core, so that all of them are cold.
// These pools give back the one that was last used. The options are valid, so nothing can fail.
var (
	thoroughEncoders = sync.Pool{New: func() any { return newEncoder(zstd.SpeedDefault) }}
	quickEncoders    = sync.Pool{New: func() any { return newEncoder(zstd.SpeedFastest) }}
	zstdDecoders     = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
			zstd.WithDecoderMaxWindow(zstdWindowBytes))
		return decoder
	}}
)

func newEncoder(level zstd.EncoderLevel) *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(zstdWindowBytes))
	return encoder
}

// zstdSlack is spare room after the output, with which the decoder copies in whole words.
const zstdSlack = 16

// unzstd fills out, and reports whether data held exactly that much. It may write in the zstdSlack
// bytes after out, which must have the capacity.
func unzstd(out []byte, data string) bool {
	decoder := zstdDecoders.Get().(*zstd.Decoder)
	defer zstdDecoders.Put(decoder)
	got, err := decoder.DecodeAll(bytesOf(data), out[:0:len(out)+zstdSlack])
	if err != nil || len(got) != len(out) {
		return false
	}
	copy(out, got) // which does nothing, unless the decoder has moved its output
	return true
}
