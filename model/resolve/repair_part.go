package resolve

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An ordinary write depends on no field but its own, and most of a busy record's history is on fields that an amendment leaves alone.
// So a repair cuts the amended fields out as a record of their own, replays that, and splices the result back.
// If anything ties those fields to the rest, the whole history is replayed instead. journal/repairing-a-part.md has the measurements.

// A part is some fields of a record, with their own history.
type part struct {
	*Resolver
	table schema.Slot
	slots []schema.Slot // all those of its fields
	whole *Record

	record Record
	// steps are the entries of the whole history that write its fields, in order, and ops are their keys.
	steps []partStep
	ops   map[lens.OpKey]bool
	// others are the conflicts that it leaves as they are.
	others []lens.Conflict
}

type partStep struct {
	offset, ordinal int // in the whole history, by bytes and by steps
	// shared is the whole entry, if that also writes other fields.
	shared *entry
}

func (p *part) has(slot schema.Slot) bool { return slices.Contains(p.slots, slot) }

func (p *part) add(slot schema.Slot) {
	if s := p.t.Slot(slot); s != nil && !p.has(slot) {
		for _, form := range s.Field() {
			p.slots = append(p.slots, form.ID)
		}
	}
}

// amendedPart returns the fields of a record that have been amended since its history was last sound.
func (res *Resolver) amendedPart(table schema.Slot, r *Record) *part {
	p := &part{Resolver: res, table: table, whole: r}
	for _, a := range res.amendments {
		for _, slot := range a.slots {
			if a.revision > r.sound && res.t.Slot(slot).Def.Table == table {
				p.add(slot)
			}
		}
	}
	return p
}

// repair returns what [Resolver.replaySparingly] would, or nil if the part cannot be repaired by itself.
func (p *part) repair(key lens.Key) *Record {
	if !p.cutConflicts() || !p.cutHistory() {
		return nil
	}
	how := &repairing{ops: p.ops, present: p.Resolver}
	for _, s := range p.steps {
		if how.ordinals = append(how.ordinals, s.ordinal); s.offset < p.checkedBytes() {
			how.checkpointAfter++
		}
	}
	if p.whole.checkpoint == "" {
		how.checkpointAfter = -1
	}
	replayed := p.replayWith(key, &p.record, how)
	fresh := &Record{Record: p.whole.Record}
	if !p.spliceConflicts(fresh, replayed) {
		return nil
	}
	checked := p.spliceHistory(fresh, replayed)
	fresh.Cells = p.whole.start()
	fresh.originals = len(fresh.Cells)
	fresh.Cells = append(fresh.Cells, p.spliceCells(p.whole.Cells[p.whole.originals:], replayed.Cells[replayed.originals:])...)
	p.spliceCheckpoint(fresh, how.checkpoint, checked)
	return fresh
}

// cutConflicts gives the part its conflicts. Two ops have one conflict for all their fields, so it first takes in any field that shares one.
func (p *part) cutConflicts() (ok bool) {
	isOwn := func(c *lens.Conflict) bool {
		has := func(set lens.Set) bool { return p.has(set.Slot) }
		return slices.ContainsFunc(c.Lost.Sets, has) || slices.ContainsFunc(c.Won.Sets, has)
	}
	for had := -1; had != len(p.slots); {
		had = len(p.slots)
		for i := range p.whole.Conflicts {
			if c := &p.whole.Conflicts[i]; isOwn(c) {
				for _, set := range slices.Concat(c.Lost.Sets, c.Won.Sets) {
					p.add(set.Slot)
				}
			}
		}
	}
	for i := range p.whole.Conflicts {
		if c := &p.whole.Conflicts[i]; !isOverValues(c) {
			return false
		} else if isOwn(c) {
			p.record.Conflicts = append(p.record.Conflicts, *c)
		} else {
			p.others = append(p.others, *c)
		}
	}
	// A formula reads other fields.
	return !slices.ContainsFunc(p.slots, func(slot schema.Slot) bool { return p.t.Slot(slot).HasFormula() })
}

// isOverValues reports whether a conflict's sets tell which fields it depends on. That of a delete or of an orphan depends on more.
func isOverValues(c *lens.Conflict) bool {
	isOrphans := c.Lost.Op == c.Won.Op && slices.Equal(c.Lost.Sets, c.Won.Sets)
	return (c.Kind == lens.Overwrite || c.Item != "") && !isOrphans && !c.Lost.Omitted && !c.Won.Omitted
}

