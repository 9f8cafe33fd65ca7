package erase

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var originRows = space.NewKind('X', "origins of erasures") // an erased address whose seat is here -> an Origin

// An Origin says how much the erasure of a record knew. It matters for the records that a restore has lost.
type Origin struct {
	// Epoch is the one in which the record was first erased, or 0 if that is not known. The erasure listed every child that the
	// record had then, so any other record of that epoch was not below it.
	Epoch uint64
	// IsInferred says that nobody named the record. It was missing, and had last been seen below an erased parent.
	IsInferred bool
}

// Put stores the origin of an address's erasure.
func (o Origin) Put(tx *lead.Tx, a lens.Address) {
	tx.Put(originRows, rowOf(a), wire.Freeze(wire.AppendBool(wire.AppendUint(nil, o.Epoch), o.IsInferred)))
}

// OriginOf returns what Put has stored, or a zero.
func OriginOf(v *space.View, a lens.Address) (o Origin) {
	v.Decode(originRows, rowOf(a), func(r *wire.Reader) { o = Origin{r.Uint(), r.Bool()} })
	return o
}
