package check

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// maxUnrepaired is how many records a shard lists.
const maxUnrepaired = 100

// itemSlots returns the arrays whose items can move, and to which a version's wrong lenses give values.
func itemSlots(t *lens.Translator, version uint32) (slots []schema.Slot) {
	for _, f := range incidentOf(t, version).wrong {
		if t.HoldsRows(f.slots[0]) {
			slots = append(slots, f.slots[0])
		}
	}
	return slots
}

// MayMissItems reports whether an amendment of a version could leave a moved item unrepaired.
func MayMissItems(t *lens.Translator, version uint32) bool { return len(itemSlots(t, version)) > 0 }

// Unrepaired lists the records to which an item was moved or brought back with no restatement, behind a wrong lens of a version: see [Review].
var Unrepaired = space.Read[uint32, []model.Unrepaired]{Name: "unrepaired", Run: func(r *space.Reader, version uint32) (all []model.Unrepaired, _ error) {
	t := r.Translator()
	slots := itemSlots(t, version)
	for name := range r.Spaces("") {
		for record, array := range r.Space(name).Unrestated() {
			if !slices.Contains(slots, array) && !movesAny(t, array, slots) {
				continue
			}
			collection := t.Catalog().Version(record.Table.Version()).TableBySlot(record.Table).Name
			if all = append(all, model.Unrepaired{Space: name, Collection: collection, ID: strings.Clone(record.ID)}); len(all) == maxUnrepaired {
				return all, nil
			}
		}
	}
	return all, nil
}}
