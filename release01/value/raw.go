package value

import (
	"encoding/json"
	"math"
	"unicode/utf8"
)

// Uvarint reads a little-endian base-128 number of at most MaxSafeInt from the front of s, and
// returns it with its length in bytes. The length is 0 if s does not start with one.
func Uvarint(s string) (n uint64, size int) {
	if len(s) > 0 && s[0] < 0x80 {
		return uint64(s[0]), 1
	}
	for i := 0; i < len(s) && i < 8; i++ {
		n |= uint64(s[i]&0x7f) << (7 * i)
		if s[i] < 0x80 && n <= MaxSafeInt {
			return n, i + 1
		} else if s[i] < 0x80 {
			break
		}
	}
	return 0, 0
}

// Size returns the length of the value at the front of s, or 0 if s does not start with a whole
// one. It looks only at the structure; [Raw.Check] looks at the content too.
func Size(s string) int { return size(s, 0) }

func size(s string, depth int) int {
	if len(s) == 0 || depth > MaxDepth {
		return 0
	}
	tag := Tag(s[0])
	switch {
	case tag <= TagTrue:
		return 1
	case tag == TagFloat && len(s) >= 9:
		return 9
	case tag == TagFloat || tag > TagObject:
		return 0
	}
	n, width := Uvarint(s[1:])
	at := 1 + width
	switch {
	case width == 0:
		return 0
	case tag == TagUint || tag == TagNegative:
		return at
	case n > uint64(len(s)-at):
		return 0
	case tag == TagString:
		return at + int(n)
	}
	for range n {
		if tag == TagObject {
			length, width := Uvarint(s[at:])
			if width == 0 || length > uint64(len(s)-at-width) {
				return 0
			}
			at += width + int(length)
		}
		item := size(s[at:], depth+1)
		if item == 0 {
			return 0
		}
		at += item
	}
	return at
}

// Check returns an error unless r is exactly one value. It allocates nothing. The other methods
// of Raw may only be called on a value that has passed, or that [Encode] made.
func (r Raw) Check() error {
	if n := Size(string(r)); n == 0 || n != len(r) {
		return ErrMalformed
	}
	return r.checkContent()
}

func (r Raw) checkContent() error {
	switch r.Tag() {
	case TagNegative:
		if r.Number() == 0 {
			return ErrMalformed
		}
	case TagFloat:
		if f := r.Number(); math.IsNaN(f) || math.IsInf(f, 0) {
			return ErrNotFinite
		} else if IsSafeInt(f) {
			return ErrMalformed // whole numbers have their own tags, so that a tag tells an int
		}
	case TagString:
		if !utf8.ValidString(r.Text()) {
			return ErrNotText
		}
	case TagArray, TagObject:
		for key, item := range r.Items {
			if !utf8.ValidString(key) {
				return ErrNotText
			}
			if err := item.checkContent(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Tag returns the kind of value that r holds.
func (r Raw) Tag() Tag { return Tag(r[0]) }

// Text returns the string that r holds, sharing its memory, or "" if it holds something else.
func (r Raw) Text() string {
	if r.Tag() != TagString {
		return ""
	}
	_, width := Uvarint(string(r[1:]))
	return string(r[1+width:])
}

// Number returns the number that r holds, which must be one.
func (r Raw) Number() float64 {
	if r.Tag() == TagFloat {
		var bits uint64
		for i := 8; i > 0; i-- {
			bits = bits<<8 | uint64(r[i])
		}
		return math.Float64frombits(bits)
	}
	n, _ := Uvarint(string(r[1:]))
	if r.Tag() == TagNegative {
		return -float64(n)
	}
	return float64(n)
}

// Items ranges over the array or object that r holds. An array's keys are empty.
func (r Raw) Items(yield func(key string, item Raw) bool) {
	count, width := Uvarint(string(r[1:]))
	rest := string(r[1+width:])
	for range count {
		var key string
		if r.Tag() == TagObject {
			length, width := Uvarint(rest)
			key, rest = rest[width:width+int(length)], rest[width+int(length):]
		}
		n := Size(rest)
		if !yield(key, Raw(rest[:n])) {
			return
		}
		rest = rest[n:]
	}
}

// Decode returns the value that r holds. Of two equal keys in an object, the later wins.
func (r Raw) Decode() any {
	switch r.Tag() {
	case TagNull:
		return nil
	case TagFalse, TagTrue:
		return r.Tag() == TagTrue
	case TagString:
		return r.Text()
	case TagArray:
		array := []any{}
		for _, item := range r.Items {
			array = append(array, item.Decode())
		}
		return array
	case TagObject:
		object := map[string]any{}
		for key, item := range r.Items {
			object[key] = item.Decode()
		}
		return object
	}
	return r.Number()
}

// What [Raw.Decode] takes for each part of a value, in bytes, besides its text.
const (
	ItemWeight   = 48
	ObjectWeight = 320
)

// Weight returns roughly how many bytes the value takes once it is decoded. For an array of small
// objects that is fifty times its length.
func (r Raw) Weight() int {
	if r.Tag() < TagArray {
		return len(r)
	}
	weight := 0
	if r.Tag() == TagObject && len(r) > 2 {
		weight = ObjectWeight
	}
	for key, item := range r.Items {
		weight += ItemWeight + len(key) + item.Weight()
	}
	return weight
}

// MarshalJSON writes the value that r holds.
func (r Raw) MarshalJSON() ([]byte, error) { return json.Marshal(r.Decode()) }

// UnmarshalJSON encodes a JSON value into r.
func (r *Raw) UnmarshalJSON(data []byte) (err error) {
	var v any
	if err = json.Unmarshal(data, &v); err == nil {
		*r, err = Encode(v)
	}
	return err
}
