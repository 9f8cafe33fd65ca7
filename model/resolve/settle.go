package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/array"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// settle closes the conflict that the present op names, and brings back its lost side if the op asks for that.
// A conflict that is not as its author was shown it stays open.
func (d *decision) settle(s *step) *lens.Error {
	settle := d.op.Settle
	c := s.conflict(settle.Conflict)
	if c == nil {
		if c = s.standIn(); c == nil {
			return d.settleAgain()
		}
	} else if s.isAsShown(c) {
		s.close(settle.Conflict)
	} else {
		return &lens.Error{Code: lens.ConflictClosed, Reason: "this conflict in " + d.name(d.op.Key) + " has changed since it was shown, so look at it again and keep a side"}
	}
	if settle.Lost && c.Kind != lens.Stray { // the change of a stray is only now made
		lost, won := s.loggedActor(&c.Lost.Stamp), s.loggedActor(&c.Won.Stamp)
		d.by.First = field.Later(lost.First, won.First)
		if !isAboutItems(settle.Conflict) {
			d.by.First = field.Later(lost.Made(), won.Made())
		}
		if (c.Below != (lens.Key{}) || c.ID() != settle.Conflict) && d.by.Kept.IsLost && d.by.Kept.Before(d.by.First) {
			d.by.First = d.by.Kept // a stand-in, or work in another record, may rank later than the conflict that was kept
		}
		s.note.first = d.by.First
	} else if c.Lost.Author != d.by.Author || c.Lost.Subject != d.by.Subject {
		s.effect.Notices = append(s.effect.Notices, c.Notice(true))
	}
	if isAboutItems(settle.Conflict) {
		return d.settleItem(s, c)
	} else if settle.Lost {
		s.note.writes = s.undo(c)
	}
	if err := d.checkParents(s.note.writes); err != nil {
		return err
	}
	s.run()
	return nil
}

// standIn returns the open conflict that a returning keep of hidden work means, if its own has not arisen again. A delete or an item's
// removal that returns after some ops meets only the last that wrote each field. To keep any of that work brings back the record or
// the item, and ends all such conflicts. Unless the keeper's own later work stands in, the kept op must be back by then, or it would
// count as applied when it comes. The one that stands in stays open if the keep gives way.
func (s *step) standIn() *lens.Conflict {
	kept := s.op.Settle.Conflict
	if !WasApplied(s.op) || !s.op.Settle.Lost || kept.Kind != lens.Hidden || s.hasHad(kept) {
		return nil
	}
	for i := range s.record.Conflicts {
		c := &s.record.Conflicts[i]
		if c.Kind != lens.Hidden || c.Item != kept.Item || c.Unapplied || c.Won.Op != kept.Won || c.Item != "" && !array.HidesOutermost(c) {
			continue
		} else if s.record.hasOp(kept.Lost) {
			return c
		} else if c.Item != "" || c.Lost.Op.Writer != kept.Lost.Writer || c.Lost.Op.Seq <= kept.Lost.Seq {
			continue
		}
		work := s.loggedActor(&c.Lost.Stamp)
		if view := work.View(s.lineage, aboutSlot(0)); c.Lost.Author == s.by.Author && work.First.Before(s.by.Kept) || view.Saw(s.by) {
			return c
		}
	}
	return nil
}

// settleAgain decides a settlement of a conflict that is not open. It does nothing if it asks for what has happened anyway.
func (d *decision) settleAgain() *lens.Error {
	settle, r := d.op.Settle, d.record(d.op.Key)
	index := r.indexed(d.by.Position)
	keptLost, isKnown := index.keptLost[settle.Conflict]
	for _, raw := range r.entries(index.offset) { // an earlier op of this edit may have closed it
		if e := raw.decode(); slices.Contains(e.effect.Closed, settle.Conflict) {
			keptLost, isKnown = e.keepsLost(), true
		}
	}
	switch {
	case keptLost == settle.Lost:
		return nil
	case isKnown:
		return &lens.Error{Code: lens.ConflictClosed, Reason: "somebody has already kept the other side of this conflict in " + d.name(d.op.Key)}
	}
	d.out.Missing = d.op.Key
	return &lens.Error{Code: lens.ConflictClosed, Reason: "this conflict in " + d.name(d.op.Key) + " no longer exists, so its lost side cannot be kept"}
}

