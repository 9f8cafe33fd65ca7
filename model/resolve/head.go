package resolve

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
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
		c = r.claimsOn(res.t, keeping(r.start(), func(c *lens.Cell) bool { return h.has(c.Slot) }))
	}
	var own []*entry
	for _, raw := range r.entries(c.offset) {
		if raw.kind() != stepEntry {
			continue
		}
		e := raw.decode()
		if !IsOrdinary(e.op, e.note) {
			return h.narrowed(res.claimsOf(table, r))
		} else if h.restrict(e) {
			own = append(own, e)
		}
	}
	h = h.narrowed(c)
	h.claims = h.claims.scratch()
	for _, e := range own {
		res.follow(table, h.claims, e)
	}
	return h
}

// restrict takes what is about other fields out of an ordinary entry, and reports whether anything is left.
func (h Head) restrict(e *entry) bool {
	e.op.Writes = keeping(e.op.Writes, func(w *lens.Write) bool { return h.has(w.Slot) })
	e.effect.Cells = keeping(e.effect.Cells, func(c *lens.Cell) bool { return h.has(c.Slot) })
	return len(e.op.Writes) > 0
}

// Follow returns a head after an ordinary step from the log. It keeps the step's strings.
func (res *Resolver) Follow(h Head, s *lens.Step, revision uint64) Head {
	e := &entry{revision: revision, stamp: s.Stamp, op: new(*s.Op), effect: *effectOf(s)}
	if h.restrict(e) {
		e.op.Seen.Mine = slices.Clone(e.op.Seen.Mine)
		h.claims = h.claims.scratch()
		res.follow(s.Key.Table, h.claims, e)
	}
	return h
}

// unknownEdit may follow a rejection. A step that asks which is left to [Resolver.Decide].
var unknownEdit = &Edit{FollowsRejection: func(int, schema.Slot) bool { return true }}

// DecideOnHeads gives the effect that [Resolver.Decide] would give an update of a record that is in sight and needs no repair. Each of
// the op's writes is to another field, whose head has its index. It returns the heads after the op. It declines, and changes nothing,
// if the result depends on more than the heads, or is more than an effect.
func (res *Resolver) DecideOnHeads(heads []Head, op *lens.Op, stamp lens.Stamp) (_ lens.Effect, after []Head, ok bool) {
	before := &claims{birth: heads[0].claims.birth}
	for i, h := range heads {
		f := res.field(fieldKey{slot: op.Writes[i].Slot, era: res.era(res.revision), version: stamp.Version})
		if f.sides != nil || len(f.formulas) > 0 {
			return lens.Effect{}, nil, false
		} else if i == 0 {
			before.cells, before.fields = slices.Clip(h.claims.cells), slices.Clip(h.claims.fields)
		} else {
			before.cells, before.fields = append(before.cells, h.claims.cells...), append(before.fields, h.claims.fields...)
		}
	}
	op, stamp.Subject, stamp.Author = new(wire.CloneOp(op)), strings.Clone(stamp.Subject), strings.Clone(stamp.Author)
	s := res.newStep(op.Key, before, op, field.NewActor(op, stamp), res.revision)
	s.decision, s.record = &decision{Resolver: res, edit: unknownEdit, op: op, by: s.by}, &Record{Record: lens.Record{Born: 1, Cells: before.cells}}
	if s.run(); s.note.encode() != "" || s.decision.out.Stray || s.readsBeyondHeads {
		return lens.Effect{}, nil, false
	}
	s.shorten()
	s.claims.cells = res.t.Prune(op.Table, (&entry{stamp: stamp, op: op, effect: s.effect}).cellsAfter(before.cells))
	for _, h := range heads {
		after = append(after, h.narrowed(s.claims))
	}
	return s.effect, after, true
}

// AddedBytes returns about how much memory the head, and the effect that led to it, do not share with the head before.
func (h Head) AddedBytes(effect *lens.Effect) int {
	bytes := valueBytes([]lens.Effect{*effect})
	for i := range h.claims.fields {
		bytes += h.claims.fields[i].book.OwnBytes()
	}
	return bytes
}

// Size returns about how many bytes the head takes when it is encoded. It is quick, unless the field has items.
func (h Head) Size() int {
	const perCell = 48
	var items field.Encoder
	size := perCell*len(h.claims.cells) + valueBytes([]lens.Effect{{Cells: h.claims.cells}})
	for i := range h.claims.fields {
		f := &h.claims.fields[i]
		if size += f.book.Size(); f.items.IsStarted() {
			f.items.Encode(&items)
		}
	}
	return size + len(items.Bytes)
}

// Encode returns the head's bytes, for [Resolver.DecodeHead].
func (h Head) Encode() string { return h.claims.encode() }

// DecodeHead decodes the head of a slot's field. It keeps the bytes.
func (res *Resolver) DecodeHead(slot schema.Slot, encoded string) Head {
	return Head{res.t.Slot(slot), decodeClaims(encoded)}
}
