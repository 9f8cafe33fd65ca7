package lens

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A version can show things that are not stored as records of their own, such as an item of an array, or the first
// item of a list. To lower an op on such a thing is to rewrite it as the ops that an older app would have made. The
// writer does that, using the records that it holds. So the log, verdicts, conflicts and merging see only ordinary
// ops.

// ErrNeedsRecords is how [Translator.Resolve] refuses an edit that only [Translator.ResolveIn] can take.
var ErrNeedsRecords = &Error{Invalid, "the edit can only be resolved against the records of its space"}

// A draft is an edit that is being resolved.
type draft struct {
	*Translator
	version uint32
	ops     []Op
	under   Space // may be nil

	// Overlay has, once an op has needed it, the space after so many of the ops.
	Overlay
	applied int
}

// look brings the overlay up to date. It does not judge the ops.
func (d *draft) look() error {
	if d.under == nil {
		return ErrNeedsRecords
	} else if d.Top == nil {
		d.Overlay = Overlay{d.under, NewState(d.Translator)}
	}
	for ; d.applied < len(d.ops); d.applied++ {
		op := &d.ops[d.applied]
		r, sets := d.Record(op.Table, op.ID).Clone(), op.Sets
		if op.Kind == Create && r.Born != 0 {
			sets = WithoutFills(sets)
		}
		r.Born, r.Deleted = cmp.Or(r.Born, value.MaxSafeInt-MaxOps+uint64(d.applied)), op.Kind == Delete
		if r.Deleted {
			r.Deletion.Position = value.MaxSafeInt
		}
		for _, set := range sets {
			r.Cells = append(r.Cells, Cell{Set: Set{Slot: set.Slot, Value: set.Value}})
		}
		d.Top.Put(op.Table, op.ID, r)
	}
	return nil
}

// keyed returns the objects of an array, each with an id of its own.
func keyed(array any) (items []map[string]any) {
	identified, _ := expr.Identify(array, "").([]any)
	for _, item := range identified {
		items = append(items, item.(map[string]any))
	}
	return items
}