// cutHistory gives the part its cells and its history. It reports false if a step is not independent of the other fields.
func (p *part) cutHistory() (ok bool) {
	whole, r := p.whole, &p.record
	r.Home, r.Born, r.sound, p.ops = whole.Home, whole.Born, whole.sound, map[lens.OpKey]bool{}
	r.Cells = whole.startOf(p.has)
	r.originals = len(r.Cells)
	peek := peeks.Get().(*wire.Edit)
	defer peeks.Put(peek)
	var closed []lens.ConflictID
	ordinal := 0
	for offset, raw := range whole.entries(0) {
		if raw.kind() == shedEntry {
			continue
		} else if raw.kind() != stepEntry {
			r.history = append(r.history, raw...)
			continue
		}
		ordinal++
		op, note, hasEffect := raw.peekAll(peek)
		isOwn := op != nil && slices.ContainsFunc(op.Writes, func(w lens.Write) bool { return p.has(w.Slot) })
		if !isOwn && !hasEffect && isUpdate(op, note) {
			continue
		}
		e := raw.decode()
		closed = append(closed, e.effect.Closed...)
		if op != nil && op.Settle != nil { // a repair may have left it with no effect
			closed = append(closed, op.Settle.Conflict)
		}
		switch {
		case isOwn && isUpdate(op, note) && op.Again == nil && len(e.effect.Closed) == 0:
			p.takeStep(e, partStep{offset: offset, ordinal: ordinal})
		case isOwn || p.bearsOn(e):
			return false
		}
	}
	r.Cells = append(r.Cells, keeping(whole.Cells[whole.originals:], func(c *lens.Cell) bool { return p.has(c.Slot) })...)
	return !whole.Deleted() && !slices.ContainsFunc(closed, func(id lens.ConflictID) bool { return p.ops[id.Lost] || p.ops[id.Won] })
}

// isUpdate reports whether a step is ordinary, and neither deletes nor undeletes.
func isUpdate(op *lens.Op, note string) bool {
	return IsOrdinary(op, note) && !slices.ContainsFunc(op.Writes, func(w lens.Write) bool { return w.Slot == lens.DeletedSlot })
}

// bearsOn reports whether an entry changes the part, or may depend on its claims.
func (p *part) bearsOn(e *entry) bool {
	if e.op != nil && (e.op.Create || e.op.Move != nil && p.has(e.op.Move.Slot)) {
		return true
	}
	return slices.ContainsFunc(e.written(), func(slot schema.Slot) bool { return slot == lens.DeletedSlot || p.has(slot) })
}

func (p *part) takeStep(e *entry, s partStep) {
	own, op := *e, *e.op
	own.op = &op
	own.restrict(p.has)
	if len(op.Writes) < len(e.op.Writes) {
		s.shared = e
	}
	own.effect.Omitted = keeping(e.effect.Omitted, func(slot *schema.Slot) bool { return p.has(*slot) })
	p.record.append(&own)
	p.steps, p.ops[e.stamp.Op] = append(p.steps, s), true
}

// checkedBytes returns how much of the whole history its checkpoint covers.
func (p *part) checkedBytes() int {
	if p.whole.checkpoint == "" {
		return 0
	}
	in := wire.NewReader(p.whole.checkpoint)
	return int(in.Uint())
}

// spliceConflicts reports false if the replay has found a conflict between two ops that have one in another field.
func (p *part) spliceConflicts(fresh, replayed *Record) (ok bool) {
	isFound := make(map[lens.ConflictID]bool, len(replayed.Conflicts))
	for i := range replayed.Conflicts {
		isFound[replayed.Conflicts[i].ID()] = true
	}
	for i := range p.others {
		if isFound[p.others[i].ID()] {
			return false
		}
	}
	fresh.Conflicts = append(p.others, replayed.Conflicts...)
	sortConflicts(fresh.Conflicts)
	return true
}

