package resolve

import (
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Head is one field of a record: its cells and its claims. That is all that an ordinary write to the field depends on, and it is far
// quicker to derive than the record's claims on every field. Heads never change, but one shares memory with those that come from it, so
// only one of those may be kept.
type Head struct {
	slot   *lens.Slot
	claims *claims
}

// IsOrdinary reports whether a step only writes fields of a record that exists, so that it changes no other field's head.
func IsOrdinary(op *lens.Op, note string) bool {
	return op != nil && !op.Create && op.Move == nil && op.Settle == nil && note == ""
}

// has reports whether a slot is in the head's field.
func (h Head) has(slot schema.Slot) bool {
	return slices.ContainsFunc(h.slot.Field(), func(s *lens.Slot) bool { return s.ID == slot })
}

// narrowed returns the head with the part of some claims that is about its field.
func (h Head) narrowed(c *claims) Head {
	h.claims = &claims{birth: c.birth, cells: keeping(c.cells, func(c *lens.Cell) bool { return h.has(c.Slot) })}
	h.claims.fields = keeping(c.fields, func(f *fieldClaims) bool { return h.has(f.slot) })
	return h
}

// keeping returns the items that pass a test. It does not change the list, and returns that itself if they all do.
func keeping[T any](list []T, passes func(*T) bool) (kept []T) {
	all := true
	for i := range list {
		if ok := passes(&list[i]); ok && !all {
			kept = append(kept, list[i])
		} else if !ok && all {
			all, kept = false, slices.Clone(list[:i])
		}
	}
	if all {
		return slices.Clip(list)
	}
	return kept
}

// HeadOf returns the head of a slot's field, and uses the record up. After its last step that is not ordinary, the record may lack any
// steps on other fields.
func (res *Resolver) HeadOf(table schema.Slot, r *Record, slot schema.Slot) Head {
	h, c := Head{slot: res.t.Slot(slot)}, r.claims
	if c == nil && r.checkpoint != "" {
		c = decodeClaims(r.checkpoint)
	} else if c == nil {
		c = r.claimsOn(res.t, r.startOf(h.has))
	}
	own := make([]rawEntry, 0, 16)
	peek := peeks.Get().(*wire.Edit)
	defer peeks.Put(peek)
	for _, raw := range r.entries(c.offset) {
		if raw.kind() != stepEntry {
			continue
		} else if op, note := raw.peek(peek); !IsOrdinary(op, note) {
			return h.narrowed(res.claimsOf(table, r))
		} else if slices.ContainsFunc(op.Writes, func(w lens.Write) bool { return h.has(w.Slot) }) {
			own = append(own, raw)
		}
	}
	if h = h.narrowed(c); len(own) > 0 {
		h.claims = h.claims.scratch()
	}
	for _, raw := range own {
		res.followOnly(table, h.claims, raw, h.has)
	}
	return h
}

var peeks = sync.Pool{New: func() any { return new(wire.Edit) }}

// restrict takes what is about other slots out of an ordinary entry, and reports whether anything is left.
func (e *entry) restrict(has func(schema.Slot) bool) bool {
	e.op.Writes = keeping(e.op.Writes, func(w *lens.Write) bool { return has(w.Slot) })
	e.effect.Cells = keeping(e.effect.Cells, func(c *lens.Cell) bool { return has(c.Slot) })
	return len(e.op.Writes) > 0
}

// followOnly is [Resolver.follow] for those writes of an ordinary entry that are to some fields.
func (res *Resolver) followOnly(table schema.Slot, c *claims, raw rawEntry, has func(schema.Slot) bool) {
	if e := raw.decode(); e.restrict(has) {
		res.follow(table, c, e)
	}
}

// AddedBytes returns about how much memory the head, and the effect that led to it, do not share with the head before.
func (h Head) AddedBytes(effect *lens.Effect) int {
	bytes := valueBytes([]lens.Effect{*effect})
	for i := range h.claims.fields {
		bytes += h.claims.fields[i].book.OwnBytes()
	}
	return bytes
}

// Size returns about how many bytes the head takes when it is encoded.
func (h Head) Size() int {
	const perCell = 48
	size := perCell*len(h.claims.cells) + valueBytes([]lens.Effect{{Cells: h.claims.cells}})
	for i := range h.claims.fields {
		size += h.claims.fields[i].book.Size() + h.claims.fields[i].items.Size()
	}
	return size
}

// AtRest returns the head without the memory that only speeds up a run of writes.
func (h Head) AtRest() Head {
	if h.claims != nil && slices.ContainsFunc(h.claims.fields, func(f fieldClaims) bool { return f.decoded != nil }) {
		h.claims = h.claims.clone()
		h.claims.forgetDecoded()
	}
	return h
}

// Encode returns the head's bytes, for [Resolver.DecodeHead].
func (h Head) Encode() string { return h.claims.encode() }

// DecodeHead decodes the head of a slot's field. It keeps the bytes.
func (res *Resolver) DecodeHead(slot schema.Slot, encoded string) Head {
	return Head{res.t.Slot(slot), decodeClaims(encoded)}
}
