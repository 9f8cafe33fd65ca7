package resolve

import (
	"iter"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Expire forgets a record's ops up to a position, as the retention passes, and reports whether there were any. No value changes.
// Their claims give way to those that the cells imply, an amendment no longer repairs what they merged, and only the keys of
// creates, retries and released ops stay. A record that a repair would change is left alone, since its repair needs them.
func (res *Resolver) Expire(table schema.Slot, r *Record, position uint64) bool {
	if min(r.oldest(stepEntry), r.oldest(trimmedEntry)) > position || res.awaitsRepair(table, r) {
		return false
	}
	res.dropHistory(table, r, position)
	return true
}

// Trim is [Resolver.Expire] for ops that are still within the retention, when a history takes too much room. It keeps their claims
// on values until they expire, so a device that has not read them still finds its conflicts, and its figures are not doubted.
func (res *Resolver) Trim(table schema.Slot, r *Record, position uint64) bool {
	oldest := r.oldest(stepEntry)
	if oldest > position || res.awaitsRepair(table, r) {
		return false
	}
	kept, trimmed := res.claimsOf(table, r).clone(), min(oldest, r.oldest(trimmedEntry))
	res.dropHistory(table, r, position)
	r.append(&entry{kind: trimmedEntry, stamp: lens.Stamp{Position: trimmed}})
	// Removed items go, since only a history says which files they need.
	for _, f := range slices.Clone(kept.fields) {
		if f.items.IsStarted() {
			isPart := func(other fieldClaims) bool { return res.sameField(other.slot, f.slot) }
			derived := slices.DeleteFunc(slices.Clone(res.claimsOf(table, r).fields), func(other fieldClaims) bool { return !isPart(other) })
			kept.fields = append(slices.DeleteFunc(kept.fields, isPart), derived...)
		}
	}
	kept.offset = len(r.history)
	r.claims, r.checkpoint, r.unchecked = kept, kept.encode(), 0
	return true
}

// MaxHistoryBytes bounds the ops in one record's history, since each fold and each conflict has all of that in memory several times.
const MaxHistoryBytes = 48 << 20

// IsLong reports whether [Resolver.Shorten] may change the record.
func (r *Record) IsLong() bool { return len(r.history) > MaxHistoryBytes }

// Shorten is [Resolver.Trim] for a record whose ops are over that bound. It leaves half as much.
func (res *Resolver) Shorten(table schema.Slot, r *Record) bool {
	if !r.IsLong() {
		return false
	}
	steps, bytes, through := r.rawSteps(), 0, uint64(0)
	for _, raw := range steps {
		bytes += len(raw)
	}
	for rest := bytes; rest > MaxHistoryBytes/2; steps = steps[1:] {
		e, _ := steps[0].head()
		through, rest = e.stamp.Position, rest-len(steps[0])
	}
	return bytes > MaxHistoryBytes && res.Trim(table, r, through)
}

// oldest returns the position of the first entry of a kind, or the highest number if there is none.
func (r *Record) oldest(kind entryKind) uint64 {
	for _, raw := range r.entries(0) {
		if raw.kind() == kind {
			e, _ := raw.head()
			return e.stamp.Position
		}
	}
	return math.MaxUint64
}

// dropHistory drops the steps up to a position, and all that was derived.
func (res *Resolver) dropHistory(table schema.Slot, r *Record, position uint64) {
	res.prune(table, r)
	start, resolved, imported := r.start(), []Use(nil), r.importBases(res.t, table, position)
	add := func(slot schema.Slot, revision uint64) bool {
		if u := (Use{slot, revision}); !slices.Contains(resolved, u) {
			resolved = append(resolved, u)
		}
		return true
	}
	r.Outlived()(add)
	r.RevertedAcross(res.t)(add) // the shorter history may no longer show these
	r.StartedForGood(res.t)(add)
	r.rewrite(func(e *entry) bool {
		if e.kind != stepEntry || e.stamp.Position > position {
			return e.kind != outlivedEntry && e.kind != trimmedEntry && !e.keepsImports()
		}
		for _, slot := range res.resolvedSlots(e, start) {
			if s := res.t.Slot(slot); s != nil && len(s.Field()) > 1 {
				add(slot, max(e.revision, r.sound))
			}
		}
		for _, slot := range e.incrementedFormulas(res.t) {
			add(slot, max(e.revision, r.sound))
		}
		start = res.t.Prune(table, e.cellsAfter(start))
		n, settled := decodeNote(e.note), e.closedUnder(r)
		*e = entry{kind: keyEntry, stamp: e.stamp, op: e.op, note: (&note{first: n.first, held: e.actor().Kept, items: expireItemNote(n.items)}).encode()}
		e.effect.Closed = settled
		return e.op != nil && (e.op.Create || e.op.Again != nil) || e.note != "" || len(settled) > 0 || e.isLosingDelete(r)
	})
	r.outlive(resolved)
	r.keepImports(imported, start)
	r.startWith(start)
}

func (r *Record) outlive(uses []Use) {
	for _, u := range uses {
		r.append(&entry{kind: outlivedEntry, revision: u.Revision, effect: lens.Effect{Omitted: []schema.Slot{u.Slot}}})
	}
}

// isLosingDelete reports whether an entry is a delete that may yet be kept. What it had seen then says who must be told.
func (e *entry) isLosingDelete(r *Record) bool {
	return e.op != nil && e.op.Kind() == lens.Delete && slices.ContainsFunc(r.Conflicts, func(c lens.Conflict) bool { return c.Lost.Op == e.stamp.Op })
}

// closedUnder returns the conflicts over hidden work that an entry closed, if its record is still deleted.
// A record below may keep its history for longer, and its repair must not open them again.
func (e *entry) closedUnder(r *Record) []lens.ConflictID {
	return slices.DeleteFunc(e.effect.Closed, func(id lens.ConflictID) bool { return id.Kind != lens.Hidden || id.Item != "" || !r.Deleted() })
}

// resolvedSlots returns the slots in which an entry's cells are not its writes, or in which it replaced a value of some earlier cells
// that was not its base. Another lens might have merged the two. So it is with an increment of a figure that came through a lens.
func (res *Resolver) resolvedSlots(e *entry, before []lens.Cell) []schema.Slot {
	slots := slices.Clone(e.effect.Omitted)
	for i := range e.effect.Cells {
		slots = append(slots, e.effect.Cells[i].Slot)
	}
	for i := 0; e.op != nil && i < len(e.op.Writes); i++ {
		w := &e.op.Writes[i]
		s, isRival := res.t.Slot(w.Slot), func(c lens.Cell) bool { return res.sameField(c.Slot, w.Slot) }
		if s == nil || len(s.Field()) == 1 || w.Base == "" || slices.Contains(slots, w.Slot) || !slices.ContainsFunc(before, isRival) {
			continue
		}
		isOtherForm := func(c lens.Cell) bool { return c.Slot != w.Slot && isRival(c) }
		if w.Increment && slices.ContainsFunc(before, isOtherForm) || encode(res.t.FoldField(s, before)[s.Index].Value) != w.Base.Apply(w.Value) {
			slots = append(slots, w.Slot)
		}
	}
	return slots
}

// Outlived ranges over the slots with lenses in which expired ops were resolved, once with each revision of the catalog that was used.
// An amendment after such a revision cannot repair them. It also has what [Record.RevertedAcross] gave when any op expired.
func (r *Record) Outlived() iter.Seq2[schema.Slot, uint64] {
	return func(yield func(schema.Slot, uint64) bool) {
		for _, raw := range r.entries(0) {
			if raw.kind() != outlivedEntry {
				continue
			} else if e := raw.decode(); !yield(e.effect.Omitted[0], e.revision) {
				return
			}
		}
	}
}

// ExpiredConflicts returns the conflicts that were opened at or before a position. Devices hold them, so to close them is an entry of the log.
func ExpiredConflicts(r *lens.Record, position uint64) (ids []lens.ConflictID) {
	for i := range r.Conflicts {
		if c := &r.Conflicts[i]; openedAt(c) <= position {
			ids = append(ids, c.ID())
		}
	}
	return ids
}

// EraseSlots takes the values of some fields out of a record's cells, conflicts and ledger. It reports whether there were any.
func (res *Resolver) EraseSlots(table schema.Slot, r *Record, fields schema.Erasing) bool {
	e := eraser{slots: fields.Slots}
	if slices.Contains(fields.Slots, table) {
		e.Fields = fields.Inside
	}
	res.prune(table, r)
	start, before := e.cells(r.start()), r.ledger
	r.Cells = e.cells(r.Cells)
	r.rewrite(func(entry *entry) bool {
		e.entry(entry)
		return true
	})
	r.startWith(start)
	conflicts := slices.Clone(r.Conflicts)
	r.Conflicts = conflicts[:0]
	for _, c := range conflicts {
		had := len(c.Lost.Sets) + len(c.Won.Sets)
		if c.Lost.Sets, c.Won.Sets = e.sets(c.Lost.Sets), e.sets(c.Won.Sets); had == 0 || len(c.Lost.Sets)+len(c.Won.Sets) > 0 {
			r.Conflicts = append(r.Conflicts, c)
		}
	}
	if e.found = e.found || e.Count > 0; !e.found {
		r.ledger = before
	}
	return e.found
}

// rewrite replaces the history with the entries that a function keeps, which it may change. It drops all that was derived,
// and the original cells that were pruned, so [Record.startWith] must follow.
func (r *Record) rewrite(keep func(*entry) bool) {
	old := Record{ledger: r.ledger}
	r.ledger = ledger{last: old.last, sound: old.sound}
	for _, raw := range old.entries(0) {
		if e := raw.decode(); e.kind != shedEntry && keep(e) {
			r.append(e)
		}
	}
}

// An eraser takes some slots out of lists, without changing those in place.
type eraser struct {
	lens.Redactor
	slots []schema.Slot
	found bool
}

func (e *eraser) has(slot schema.Slot) bool {
	isErased := slices.Contains(e.slots, slot)
	e.found = e.found || isErased
	return isErased
}

func (e *eraser) cells(cells []lens.Cell) []lens.Cell {
	e.Cells(&cells)
	return slices.DeleteFunc(cells, func(c lens.Cell) bool { return e.has(c.Slot) })
}

func (e *eraser) sets(sets []lens.Set) []lens.Set {
	e.Sets(&sets)
	return slices.DeleteFunc(sets, func(set lens.Set) bool { return e.has(set.Slot) })
}

func (e *eraser) writes(writes []lens.Write) []lens.Write {
	e.Writes(&writes)
	return slices.DeleteFunc(writes, func(w lens.Write) bool { return e.has(w.Slot) })
}

func (e *eraser) entry(entry *entry) {
	n := decodeNote(entry.note)
	n.writes, n.starts, n.bases, n.items = e.writes(n.writes), e.sets(n.starts), e.sets(n.bases), e.itemNote(n.items)
	entry.note, entry.effect.Cells = n.encode(), e.cells(entry.effect.Cells)
	if op := entry.op; op != nil {
		e.Op(op)
		if op.Writes = e.writes(op.Writes); op.Move != nil && e.has(op.Move.Slot) {
			op.Move = nil
		}
	}
}
