package items

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A write changes one or two items, and the resolver has every other in each form, in the base, in the value and in the result. So it
// leaves the items encoded. journal/packed-items.md has the measurements.

// A Packed is an item in its encoded form, which stands in an array in place of an [Item]. It never changes. Only a [Packer] and [With] make one.
//
// The functions of this package that the resolver uses take either kind of item, and so does [value.Encode]. Any other must be given [Open] ones.
type Packed struct {
	// raw is canonical, and its first member is the id, which is not empty.
	raw value.Raw
	id  string
	// names has the [bitOf] each member's name, and perhaps others. Most lenses ask about fields that the item lacks.
	names uint64
}

func bitOf(name string) uint64 {
	if name == "" {
		return 1
	}
	return 1 << ((uint(name[0]) + 7*uint(name[len(name)-1]) + 13*uint(len(name))) % 64)
}

// maxPackedBytes bounds the items that are packed, since a field is decoded each time that it is read.
const maxPackedBytes = 1024

// Encoded implements [value.Encoded].
func (p *Packed) Encoded() value.Raw { return p.raw }

// CanPack reports whether the items of an array of some type may be packed. They may if no item has others inside it.
func CanPack(t schema.Type) bool { return IsList(t) && !HasIDs(*t.Of) }

// compareNames is [strings.Compare] for names, which mostly differ in their first bytes.
func compareNames(a, b string) int {
	if a != "" && b != "" && a[0] != b[0] {
		return int(a[0]) - int(b[0])
	}
	return strings.Compare(a, b)
}

// members is a cursor over those of a canonical object, which are in order of name.
type members struct {
	rest  string
	name  string
	value value.Raw
}

func membersOf(object value.Raw) members {
	_, width := value.Uvarint(string(object[1:]))
	return members{rest: string(object[1+width:])}
}

// next moves to the next member, and reports whether there is one.
func (m *members) next() bool {
	if m.rest == "" {
		return false
	}
	length, width := value.Uvarint(m.rest)
	name, rest := m.rest[width:width+int(length)], m.rest[width+int(length):]
	size, _ := value.Scan(rest)
	m.name, m.value, m.rest = name, value.Raw(rest[:size]), rest[size:]
	return true
}

// member returns the bytes of a field, or "" if the item lacks it.
func (p *Packed) member(name string) value.Raw {
	if p.names&bitOf(name) == 0 {
		return ""
	}
	for m := membersOf(p.raw); m.next(); {
		if m.name == name {
			return m.value
		}
	}
	return ""
}

// with returns the item with one field set, or else taken away if its value is null or empty. The field is not the id.
func (p *Packed) with(name string, v value.Raw) any {
	if v == value.Null {
		v = ""
	}
	if v == "" && p.names&bitOf(name) == 0 {
		return p
	}
	count, width := value.Uvarint(string(p.raw[1:]))
	all := string(p.raw[1+width:])
	before, after, old := all, "", value.Raw("")
	for m, rest := (members{rest: all}), all; m.next(); rest = m.rest {
		if compareNames(m.name, name) < 0 {
			continue
		} else if before, after = all[:len(all)-len(rest)], rest; m.name == name {
			after, old, count = m.rest, m.value, count-1
		}
		break
	}
	if v == old {
		return p
	} else if v != "" {
		count++
	}
	var b strings.Builder
	var number [binary.MaxVarintLen64]byte
	b.Grow(len(p.raw) - len(old) + len(name) + len(v) + 3)
	b.WriteByte(byte(value.TagObject))
	b.Write(binary.AppendUvarint(number[:0], count))
	if b.WriteString(before); v != "" {
		b.Write(binary.AppendUvarint(number[:0], uint64(len(name))))
		b.WriteString(name)
		b.WriteString(string(v))
	}
	b.WriteString(after)
	if b.Len() > maxPackedBytes || name < IDKey {
		return value.Raw(b.String()).Decode()
	}
	return &Packed{value.Raw(b.String()), p.id, p.names | bitOf(name)}
}

