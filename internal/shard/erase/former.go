package erase

import (
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A file outlives the last value that names it, and the log may outlive a record's history. So before such values expire, the space
// notes which files a record has named and which items it has given away. An erasure can then still find both.
var formerRows = space.NewKind('U', "former files and items")

// The rows of that kind.
const (
	formerFileRow = "f" // an address, a hash, a sender -> its slots, or nothing
	formerItemRow = "i" // an address, an item's hidden row id -> nothing
)

// A FormerFile is one that a record has named.
type FormerFile struct {
	lens.Address
	Hash string
	// Sender is empty unless only a rejected edit has named it. It is then the subject of that.
	Sender string
	// Slots are those that had it. Release 0.2 did not note them.
	Slots []schema.Slot
}

func (f *FormerFile) row() string {
	return formerFileRow + rowOf(f.Address) + wire.Freeze(wire.AppendString(wire.AppendString(nil, f.Hash), f.Sender))
}

// IsNoted reports whether [FormerFile.Put] would add nothing.
func (f *FormerFile) IsNoted(v *space.View) bool {
	stored, isThere := v.Get(formerRows, f.row())
	return isThere && f.addedTo(stored) == stored
}

// Put stores the note, and keeps the slots that it had.
func (f *FormerFile) Put(tx *lead.Tx) {
	stored, _ := tx.Get(formerRows, f.row())
	tx.Put(formerRows, f.row(), f.addedTo(stored))
}

func (f *FormerFile) addedTo(stored string) string {
	had, b := readSlots(stored), []byte(stored)
	for _, slot := range f.Slots {
		if !slices.Contains(had, slot) {
			b = wire.AppendUint(b, uint64(slot))
		}
	}
	return wire.Freeze(b)
}

func readSlots(stored string) (slots []schema.Slot) {
	for r := wire.NewReader(stored); r.More(); {
		slots = append(slots, schema.Slot(r.Uint32()))
	}
	return slots
}

// Delete undoes Put.
func (f *FormerFile) Delete(tx *lead.Tx) { tx.Delete(formerRows, f.row()) }

// FormerFiles ranges over those of a record, or of all if the address is zero.
func FormerFiles(v *space.View, of lens.Address) iter.Seq[FormerFile] {
	return func(yield func(FormerFile) bool) {
		prefix := formerFileRow
		if of.ID != "" {
			prefix += rowOf(of)
		}
		for row, stored := range v.Rows(formerRows, prefix, "") {
			r := wire.NewReader(row[len(formerFileRow):])
			f := FormerFile{wire.ReadAddress(&r), r.Text(), r.Text(), readSlots(stored)}
			if v.Unreadable(r.Done()); v.Err() != nil || !yield(f) {
				return
			}
		}
	}
}

// PutFormerItem notes that a record has given an item away.
func PutFormerItem(tx *lead.Tx, a lens.Address, row string) {
	tx.Put(formerRows, formerItemRow+rowOf(a)+row, "")
}

// FormerItems ranges over those notes.
func FormerItems(v *space.View) iter.Seq2[lens.Address, string] {
	return func(yield func(lens.Address, string) bool) {
		for row := range v.Rows(formerRows, formerItemRow, "") {
			if r := wire.NewReader(row[len(formerItemRow):]); !yield(wire.ReadAddress(&r), r.Rest()) {
				return
			}
		}
	}
}