// dropKeptEarly leaves out the conflicts of a returning op whose winners somebody had kept, and who has returned before it.
// Their losers get the notice that the settlement would have given.
func (s *step) dropKeptEarly() {
	if len(s.by.Former) == 0 || len(s.effect.Opened) == 0 || !s.record.Exists() {
		return
	}
	kept := s.record.indexed(s.by.Position).keptEarly
	s.effect.Opened = slices.DeleteFunc(s.effect.Opened, func(c lens.Conflict) bool {
		shown, isKept := kept[c.ID()]
		if !isKept || isAboutItems(c.ID()) || s.coversEpoch(&c) {
			return false
		} else if s.setDigest(&c); c.Digest != shown.digest {
			return false
		} else if c.Lost.Author != shown.author || c.Lost.Subject != shown.subject {
			s.effect.Notices = append(s.effect.Notices, c.Notice(true))
		}
		return true
	})
}

// An earlyKeep says who has kept the winner of a conflict that had yet to arise again, and with which digest.
type earlyKeep struct {
	subject, author string
	digest          uint32
}

// keepsLost reports whether the conflicts that an entry closes have had their lost sides brought back.
// Those of an item that moves away are only handed over.
func (e *entry) keepsLost() bool {
	return e.op == nil || e.op.Move == nil && (e.op.Settle == nil || e.op.Settle.Lost)
}

// isAboutItems reports whether a conflict is about the items of an array.
func isAboutItems(id lens.ConflictID) bool { return id.Item != "" || id.Kind > lens.Hidden }

// ifWon returns the value of a slot as the winner of a conflict has it, or false if the slot has no lens, no items and no merge rule.
// Only the lenses of the step's own time count, or a repair would change the digest of a conflict that is older than the amended lens.
func (s *step) ifWon(c *lens.Conflict, slot schema.Slot) (any, bool) {
	f := s.field(fieldKey{slot: slot, era: s.era(s.revision), version: s.by.Version})
	if f == nil || f == deletedField || len(f.slots) == 1 && f.items == nil && f.sides == nil && f.Rule(f.index(slot)) == "" {
		return nil, false
	}
	if i := slices.IndexFunc(c.Won.Sets, func(set lens.Set) bool { return set.Slot == slot }); i >= 0 {
		return c.Won.Sets[i].Value.Decode(), true
	} else if c.Kind == lens.Overwrite && c.Item == "" {
		return f.fold(s.cellsIfWon(c))[f.index(slot)].Value, true
	}
	return nil, true
}

func (s *step) cellsIfWon(c *lens.Conflict) []lens.Cell {
	cells := slices.Clone(s.claims.cells)
	for _, set := range c.Won.Sets {
		cells = append(cells, lens.Cell{Set: set})
	}
	return cells
}

// conflict returns an open conflict of the step's record, or nil.
func (s *step) conflict(id lens.ConflictID) *lens.Conflict {
	return lastConflict(s.record.Conflicts, id)
}

func lastConflict(conflicts []lens.Conflict, id lens.ConflictID) *lens.Conflict {
	for i := range slices.Backward(conflicts) {
		if c := &conflicts[i]; c.ID() == id {
			return c
		}
	}
	return nil
}

// loggedActor returns the actor of an op on the step's record.
func (s *step) loggedActor(stamp *lens.Stamp) *field.Actor {
	if e := s.record.find(stamp.Subject, stamp.Op, s.by.Position); e != nil {
		return e.actor()
	}
	return field.NewActor(&lens.Op{}, *stamp)
}

func undeletion() []lens.Write {
	return []lens.Write{{Set: lens.Set{Slot: lens.DeletedSlot, Value: lens.False}, Base: value.MakeDiff(lens.True, lens.False)}}
}

// undo returns the writes that bring back the lost side of a conflict. Each has the winner's value as its base.
// It notes a delete among them in the step.
func (s *step) undo(c *lens.Conflict) (writes []lens.Write) {
	if c.Kind == lens.Hidden {
		if writes = undeletion(); !c.Unapplied {
			return writes
		}
	}
	if slices.Contains(c.Lost.Sets, deletion[0]) {
		s.keptDelete = s.loggedActor(&c.Lost.Stamp)
	}
	won := s.cellsIfWon(c)
	for _, set := range c.Lost.Sets {
		if f := s.fieldOf(set.Slot); f != nil {
			set = s.withReturnedAdditions(f, c, set)
			base := encode(f.fold(won)[f.index(set.Slot)].Value)
			writes = append(writes, lens.Write{Set: set, Base: value.MakeDiff(base, set.Value)})
		}
	}
	return writes
}
