package resolve

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A repairing is one pass of a repair through a record's history.
type repairing struct {
	ops map[lens.OpKey]bool // those in the history
	// present has the amendments. If isFormer is set, each op is decided by the lenses that last decided it instead.
	present  *Resolver
	isFormer bool
	// spared has a slot of each field that keeps its logged cells and conflicts, and restarted the formulas to evaluate again.
	spared, restarted []schema.Slot
	entry             *entry // the one that is being decided
	// shown are the record's last states before that, as they were logged.
	shown []shownState
	// sound is the revision at which the history was last sound.
	sound uint64
	// ordinals is nil unless the history is a part's. It then has each step's number in the whole history.
	ordinals []int
	// checkpoint is given the claims after so many steps, unless that is negative.
	checkpointAfter int
	checkpoint      string
}

// replaySparingly returns a record whose history has been decided again, in the fields to which an amendment makes a difference.
//
// An earlier release may have decided the history by other rules. So a value may change only if it differs from what the present
// rules make of it with the former lenses. Nor does a field that was not amended gain a conflict which they would give it anyway.
func (res *Resolver) replaySparingly(key lens.Key, r *Record, ops map[lens.OpKey]bool) *Record {
	return res.replayWith(key, r, &repairing{ops: ops, present: res, restarted: res.restarted(r), checkpointAfter: -1})
}

func (res *Resolver) replayWith(key lens.Key, r *Record, how *repairing) *Record {
	fresh := res.replayAll(key, r, how)
	changed := res.differingFields(key.Table, r, fresh)
	contested := slices.DeleteFunc(res.newlyContested(r, fresh), func(slot schema.Slot) bool { return res.IsAmended(slot, r.sound) })
	if len(changed)+len(contested) == 0 {
		return fresh
	}
	former := res.replayAll(key, r, &repairing{ops: how.ops, present: res, isFormer: true, ordinals: how.ordinals, checkpointAfter: -1})
	amended := res.differingFields(key.Table, former, fresh)
	reopened := res.newlyContested(former, fresh)
	changed = append(changed, slices.DeleteFunc(contested, func(slot schema.Slot) bool { return slices.Contains(reopened, slot) })...)
	if how.spared = slices.DeleteFunc(changed, func(slot schema.Slot) bool { return slices.Contains(amended, slot) }); len(how.spared) == 0 {
		return fresh
	}
	return res.replayAll(key, r, how)
}

// differingFields returns the first slot of each field that two records do not show alike.
func (res *Resolver) differingFields(table schema.Slot, a, b *Record) (fields []schema.Slot) {
	these, those := res.t.Fold(table, a.Cells), res.t.Fold(table, b.Cells)
	for _, s := range res.t.Slots(table) {
		if first := s.Field()[0].ID; !these[s.Index].Equal(those[s.Index]) && !slices.Contains(fields, first) {
			fields = append(fields, first)
		}
	}
	return fields
}

// newlyContested returns the first slot of each field in which a record has a conflict that it did not have before.
func (res *Resolver) newlyContested(before, after *Record) (fields []schema.Slot) {
	had := make(map[lens.ConflictID]bool, len(before.Conflicts))
	for i := range before.Conflicts {
		had[before.Conflicts[i].ID()] = true
	}
	for i := range after.Conflicts {
		if c := &after.Conflicts[i]; c.Kind == lens.Overwrite && !had[c.ID()] {
			for _, set := range c.Lost.Sets {
				if s := res.t.Slot(set.Slot); s != nil && !slices.Contains(fields, s.Field()[0].ID) {
					fields = append(fields, s.Field()[0].ID)
				}
			}
		}
	}
	return fields
}

func (res *Resolver) spares(how *repairing, slot schema.Slot) bool {
	return slices.ContainsFunc(how.spared, func(spared schema.Slot) bool { return res.sameField(slot, spared) })
}

