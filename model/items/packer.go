package items

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A Packer decodes arrays as far as their items. Those of one field have most of them in common, which it then finds at once.
// The zero Packer is ready for use.
type Packer struct {
	// The first of the known arrays is the last that it has decoded.
	known [2]struct {
		raw   value.Raw
		value any
	}
}

// Decode is [value.Raw.Decode] for a value of a type that [CanPack].
func (p *Packer) Decode(r value.Raw) any {
	if r.Tag() != value.TagArray {
		return r.Decode()
	}
	for _, known := range p.known {
		if known.raw == r {
			return known.value
		}
	}
	p.known[1] = p.known[0]
	p.known[0].raw, p.known[0].value = r, appendPacked([]any{}, r, list(p.known[1].value))
	return p.known[0].value
}

// DecodeDiff decodes the value that a difference from another stands for. Of a splice, it reads only the items that differ.
func (p *Packer) DecodeDiff(d value.Diff, from value.Raw) any {
	start, end, middle, isSplice := d.Splice()
	if !isSplice || middle.Tag() != value.TagArray {
		return p.Decode(d.Apply(from))
	}
	array := list(p.Decode(from))
	spliced := append(make([]any, 0, len(array)+1), array[:start]...)
	return append(appendPacked(spliced, middle, array[start:len(array)-end]), array[len(array)-end:]...)
}

// appendPacked appends the items of an array. It takes them from a similar one, as far as that has them in the same order.
func appendPacked(all []any, r value.Raw, similar []any) []any {
	count, width := value.Uvarint(string(r[1:]))
	all = slices.Grow(all, int(count))[:len(all)+int(count)]
	array, rest := all[len(all)-int(count):], string(r[1+width:])
	var room []Packed
	for i := range array {
		if known, at := findPacked(rest, similar); known != nil {
			array[i], rest, similar = known, rest[len(known.raw):], similar[at+1:]
			continue
		}
		item := scan(rest)
		if rest = rest[len(item.raw):]; item.id == "" {
			array[i] = item.raw.Decode()
			continue
		} else if len(room) == 0 {
			room = make([]Packed, max(len(array)-i-len(similar), 1))
		}
		room[0] = item
		array[i], room = &room[0], room[1:]
		if len(similar) > 0 && ID(similar[0]) == item.id {
			similar = similar[1:]
		}
	}
	return all
}

// findPacked returns the item at the front of some values, and its index, if that is one of the first two of an array.
func findPacked(values string, array []any) (_ *Packed, at int) {
	for at := range min(2, len(array)) {
		if known, ok := array[at].(*Packed); ok && strings.HasPrefix(values, string(known.raw)) { // no value's bytes start with another's
			return known, at
		}
	}
	return nil, 0
}

// scan returns the item at the front of some values. It has no id if it cannot be packed.
func scan(values string) (item Packed) {
	count, width := value.Uvarint(values[1:])
	if value.Tag(values[0]) != value.TagObject || width != 1 {
		return Packed{raw: value.Raw(values[:value.Size(values)])}
	}
	at, last, canPack := 2, "", true
	for i := range count {
		length, width := value.Uvarint(values[at:])
		name := values[at+width : at+width+int(length)]
		at += width + len(name)
		size, isCanonical := value.Scan(values[at:])
		if i == 0 && name == IDKey {
			item.id = value.Raw(values[at : at+size]).Text()
		}
		canPack = canPack && isCanonical && width == 1 && compareNames(last, name) < 0
		at, last, item.names = at+size, name, item.names|bitOf(name)
	}
	if item.raw = value.Raw(values[:at]); !canPack || at > maxPackedBytes {
		item.id = ""
	}
	return item
}
