package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An entity's id is made from its key, so an amendment can make records refer to another one. What an offline device has written to the
// first would then be where nobody looks. It cannot follow, since the amendment may have split that entity, or joined it with others.
// So the edit is rejected, and its author can enter it again, or retry it as it is.

// A formerEntities names the entities of a table that records have left through the amendments after a revision.
type formerEntities struct {
	table schema.Slot
	after uint64
}

// An amendmentMemo is what a work has found out about the amendments that its edits may have missed.
type amendmentMemo struct {
	// revision is that of cursor, which a backlog's edits mostly share.
	cursor   lens.Cursor
	revision uint64
	replaced map[formerEntities]map[string]bool
}

// seenRevision returns the oldest revision of the catalog under which an op can have been made, or 0 if the log cannot tell.
func (w *work) seenRevision(op *lens.Op) uint64 {
	switch seen, cursor := &w.amendments, op.Seen.Cursor; {
	case seen.cursor == cursor:
	case cursor.Epoch == w.tx.Epoch():
		seen.cursor, seen.revision = cursor, w.tx.RevisionAt(cursor, cursor.Epoch)
	default:
		seen.cursor, seen.revision = cursor, w.tx.RevisionBeforeRestore(cursor)
	}
	return w.amendments.revision
}

// mayRemoveOtherMember reports whether a wrong lens may have shown a member that an op removes, however right its base looks.
func (w *work) mayRemoveOtherMember(op *lens.Op) bool {
	return w.layout.HasAmendments() && w.resolver.RemovesAmendedMember(op, w.seenRevision)
}

// mayHaveWaited reports whether an op may have waited out an amendment, in a device's queue or in a hold, and nobody has chosen it since.
// A retry is such a choice, and an op that returns after a restore has been applied before.
func (w *work) mayHaveWaited(op *lens.Op) bool {
	if redo := w.run.Redo; redo != nil && op.Again != nil { // its release has made it a repeat of itself
		return redo.Held && op.Again.Key.Writer == w.run.Writer && op.Again.Key.Seq == w.run.Seq && op.Again.First == lens.Cursor{}
	}
	return !op.Program && op.Again == nil
}

// checkFormerEntities rejects an edit that may have been made before an amendment, and writes to an entity which that has replaced.
func (w *work) checkFormerEntities() *lens.Error {
	if !w.layout.HasAmendments() || w.isGuest() || w.isReapplied() {
		return nil
	}
	for i := range w.edit.Ops {
		op := &w.edit.Ops[i]
		keepsWinner := op.Settle != nil && !op.Settle.Lost
		if !w.resolver.IsEntity(op.Table) || !w.mayHaveWaited(op) || op.Kind() == lens.Delete || keepsWinner {
			continue
		}
		after := w.seenRevision(op)
		if redo := w.run.Redo; redo != nil { // it was checked against the earlier amendments before it was held
			after = max(after, w.tx.RevisionAt(lens.Cursor{Epoch: redo.Epoch, Position: redo.Position}, redo.Epoch))
		}
		if w.idsOf(formerEntities{op.Table, after})[op.ID] {
			return rejection(lens.RecordMissing, "%s had its key from a lens that has since been amended, so its records may now refer to another", w.name(op.Key))
		}
	}
	return nil
}

// idsOf finds some entities. References that pass through a lens have no index, so it reads all their records, once in a work.
// Deleted ones count, since they may be restored.
func (w *work) idsOf(of formerEntities) map[string]bool {
	found, isKnown := w.amendments.replaced[of]
	if isKnown || of.after >= w.resolver.LastAmendment() {
		return found
	}
	found, t := map[string]bool{}, w.tx.Translator()
	for _, r := range t.Catalog().ReferencesToEntities() {
		if r.Entities != of.table || !readsAmendedLens(w.tx.View, r.Slot, of.after) {
			continue
		}
		for id, record := range (present{w}).Scan(r.Table, "") {
			target := func(t *lens.Translator) string {
				entity, _ := t.Values(id, record, w.tx.View, []schema.Slot{r.Slot})[0].(string)
				return entity
			}
			now := target(t)
			for former := range t.Replaced(of.after) {
				if former.Slot(r.Slot) == nil {
					continue
				} else if then := target(former); then != now {
					found[then] = true
				}
			}
		}
	}
	if w.amendments.replaced == nil {
		w.amendments.replaced = map[formerEntities]map[string]bool{}
	}
	w.amendments.replaced[of] = found
	return found
}

// readsAmendedLens reports whether an amendment after a revision bears on a slot's value, or on what its formula reads.
func readsAmendedLens(v *space.View, slot schema.Slot, after uint64) bool {
	t, resolver := v.Translator(), v.Facts().Resolver
	sources, _ := t.Sources(t.Slot(slot))
	return slices.ContainsFunc(append(sources, t.Slot(slot)), func(s *lens.Slot) bool { return resolver.IsAmended(s.ID, after) })
}

// NeedsMark reports whether an amendment since a space's last entry may have replaced entities. The log should then get an empty entry.
// An op says only how far its author had read, so in a quiet space nothing else tells a new write from one that is older than the amendment.
func NeedsMark(v *space.View) bool {
	return v.Head() > 0 && slices.ContainsFunc(v.Translator().Catalog().ReferencesToEntities(), func(r schema.EntityReference) bool {
		return readsAmendedLens(v, r.Slot, 0) && readsAmendedLens(v, r.Slot, v.RevisionAt(lens.Cursor{Epoch: v.Epoch(), Position: v.Head()}, v.Epoch()))
	})
}