// replayAll returns a record whose whole history has been decided again.
func (res *Resolver) replayAll(key lens.Key, r *Record, how *repairing) *Record {
	orphans := res.orphanConflicts(key.Table, r) // a replay reads no other record
	isFoundAnew := func(id lens.ConflictID) bool {
		return id.Kind == lens.Overwrite && (how.ops[id.Lost] || how.ops[id.Won]) && !slices.Contains(orphans, id)
	}
	fresh := &Record{Record: r.Record}
	fresh.Cells, fresh.Conflicts = r.start(), slices.DeleteFunc(slices.Clone(r.Conflicts), func(c lens.Conflict) bool { return isFoundAnew(c.ID()) })
	fresh.originals = len(fresh.Cells)
	stays := slices.Clone(fresh.Conflicts)
	var buried []lens.Conflict
	logged := r.start()
	how.shown, how.sound = nil, r.sound
	steps := 0
	takeCheckpoint := func() {
		if steps == how.checkpointAfter {
			how.checkpoint = res.claimsOf(key.Table, fresh).encode()
		}
	}
	for _, raw := range r.entries(0) {
		if raw.kind() == stepEntry {
			e, decider := raw.decode(), res
			if how.isFormer {
				decider = res.at(max(e.revision, r.sound))
			}
			takeCheckpoint()
			how.show(logged, fresh.Cells, e, steps)
			steps++
			logged = res.t.Prune(key.Table, e.cellsAfter(logged))
			buried = append(buried, decider.replay(key, fresh, e, how, isFoundAnew)...)
			buried = slices.DeleteFunc(buried, func(c lens.Conflict) bool { return !fresh.Deleted() || slices.Contains(e.effect.Closed, c.ID()) })
		} else if raw.kind() != shedEntry {
			fresh.history = append(fresh.history, raw...)
		}
	}
	takeCheckpoint()
	for _, c := range slices.Concat(buried, res.newItemConflicts(fresh, r)) {
		if !slices.ContainsFunc(stays, func(open lens.Conflict) bool { return open.ID() == c.ID() }) {
			stays = append(stays, c)
		}
	}
	fresh.Conflicts = append(stays, slices.DeleteFunc(fresh.Conflicts, func(c lens.Conflict) bool { return !isFoundAnew(c.ID()) })...)
	res.keepSparedConflicts(fresh, r, how)
	sortConflicts(fresh.Conflicts)
	return fresh
}

// newItemConflicts returns the conflicts about the items of amended fields that a replay has opened, and that the record has never had.
func (res *Resolver) newItemConflicts(fresh, r *Record) []lens.Conflict {
	isAmended := func(set lens.Set) bool { return res.IsAmended(set.Slot, r.sound) }
	return keeping(fresh.Conflicts, func(c *lens.Conflict) bool {
		return isAboutItems(c.ID()) && slices.ContainsFunc(slices.Concat(c.Lost.Sets, c.Won.Sets), isAmended) && !r.indexed(r.last + 1).closed[c.ID()]
	})
}

// sortConflicts puts some in the order in which they were opened. They are large, so it moves each only once.
func sortConflicts(conflicts []lens.Conflict) {
	order := make([]*lens.Conflict, len(conflicts))
	old := slices.Clone(conflicts)
	for i := range old {
		order[i] = &old[i]
	}
	slices.SortStableFunc(order, func(a, b *lens.Conflict) int { return cmp.Compare(openedAt(a), openedAt(b)) })
	for i, c := range order {
		conflicts[i] = *c
	}
}

// keepSparedConflicts gives a replayed record what the open conflicts had in the spared fields.
func (res *Resolver) keepSparedConflicts(fresh, r *Record, how *repairing) {
	for i := 0; len(how.spared) > 0 && i < len(r.Conflicts); i++ {
		old := withoutSets(r.Conflicts[i], func(set lens.Set) bool { return !res.spares(how, set.Slot) })
		at := slices.IndexFunc(fresh.Conflicts, func(c lens.Conflict) bool { return c.ID() == old.ID() })
		if len(old.Lost.Sets) == 0 {
			continue
		} else if at < 0 {
			fresh.Conflicts = append(fresh.Conflicts, old)
		} else if c := &fresh.Conflicts[at]; !slices.Contains(c.Lost.Sets, old.Lost.Sets[0]) {
			c.Lost.Sets, c.Won.Sets = slices.Concat(c.Lost.Sets, old.Lost.Sets), slices.Concat(c.Won.Sets, old.Won.Sets)
		}
	}
}

