package upgrade

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01"
	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// stamp converts a stamp. Release 0.1 did not store which op of an edit wrote a cell, so all have the index 0.
func (c *converter) stamp(old release01.Stamp) lens.Stamp {
	return lens.Stamp{
		Epoch: c.epoch, Position: old.Position, Version: old.Version, Subject: old.Subject, Author: old.Author,
		Op: lens.OpKey{Writer: writerOf(old.Subject, old.Author, old.Launch, c.name), Seq: old.Seq}, Time: old.Time,
	}
}

// writerOf returns the number of a writer that sent its edits to a space. That of a device is its launch.
func writerOf(subject, author string, launch uint64, space string) uint64 {
	if launch != 0 || author == "" {
		return launch
	}
	return program.Writer(subject, author, space)
}

// record converts a record, without its conflicts.
//
// A plain cell stays as it was written, so that an amendment still changes how it reads. From a field's first cell that cannot,
// each of its cells is a step of the history, which an amendment replays. The others are original cells, and so imply their claims.
func (c *converter) record(key lens.Key, old *release01.Record, home string) *resolve.Record {
	var all, originals []lens.Cell
	var steps []lens.Step
	var replayed []*lens.Slot
	for i := range old.Cells {
		cell, s := &old.Cells[i], c.t.Slot(old.Cells[i].Slot)
		if cell.Value == "" { // it has been erased
			continue
		}
		w := c.write(cell.Set, old.Cells[:i], all)
		converted, isAsWritten := c.fit(w.Set, cell.IsContested(), old.Cells[:i+1], all)
		converted.Stamp, converted.Fill = c.stamp(cell.Stamp), isAsWritten && !cell.IsContested() && cell.IsFill()
		if all = append(all, converted); s == nil || isAsWritten && !cell.IsContested() && !slices.Contains(replayed, s.Field()[0]) {
			originals = append(originals, converted)
			continue
		}
		w.Fill, replayed = converted.Fill, append(replayed, s.Field()[0])
		step := lens.Step{Key: key, Op: c.replayable(w, cell), Stamp: converted.Stamp}
		if !isAsWritten {
			step.Effect = &lens.Effect{Omitted: []schema.Slot{w.Slot}, Cells: []lens.Cell{converted}}
		}
		steps = append(steps, step)
	}
	if old.Deleted {
		originals = append(originals, lens.Cell{Stamp: c.stamp(old.Deletion), Set: deletion(true)})
	}
	r, _ := resolve.Open(lens.Record{Home: home, Born: old.Born, Arrived: old.Arrived, Cells: originals}, "") // only a ledger can be unsound
	for i := range steps {
		resolve.Install(r, &steps[i], c.t.Catalog().Revision(), "")
	}
	return r
}

func deletion(isDeleted bool) lens.Set {
	if isDeleted {
		return lens.Set{Slot: lens.DeletedSlot, Value: lens.True}
	}
	return lens.Set{Slot: lens.DeletedSlot, Value: lens.False}
}

// replayable returns the op that stands for an old cell in a history. A plain cell replaced all before it. Of a contested one,
// only the base shows what its author had seen.
func (c *converter) replayable(w lens.Write, cell *release01.Cell) *lens.Op {
	op := &lens.Op{Seen: lens.Sight{Cursor: lens.Cursor{Epoch: c.epoch, Position: cell.Position - 1}}}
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
func (c *converter) isIncrement(w *lens.Write, version uint32) bool {
	s := c.t.Slot(w.Slot)
	return s != nil && w.Base != "" && c.t.MergeRule(s, version) == schema.MergeSum
}

// write gives hidden ids to the value and the base of a write. It is made after some old cells, which have become some new ones.
func (c *converter) write(set release01.Set, old []release01.Cell, cells []lens.Cell) lens.Write {
	w, s := lens.Write{Set: lens.Set{Slot: set.Slot, Value: set.Value}, Base: set.Base}, c.t.Slot(set.Slot)
	if s == nil || !s.HasItems() || set.Value.Check() != nil || set.Base.Check(set.Value) != nil {
		return w
	}
	identified := func(raw value.Raw) value.Raw {
		if !s.Def.Type.Holds(raw) {
			return raw
		}
		old = append(slices.Clip(old), release01.Cell{Set: release01.Set{Slot: s.ID, Value: raw}})
		raw = encode(c.readField(s, old, cells).identified(s))
		cells = append(slices.Clip(cells), lens.Cell{Set: lens.Set{Slot: s.ID, Value: raw}})
		return raw
	}
	if set.Base == "" {
		w.Value = identified(set.Value)
	} else {
		base := identified(set.Base.Apply(set.Value))
		w.Value = identified(set.Value)
		w.Base = value.MakeDiff(base, w.Value)
	}
	return w
}

// fit returns the smallest cell that, after some new cells, makes all that a write sets read as it does after some old ones.
func (c *converter) fit(written lens.Set, isMerged bool, old []release01.Cell, cells []lens.Cell) (_ lens.Cell, isAsWritten bool) {
	s, cell := c.t.Slot(written.Slot), lens.Cell{Set: written}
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
		return other.HasFormula() && !f.isReached(other) && !c.t.IsWritten(other, cells)
	})), false
}

// A fieldReading is one field as release 0.1 reads it after a write, and as this release does before it.
type fieldReading struct {
	t       *lens.Translator
	written *lens.Slot
	after   map[*lens.Slot]release01.SlotState
	cells   []lens.Cell
	before  lens.Values
}

func (c *converter) readField(written *lens.Slot, old []release01.Cell, cells []lens.Cell) *fieldReading {
	f := &fieldReading{t: c.t, written: written, after: map[*lens.Slot]release01.SlotState{}, cells: cells, before: c.t.FoldField(written, cells)}
	ids := make([]schema.Slot, len(written.Field()))
	for i, s := range written.Field() {
		ids[i] = s.ID
	}
	for i, state := range c.old.States(ids, old) {
		f.after[written.Field()[i]] = state
	}
	return f
}

func (f *fieldReading) isReached(s *lens.Slot) bool { return s == f.written || f.written.Sets(s) }

func (f *fieldReading) readsAlike(cell lens.Cell) bool {
	values := f.t.FoldField(f.written, append(slices.Clip(f.cells), cell))
	return !slices.ContainsFunc(f.written.Field(), func(s *lens.Slot) bool {
		was, is := f.after[s], values[s.Index]
		return f.isReached(s) && (was.Untranslated != is.Untranslated || !reflect.DeepEqual(was.Value, s.Bare(is.Value)))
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
		if wide.Sets = append(wide.Sets, lens.Set{Slot: s.ID, Value: encode(v)}); !f.after[s].Untranslated {
			continue
		}
		failure := lens.Failure{Slot: s.ID}
		for _, set := range f.after[s].Offer {
			failure.Offer = append(failure.Offer, lens.Set{Slot: set.Slot, Value: set.Value})
		}
		wide.Untranslated = append(wide.Untranslated, failure)
	}
	cell := lens.Cell{Set: wide.Sets[0]}
	if wide.Sets = wide.Sets[1:]; len(wide.Sets)+len(wide.Untranslated) > 0 {
		cell.Wide = &wide
	}
	return cell
}

// encode returns the bytes of a value that a fold gave, which always has them.
func encode(v any) value.Raw {
	raw, _ := value.Encode(v)
	return cmp.Or(raw, value.Null)
}
