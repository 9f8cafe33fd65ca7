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
	// Rest, unless it is nil, is called between the pieces of long data, so that other work can go first.
	Rest func()
}

// pieceBytes is how much is packed between two rests, in about a millisecond. A [Packer] takes none for less than longBytes.
const pieceBytes, longBytes = 128 << 10, 1 << 20

// writePieces gives data to an encoder, whose Close reports any error. rest may be nil.
func writePieces(encoder *zstd.Encoder, data []byte, rest func()) {
	for ; rest != nil && len(data) > pieceBytes; data = data[pieceBytes:] {
		_, _ = encoder.Write(data[:pieceBytes])
		rest()
	}
	_, _ = encoder.Write(data)
}

// encode returns data packed, or else as it is.
func (p Packer) encode(encoder *zstd.Encoder, data []byte) []byte {
	room := p.Arena.Room(len(data) * 9 / 16)
	if p.Rest == nil || len(data) < longBytes {
		return encoder.EncodeAll(data, room)
	}
	out := bytes.NewBuffer(room)
	encoder.Reset(out)
	defer encoder.Reset(nil) // or its pool would keep the bytes
	if writePieces(encoder, data, p.Rest); encoder.Close() != nil {
		return data
	}
	return out.Bytes()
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
		if packed := p.encode(encoder, bytesOf(data)); len(packed) < len(data) {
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
	rest    func()        // see [ResultWriter.NewRest]
}

var packStreams = sync.Pool{New: func() any { return &packStream{encoder: newEncoder(zstd.SpeedDefault)} }}

func newPackStream(newRest func() func()) *packStream {
	s := packStreams.Get().(*packStream)
	if s.rest = nil; newRest != nil {
		s.rest = newRest()
	}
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
		writePieces(s.encoder, block, s.rest)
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