// writeAsLogged gives a write the cell that it had before the repair.
func (s *step) writeAsLogged(f *compiledField, w *lens.Write) {
	effect, blank, noted, count := s.effect, s.blank, s.note.blank, len(s.claims.cells)
	s.logged, s.note.blank = &s.repair.entry.effect, decodeNote(s.repair.entry.note).blank
	s.write(w)
	var cell *lens.Cell
	if len(s.claims.cells) > count {
		cell = new(s.claims.cells[count])
		cell.Stamp = lens.Stamp{}
	}
	s.logged, s.effect, s.blank, s.note.blank, s.claims.cells = nil, effect, blank, noted, s.claims.cells[:count]
	s.addCell(f, w, cell)
}

// replay decides one entry again, on a record that has had those before it. For a delete, it returns the work that it had not seen there.
func (res *Resolver) replay(key lens.Key, r *Record, e *entry, how *repairing, isFoundAnew func(lens.ConflictID) bool) (buried []lens.Conflict) {
	s := res.stepOf(key, res.claimsOf(key.Table, r).clone(), e)
	s.record, s.effect.Closed, s.note.blank = r, e.effect.Closed, nil
	s.repair, how.entry = how, e
	s.unclaimed = slices.Clone(e.effect.Cells)
	if e.op != nil && e.op.Settle != nil && isFoundAnew(e.op.Settle.Conflict) {
		spared := slices.DeleteFunc(slices.Clone(s.note.writes), func(w lens.Write) bool { return !res.spares(how, w.Slot) })
		if s.settleAnew(); len(spared) > 0 && !isAboutItems(e.op.Settle.Conflict) {
			s.note.writes = append(s.note.writes, spared...)
		}
	}
	if s.deletes() {
		buried = s.buriedWork(key.Table, r, lens.Key{})
	}
	s.run()
	s.commit(0)
	return buried
}

// settleAnew applies a settlement to its conflict as a repair has found that. If the digest has changed, its author chose between other
// sides in the amended fields. So the conflict is open again in those, and stays settled in the rest.
func (s *step) settleAnew() {
	settle := s.op.Settle
	c := s.conflict(settle.Conflict)
	isChanged := c != nil && !s.isAsShown(c)
	if c != nil { // an earlier repair may have opened it again
		s.close(settle.Conflict)
	}
	if isAboutItems(settle.Conflict) {
		if isChanged {
			s.effect.Closed = nil
		}
		return
	} else if s.note.writes = nil; c == nil { // with the right lens, there was no conflict
		return
	}
	settled := *c
	if isChanged {
		isAmended := func(set lens.Set) bool { return s.repair.present.IsAmended(set.Slot, s.revision) }
		open := withoutSets(*c, func(set lens.Set) bool { return !isAmended(set) })
		if settled = withoutSets(*c, isAmended); len(open.Lost.Sets) > 0 {
			if s.effect.Closed = nil; len(settled.Lost.Sets) > 0 {
				*c = open
				s.setDigest(c)
			}
		}
	}
	if settle.Lost {
		s.note.writes = s.undo(&settled)
	}
}

// withoutSets returns a conflict whose sides lack some of their sets.
func withoutSets(c lens.Conflict, isLeftOut func(lens.Set) bool) lens.Conflict {
	c.Lost.Sets, c.Won.Sets = slices.DeleteFunc(slices.Clone(c.Lost.Sets), isLeftOut), slices.DeleteFunc(slices.Clone(c.Won.Sets), isLeftOut)
	return c
}
