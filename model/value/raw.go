package value

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"math/bits"
	"unicode/utf8"
)

// Uvarint reads a little-endian base-128 number of at most MaxSafeInt from the front of s, and
// returns it with its length in bytes. The length is 0 if s does not start with one.
func Uvarint(s string) (n uint64, size int) {
	if len(s) > 0 && s[0] < 0x80 {
		return uint64(s[0]), 1
	}
	var word uint64
	if len(s) >= 8 {
		word = binary.LittleEndian.Uint64([]byte(s[:8]))
	} else {
		word = math.MaxUint64
		for i := len(s) - 1; i >= 0; i-- {
			word = word<<8 | uint64(s[i])
		}
	}
	// Epochs, times and writers take six bytes or more, so all the bytes are joined at once.
	ends := ^word & 0x8080808080808080
	n = word & (ends ^ (ends - 1))
	n = n&0x007f007f007f007f | n&0x7f007f007f007f00>>1
	n = n&0x00003fff00003fff | n&0x3fff00003fff0000>>2
	if n = n&0x0fffffff | n&0x0fffffff00000000>>4; ends == 0 || n > MaxSafeInt {
		return 0, 0
	}
	return n, bits.TrailingZeros64(ends)/8 + 1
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
		if at+1 < len(s) && Tag(s[at]) == TagString && s[at+1] < 0x80 && depth < MaxDepth { // most items are short texts
			if at += 2 + int(s[at+1]); at > len(s) {
				return 0
			}
			continue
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
		return math.Float64frombits(binary.LittleEndian.Uint64([]byte(r[1:9])))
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
	case TagArray, TagObject:
		v, _ := decodeFront(string(r))
		return v
	}
	return r.Number()
}

// decodeFront returns the value at the front of s, and what follows it. It reads each byte once, however deep that lies.
func decodeFront(s string) (_ any, rest string) {
	if tag := Tag(s[0]); tag != TagArray && tag != TagObject {
		n := Size(s)
		return Raw(s[:n]).Decode(), s[n:]
	}
	count, width := Uvarint(s[1:])
	if rest = s[1+width:]; Tag(s[0]) == TagArray {
		array := make([]any, count)
		for i := range array {
			array[i], rest = decodeFront(rest)
		}
		return array, rest
	}
	object := make(map[string]any, count)
	for range count {
		length, width := Uvarint(rest)
		key := rest[width : width+int(length)]
		object[key], rest = decodeFront(rest[width+int(length):])
	}
	return object, rest
}

// Encodes reports whether r, which must be canonical, has the bytes that [Encode] gives a value. It encodes only arrays and objects.
func (r Raw) Encodes(v any) bool {
	switch v := v.(type) {
	case nil:
		return r == Null
	case string:
		return r.Tag() == TagString && r.Text() == v
	case float64:
		return r.Tag() >= TagUint && r.Tag() <= TagFloat && r.Number() == v
	}
	var room [128]byte
	b, err := Append(room[:0], v)
	return err == nil && string(b) == string(r)
}

// IsCanonical reports whether r has just the bytes that [Encode] gives its value. A device may send the members of an object in any order.
func (r Raw) IsCanonical() bool {
	_, isCanonical := Scan(string(r))
	return isCanonical
}

// Scan returns the length of the value at the front of s, and whether that [Raw.IsCanonical]. It must have passed [Raw.Check].
func Scan(s string) (size int, isCanonical bool) {
	tag := Tag(s[0])
	if tag <= TagTrue {
		return 1, true
	} else if tag == TagFloat {
		return 9, true
	}
	n, width := Uvarint(s[1:])
	size, isCanonical = 1+width, width == 1 || s[width] != 0
	if tag == TagString {
		return size + int(n), isCanonical
	}
	last := ""
	for i := uint64(0); tag >= TagArray && i < n; i++ {
		if tag == TagObject {
			length, width := Uvarint(s[size:])
			key := s[size+width : size+width+int(length)]
			isCanonical = isCanonical && (width == 1 || s[size+width-1] != 0) && (i == 0 || last < key)
			size, last = size+width+len(key), key
		}
		inner, ok := Scan(s[size:])
		size, isCanonical = size+inner, isCanonical && ok
	}
	return size, isCanonical
}

// count returns how many items an array or an object has.
func (r Raw) count() uint64 {
	count, _ := Uvarint(string(r[1:]))
	return count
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
