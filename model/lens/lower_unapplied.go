package lens

import "slices"

// An earlier edit of a program may be held or rejected, and be applied after this one. Its entries are records of their own, which
// this edit's whole list cannot overwrite. So this edit withdraws those that it leaves out: see [Op.Withdraws].

// An Unapplied op is in an edit that is held or rejected, and may yet be applied.
type Unapplied struct {
	Op
	Stamp Stamp
}

// Withdraws reports whether op is a program's delete of an entry that an unapplied edit would create. It does nothing if the
// entry is missing, except that a held create is then followed by this delete.
func (op *Op) Withdraws() bool { return op.Program && !op.Needs.IsZero() && op.Kind() == Delete }

// hasHeldOrder reports whether a held edit of the writer would reorder a list whose order this write means. With a base, it means
// that only if it has changed it.
func (d *draft) hasHeldOrder(w *wholeList, found []int) bool {
	keepsOrder := slices.IsSorted(slices.DeleteFunc(slices.Clone(found), func(at int) bool { return at < 0 }))
	return d.Unapplied != nil && (w.base == nil || !keepsOrder) && slices.ContainsFunc(d.Unapplied(Key{w.Link.Table, w.parent}, false), func(u Unapplied) bool {
		return !u.Create && u.Find(w.List.Order) != nil
	})
}

// overrule returns the ops by which a whole list stands against its writer's unapplied edits. kept has the entries on show that
// it keeps, and dropped those of its base that do not exist, and that it drops or makes anew.
func (d *draft) overrule(w *wholeList, kept []string, dropped []map[string]any) (ops []NamedOp) {
	if d.Unapplied == nil || w.base != nil && len(dropped) == 0 {
		return nil
	}
	later, creates := Overlay{d.now(), NewState(d.Translator)}, map[string]OpKey{}
	for _, u := range d.Unapplied(Key{w.Link.Table, w.parent}, w.base != nil) {
		if exists := later.Record(u.Table, u.ID).Exists(); u.Table == w.Slot && (exists || u.Create) {
			if later.Lay(&u.Op, u.Stamp); !exists {
				creates[u.ID] = u.Stamp.Op
			}
		}
	}
	for _, id := range kept {
		if w.base == nil && later.Record(w.Slot, id).Deleted() {
			ops = append(ops, NamedOp{Op: Restore.String(), Collection: w.Name, ID: id})
		}
	}
	if len(creates) == 0 {
		return ops
	}
	awaited := slices.DeleteFunc(d.entriesIn(w, later), func(e seenEntry) bool {
		return creates[e.id].IsZero() || d.wholeLists().listed[Key{w.Slot, e.id}]
	})
	found, _ := w.pairEntries(dropped, awaited)
	for at, e := range awaited {
		if w.base == nil || slices.Contains(found, at) {
			ops = append(ops, NamedOp{Op: Delete.String(), Collection: w.Name, ID: e.id, needs: creates[e.id]})
		}
	}
	return ops
}