// spliceHistory gives a record the whole history, with the part's steps as they have been replayed. It returns how many
// of its bytes stand for those that the old checkpoint covered.
func (p *part) spliceHistory(fresh, replayed *Record) (checked int) {
	results := replayed.rawSteps()
	fresh.history = make([]byte, 0, len(p.whole.history)+len(replayed.history)/4)
	next, wasChecked := 0, p.checkedBytes()
	for offset, raw := range p.whole.entries(0) {
		switch {
		case raw.kind() == shedEntry:
		case next == len(p.steps) || p.steps[next].offset != offset:
			fresh.history = append(fresh.history, raw...)
		case p.steps[next].shared == nil:
			fresh.history, next = append(fresh.history, results[next]...), next+1
		default:
			p.spliceEntry(p.steps[next].shared, results[next].decode())
			fresh.append(p.steps[next].shared)
			next++
		}
		if offset < wasChecked {
			checked = len(fresh.history)
		}
	}
	fresh.unchecked = p.whole.unchecked
	return checked
}

// spliceEntry gives an entry the result of its writes to the part. What an effect lists is in the order of the writes.
func (p *part) spliceEntry(e, result *entry) {
	e.note = result.note
	e.effect.Omitted = append(slices.DeleteFunc(e.effect.Omitted, p.has), result.effect.Omitted...)
	e.effect.Cells = append(slices.DeleteFunc(e.effect.Cells, func(c lens.Cell) bool { return p.has(c.Slot) }), result.effect.Cells...)
	turn := func(slot schema.Slot) int {
		return slices.IndexFunc(e.op.Writes, func(w lens.Write) bool { return p.sameField(w.Slot, slot) })
	}
	slices.SortStableFunc(e.effect.Omitted, func(a, b schema.Slot) int { return cmp.Compare(turn(a), turn(b)) })
	slices.SortStableFunc(e.effect.Cells, func(a, b lens.Cell) int { return cmp.Compare(turn(a.Slot), turn(b.Slot)) })
}

// spliceCells returns the cells of the other fields among some, and the part's own, in the order of the log. Each field's keep their order.
func (p *part) spliceCells(old, own []lens.Cell) (cells []lens.Cell) {
	for _, c := range old {
		if p.has(c.Slot) {
			continue
		}
		for ; len(own) > 0 && p.precedes(&own[0], &c, old); own = own[1:] {
			cells = append(cells, own[0])
		}
		cells = append(cells, c)
	}
	return append(cells, own...)
}

// precedes reports whether a cell of the part comes before one of another field. If one op made both, its entry tells, or else their old order.
func (p *part) precedes(own, other *lens.Cell, old []lens.Cell) bool {
	if own.Stamp != other.Stamp {
		return cmp.Or(cmp.Compare(own.Position, other.Position), cmp.Compare(own.Op.Index, other.Op.Index)) < 0
	}
	if i := slices.IndexFunc(p.steps, func(s partStep) bool { return s.shared != nil && s.shared.stamp == own.Stamp }); i >= 0 {
		old = p.steps[i].shared.cellsAfter(nil)
	}
	place := func(c *lens.Cell) int {
		return slices.IndexFunc(old, func(each lens.Cell) bool { return each.Stamp == c.Stamp && each.Set == c.Set })
	}
	return place(own) < place(other)
}

// spliceCheckpoint gives a record the old checkpoint, with the part's claims as of the same step. So no other field's are derived again.
func (p *part) spliceCheckpoint(fresh *Record, replayed string, checked int) {
	if p.whole.checkpoint == "" {
		return
	}
	c, own := decodeClaims(p.whole.checkpoint), decodeClaims(replayed)
	// A write puts its field's claims last whatever the lens, so they have the same places. A replay forgets those of trimmed ops.
	isAlike := p.whole.oldest(trimmedEntry) > p.whole.last
	for i := range c.fields {
		if f := &c.fields[i]; p.has(f.slot) {
			if isAlike = isAlike && len(own.fields) > 0 && own.fields[0].slot == f.slot; isAlike {
				*f, own.fields = own.fields[0], own.fields[1:]
			}
		}
	}
	if !isAlike || len(own.fields) > 0 {
		fresh.unchecked = len(fresh.rawSteps())
		return
	}
	c.offset, c.cells = checked, p.spliceCells(c.cells, own.cells)
	fresh.checkpoint = c.encodeWith(&field.Encoder{Reunites: true})
}
