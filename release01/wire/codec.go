// Package wire is the device protocol, and the encoding of edits and records that it shares with
// the disk. protocol.md is the normative text.
//
// Everything is built from three things: numbers (base-128 varints of at most 2^53-1), strings (a
// length and bytes) and values (package value). A change is encoded once, by the shard that applies
// it, and those same bytes are stored, forwarded and sent to every subscriber on every version.
//
// Decoding works on strings and returns substrings, so it copies nothing. A caller that keeps a
// small part of a large message for long should clone it.
package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"unsafe"

	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// ErrMalformed is returned for bytes that do not follow the encoding.
var ErrMalformed = errors.New("malformed data")

// AppendUint appends a number, which must be at most value.MaxSafeInt.
func AppendUint[T ~uint8 | ~uint32 | ~uint64 | ~int | ~int64](b []byte, n T) []byte {
	return binary.AppendUvarint(b, uint64(n))
}

// AppendString appends a length and the bytes of s.
func AppendString[T ~string](b []byte, s T) []byte { return append(AppendUint(b, len(s)), s...) }

// AppendBool appends 0 or 1.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendList appends a count and then each item.
func AppendList[T any](b []byte, items []T, appendItem func(*T, []byte) []byte) []byte {
	b = AppendUint(b, len(items))
	for i := range items {
		b = appendItem(&items[i], b)
	}
	return b
}

// Freeze returns b as a string without copying it. Nothing may write to b afterwards.
func Freeze(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// A Reader takes things off the front of a string. After the first failure every read returns
// zero, so a decoder reads all its fields and checks [Reader.Err] once.
type Reader struct {
	rest   string
	failed bool
}

// NewReader returns a reader of s.
func NewReader(s string) Reader { return Reader{rest: s} }

// Fail marks the data as malformed.
func (r *Reader) Fail() { r.rest, r.failed = "", true }

// More reports whether any bytes are left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Err returns ErrMalformed if a read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Done is like Err, but bytes left over are an error too.
func (r *Reader) Done() error {
	if r.More() {
		r.Fail()
	}
	return r.Err()
}

// Uint reads a number.
func (r *Reader) Uint() uint64 {
	if rest := r.rest; len(rest) > 0 && rest[0] < 0x80 {
		r.rest = rest[1:]
		return uint64(rest[0])
	}
	n, size := value.Uvarint(r.rest)
	if size == 0 {
		r.Fail()
	}
	r.rest = r.rest[size:]
	return n
}

// Uint32 reads a number that must fit 32 bits.
func (r *Reader) Uint32() uint32 {
	n := r.Uint()
	if n > math.MaxUint32 {
		r.Fail()
		return 0
	}
	return uint32(n)
}

// Bool reads 0 or 1.
func (r *Reader) Bool() bool {
	n := r.Uint()
	if n > 1 {
		r.Fail()
	}
	return n == 1
}

// Count reads the length of a list. Each item takes at least a byte, so a count cannot make its
// reader do more work than the sender did.
func (r *Reader) Count() int {
	if rest := r.rest; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) {
		r.rest = rest[1:]
		return int(rest[0])
	}
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Text reads a string.
func (r *Reader) Text() string { return r.take(r.Count()) }

// Rest reads all that is left.
func (r *Reader) Rest() string { return r.take(len(r.rest)) }

// Value reads a value. Its structure is sound, but its content is not checked.
func (r *Reader) Value() value.Raw {
	n := value.Size(r.rest)
	if n == 0 {
		r.Fail()
		return value.Null
	}
	return value.Raw(r.take(n))
}

func (r *Reader) take(n int) (s string) {
	s, r.rest = r.rest[:n], r.rest[n:]
	return s
}

// since returns what has been read since this much was left.
func (r *Reader) since(left string) string { return left[:len(left)-len(r.rest)] }

// setLength writes the length of b[start:] in front of it, where some bytes have been reserved. Those must not be too many.
func setLength(b []byte, start, reserved int) []byte {
	if len(b)-start < 0x80 && reserved == 1 {
		b[start-1] = byte(len(b) - start)
		return b
	}
	var length [binary.MaxVarintLen64]byte
	return slices.Replace(b, start-reserved, start, AppendUint(length[:0], len(b)-start)...)
}

// ReadList reads a count and then that many items.
func ReadList[T any](r *Reader, readItem func(*T, *Reader)) (items []T) {
	for n := r.Count(); n > 0 && !r.failed; n-- {
		var zero T
		items = append(items, zero)
		readItem(&items[len(items)-1], r)
	}
	return items
}
