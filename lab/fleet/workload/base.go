package workload

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

const (
	// changeTries bounds the search for a value that differs from the one on show.
	changeTries = 8
	// typedSums is the share of a sum's updates in which somebody types a figure. The others are increments, as an app's own are.
	typedSums = 0.125
)

// ground completes the update or the delete just made, as a real device would: with its bases, and with what its author had seen.
// It turns a share of the texts into corrections. created is the record's create, or nil if it is one of the first records.
func (e *Editor) ground(h *Hand, created *creation, corrections float64) {
	if h.Memory == nil {
		return
	}
	op := &e.edit.Ops[0]
	e.show(h, op, created)
	if op.Kind() == lens.Update {
		for i := range op.Writes {
			e.base(h, op, &op.Writes[i], corrections)
		}
		op.Writes = slices.DeleteFunc(op.Writes, func(w lens.Write) bool { return w.Base == "" })
	}
	if created == nil { // the other is never visited again
		h.tell(op)
		h.lay(op)
	}
}

// show makes e.record the op's record as the device shows it, and gives the op its cursor.
func (e *Editor) show(h *Hand, op *lens.Op, created *creation) {
	r := &e.record
	r.Born, r.Cells = lens.MaxOps, r.Cells[:0]
	if created != nil {
		r.Cells = appendWrites(r.Cells, created.writes)
		if created.index >= h.absorbed {
			op.Needs, op.Seen.Cursor = created.key, created.cursor
		}
		return
	}
	r.Cells = appendWrites(r.Cells, e.firstWrites(h, op))
	r.Cells, op.Seen.Cursor.Position = h.Memory.appendCells(r.Cells, &e.cells, op.Key, op.Seen.Cursor.Position)
	for _, p := range h.pendingOn(op.Key) {
		r.Cells = append(r.Cells, lens.Cell{Stamp: lens.Stamp{Position: lens.PendingPosition}, Set: p.Set})
	}
}

func appendWrites(cells []lens.Cell, writes []lens.Write) []lens.Cell {
	for _, w := range writes {
		cells = append(cells, lens.Cell{Stamp: lens.Stamp{Position: 1}, Set: w.Set})
	}
	return cells
}

// base gives a write the value on show as its base. A device writes only what differs from that, so the write
// takes another value if it must. If none differs, it is left with no base.
func (e *Editor) base(h *Hand, op *lens.Op, w *lens.Write, corrections float64) {
	s := h.Model.translator.Slot(w.Slot)
	shown := e.shown(h, op.ID, s)
	base, bare := encode(shown), encode(s.Bare(shown))
	if s.Def.Type.Kind == schema.String && corrections > 0 && e.Rand.Float64() < corrections {
		w.Value = e.correct(base, w.Value)
	}
	for try := 0; w.Value == bare; try++ {
		if try == changeTries {
			return
		}
		w.Value = value.Raw(h.Model.shapes[h.version].tables[op.Table].field(w.Slot).value(nil, e.spare))
	}
	if s.HasItems() {
		e.save(w, s, shown, w.Value.Decode(), false)
	}
	w.Base = value.MakeDiff(base, w.Value)
	w.Increment = h.Model.translator.MergeRule(s, h.version) == schema.MergeSum && e.spare.Float64() >= typedSums
}

// shown returns a value of the record that is on show.
func (e *Editor) shown(h *Hand, id string, s *lens.Slot) any {
	t := h.Model.translator
	return t.FoldField(s, t.Started(s, id, &e.record, nil))[s.Index].Value
}

// firstWrites makes one of a space's first records again, as far as the bases of an op depend on it.
func (e *Editor) firstWrites(h *Hand, op *lens.Op) []lens.Write {
	if e.seeder == nil {
		e.seeder = NewEditor()
	}
	m := h.Model
	e.needed = append(e.needed[:0], lens.DeletedSlot) // so that it is never nil
	for _, w := range op.Writes {
		e.needed = append(e.needed, m.inputs[w.Slot]...)
	}
	e.seeder.reset()
	e.seeder.seedRecord(m, h.Memory.space, m.shapes[m.Seeder.Number].tables[op.Table], seededIndex(op.ID), e.needed)
	return e.seeder.writes
}

// correct returns the old text with one word changed to the word in that place of a fresh text, so that
// it keeps its format. If that would change nothing, it returns the fresh text.
func (e *Editor) correct(old, fresh value.Raw) value.Raw {
	words, others := strings.Split(old.Text(), " "), strings.Split(fresh.Text(), " ")
	i := e.Rand.IntN(min(len(words), len(others)))
	if old.Text() == "" || words[i] == others[i] {
		return fresh
	}
	words[i] = others[i]
	return encode(strings.Join(words, " "))
}

// inputsOf returns the slots on which the value of one depends: through lenses, and through formulas.
func (m *Model) inputsOf(slot schema.Slot) (inputs []schema.Slot) {
	for todo := []*lens.Slot{m.translator.Slot(slot)}; len(todo) > 0; todo = todo[1:] {
		if s := todo[0]; s != nil && !slices.Contains(inputs, s.ID) {
			sources, _ := m.translator.Sources(s)
			inputs, todo = append(inputs, s.ID), slices.Concat(todo, s.Field(), sources)
		}
	}
	return inputs
}

// encode is for what came from a value, or is text.
func encode(v any) value.Raw {
	raw, _ := value.Encode(v)
	return raw
}
