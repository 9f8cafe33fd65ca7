package lens

import (
	"cmp"
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// EffectKind says what an [Effect] does to its record. Devices skip a kind that they do not know.
type EffectKind uint8

// The kinds of effect. Only Resolve and Skip belong to an op. The others are in entries of the server's own, which have no ops.
const (
	// Resolve adds cells, and opens and closes conflicts.
	Resolve EffectKind = iota
	// Skip says that the op does nothing here, as when the record has it already.
	Skip
	// Put replaces the record with a whole one, which has moved here or has been repaired.
	Put
	// Drop takes the record out of the space, because it has moved away or has expired.
	Drop
	// Freeze marks the record as about to move, and Thaw as staying after all.
	Freeze
	Thaw
	// Erase drops the record, and tells devices to forget its values wherever else they hold them.
	// With no id it names a field by its slot, in Table. With no table it names a file by its hash, in ID.
	Erase
	// Release tells a device with a part that an edit of its own to the record has been applied at a later try. It changes nothing.
	Release
)

// An Effect is a part of the leader's decision that differs from "each write becomes a cell as it was written".
type Effect struct {
	Kind EffectKind
	// Op is the index of the op that had the effect.
	Op int
	// Record is zero for that op's own record. Its Home matters only to an Erase.
	Record Address

	// Omitted are the slots whose writes add no cell. Overwrote are those whose writes do, and conflict with the
	// cell that they replace. No lens touches the latter. Only an op's first effect has either, on its own record.
	Omitted, Overwrote []schema.Slot
	// Cells follow those of the writes. A cell, or a side of a conflict, with no position has the op's stamp.
	Cells []Cell
	// Closed are removed, and Opened are then added. One replaces a conflict with its id that the same edit has opened.
	Opened []Conflict
	Closed []ConflictID

	// Notices are for the sides of conflicts that the space is about to lose, or that are in another. They change no record: see [Conflict.Notice].
	Notices []Conflict

	// Whole is the record of a Put.
	Whole *Record
	// Space is where the record of a Put has come from, or that of a Drop has gone. It is empty if it has not moved.
	Space string
	// Extra is for later releases. Readers keep it and ignore it.
	Extra string
}

// A Step is what one entry of a log does to one record: an op with its first effect, or either alone.
type Step struct {
	Key Key
	// Op is nil unless its writes are to be installed, and Index is its place in its edit.
	Op    *Op
	Index int
	// Effect is nil if the op stands as it was written.
	Effect *Effect
	// Stamp is that of the op, or else that of the entry.
	Stamp Stamp
}

// Steps ranges over what an applied edit does, in order. The effects are in order of op, and edit has the
// edit's writer and number in its Op. The step is reused.
func Steps(ops []Op, effects []Effect, edit Stamp) iter.Seq[*Step] {
	return func(yield func(*Step) bool) {
		var s Step
		rest := effects
		for i := range ops {
			s = Step{Key: ops[i].Key, Op: &ops[i], Index: i, Stamp: edit.Of(&ops[i], i)}
			if len(rest) > 0 && rest[0].Op == i && rest[0].Record.Key == (Key{}) {
				s.Effect, rest = &rest[0], rest[1:]
			}
			if (s.Effect == nil || s.Effect.Kind != Skip) && !yield(&s) {
				return
			}
			for ; len(rest) > 0 && rest[0].Op == i; rest = rest[1:] {
				if s.Key, s.Op, s.Effect = rest[0].Record.Key, nil, &rest[0]; s.Key == (Key{}) {
					s.Key = ops[i].Key
				}
				if !yield(&s) {
					return
				}
			}
		}
		for i := range rest {
			if s = (Step{Key: rest[i].Record.Key, Effect: &rest[i], Stamp: edit}); !yield(&s) {
				return
			}
		}
	}
}

// Install makes one step on its record, which may be missing. It runs no lens and needs no catalog.
// The caller prunes the cells, as seldom as it likes.
func Install(r *Record, s *Step) {
	e := s.Effect
	if e == nil {
		e = &asWritten
	}
	switch e.Kind {
	case Resolve:
		installResolved(r, s, e)
	case Put:
		*r = *e.Whole.Clone()
	case Drop, Erase:
		if e.Kind == Drop || e.Record.Home == r.Home { // another record may have the id of an erased one
			*r = Record{}
		}
	case Freeze:
		r.Frozen = s.Stamp.Position
	case Thaw:
		r.Frozen = 0
	}
}

var asWritten Effect

func installResolved(r *Record, s *Step, e *Effect) {
	r.noteEarlierEpochs(s.Stamp.Epoch)
	if op := s.Op; op != nil {
		if op.Create && r.Born == 0 {
			r.Home, r.Born = op.Home, s.Stamp.Position*MaxOps+uint64(s.Index)
		}
		if !op.Program && s.Stamp.Op.Writer != 0 {
			r.Writers = r.Writers.after(op, s.Stamp.Op)
		}
		if len(e.Overwrote) > 0 {
			openOverwrites(r, s, e.Overwrote)
		}
	}
	r.Cells = s.AppendCells(r.Cells)
	if len(e.Closed) > 0 {
		isClosed := SetOf(e.Closed)
		r.Conflicts = slices.DeleteFunc(r.Conflicts, func(c Conflict) bool { return isClosed[c.ID()] })
	}
	earlier, places := len(r.Conflicts), map[ConflictID]int{} // one write can open a conflict for each of thousands of items
	for _, c := range e.Opened {
		c.Lost.Stamp, c.Won.Stamp = s.orOwn(c.Lost.Stamp), s.orOwn(c.Won.Stamp)
		i, isRepeated := places[c.ID()]
		if !isRepeated {
			i = indexOfRecent(r.Conflicts[:earlier], c.ID(), s.Stamp.Position)
		}
		if i >= 0 {
			r.Conflicts[i] = c
		} else {
			places[c.ID()], r.Conflicts = len(r.Conflicts), append(r.Conflicts, c)
		}
	}
}

// AppendCells appends the cells that a step adds to its record. Its effect is nil, or of the kind [Resolve].
func (s *Step) AppendCells(cells []Cell) []Cell {
	e := cmp.Or(s.Effect, &asWritten)
	for i := 0; s.Op != nil && i < len(s.Op.Writes); i++ {
		if w := &s.Op.Writes[i]; !slices.Contains(e.Omitted, w.Slot) {
			cells = append(cells, Cell{Stamp: s.Stamp, Set: w.Set, Fill: w.Fill && !w.Retyped})
		}
	}
	for _, c := range e.Cells {
		c.Stamp = s.orOwn(c.Stamp)
		cells = append(cells, c)
	}
	return cells
}

// orOwn returns a stamp from an effect, or the step's own if that has no position.
func (s *Step) orOwn(stamp Stamp) Stamp {
	if stamp.Position == 0 {
		return s.Stamp
	}
	return stamp
}

// indexOfRecent finds a conflict among those that the edit at a position has opened.
func indexOfRecent(conflicts []Conflict, id ConflictID, position uint64) int {
	for i := len(conflicts) - 1; i >= 0 && max(conflicts[i].Lost.Position, conflicts[i].Won.Position) == position; i-- {
		if conflicts[i].ID() == id {
			return i
		}
	}
	return -1
}

// openOverwrites opens one conflict for each op whose cells in these slots are about to be replaced.
func openOverwrites(r *Record, s *Step, slots []schema.Slot) {
	for _, w := range s.Op.Writes {
		lost := r.Last(w.Slot)
		if lost == nil || !slices.Contains(slots, w.Slot) {
			continue
		}
		opened := Conflict{Lost: Side{Stamp: lost.Stamp}, Won: Side{Stamp: s.Stamp}}
		i := indexOfRecent(r.Conflicts, opened.ID(), s.Stamp.Position)
		if i < 0 {
			i, r.Conflicts = len(r.Conflicts), append(r.Conflicts, opened)
		}
		c := &r.Conflicts[i]
		c.Digest += digestOfSlot(w.Slot)
		c.Lost.Sets, c.Won.Sets = append(slices.Clip(c.Lost.Sets), lost.Set), append(slices.Clip(c.Won.Sets), w.Set)
	}
}
