package cells

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	oldschema "github.com/shapeshift-sync/shapeshift/release01/schema"
	oldvalue "github.com/shapeshift-sync/shapeshift/release01/value"
)

// Deletion returns the write that deletes a record, or undeletes it.
func Deletion(isDeleted bool) lens.Set {
	if isDeleted {
		return lens.Set{Slot: lens.DeletedSlot, Value: lens.True}
	}
	return lens.Set{Slot: lens.DeletedSlot, Value: lens.False}
}

// replayable returns the op that stands for an old cell in a history. A plain cell replaced all before it. Of a contested one,
// only the base shows what its author had seen.
func (c *Converter) replayable(w lens.Write, cell *oldlens.Cell) *lens.Op {
	op := &lens.Op{Seen: lens.Sight{Cursor: lens.Cursor{Epoch: c.Epoch, Position: cell.Position - 1}}}
	if cell.IsContested() {
		op.Seen.Except = []lens.Exception{{Slot: w.Slot, NoCursor: true}}
		w.Increment = c.isIncrement(&w, cell.Version)
	} else {
		w.Base = ""
	}
	op.Writes = []lens.Write{w}
	return op
}

// isIncrement reports whether a write adds its difference to a sum. Release 0.1 never doubted the base of one.
func (c *Converter) isIncrement(w *lens.Write, version uint32) bool {
	s := c.New.Slot(w.Slot)
	return s != nil && w.Base != "" && c.New.MergeRule(s, version) == schema.MergeSum
}

// Write gives hidden ids to the value and the base of a write. It is made after some old cells, which have become some new ones.
func (c *Converter) Write(set oldlens.Set, old []oldlens.Cell, cells []lens.Cell) lens.Write {
	w, s := lens.Write{Set: setOf(set), Base: value.Diff(set.Base)}, c.New.Slot(schema.Slot(set.Slot))
	if s == nil || !s.HasItems() || set.Value.Check() != nil || set.Base.Check(set.Value) != nil {
		return w
	}
	identified := func(raw value.Raw) value.Raw {
		if !s.Def.Type.Holds(raw) {
			return raw
		}
		old = append(slices.Clip(old), oldlens.Cell{Set: oldlens.Set{Slot: oldschema.Slot(s.ID), Value: oldvalue.Raw(raw)}})
		raw = Encode(c.readField(s, old, cells).identified(s))
		cells = append(slices.Clip(cells), lens.Cell{Set: lens.Set{Slot: s.ID, Value: raw}})
		return raw
	}
	if set.Base == "" {
		w.Value = identified(value.Raw(set.Value))
	} else {
		base := identified(value.Raw(set.Base.Apply(set.Value)))
		w.Value = identified(value.Raw(set.Value))
		w.Base = value.MakeDiff(base, w.Value)
	}
	return w
}

// Fit returns the smallest cell that, after some new cells, makes all that a write sets read as it does after some old ones.
func (c *Converter) Fit(written lens.Set, isMerged bool, old []oldlens.Cell, cells []lens.Cell) (_ lens.Cell, isAsWritten bool) {
	s, cell := c.New.Slot(written.Slot), lens.Cell{Set: written}
	if s == nil || !isMerged && !slices.ContainsFunc(s.Field(), (*lens.Slot).HasItems) {
		return cell, true
	}
	f := c.readField(s, old, cells)
	if f.readsAlike(cell) {
		return cell, true
	} else if cell = f.cell([]*lens.Slot{s}); f.readsAlike(cell) {
		return cell, false
	}
	// To set a slot that a formula still gives would end that formula.
	return f.cell(slices.DeleteFunc(slices.Clone(s.Field()), func(other *lens.Slot) bool {
		return other.HasFormula() && !f.isReached(other) && !c.New.IsWritten(other, cells)
	})), false
}

// A fieldReading is one field as release 0.1 reads it after a write, and as this release does before it.
type fieldReading struct {
	t       *lens.Translator
	record  string
	written *lens.Slot
	after   map[*lens.Slot]oldlens.SlotState
	cells   []lens.Cell
	before  lens.Values
}

