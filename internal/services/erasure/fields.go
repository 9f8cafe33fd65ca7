package erasure

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A space takes the catalog's erased slots in their order. A new erasure takes a file that is held, and a repeated one spares it.
// So no search removes a field's values before that field's own turn, which knows what kind its erasure is.

// countTaken returns how many of the catalog's erased slots the space has erased.
func countTaken(v *space.View) int {
	return int(min(erase.ReadState(v).Fields, uint64(len(v.Translator().Catalog().Erased()))))
}

// newFields returns the slots that the catalog has erased, and the space has not.
func newFields(v *space.View) []schema.Slot {
	return v.Translator().Catalog().Erased()[countTaken(v):]
}

// nextFields returns the first few of the [newFields], of which either all or none are erased anew, and not again after a restore.
func nextFields(v *space.View) (fields schema.Erasing, isNew bool) {
	catalog, from := v.Translator().Catalog(), countTaken(v)
	entries, to := catalog.ErasingEntries(), from
	if from == len(entries) {
		return fields, false
	}
	isNew = entries[from].Epoch == v.Epoch()
	for to < len(entries) && (entries[to].Epoch == v.Epoch()) == isNew {
		to++
	}
	return catalog.Erasing(func(i int, _ schema.Entry) bool { return from <= i && i < to }), isNew
}

// firstErased returns so many of a catalog's erased slots, and the fields of items that those stand for.
func firstErased(catalog *schema.Catalog, count int) ([]schema.Slot, []schema.ItemField) {
	inside := slices.Clone(catalog.ErasedItemFields())
	for _, later := range catalog.ErasingEntries()[count:] {
		inside = slices.DeleteFunc(inside, func(f schema.ItemField) bool { return slices.ContainsFunc(later.ItemFields, f.Equal) })
	}
	return catalog.Erased()[:count], inside
}
