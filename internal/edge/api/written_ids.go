package api

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A base may include what an earlier edit of the request wrote, so a sum's is in doubt once such an edit has been rejected.
// Only an edit of the same record can be the cause. Collections do not count, since two can show the same records.

// writtenIDs are those of the records and items that the edits of a request have named so far.
type writtenIDs struct {
	ids map[string]bool
	// last has those of the latest edit, which most often is the only one.
	last []string
	// hasUnknown says that an edit had no ops that could be read, and so may have been meant for any record.
	hasUnknown bool
}

// add notes the ops of the next edit. It reports whether that has bases and follows other edits, none of which names a record of its own.
func (w *writtenIDs) add(named []lens.NamedOp) (isApart bool) {
	for _, id := range w.last {
		if w.ids == nil {
			w.ids = map[string]bool{}
		}
		w.ids[id] = true
	}
	w.last, w.hasUnknown = w.last[:0], w.hasUnknown || len(named) == 0
	for i := range named {
		w.note(named[i].ID)
		w.note(named[i].Parent)
		w.noteItems(named[i].Set)
	}
	hasBase := slices.ContainsFunc(named, func(op lens.NamedOp) bool { return len(op.Base) > 0 })
	return hasBase && len(w.ids) > 0 && !w.hasUnknown && !slices.ContainsFunc(w.last, func(id string) bool { return w.ids[id] })
}

// note leaves out what a collection that is made from others may add to an id.
func (w *writtenIDs) note(id string) {
	if at := strings.IndexAny(id, "@"+lens.DerivedMark); at > 0 {
		id = id[:at]
	}
	if id != "" {
		w.last = append(w.last, id)
	}
}

func (w *writtenIDs) noteItems(v any) {
	switch v := v.(type) {
	case []any:
		for _, item := range v {
			w.noteItems(item)
		}
	case map[string]any:
		id, _ := v["id"].(string)
		w.note(id)
		for _, inner := range v {
			w.noteItems(inner)
		}
	}
}
