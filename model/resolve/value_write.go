package resolve

import (
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// This file connects the steps of a record with package field, which resolves a write to a field that is not cut into items.

// A valueWrite is a write as package field takes it. Its functions are bound once, so that a write allocates none.
type valueWrite struct {
	field.Write
	step  *step
	field *compiledField
	write *lens.Write
}

var valueWrites = sync.Pool{New: func() any {
	v := new(valueWrite)
	v.Rejection = func() field.Rejection { return v.step.rejectionOf(v.write.Slot) }
	v.Misled = func() bool { return v.step.wasMisled(v.field, v.write) }
	v.SeenBy = func(later *field.Actor) bool {
		view := later.View(v.step.lineage, v.step.aboutField(lens.Key{}, v.write.Slot))
		return view.Saw(v.step.by)
	}
	return v
}}

// fieldWrite returns a write to a field that has a state. The caller should release it.
func (s *step) fieldWrite(f *compiledField, w *lens.Write, now field.State) *valueWrite {
	write := valueWrites.Get().(*valueWrite)
	write.step, write.field, write.write = s, f, w
	write.Slot, write.Value, write.Increment, write.Keeps = f.index(w.Slot), w.Value.Decode(), w.Increment, s.writesFromNote()
	if s.op != nil && s.op.Settle != nil && s.op.Settle.Conflict.Lost == s.op.Settle.Conflict.Won {
		write.KeepsOwn = s.op.Settle.Conflict.Lost
	}
	write.By, write.View = s.by, s.by.View(s.lineage, aboutSlot(w.Slot))
	write.View.HasBase, write.Provisional = w.Base != "", s.op != nil && s.op.Provisional
	if birth := s.claims.birth; birth != nil && !s.by.Program && !write.View.Saw(birth) {
		write.UnseenBirth = birth
	}
	if w.Base != "" {
		write.Base = w.Base.Apply(w.Value).Decode()
	} else if !s.racesBirth() {
		write.Base, write.Replaces = now[write.Slot].Value, true
	}
	return write
}

func (v *valueWrite) release() {
	*v = valueWrite{Write: field.Write{Rejection: v.Rejection, Misled: v.Misled, SeenBy: v.SeenBy}}
	valueWrites.Put(v)
}

// writeValue resolves a write to a field that is not cut into items.
func (s *step) writeValue(f *compiledField, own *fieldClaims, w *lens.Write) {
	starts, isNarrow := s.starts(f, w)
	now := f.fold(s.cellsAfter(starts))
	write := s.fieldWrite(f, w, now)
	defer write.release()
	write.Crowded, write.Narrow = len(s.claims.cells) >= maxCells && f.count(s.claims.cells) >= maxCells, isNarrow
	if s.logged != nil {
		s.followCell(f, w)
		write.Logged = f.fold(s.cellsAfter(starts))
	}
	result, rivalries := f.Resolve(own.book, now, &write.Write), []lens.Conflict(nil)
	if s.record != nil && f != deletedField && (len(result.OvertakenBy) > 0 || s.followsDisorder(f, w, own.book)) {
		result, rivalries = s.takeTurn(f, w, result, func(inTurn field.State) field.Result {
			write.InTurn = inTurn
			return f.Resolve(own.book, now, &write.Write)
		})
	}
	if own.book = result.Book; s.logged != nil {
		return
	}
	if result.AsWritten {
		s.addCell(f, w, &lens.Cell{Set: w.Set})
	} else if len(result.Cell) > 0 {
		s.addCell(f, w, new(f.cell(result.Next, result.Cell)))
	} else {
		s.addCell(f, w, nil)
	}
	var lost []lens.Conflict
	for _, loss := range result.Losses {
		side := func(of field.Side) lens.Side {
			return lens.Side{Stamp: of.By.Stamp, Sets: []lens.Set{{Slot: f.id(of.Slot), Value: of.Value}}}
		}
		c := lens.Conflict{Lost: side(loss.Lost), Won: side(loss.Won)}
		if f != deletedField || loss.Lost.Value == lens.True && !s.revives() { // an undelete that loses is hidden work
			lost = append(lost, c)
		}
		if loss.IsRivalry {
			s.overRivalWords = append(s.overRivalWords, c)
		} else if loss.IsRace {
			s.overRaces = append(s.overRaces, c)
		}
		if loss.Retypes != nil {
			s.retyped = append(s.retyped, retypedFigure{loss.Retypes.Op, loss.Retypes.Position, w.Slot})
		}
	}
	if lost = append(lost, rivalries...); len(lost) > 0 {
		s.reportAll(lost)
	}
}