// differing ranges over the names of the fields in which two items of type t differ, in order.
func (p *Packed) differing(t *schema.Type, other *Packed, yield func(name string) bool) {
	a, b := membersOf(p.raw), membersOf(other.raw)
	for hasA, hasB := a.next(), b.next(); hasA || hasB; {
		name, first, second := a.name, a.value, b.value
		switch {
		case hasA && hasB && a.name == b.name:
			hasA, hasB = a.next(), b.next()
		case !hasB || hasA && a.name < b.name:
			second, hasA = "", a.next()
		default:
			name, first = b.name, ""
			hasB = b.next()
		}
		if !equalMembers(t, name, first, second) && !yield(name) {
			return
		}
	}
}

// equalMembers is [Equal] for the canonical bytes of a field in two items of type t. Those of an absent one are empty.
func equalMembers(t *schema.Type, name string, a, b value.Raw) bool {
	switch {
	case a == b:
		return true
	case a == "" || b == "":
		return a == value.Null || b == value.Null
	}
	return a.Tag() >= value.TagArray && a.Tag() == b.Tag() && Equal(t.Fields[name], a.Decode(), b.Decode())
}

// Open returns the fields of an item, or the entries of a map, or else nil. The caller must not change them.
func Open(v any) Item {
	if p, ok := v.(*Packed); ok {
		v = p.raw.Decode()
	}
	entries, _ := v.(Item)
	return entries
}

// OpenAll returns a value that has no packed item.
func OpenAll(v any) any {
	if !slices.ContainsFunc(list(v), IsPacked) {
		return v
	}
	array := slices.Clone(list(v))
	for i, item := range array {
		if IsPacked(item) {
			array[i] = Open(item)
		}
	}
	return array
}

// IsPacked reports whether a value is a packed item.
func IsPacked(v any) bool {
	_, ok := v.(*Packed)
	return ok
}

// Field returns a field of an item, or an entry of a map, or else nil.
func Field(v any, name string) any {
	switch v := v.(type) {
	case Item:
		return v[name]
	case *Packed:
		if raw := v.member(name); raw != "" {
			return raw.Decode()
		}
	}
	return nil
}

// EncodedField returns the bytes of what [Field] does.
func EncodedField(v any, name string) value.Raw {
	if p, ok := v.(*Packed); ok {
		if raw := p.member(name); raw != "" {
			return raw
		}
		return value.Null
	}
	raw, _ := value.Encode(Field(v, name))
	return raw
}

// SameField reports whether two items of type t agree on one field.
func SameField(t *schema.Type, a, b any, name string) bool {
	first, _ := a.(*Packed)
	if second, _ := b.(*Packed); first != nil && second != nil {
		return first == second || equalMembers(t, name, first.member(name), second.member(name))
	}
	return Equal(t.Fields[name], Field(a, name), Field(b, name))
}

// AppendNames appends, in order, the names of an item's fields that are not null, but not that of its id.
func AppendNames(names []string, item any) []string {
	if p, ok := item.(*Packed); ok {
		for m := membersOf(p.raw); m.next(); {
			if m.name != IDKey && m.value != value.Null {
				names = append(names, m.name)
			}
		}
		return names
	}
	start := len(names)
	for name, v := range Open(item) {
		if name != IDKey && v != nil {
			names = append(names, name)
		}
	}
	slices.Sort(names[start:])
	return names
}

// With returns an item or a map with one entry set, and does not change it. Null takes the entry away.
func With(v any, name string, entry any) any {
	p, ok := v.(*Packed)
	if !ok {
		return with(maps.Clone(Open(v)), name, entry)
	} else if name == IDKey && entry == any(p.id) {
		return p
	}
	raw, err := value.Null, error(nil)
	if entry != nil {
		raw, err = value.Encode(entry)
	}
	if name == IDKey || err != nil {
		return with(Open(p), name, entry)
	}
	return p.with(name, raw)
}

// WithFieldOf is [With] for the field of that name in another item.
func WithFieldOf(v any, name string, other any) any {
	if p, ok := v.(*Packed); ok && name != IDKey && IsPacked(other) {
		return p.with(name, other.(*Packed).member(name))
	}
	return With(v, name, Field(other, name))
}
