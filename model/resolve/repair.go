package resolve

import (
	"reflect"
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An amendment replaces a lens's functions. Plain cells then read correctly at once. But a write that was cut, merged or found
// to conflict by the wrong lens was decided wrongly, so the record's history is decided again.

// amendedSlots returns a slot of each lens that differs between two forms of a version, and each figure whose formula may now give another.
func (res *Resolver) amendedSlots(before, after *schema.Version) (slots []schema.Slot) {
	for _, l := range after.Lenses {
		if !slices.ContainsFunc(before.Lenses, func(old schema.Lens) bool { return reflect.DeepEqual(old, l) }) {
			slots = append(slots, l.Introduces[0])
		}
	}
	var unstored []schema.Slot
	for _, f := range after.Formulas {
		if slices.ContainsFunc(before.Formulas, func(old schema.Formula) bool { return reflect.DeepEqual(old, f) }) {
			continue
		} else if slots = append(slots, f.Slot); !isFigure(after, f.Slot) {
			unstored = append(unstored, f.Slot)
		}
	}
	return slices.DeleteFunc(WithDependents(res.t, slots), func(slot schema.Slot) bool {
		return slices.Contains(unstored, slot) && len(res.t.Slot(slot).Field()) == 1
	})
}

// isFigure reports whether a version's slot can be incremented. No other write stores what a formula gave.
func isFigure(v *schema.Version, slot schema.Slot) bool {
	return schema.MergeSum.Suits(&v.Slots[slot.Ordinal()].Type)
}

// WithDependents returns some slots, followed by the figures whose formulas read their fields.
func WithDependents(t *lens.Translator, slots []schema.Slot) []schema.Slot {
	all := slices.Clone(slots)
	isAmong := func(s *lens.Slot) bool {
		return slices.ContainsFunc(s.Field(), func(form *lens.Slot) bool { return slices.Contains(slots, form.ID) })
	}
	for _, v := range t.Catalog().Versions() {
		for _, f := range v.Formulas {
			if sources, _ := t.Sources(t.Slot(f.Slot)); isFigure(v, f.Slot) && slices.ContainsFunc(sources, isAmong) {
				all = append(all, f.Slot)
			}
		}
	}
	return all
}

// IsAmended reports whether an amendment after a revision bears on a slot's field.
func (res *Resolver) IsAmended(slot schema.Slot, after uint64) bool {
	return slices.ContainsFunc(res.amendments, func(a amendment) bool {
		return a.revision > after && slices.ContainsFunc(a.slots, func(amended schema.Slot) bool { return res.sameField(slot, amended) })
	})
}

// LastAmendment returns the revision of the catalog's last amendment, or 0.
func (res *Resolver) LastAmendment() uint64 {
	if len(res.amendments) == 0 {
		return 0
	}
	return res.amendments[len(res.amendments)-1].revision
}

// Amends reports whether any lens of a table has been amended.
func (res *Resolver) Amends(table schema.Slot) bool {
	return slices.ContainsFunc(res.amendments, func(a amendment) bool {
		return slices.ContainsFunc(a.slots, func(slot schema.Slot) bool { return res.t.Slot(slot).Def.Table == table })
	})
}

// NeedsRepair reports whether any op in a record's history was decided with a lens that has since been amended.
// It reads the history only once for each amendment.
func (res *Resolver) NeedsRepair(table schema.Slot, r *Record) bool {
	if r.Public() == nil || r.sound == 0 || res.LastAmendment() <= r.sound {
		return false
	} else if res.hasAmendedStep(table, r) {
		return true
	}
	r.sound = res.revision
	return false
}

// LedgerNeedsRepair is [Resolver.NeedsRepair] for a record of which only the stored ledger has been read. It is true if that is damaged.
//
// Few records need a repair, and to read one whole costs far more than to ask. One that has had steps since its ledger was stored needs
// none unless this or [Resolver.StepMayNeedRepair] holds.
func (res *Resolver) LedgerNeedsRepair(table schema.Slot, stored string) bool {
	var r Record
	return stored != "" && (r.read(stored) != nil || r.sound != 0 && res.LastAmendment() > r.sound && res.hasAmendedStep(table, &r))
}

// StepMayNeedRepair reports whether a record may need a repair because of a step. Its arguments are those of [Install].
func (res *Resolver) StepMayNeedRepair(s *lens.Step, revision uint64, note string) bool {
	if effectOf(s).Kind == lens.Put {
		return res.LedgerNeedsRepair(s.Key.Table, note)
	} else if !res.usesAmendedLens(s.Key.Table, revision, 0, anySlot) {
		return false
	}
	e := stepEntryOf(s, revision, note)
	return res.writesAmended(s.Key.Table, &e, 0)
}

func (res *Resolver) hasAmendedStep(table schema.Slot, r *Record) bool {
	for _, raw := range r.entries(0) {
		// Most entries are older than the lens, and need not be decoded.
		if raw.kind() == stepEntry && res.usesAmendedLens(table, raw.revision(), r.sound, anySlot) && res.writesAmended(table, raw.decode(), r.sound) {
			return true
		}
	}
	return false
}

// writesAmended reports whether an entry writes to a field with a lens that was amended after the entry, and after a revision.
func (res *Resolver) writesAmended(table schema.Slot, e *entry, after uint64) bool {
	written := e.written()
	return res.usesAmendedLens(table, e.revision, after, func(amended schema.Slot) bool {
		return slices.ContainsFunc(written, func(slot schema.Slot) bool { return res.sameField(slot, amended) })
	})
}

// usesAmendedLens reports whether a table had a lens at a revision that was amended later, and after another, and whose slot matters.
func (res *Resolver) usesAmendedLens(table schema.Slot, revision, after uint64, matters func(schema.Slot) bool) bool {
	for _, a := range res.amendments {
		for _, amended := range a.slots {
			if a.revision > max(after, revision) && amended.Version() <= res.era(revision).latest && res.t.Slot(amended).Def.Table == table && matters(amended) {
				return true
			}
		}
	}
	return false
}

func anySlot(schema.Slot) bool { return true }

// written returns the slots that an entry writes.
func (e *entry) written() []schema.Slot {
	written := slices.Clone(e.effect.Omitted)
	for _, c := range e.cellsAfter(nil) {
		written = append(written, c.Slot)
	}
	note := decodeNote(e.note)
	for _, w := range note.writes {
		written = append(written, w.Slot)
	}
	if note.items != "" { // a removed item arrives, or is changed by a settlement, with no cell
		written = append(written, decodeItemNote(note.items).slot)
	}
	return written
}

// A Repair is a record whose history has been decided again.
type Repair struct {
	// Effects are to be logged as an entry of the server's own. The first is a [lens.Put] of the record, and Note is its ledger.
	// The others open conflicts on deleted records above it.
	Effects []lens.Effect
	Note    string
	// Visible says that any cells or conflicts have changed. If not, devices need not hear of the repair.
	Visible bool
	// IsIdle says that the ledger has not changed either, and has no checkpoint that a former lens may have made.
	// The record may then take more ops as it is, so the repair need not be logged.
	IsIdle bool
	// Replayed has the slots of the only fields whose cells or claims can have changed. It is nil if any may have.
	Replayed []schema.Slot
}

// Conflicts ranges over the conflicts that the repair logs, with their records.
func (r *Repair) Conflicts(yield func(lens.Key, *lens.Conflict) bool) {
	for _, e := range r.Effects {
		conflicts := e.Opened
		if e.Whole != nil {
			conflicts = e.Whole.Conflicts
		}
		for i := range conflicts {
			if !yield(e.Record.Key, &conflicts[i]) {
				return
			}
		}
	}
}

// date gives the repair's position to each of its conflicts, unless the repaired record had that with the same digest.
func (r *Repair) date(position uint64, before []lens.Conflict) {
	known := make(map[lens.ConflictID]*lens.Conflict, len(before))
	for i := range before {
		known[before[i].ID()] = &before[i]
	}
	for _, c := range r.Conflicts {
		c.Repaired = position
		if old := known[c.ID()]; old != nil && old.Digest == c.Digest {
			c.Repaired = old.Repaired
		}
	}
}

// Repair decides a record's history again with the present lenses, each op among the versions that were published in its time.
// It changes no record. Settled conflicts stay settled, except in amended fields if their digests change. Overwrites are found anew, and work that now stands under a delete
// gains its conflict. position is where the repair is to be logged, and find gives the records above this one.
func (res *Resolver) Repair(key lens.Key, r *Record, position uint64, find func(lens.Key) *Record) Repair {
	amended := res.amendedPart(key.Table, r)
	fresh, isSplit := res.repaired(key, r, amended)
	keepsOthers := isSplit && (fresh.checkpoint != "" || r.checkpoint == "") // a checkpoint may have claims that the history does not
	note := res.packRepaired(key.Table, fresh)
	replayed := sync.OnceValue(r.steps)
	effects := []lens.Effect{{Kind: lens.Put, Record: lens.Address{Key: key}, Whole: &fresh.Record}}
	for _, above := range res.deletedAncestors(key, &fresh.Record, find, new(kinship)) {
		opened := slices.DeleteFunc(res.unreportedWork(key, fresh, above.Table, find(above)), func(c lens.Conflict) bool { return !replayed()[c.Lost.Op] })
		if len(opened) > 0 {
			effects = append(effects, lens.Effect{Op: len(effects), Record: lens.Address{Key: above}, Opened: opened})
		}
	}
	repair := Repair{Effects: effects, Note: note}
	if repair.date(position, r.Conflicts); keepsOthers {
		repair.Replayed = amended.slots
	}
	repair.Visible = len(effects) > 1 || !res.showsAlike(key.Table, fresh, r)
	repair.IsIdle = isSplit && !repair.Visible && r.checkpoint == "" && slices.Equal(fresh.rawSteps(), r.rawSteps())
	return repair
}

// showsAlike reports whether a repaired record, which has been pruned, has the cells and conflicts that it had.
func (res *Resolver) showsAlike(table schema.Slot, fresh, r *Record) bool {
	isSame := func(a, b lens.Conflict) bool {
		a.Repaired = b.Repaired
		return reflect.DeepEqual(a, b)
	}
	return sameLists(fresh.Cells, res.t.Prune(table, slices.Clone(r.Cells))) && slices.EqualFunc(fresh.Conflicts, r.Conflicts, isSame)
}

// awaitsRepair is [Resolver.NeedsRepair] for a caller who stores the ledger. If a repair would change no step, it makes that repair.
func (res *Resolver) awaitsRepair(table schema.Slot, r *Record) bool {
	if !res.NeedsRepair(table, r) {
		return false
	}
	fresh := res.amendedPart(table, r).repair(lens.Key{Table: table})
	if fresh == nil {
		return true
	}
	res.prune(table, fresh)
	if res.showsAlike(table, fresh, r) && slices.Equal(fresh.rawSteps(), r.rawSteps()) {
		r.sound, r.checkpoint, r.unchecked, r.claims = res.revision, "", len(r.rawSteps()), nil
		return false
	}
	return true
}

func (r *Record) rawSteps() (steps []rawEntry) {
	for _, raw := range r.entries(0) {
		if raw.kind() == stepEntry {
			steps = append(steps, raw)
		}
	}
	return steps
}

// steps returns the ops that a repair of the record decides again.
func (r *Record) steps() map[lens.OpKey]bool {
	ops := map[lens.OpKey]bool{}
	for _, raw := range r.entries(0) {
		if e, _ := raw.head(); e.kind == stepEntry {
			ops[e.stamp.Op] = true
		}
	}
	return ops
}

// repaired returns a record whose history has been decided again. It replays only a part of it if it can, unless that is nil.
func (res *Resolver) repaired(key lens.Key, r *Record, amended *part) (fresh *Record, isSplit bool) {
	if amended != nil {
		fresh = amended.repair(key)
	}
	if isSplit = fresh != nil; !isSplit {
		fresh = res.replaySparingly(key, r, r.steps())
	}
	fresh.sound, fresh.last, fresh.Writers = res.revision, r.last, r.Writers
	return fresh, isSplit
}

// packRepaired is [Resolver.Pack], but leaves the checkpoint to the next fold, unless the repair has derived the claims of every field.
func (res *Resolver) packRepaired(table schema.Slot, r *Record) string {
	if r.claims != nil {
		return res.Pack(table, r)
	}
	res.prune(table, r)
	return r.encodeLedger(nil)
}

// unreportedWork returns the conflicts between a live record's work and the deletes of an ancestor, except those that the ancestor has had.
func (res *Resolver) unreportedWork(key lens.Key, r *Record, table schema.Slot, ancestor *Record) (conflicts []lens.Conflict) {
	if r.Deleted() {
		return nil
	}
	isKnown := ancestor.knownConflicts()
	for slot, deleter := range res.claimsOf(table, ancestor).all {
		if slot != lens.DeletedSlot {
			continue
		}
		for _, c := range (&step{Resolver: res, by: deleter}).unseenWork(key.Table, r, key) {
			if !isKnown[c.ID()] {
				isKnown[c.ID()], conflicts = true, append(conflicts, c)
			}
		}
	}
	return conflicts
}

func sameLists[T any](a, b []T) bool {
	return slices.EqualFunc(a, b, func(a, b T) bool { return reflect.DeepEqual(a, b) })
}

func openedAt(c *lens.Conflict) uint64 { return max(c.Lost.Position, c.Won.Position) }
