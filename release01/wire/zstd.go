package wire

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// zstdWindowBytes is how far back packed data may refer. A device sets this much memory aside.
const zstdWindowBytes = 256 << 10

// PackToKeep is [Pack] for what a server stores. Zstandard makes it no smaller than deflate does, but
// a server unpacks it four times as fast. The same data always gives the same bytes.
func PackToKeep(data string) Packed { return packWith(&thoroughEncoders, data) }

// PackQuickly is [PackToKeep] for data that is small and soon dropped. Its tables are a fifth of the size, and
// to bring them into the processor's cache is much of the work.
func PackQuickly(data string) Packed { return packWith(&quickEncoders, data) }

func packWith(encoders *sync.Pool, data string) Packed {
	if len(data) >= minPackBytes {
		encoder := encoders.Get().(*zstd.Encoder)
		defer encoders.Put(encoder)
		if packed := encoder.EncodeAll(bytesOf(data), make([]byte, 0, len(data)/2)); len(packed) < len(data) {
			return Packed{Codec: Zstd, Size: len(data), Data: Freeze(packed)}
		}
	}
	return Packed{Size: len(data), Data: data}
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
