package upgrade

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
	oldwire "github.com/shapeshift-sync/shapeshift/release01/wire"
)

// The log of release 0.1 has edits as they were written, and whoever read it merged them again. This release logs the results too.
// So the retained log is replayed by the old rules, and each write that did not stand as written is given its cell.

// A replay follows the records of a space along its old log.
type replay struct {
	*converter
	records map[lens.Key]*replayed
	erased  map[lens.Key]bool
	floor   uint64
	// codes has that of each rejected edit, by its position.
	codes map[uint64]lens.Code
}

// A replayed is one record at some place in the log, in both forms.
type replayed struct {
	old     *oldlens.Record
	present []lens.Cell
}

// log calls emit with each change of the retained log, in the new form.
func (c *converter) log(emit func(*wire.Change)) error {
	p := &replay{converter: c, floor: c.view.Floor(), records: map[lens.Key]*replayed{}, erased: map[lens.Key]bool{}, codes: map[uint64]lens.Code{}}
	for j := range c.view.Rejections() {
		for i := uint64(0); i < j.Count && j.Position != 0; i++ {
			p.codes[j.Position+i] = lens.Code(j.Code)
		}
	}
	for old := range c.view.Log(p.floor) {
		change, err := p.change(old)
		if err != nil {
			return fmt.Errorf("position %d of the log: %w", old.Position, err)
		}
		emit(change)
	}
	return nil
}

func (p *replay) change(old *oldwire.Change) (*wire.Change, error) {
	change := &wire.Change{
		Position: old.Position, Revision: old.Revision, Time: old.Time, Subject: old.Subject, Author: old.Author, Seq: old.Seq,
		Writer: writerOf(old.Subject, old.Author, old.Launch, cmp.Or(old.Via, p.name)), Version: old.Version,
	}
	if !change.IsOwn() {
		change.Via = old.Via
	}
	edits, err := old.Edits.UnpackIn(nil)
	if err != nil {
		return nil, err
	}
	var results wire.ResultWriter
	bodies := make([]string, old.Edits.Count)
	for i, body := range edits.All {
		var edit oldwire.Edit
		result := wire.Result{Index: i}
		p.noteSource(old.Via, body)
		if oldwire.Rejected(body) {
			result.Code = cmp.Or(p.codes[old.Position+uint64(i)], lens.Invalid)
		} else if err := edit.Decode(body); err != nil {
			return nil, err
		} else if ops := p.edit(old, &edit, old.Origin(i, &edit), &result); !change.IsOwn() {
			bodies[i] = wire.Freeze((&wire.Edit{Time: edit.Time, Ops: ops}).Append(nil))
		}
		if result.Code != "" || len(result.Effects) > 0 {
			results.Add(&result)
		}
	}
	change.Edits, change.Results = wire.MakeEdits(bodies...), results.Take()
	return change, nil
}

// edit replays an applied edit. It returns its ops, and adds their effects to a result.
func (p *replay) edit(change *oldwire.Change, edit *oldwire.Edit, from *oldlens.Origin, result *wire.Result) (ops []lens.Op) {
	var own []lens.Effect
	p.noteFollowed(change, edit, from)
	for i := range edit.Ops {
		old := &edit.Ops[i]
		at := lens.Address{Key: cells.KeyOf(old.Table, old.ID)}
		at.Home = p.homeAt(at.Key, from.Position)
		switch p.trace(change, old, &from.Stamp); {
		case old.Kind == oldlens.Forward:
		case old.Kind == oldlens.Purge && change.Author != "": // it is what an erasure has left of an op
			ops = append(ops, lens.Op{Address: at})
		case change.IsPurge() && p.erased[at.Key] && p.view.IsErased(cells.OldKey(at.Key)):
			// An erasure dropped its record, put an empty one in its place, dropped that, and announced it. That is now one effect.
		case old.Kind == oldlens.Purge, old.Kind == oldlens.Arrive, old.Kind == oldlens.Erase:
			own = append(own, p.ownEffects(change.Via, old, i, at, from)...)
		default:
			op, effect := p.apply(old, i, at, from)
			if change.Author == "" {
				r := lens.Record{Born: 1}
				lens.Install(&r, &lens.Step{Op: &op, Effect: &effect})
				own = append(own, lens.Effect{Record: at, Cells: r.Cells})
				continue
			} else if effect.Op = len(ops); len(effect.Omitted)+len(effect.Cells) > 0 {
				result.Effects = append(result.Effects, effect)
			}
			ops = append(ops, op)
		}
	}
	for i := range own {
		own[i].Op = len(ops) + i
	}
	result.Effects = append(result.Effects, own...)
	return ops
}