func (c *Converter) readField(written *lens.Slot, old []oldlens.Cell, cells []lens.Cell) *fieldReading {
	f := &fieldReading{t: c.New, record: c.record, written: written, after: map[*lens.Slot]oldlens.SlotState{}, cells: cells, before: c.New.FoldField(written, cells)}
	ids := make([]oldschema.Slot, len(written.Field()))
	for i, s := range written.Field() {
		ids[i] = oldschema.Slot(s.ID)
	}
	for i, state := range c.Old.States(ids, old) {
		f.after[written.Field()[i]] = state
	}
	return f
}

func (f *fieldReading) isReached(s *lens.Slot) bool { return s == f.written || f.written.Sets(s) }

func (f *fieldReading) readsAlike(cell lens.Cell) bool {
	values := f.t.FoldField(f.written, append(slices.Clip(f.cells), cell))
	return !slices.ContainsFunc(f.written.Field(), func(s *lens.Slot) bool {
		was, is := f.after[s], values[s.Index]
		return f.isReached(s) && (was.Untranslated != is.Untranslated || !ReadsAlike(f.record, was.Value, s.Bare(is.Value)))
	})
}

// cell returns one that gives some slots, which are in order, what they hold after the write.
func (f *fieldReading) cell(slots []*lens.Slot) lens.Cell {
	var wide lens.Wide
	for _, s := range slots {
		v := f.before[s.Index].Value
		if f.isReached(s) || !s.HasItems() {
			v = f.identified(s)
		}
		if wide.Sets = append(wide.Sets, lens.Set{Slot: s.ID, Value: Encode(v)}); !f.after[s].Untranslated {
			continue
		}
		failure := lens.Failure{Slot: s.ID}
		for _, set := range f.after[s].Offer {
			failure.Offer = append(failure.Offer, setOf(set))
		}
		wide.Untranslated = append(wide.Untranslated, failure)
	}
	cell := lens.Cell{Set: wide.Sets[0]}
	if wide.Sets = wide.Sets[1:]; len(wide.Sets)+len(wide.Untranslated) > 0 {
		cell.Wide = &wide
	}
	return cell
}

// Encode returns the bytes of a value that a fold gave, which always has them.
func Encode(v any) value.Raw {
	raw, _ := value.Encode(v)
	return cmp.Or(raw, value.Null)
}

// Op converts a writer's op on a record that has some old cells, which have become some new ones.
func (c *Converter) Op(old *oldlens.Op, at lens.Address, from *oldlens.Origin, was []oldlens.Cell, cells []lens.Cell) lens.Op {
	c = c.In(at.ID)
	op := lens.Op{Address: at, Create: old.Kind == oldlens.Create, Program: from.Launch == 0}
	if from.Seen != 0 {
		op.Seen.Cursor = lens.Cursor{Epoch: c.Epoch, Position: from.Seen}
	}
	for e := range old.Follows.All {
		if e.Launch != 0 && e.Seq != 0 && !old.Disputes(oldschema.Slot(e.Launch)) {
			op.Seen.Mine = append(op.Seen.Mine, lens.Numbered{Writer: e.Launch, Seq: e.Seq})
		}
	}
	if old.Kind == oldlens.Delete || old.Kind == oldlens.Restore {
		op.Writes = []lens.Write{{Set: Deletion(old.Kind == oldlens.Delete)}}
		return op
	}
	for _, set := range old.Sets {
		w := c.Write(set, was, cells)
		if w.Fill = op.Create && set.Value.Check() == nil && set.Base.Check(set.Value) == nil && set.IsFill(); w.Fill {
			w.Base = ""
		}
		w.Increment = !op.Create && c.New.Catalog().Version(from.Version) != nil && c.isIncrement(&w, from.Version)
		op.Writes = append(op.Writes, w)
	}
	return op
}
