// Package value holds the values that fields take, and their binary form.
//
// A value is what JSON can say: nil, bool, float64, string, []any or map[string]any. Numbers are
// finite, zero has no sign, and strings are well-formed Unicode, so that Go and TypeScript hold
// exactly the same set.
//
// Values travel and rest as [Raw]. A server stores, prunes and forwards them without ever decoding
// one; only a reader pays for that.
package value

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"unicode/utf8"
)

const (
	// MaxSafeInt is the largest integer that JavaScript holds exactly.
	MaxSafeInt = 1<<53 - 1
	// MaxDepth is how many arrays and objects may enclose a value.
	MaxDepth = 32
)

// Raw is one encoded value: a tag byte and what that tag calls for.
type Raw string

// Null is the encoded null.
const Null Raw = "\x00"

// Tag is the first byte of a [Raw].
type Tag byte

// The tags, with what follows each.
const (
	TagNull     Tag = iota
	TagFalse        // nothing
	TagTrue         // nothing
	TagUint         // a varint, at most MaxSafeInt
	TagNegative     // the magnitude as a varint, from 1 to MaxSafeInt
	TagFloat        // eight bytes, little-endian: any other finite number
	TagString       // a length and UTF-8
	TagArray        // a count and that many values
	TagObject       // a count and that many (length, UTF-8 key, value)
)

// The ways in which something can fail to be a value.
var (
	ErrMalformed = errors.New("malformed value")
	ErrNotFinite = errors.New("number is not finite")
	ErrNotText   = errors.New("text is not well-formed Unicode")
	ErrTooDeep   = fmt.Errorf("value is nested more than %d deep", MaxDepth)
)

// An Encoded stands for a value, inside one that is to be encoded.
type Encoded interface {
	// Encoded returns the bytes that [Encode] would give it.
	Encoded() Raw
}

// Encode returns the binary form of v. For convenience it takes int and int64 as numbers.
func Encode(v any) (Raw, error) {
	switch v := v.(type) {
	case nil:
		return Null, nil
	case string:
		if utf8.ValidString(v) {
			return makeString(v), nil
		}
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	b, err := Append((*buffer)[:0], v)
	if cap(b) > cap(*buffer) && cap(b) <= maxBufferBytes {
		*buffer = b
	}
	return Raw(b), err
}

// buffers are where values grow while they are encoded.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

const maxBufferBytes = 64 << 10

// Append appends the binary form of v to b.
func Append(b []byte, v any) ([]byte, error) { return appendValue(b, v, 0) }

func appendValue(b []byte, v any, depth int) (_ []byte, err error) {
	if depth > MaxDepth {
		return nil, ErrTooDeep
	}
	switch v := v.(type) {
	case nil:
		return append(b, byte(TagNull)), nil
	case bool:
		if v {
			return append(b, byte(TagTrue)), nil
		}
		return append(b, byte(TagFalse)), nil
	case int:
		return appendInteger(b, int64(v))
	case int64:
		return appendInteger(b, v)
	case float64:
		return appendNumber(b, v)
	case string:
		return appendText(append(b, byte(TagString)), v)
	case []any:
		b = binary.AppendUvarint(append(b, byte(TagArray)), uint64(len(v)))
		for _, item := range v {
			if b, err = appendValue(b, item, depth+1); err != nil {
				return nil, err
			}
		}
		return b, nil
	case map[string]any:
		b = binary.AppendUvarint(append(b, byte(TagObject)), uint64(len(v)))
		keys := make([]string, 0, 16) // which stays on the stack
		for key := range v {
			keys = append(keys, key)
		}
		slices.Sort(keys)
		for _, key := range keys {
			if b, err = appendText(b, key); err != nil {
				return nil, err
			}
			if b, err = appendValue(b, v[key], depth+1); err != nil {
				return nil, err
			}
		}
		return b, nil
	case Encoded:
		return append(b, v.Encoded()...), nil
	}
	return nil, fmt.Errorf("a %T is not a JSON value", v)
}

func appendNumber(b []byte, f float64) ([]byte, error) {
	switch {
	case math.IsNaN(f) || math.IsInf(f, 0):
		return nil, ErrNotFinite
	case !IsSafeInt(f):
		return binary.LittleEndian.AppendUint64(append(b, byte(TagFloat)), math.Float64bits(f)), nil
	case f < 0:
		return binary.AppendUvarint(append(b, byte(TagNegative)), uint64(-f)), nil
	}
	return binary.AppendUvarint(append(b, byte(TagUint)), uint64(f)), nil
}

func appendText(b []byte, s string) ([]byte, error) {
	if !utf8.ValidString(s) {
		return nil, ErrNotText
	}
	return append(binary.AppendUvarint(b, uint64(len(s))), s...), nil
}

// IsSafeInt reports whether f is a whole number that JavaScript holds exactly.
func IsSafeInt(f float64) bool { return f == math.Trunc(f) && math.Abs(f) <= MaxSafeInt }
