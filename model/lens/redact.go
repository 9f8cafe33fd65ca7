package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A Redactor takes some fields of items out of values. Items keep their hidden ids, so no version that lacks those fields reads
// anything else. Its methods replace what they are given a pointer to, and change nothing that this shares with another.
type Redactor struct {
	Fields []schema.ItemField
	// Count is how many values it has changed.
	Count int
}

func (x *Redactor) concerns(slot schema.Slot) bool {
	return slices.ContainsFunc(x.Fields, func(f schema.ItemField) bool { return f.Slot == slot })
}

// Part redacts, in place, a decoded part of a slot's value which is inside so many arrays or maps.
// fields are the names of the fields that lead to it.
func (x *Redactor) Part(slot schema.Slot, depth int, fields []string, v any) {
	for _, f := range x.Fields {
		steps := depth + len(fields)
		if f.Slot != slot || len(f.Path) <= steps {
			continue
		}
		names := slices.DeleteFunc(slices.Clone(f.Path[:steps]), func(step string) bool { return step == schema.EachPart })
		if slices.Equal(names, fields) && schema.Remove(v, f.Path[steps:]) {
			x.Count++
		}
	}
}

func (x *Redactor) raw(slot schema.Slot, depth int, raw value.Raw) value.Raw {
	if !x.concerns(slot) || raw.Check() != nil {
		return raw
	}
	v, before := raw.Decode(), x.Count
	if x.Part(slot, depth, nil, v); x.Count == before {
		return raw
	}
	return Encoded(v)
}

// redactEach replaces a list with a copy, each of whose elements has been redacted.
func redactEach[T any](all *[]T, redact func(*T)) {
	*all = slices.Clone(*all)
	for i := range *all {
		redact(&(*all)[i])
	}
}

func (x *Redactor) set(s *Set) { s.Value = x.raw(s.Slot, 0, s.Value) }

// Sets redacts some sets.
func (x *Redactor) Sets(sets *[]Set) { redactEach(sets, x.set) }

// Write redacts a write's value and its base.
func (x *Redactor) Write(w *Write) {
	if !x.concerns(w.Slot) || w.Value.Check() != nil {
		return
	}
	var base value.Raw
	if w.Base != "" && w.Base.Check(w.Value) == nil {
		base = w.Base.Apply(w.Value)
	}
	before := x.Count
	if w.Value, base = x.raw(w.Slot, 0, w.Value), x.raw(w.Slot, 0, base); x.Count > before && base != "" {
		w.Base = value.MakeDiff(base, w.Value)
	}
}

// Writes redacts some writes.
func (x *Redactor) Writes(writes *[]Write) { redactEach(writes, x.Write) }

// Move redacts the item in a move out of a slot. The move may be nil.
func (x *Redactor) Move(slot schema.Slot, move **ItemMove) {
	if *move != nil {
		*move = new(**move)
		(*move).Value = x.raw(slot, 1, (*move).Value)
	}
}

// Op redacts an op, and reports whether that has changed it.
func (x *Redactor) Op(op *Op) bool {
	before := x.Count
	if len(x.Fields) == 0 {
		return false
	} else if x.Writes(&op.Writes); op.Move != nil {
		x.Move(op.Move.Slot, &op.Move)
	}
	return x.Count > before
}

// Cells redacts some cells.
func (x *Redactor) Cells(cells *[]Cell) {
	redactEach(cells, func(c *Cell) {
		if x.set(&c.Set); c.Wide != nil {
			c.Wide = new(*c.Wide)
			x.Sets(&c.Wide.Sets)
			redactEach(&c.Wide.Untranslated, func(f *Failure) { x.Sets(&f.Offer) })
		}
	})
}

// Record redacts a record's cells and conflicts, and reports whether that has changed any.
func (x *Redactor) Record(r *Record) bool {
	before := x.Count
	if len(x.Fields) > 0 {
		x.Cells(&r.Cells)
		redactEach(&r.Conflicts, func(c *Conflict) { x.Sets(&c.Lost.Sets); x.Sets(&c.Won.Sets) })
	}
	return x.Count > before
}
