package source

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A record can be hidden by a filter, or with a deleted parent. The feed then says nothing of the edits to it, and the cluster refuses
// to delete it. Both sides must be brought level once it shows again, even if the source's own edit is what shows it.

func (t *table) hasFilter() bool { return len(t.shape.Where) > 0 }

// mayHide reports whether the table's records can be hidden.
func (t *table) mayHide() bool { return t.hasFilter() || len(t.shape.Parents()) > 0 }

// givesAnyParent reports whether an op sets a reference that cascades, even to a collection that no table fills.
func (t *table) givesAnyParent(op lens.Change) bool {
	return slices.ContainsFunc(t.shape.Fields, func(f schema.Field) bool {
		isTie := func(link schema.Link) bool { return link.Slot == f.Slot }
		return valueAt(op.Set, f.Path) != nil && slices.ContainsFunc(t.shape.Parents(), isTie)
	})
}

// keepWhatMayShow cuts one of the source's own edits down to what may have been shown or hidden. The rows have all the rest.
// The feed calls a record stale if an op has restored it or given it another parent, and then names those below it too.
func (m mapping) keepWhatMayShow(edit *model.Change) {
	stale := lens.SetOf(edit.Stale)
	mayShow := len(edit.Ops) == 0
	edit.Ops = slices.DeleteFunc(edit.Ops, func(op model.Translated) bool {
		t, isUpdate := m.filling(op.Collection), op.Op == lens.Update.String()
		if t == nil {
			return true
		}
		isStale := stale[lens.Place{Collection: op.Collection, ID: op.ID}] || stale[lens.Place{Collection: op.Collection}]
		mayShow = mayShow || isStale && op.Op != lens.Delete.String() && (!isUpdate || t.givesAnyParent(op.Change)) || op.Parent != "" && isUpdate
		return isUpdate || !t.hasFilter() || !t.writesBack()
	})
	if !mayShow {
		edit.Stale = nil
	}
}

// payDelete has a delete that the cluster has refused while its record was hidden sent again.
func (s *shadow) payDelete(nextBatch int64) {
	s.OwesDelete = false
	s.hold(values{lifeOf: live}, nextBatch)
}
