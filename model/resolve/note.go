package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A note is what a step has read from outside its op and its record's history. With it, the step can be taken again from the history alone.
// Nearly every note is empty.
type note struct {
	// first is the op's first position, if the op does not say it: it was held, or it settles a conflict.
	first field.Rank
	// held is where a settlement that keeps the lost side was held. Once only its key is left, it is its own rank in any case.
	held field.Rank
	// writes are those by which a settlement brings back the lost side.
	writes []lens.Write
	// starts are the values that formulas gave.
	starts []lens.Set
	// sides have, for a written slot, the side of a partition that showed the record.
	sides []slotSide
	// blank are the writes that gave no cell, where a later write to the same field gave one.
	blank []schema.Slot
	// items is for the code that resolves arrays.
	items string
	// rejections are those that explain a base which was not the present value.
	rejections []slotRejection
	// misled are the writes whose bases a wrong function showed. After a repair, the history no longer tells that.
	misled []schema.Slot
	// bases are the right translations of the bases that a wrong function showed, by which their writes are corrected.
	bases []lens.Set
}

// baseOf returns the right translation of the base of a write, if that is noted.
func (n *note) baseOf(slot schema.Slot) (_ value.Raw, isNoted bool) {
	for _, base := range n.bases {
		if base.Slot == slot {
			return base.Value, true
		}
	}
	return "", false
}

type slotSide struct {
	slot schema.Slot
	side int
}

func (n *note) encode() string {
	// The later parts are left off from the end while they are empty, as they were before they had been added.
	fromMisled := len(n.misled) + len(n.bases)
	fromRejections := len(n.rejections) + fromMisled
	if n.first.Position == 0 && fromRejections+len(n.writes)+len(n.starts)+len(n.sides)+len(n.blank)+len(n.items) == 0 {
		return ""
	}
	b := wire.AppendList(n.first.Append(nil), n.writes, func(w *lens.Write, b []byte) []byte {
		return wire.AppendString(wire.AppendSet(&w.Set, b), w.Base)
	})
	b = wire.AppendList(wire.AppendList(b, n.starts, wire.AppendSet), n.sides, func(s *slotSide, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(b, s.slot), s.side)
	})
	if b = wire.AppendString(wire.AppendList(b, n.blank, appendSlot), n.items); n.held.Position != 0 || fromRejections > 0 {
		b = n.held.Append(b)
	}
	if fromRejections > 0 {
		b = wire.AppendList(b, n.rejections, func(r *slotRejection, b []byte) []byte {
			if b = wire.AppendUint(wire.AppendUint(b, r.slot), r.kind); r.kind == field.Held {
				b = wire.AppendList(b, r.held, wire.AppendOpKey)
			}
			return b
		})
	}
	if fromMisled > 0 {
		b = wire.AppendList(b, n.misled, appendSlot)
	}
	if len(n.bases) > 0 {
		b = wire.AppendList(b, n.bases, wire.AppendSet)
	}
	return wire.Freeze(b)
}

func decodeNote(s string) (n note) {
	if s == "" {
		return n
	}
	in := wire.NewReader(s)
	n.first = field.ReadRank(&in)
	n.writes = wire.ReadList(&in, func(w *lens.Write, in *wire.Reader) {
		wire.ReadSet(&w.Set, in)
		w.Base = value.Diff(in.Text())
	})
	n.starts = wire.ReadList(&in, wire.ReadSet)
	n.sides = wire.ReadList(&in, func(s *slotSide, in *wire.Reader) { s.slot, s.side = schema.Slot(in.Uint32()), int(in.Uint32()) })
	n.blank, n.items = wire.ReadList(&in, readSlot), in.Text()
	if in.More() {
		n.held = field.ReadRank(&in)
	}
	if in.More() {
		n.rejections = wire.ReadList(&in, func(r *slotRejection, in *wire.Reader) {
			if r.slot, r.kind = schema.Slot(in.Uint32()), field.Rejection(in.Uint32()); r.kind == field.Held {
				r.held = wire.ReadList(in, func(op *lens.OpKey, in *wire.Reader) { *op = wire.ReadOpKey(in) })
			}
		})
	}
	if in.More() {
		n.misled = wire.ReadList(&in, readSlot)
	}
	if in.More() {
		n.bases = wire.ReadList(&in, wire.ReadSet)
	}
	mustBeSound(in.Err()) // a later release may add to the end
	return n
}

// The note that is logged for an op has a part for each record that needs one. The key of the op's own record is zero.

func appendPart(b []byte, key lens.Key, part string) []byte {
	if part == "" {
		return b
	}
	return wire.AppendString(wire.AppendKey(b, key), part)
}

func partOf(logged string, key lens.Key) string {
	for in := wire.NewReader(logged); in.More(); {
		if other, part := wire.ReadKey(&in), in.Text(); other == key {
			return part
		}
	}
	return ""
}

// startOf returns the noted value of a slot's formula, or "".
func (n *note) startOf(slot schema.Slot) value.Raw {
	if i := slices.IndexFunc(n.starts, func(set lens.Set) bool { return set.Slot == slot }); i >= 0 {
		return n.starts[i].Value
	}
	return ""
}
