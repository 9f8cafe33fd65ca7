package lower

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// An earlier edit of a program may be held or rejected, and be applied after this one. Its entries are records of their own, which
// this edit's whole list cannot overwrite. So this edit withdraws those that it leaves out: see [lens.Op.Withdraws].

// An Unapplied op is in an edit that is held or rejected, and may yet be applied.
type Unapplied struct {
	lens.Op
	Stamp lens.Stamp
}

// hasHeldOrder reports whether a held edit of the writer would reorder a list whose order this write means. With a base, it means
// that only if it has changed it.
func (d *draft) hasHeldOrder(w *wholeList, found []int) bool {
	keepsOrder := slices.IsSorted(slices.DeleteFunc(slices.Clone(found), func(at int) bool { return at < 0 }))
	return d.Unapplied != nil && (w.base == nil || !keepsOrder) && slices.ContainsFunc(d.Unapplied(lens.Key{Table: w.Link.Table, ID: w.parent}, false), func(u Unapplied) bool {
		return !u.Create && u.Find(w.List.Order) != nil
	})
}

// overrule returns the ops by which a whole list stands against its writer's unapplied edits. kept has the entries on show that
// it keeps, and dropped those of its base that do not exist, and that it drops or makes anew.
func (d *draft) overrule(w *wholeList, kept []string, dropped []map[string]any) (ops []step) {
	if d.Unapplied == nil || w.base != nil && len(dropped) == 0 {
		return nil
	}
	later, creates := lens.Overlay{Under: d.now(), Top: lens.NewState(d.Translator)}, map[string]lens.OpKey{}
	for _, u := range d.Unapplied(lens.Key{Table: w.Link.Table, ID: w.parent}, w.base != nil) {
		if exists := later.Record(u.Table, u.ID).Exists(); u.Table == w.Slot && (exists || u.Create) {
			if later.Lay(&u.Op, u.Stamp); !exists {
				creates[u.ID] = u.Stamp.Op
			}
		}
	}
	for _, id := range kept {
		if w.base == nil && later.Record(w.Slot, id).Deleted() {
			ops = append(ops, step{NamedOp: lens.NamedOp{Op: lens.Restore.String(), Collection: w.Name, ID: id}})
		}
	}
	if len(creates) == 0 {
		return ops
	}
	awaited := slices.DeleteFunc(d.entriesIn(w, later), func(e seenEntry) bool {
		return creates[e.id].IsZero() || d.wholeLists().listed[lens.Key{Table: w.Slot, ID: e.id}]
	})
	found, _ := w.pairEntries(dropped, awaited)
	for at, e := range awaited {
		if w.base == nil || slices.Contains(found, at) {
			ops = append(ops, step{NamedOp: lens.NamedOp{Op: lens.Delete.String(), Collection: w.Name, ID: e.id}, needs: creates[e.id]})
		}
	}
	return ops
}
