package marks

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/next/model/lens"
	"github.com/shapeshift-sync/shapeshift/next/model/resolve"
)

// One contested write in a hundred is enough to have a backlog unpack every page of its space. So the steps on small fields that often
// need a head stay in the tail after a fold, back to the record's birth. The head of such a field is then derived without a page.

// A record loses its origin if that takes more than maxOriginBytes, or has more than maxOriginSteps after it that the pages hold.
const maxOriginBytes, maxOriginSteps = 256, 32

// staysInMemory reports whether a slot's steps are worth keeping. A plain write needs a head only if it may equal the present value.
func staysInMemory(s *lens.Slot, kind resolve.Kind) bool {
	if kind == resolve.Plain || kind == resolve.Merging {
		return slices.Contains([]schema.Kind{schema.Bool, schema.Enum, schema.Int}, s.Def.Type.Kind)
	}
	return !s.HasItems()
}

// narrow takes out of a step the writes that do not stay in memory, and reports whether it still matters.
func (l *Layout) narrow(step *lens.Step) (bytes int, matters bool) {
	op := *step.Op
	op.ID, op.Needs, op.Parents = "", lens.OpKey{}, nil
	op.Writes = slices.DeleteFunc(slices.Clone(op.Writes), func(w lens.Write) bool { return !l.slot(w.Slot).stays })
	for _, w := range op.Writes {
		bytes += len(w.Value)
	}
	if step.Op = &op; step.Effect != nil {
		step.Effect = &lens.Effect{Omitted: step.Effect.Omitted, Cells: step.Effect.Cells}
	}
	return bytes, op.Create || len(op.Writes) > 0
}

// addOrigin begins the steps of a record that nothing but its birth has written.
func (s *Space) addOrigin(n uint32, whole *lens.Record) {
	step := lens.Step{Op: &lens.Op{Create: true}, Stamp: whole.Cells[0].Stamp, Index: int(whole.Born % lens.MaxOps)}
	if step.Stamp.Epoch != s.tx.Epochs()[0] { // it may have been sent again after a restore, which only its ledger says
		return
	}
	for _, c := range whole.Cells {
		if c.Wide != nil {
			return
		}
		step.Op.Writes = append(step.Op.Writes, lens.Write{Set: c.Set, Fill: c.Fill})
	}
	if bytes, _ := s.layout.narrow(&step); bytes <= maxOriginBytes {
		r := &s.records[n]
		r.lastStep, r.flags = s.tail.add(0, &step, anyField, 0, "", ""), r.flags|hasOrigin
	}
}
