package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A FieldReader reads a few fields of a collection from a record alone, as an index needs them. It is safe for concurrent use.
type FieldReader struct {
	t       *Translator
	sh      *Shape
	fields  []*Field
	reading *reading
}

// FieldReader returns a reader of some of a table's fields. It returns nil if they, or the table's conditions, depend on other records.
func (t *Translator) FieldReader(version uint32, table schema.Slot, slots []schema.Slot) *FieldReader {
	sh := t.Shape(version, table)
	if sh == nil || !t.areLocal(t.lookUp(slots)) || !t.areLocal(sh.tests.slots) {
		return nil
	}
	p := &FieldReader{t: t, sh: sh, reading: sh.graph.newReading(t.lookUp(slots)...)}
	for _, slot := range slots {
		p.fields = append(p.fields, sh.BySlot[slot])
	}
	return p
}

func (t *Translator) areLocal(slots []*Slot) bool {
	return !slices.ContainsFunc(slots, func(s *Slot) bool {
		_, isLocal := t.Sources(s)
		return !isLocal
	})
}

// Read returns the fields as a document would have them. It fails if the record, which may be nil, does not show for a reason of its own.
func (p *FieldReader) Read(id string, r *Record) (values []any, ok bool) {
	of := Subject{id, r, nil}
	if !r.IsLive() || !p.t.Meets(p.sh, of) {
		return nil, false
	}
	values = p.t.values(p.reading, of)
	for i, f := range p.fields {
		values[i] = p.sh.Display(f, values[i], r.Born)
	}
	return values, true
}

// MayBeHidden reports whether a record that Read accepts may yet be hidden with a parent: see [Translator.Visible].
func (p *FieldReader) MayBeHidden() bool { return len(p.sh.ties)+len(p.sh.Whole.ties) > 0 }

// ReadsItsNeighbours reports whether a document of a table may depend on another record of the same table.
func (t *Translator) ReadsItsNeighbours(version uint32, table schema.Slot) bool {
	sh := t.Shape(version, table)
	met := map[*Shape]bool{}
	var leadsBack func(from *Shape, ties []tie) bool
	leadsBack = func(from *Shape, ties []tie) bool {
		if met[from] {
			return false
		}
		met[from] = true
		return !t.areLocal(from.tests.slots) || slices.ContainsFunc(from.formulas, func(f *formula) bool { return !t.areLocal([]*Slot{f.slot}) }) ||
			slices.ContainsFunc(ties, func(up tie) bool { return up.to.Slot == sh.Slot || leadsBack(up.to, up.to.ties) }) ||
			slices.ContainsFunc(from.Lists, func(list *Shape) bool { return leadsBack(list, list.ties[1:]) })
	}
	return sh == nil || leadsBack(sh, slices.Concat(sh.ties, sh.Whole.ties))
}
