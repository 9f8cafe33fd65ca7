package wire

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/flate"
)

// A Codec says how the bytes of a [Packed] are compressed.
type Codec uint8

// The codecs. Every device can unpack all of them in plain JavaScript.
const (
	Plain   Codec = iota // not compressed
	Deflate              // RFC 1951, with no header and no checksum
	Zstd                 // RFC 8878, with no checksum; only a server packs with it
	codecs
)

// minPackBytes is the least that is worth trying to compress. A single live edit is usually smaller.
const minPackBytes = 160

// deflateLevel is the first at which the library searches thoroughly. Higher ones gain under 1% on edits.
const deflateLevel = 7

// Packed is the envelope of everything that is compressed, on the wire and on disk. It states its
// unpacked size, so a reader can refuse it before doing any work, and unpacking never yields more.
type Packed struct {
	Codec Codec
	Size  int // of the data once it is unpacked
	Data  string
}

// Pack compresses data, unless that would not make it smaller.
func Pack(data string) Packed { return packSections(data, nil) }

// packSections is Pack for data made of sections that are unlike each other, and end at these offsets.
// Each gets a Huffman table of its own, which the reader need not know.
func packSections(data string, ends []int) Packed {
	if len(data) >= minPackBytes {
		if packed := deflate(data, ends); len(packed) < len(data) {
			return Packed{Codec: Deflate, Size: len(data), Data: packed}
		}
	}
	return Packed{Size: len(data), Data: data}
}

// Unpack returns the data, or an error if it has more than limit bytes or is not what it claims.
// Plain data is returned without a copy.
func (p Packed) Unpack(limit int) (string, error) { return p.UnpackIn(nil, limit) }

// UnpackIn is Unpack for a caller who needs the data only until it releases an arena.
func (p Packed) UnpackIn(arena *Arena, limit int) (string, error) {
	if p.Codec == Plain && p.Size <= limit {
		return p.Data, nil
	}
	data, err := p.AppendUnpacked(p.room(arena, limit), limit)
	return Freeze(data), err
}

// room returns memory to unpack into, unless the data is over a limit.
func (p Packed) room(arena *Arena, limit int) []byte {
	if p.Size > limit {
		return nil
	}
	return arena.Room(p.Size + zstdSlack)
}

// AppendUnpacked is Unpack into memory that the caller reuses.
func (p Packed) AppendUnpacked(b []byte, limit int) ([]byte, error) {
	return p.appendUnpacked(b, limit, math.MaxInt)
}

func (p Packed) appendUnpacked(b []byte, limit, maxBlocks int) ([]byte, error) {
	if p.Size > limit {
		return b, fmt.Errorf("%w: %d packed bytes are more than the limit of %d", ErrMalformed, p.Size, limit)
	}
	if p.Codec == Plain {
		return append(b, p.Data...), nil
	}
	b = slices.Grow(b, p.Size+zstdSlack)
	out := b[len(b) : len(b)+p.Size]
	if p.Codec == Zstd && unzstd(out, p.Data) || p.Codec != Zstd && inflate(out, p.Data, maxBlocks) {
		return b[:len(b)+p.Size], nil
	}
	return b, fmt.Errorf("%w: packed bytes do not unpack to their stated size, or have too many blocks", ErrMalformed)
}

// Append appends the codec, the unpacked size unless the data is plain, and the data.
func (p *Packed) Append(b []byte) []byte {
	if b = AppendUint(b, p.Codec); p.Codec != Plain {
		b = AppendUint(b, p.Size)
	}
	return AppendString(b, p.Data)
}

// Read reads what Append wrote. It does not unpack.
func (p *Packed) Read(r *Reader) {
	switch codec := r.Uint(); {
	case codec == uint64(Plain):
		data := r.Text()
		*p = Packed{Size: len(data), Data: data}
	case codec < uint64(codecs):
		*p = Packed{Codec: Codec(codec), Size: int(r.Uint32()), Data: r.Text()}
	default:
		r.Fail()
	}
}

// appendPacked and readUnpacked are for a field of a server's frame that is compressed only on the wire.
func appendPacked(b []byte, data string) []byte {
	packed := Pack(data)
	return packed.Append(b)
}

func readUnpacked(r *Reader) string {
	var packed Packed
	packed.Read(r)
	data, err := packed.Unpack(MaxServerMessageBytes)
	if err != nil {
		r.Fail()
	}
	return data
}

// Each block of DEFLATE makes its reader build Huffman tables, and can be written in minBlockBytes. So a hostile
// stream of tiny blocks would cost every replica far more than its size says. An honest one has a block or
// two for each column, and then one for every 16 KB or more.
const (
	minBlockBytes = 10
	freeBlocks    = 48
	bytesPerBlock = 4 << 10
)

// vet is AppendUnpacked for bytes from a device, which also fails if they have too many blocks.
func (p Packed) vet(b []byte, limit int) ([]byte, error) {
	blocks := freeBlocks + p.Size/bytesPerBlock
	if len(p.Data) <= blocks*minBlockBytes {
		return p.AppendUnpacked(b, limit)
	}
	return p.appendUnpacked(b, limit, blocks)
}

// scratch holds buffers for bytes on their way to or from being packed.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

// A compressor holds about a megabyte of tables, so they are shared.
var deflaters sync.Pool

func deflate(data string, ends []int) string {
	w, ok := deflaters.Get().(*flate.Writer)
	if !ok {
		w, _ = flate.NewWriter(nil, deflateLevel) // it fails only for an unknown level
	}
	defer deflaters.Put(w)
	var out strings.Builder // which never fails, so neither does w
	w.Reset(&out)
	start := 0
	for _, end := range ends {
		if end-start >= minPackBytes && len(data)-end >= minPackBytes {
			_, _ = w.Write(bytesOf(data[start:end]))
			_, start = w.Flush(), end
		}
	}
	_, _ = w.Write(bytesOf(data[start:]))
	_ = w.Close()
	return out.String()
}