// ownEffects replays an op that only a server writes.
func (p *replay) ownEffects(via string, old *oldlens.Op, index int, at lens.Address, from *oldlens.Origin) []lens.Effect {
	switch {
	case old.Kind == oldlens.Arrive:
		r := &replayed{old: new(oldlens.Record)}
		p.Old.Update(r.old, old, index, from)
		whole := p.record(at.Key, r.old, at.Home)
		r.present, p.records[at.Key] = slices.Clone(whole.Cells), r
		return []lens.Effect{{Kind: lens.Put, Record: at, Whole: &whole.Record, Space: via}}
	case old.Kind == oldlens.Purge:
		p.records[at.Key] = &replayed{old: new(oldlens.Record)}
		if via == "" && p.erasing[lens.Address{Key: at.Key, Home: p.homeNow(at.Key)}] { // it is announced again after the log
			p.erased[at.Key] = true
			return nil
		} else if !p.view.ErasedSince(cells.OldKey(at.Key), from.Position) {
			return []lens.Effect{{Kind: lens.Drop, Record: at, Space: via}}
		} else if via != "" { // it is what an erasure has left of a move
			return nil
		}
	case at.Table != 0 && at.ID != "" && p.at(at.Key, false).old.Born != 0:
		return nil // the record that has the id now is another
	}
	p.erased[at.Key] = true
	return []lens.Effect{{Kind: lens.Erase, Record: at}}
}

// at returns a record as the replay has it. One that is older than the log starts with those of its present cells that are too.
func (p *replay) at(key lens.Key, isWritten bool) *replayed {
	if p.records[key] == nil {
		r, now, floor := &replayed{old: new(oldlens.Record)}, p.oldRecord(key), p.floor
		if now != nil && max(now.Born/lens.MaxOps, now.Arrived) <= floor {
			r.old = now.Clone()
			r.old.Cells = slices.DeleteFunc(r.old.Cells, func(c oldlens.Cell) bool { return c.Position > floor })
			r.old.Deleted = now.Deleted && now.Deletion.Position <= floor
			r.present = p.record(key, r.old, "").Cells
		} else if isWritten { // it has left since
			r.old.Born = 1
		}
		p.records[key] = r
	}
	return p.records[key]
}

// apply replays a writer's op, and returns it with its effect.
func (p *replay) apply(old *oldlens.Op, index int, at lens.Address, from *oldlens.Origin) (op lens.Op, effect lens.Effect) {
	r := p.at(at.Key, old.Kind != oldlens.Create)
	op, wasDeleted := p.Op(old, at, from, r.old.Cells, r.present), r.old.Deleted
	p.Old.Update(r.old, old, index, from)
	present := r.present
	for i, w := range op.Writes {
		cell, isAsWritten := lens.Cell{Set: w.Set}, true
		if w.Slot != lens.DeletedSlot {
			after := p.cellsAfter(at.Key, r, w.Slot, from.Position)
			isPlain := slices.ContainsFunc(after, func(c oldlens.Cell) bool {
				return c.Position == from.Position && c.Slot == old.Sets[i].Slot && c.Value == old.Sets[i].Value && !c.IsContested()
			})
			cell, isAsWritten = p.Fit(w.Set, !isPlain, after, present)
		}
		if cell.Fill = isAsWritten && w.Fill; !isAsWritten {
			effect.Omitted, effect.Cells = append(effect.Omitted, w.Slot), append(effect.Cells, cell)
		}
		present = append(present, cell)
	}
	if op.Create && wasDeleted && !r.old.Deleted {
		effect.Cells = append(effect.Cells, lens.Cell{Set: cells.Deletion(false)})
	}
	r.present = p.New.Prune(at.Table, present)
	return op, effect
}

// cellsAfter returns the old cells from which a field reads after a write. The replay of a record that is older than the log may
// lack some. So after the field's last write they are those that the record has now, and a feed always ends with the right values.
func (p *replay) cellsAfter(key lens.Key, r *replayed, slot schema.Slot, position uint64) []oldlens.Cell {
	now, s := p.oldRecord(key), p.New.Slot(slot)
	if now == nil || s == nil || now.Born != r.old.Born || now.Arrived != r.old.Arrived {
		return r.old.Cells
	}
	for _, c := range slices.Backward(now.Cells) {
		if other := p.New.Slot(schema.Slot(c.Slot)); other == nil || other.Field()[0] != s.Field()[0] {
			continue
		} else if c.Position == position && other == s {
			return now.Cells
		}
		break
	}
	return r.old.Cells
}
