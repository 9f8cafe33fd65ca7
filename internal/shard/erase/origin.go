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

// IsNew reports whether the erasure was first ordered in a space's present history, and so repeats none.
func (o Origin) IsNew(v *space.View) bool { return o.Epoch == v.Epoch() }

// Append appends the origin's bytes.
func (o Origin) Append(b []byte) []byte {
	return wire.AppendBool(wire.AppendUint(b, o.Epoch), o.IsInferred)
}

// Read reads what Append has written.
func (o *Origin) Read(r *wire.Reader) { *o = Origin{r.Uint(), r.Bool()} }

// Put stores the origin of an address's erasure.
func (o Origin) Put(tx *lead.Tx, a lens.Address) {
	tx.Put(originRows, rowOf(a), wire.Freeze(o.Append(nil)))
}

// OriginOf returns what Put has stored, or a zero.
func OriginOf(v *space.View, a lens.Address) (o Origin) {
	v.Decode(originRows, rowOf(a), o.Read)
	return o
}

// An erasure leaves nothing of an item but its id, by which an import cannot know one to which its file gives none. So the space notes
// from which list the item went. The row is among the origins, under an address that no record has, and release 0.4 keeps it unread.

func listRow(mark string) string { return rowOf(lens.Address{Key: lens.Key{ID: mark}}) }

// NoteImportedItem notes that an item which an import had written has been erased from the list with a mark.
func NoteImportedItem(tx *lead.Tx, mark, id string) { tx.Put(originRows, listRow(mark), id) }

// ImportedItem returns the id of the last such item of a list, or "".
func ImportedItem(v *space.View, mark string) (id string) {
	v.Decode(originRows, listRow(mark), func(r *wire.Reader) { id = r.Rest() })
	return id
}
