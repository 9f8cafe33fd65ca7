package check

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// The id of an item that an expression makes comes from its content. So an amendment gives such a row another id, and one that an app
// has stored then names nothing. Any text may hold such an id, and nothing says which row is the same, so these can only be listed.

// findComputedRows returns the sources of rows whose items a wrong function has made.
func (in *incident) findComputedRows() (sources []*schema.Table) {
	for _, v := range in.t.Catalog().Versions() {
		for i := range v.Tables {
			table := &v.Tables[i]
			if table.Source == nil || table.Source.Kind != schema.Items {
				continue
			}
			array := table.Fields[0].Slot
			isInField := func(slot schema.Slot) bool { return slices.Contains(in.t.Slot(array).Field(), in.t.Slot(slot)) }
			isComputed := slices.ContainsFunc(in.wrong, func(f function) bool { return f.makesItems && slices.ContainsFunc(f.slots, isInField) })
			if isComputed && !slices.ContainsFunc(sources, func(other *schema.Table) bool { return other.Fields[0].Slot == array }) {
				sources = append(sources, table)
			}
		}
	}
	return sources
}

// computedRowsNamedBy returns the texts of a record that may be the ids of such rows.
func (in *incident) computedRowsNamedBy(v *space.View, key lens.Key) (named []string) {
	if len(in.computedRows) == 0 || !v.Record(key.Table, key.ID).Exists() {
		return nil
	}
	for _, cell := range in.t.Prune(key.Table, slices.Clone(v.Record(key.Table, key.ID).Cells)) {
		named = append(named, items.ContentRowIDsIn(cell.Value)...)
	}
	return named
}

// lostRowsAmong returns those of some rows to which an amendment gives other ids.
func (in *incident) lostRowsAmong(v *space.View, named []string) (lost []model.Unrepaired) {
	for _, id := range named {
		for _, source := range in.computedRows {
			if in.losesRow(v, source, id) {
				lost = append(lost, model.Unrepaired{Space: v.Name(), Collection: source.Collection(), ID: strings.Clone(id)})
			}
		}
	}
	return lost
}

// mayLoseRowElsewhere reports whether any of some rows is not of a record in this space, before an amendment. Nothing says which space
// has it, so it counts as lost. Afterwards it does not, or an id that is right would be listed for ever.
func (in *incident) mayLoseRowElsewhere(v *space.View, named []string) bool {
	return in.isForecast && slices.ContainsFunc(named, func(id string) bool {
		holder, _ := items.SplitRowID(id)
		for _, version := range in.t.Catalog().Versions() {
			if slices.ContainsFunc(version.Tables, func(table schema.Table) bool { return v.Record(table.Slot, holder).Exists() }) {
				return false
			}
		}
		return true
	})
}

// losesRow reports whether a row had its id from a wrong function. If somebody has written its array, the id lasts until that is repaired.
func (in *incident) losesRow(v *space.View, source *schema.Table, id string) bool {
	holder, item := items.SplitRowID(id)
	array, record := source.Fields[0].Slot, v.Record(source.Slot, holder)
	if !record.Exists() {
		return false
	}
	has := func(t *lens.Translator) bool {
		return t.Slot(array) != nil && slices.Contains(items.ShownIDs(t.Values(holder, record, v, []schema.Slot{array})[0]), item)
	}
	isStored := slices.ContainsFunc(record.Cells, func(c lens.Cell) bool {
		return slices.Contains(in.t.Slot(array).Field(), in.t.Slot(c.Slot)) && slices.Contains(in.line, c.Slot.Version())
	})
	if has(in.t) {
		return isStored && in.isForecast
	}
	return isStored && !in.isForecast || slices.ContainsFunc(in.amendments, func(amendment uint64) bool { return has(in.t.At(amendment - 1)) })
}
