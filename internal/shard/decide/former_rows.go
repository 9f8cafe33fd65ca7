package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// The id of a row that an expression makes comes from its content, so an amendment can give that row another. An amendment is refused
// if a record holds such an id, but it cannot see a device's queue. So an edit that stores one is rejected, as in former_entities.go.

// checkFormerRows rejects a device's edit that stores the id of a row which only a former lens shows.
func (w *work) checkFormerRows() *lens.Error {
	if !w.layout.HasAmendments() || w.isReapplied() {
		return nil
	}
	for i := range w.edit.Ops {
		op := &w.edit.Ops[i]
		if !w.mayHaveWaited(op) {
			continue
		}
		for _, write := range op.Writes {
			for _, id := range items.ContentRowIDsIn(write.Value) {
				wasThere := write.Base != "" && slices.Contains(items.ContentRowIDsIn(write.Base.Apply(write.Value)), id)
				if !wasThere && w.isFormerRow(id) {
					return rejection(lens.RecordMissing, "%s names the row %.80q, which had that id from a lens that has since been amended", w.name(op.Key), id)
				}
			}
		}
	}
	return nil
}

// isFormerRow reports whether a former lens gives a row of the edit's version some id, and the present one does not.
func (w *work) isFormerRow(id string) bool {
	t := w.tx.Translator()
	holder, item := items.SplitRowID(id)
	return slices.ContainsFunc(t.Catalog().Version(w.run.Version).Tables, func(table schema.Table) bool {
		if table.Source == nil || table.Source.Kind != schema.Items || !w.resolver.IsAmended(table.Fields[0].Slot, 0) {
			return false
		}
		array, record := table.Fields[0].Slot, w.marks.Cells(lens.Key{Table: table.Slot, ID: holder})
		has := func(t *lens.Translator) bool {
			return t.Slot(array) != nil && slices.Contains(items.ShownIDs(t.Values(holder, record, w.tx.View, []schema.Slot{array})[0]), item)
		}
		return record != nil && !has(t) && slices.ContainsFunc(slices.Collect(t.Replaced(0)), has)
	})
}
