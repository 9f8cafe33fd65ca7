package resolve

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"unique"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Follow returns a head after some ordinary steps from the log, each with the revision by which it was decided. It keeps their strings.
func (res *Resolver) Follow(h Head, steps iter.Seq2[*lens.Step, uint64]) Head {
	w := headWorks.Get().(*headWork)
	defer w.release()
	lent := h.claims
	for s, revision := range steps {
		w.op, w.entry = *s.Op, entry{revision: revision, stamp: s.Stamp, op: &w.op, effect: *effectOf(s)}
		if !w.entry.restrict(h.has) {
			continue
		} else if h.claims == lent {
			h.claims = lent.scratch()
		}
		w.op.Seen.Mine = slices.Clone(w.op.Seen.Mine)
		res.follow(s.Key.Table, h.claims, &w.entry)
	}
	return h
}

// unknownEdit may follow a rejection. A step that asks which is left to [Resolver.Decide].
var unknownEdit = &Edit{FollowsRejection: func(int, schema.Slot) bool { return true }}

// RecentConflicts returns the open conflicts that a record has gained from a position on, oldest first, or nil if it cannot tell.
// It may leave out those between two different ops.
type RecentConflicts func(from uint64) []lens.Conflict

// DecideOnHeads gives the effect that [Resolver.Decide] would give an update of a record that is in sight and needs no repair. Each of
// the op's writes is to another field, whose head has its index. It appends the heads after the op to a list. It declines, and changes
// nothing, if the result depends on more than the heads and the recent conflicts, or is more than an effect. recent may be nil.
func (res *Resolver) DecideOnHeads(after, heads []Head, op *lens.Op, stamp lens.Stamp, recent RecentConflicts) (_ lens.Effect, _ []Head, ok bool) {
	for i := range op.Writes {
		if !heads[i].has(op.Writes[i].Slot) {
			panic(fmt.Sprintf("a write to slot %d was given the head of slot %d", op.Writes[i].Slot, heads[i].slot.ID))
		} else if f := res.field(fieldKey{slot: op.Writes[i].Slot, era: res.era(res.revision), version: stamp.Version}); f.sides != nil || len(f.formulas) > 0 {
			return lens.Effect{}, after, false
		}
	}
	w := headWorks.Get().(*headWork)
	defer w.release()
	w.join(heads)
	s := w.begin(res, op, stamp)
	s.recent = recent
	if s.run(); s.note.encode() != "" || s.decision.out.Stray || s.readsBeyondHeads {
		return lens.Effect{}, after, false
	}
	s.shorten()
	return s.effect, w.divide(after, heads), true
}

// A headWork is the memory that a step on heads needs only until it ends. No result refers to it.
type headWork struct {
	step     step
	decision decision
	record   Record
	entry    entry
	op       lens.Op
	writes   []lens.Write
	// claims are those of the heads together, and cells are theirs before the step.
	claims claims
	cells  []lens.Cell
	// subject and author are those of the last op, interned. The next is likely to have the same.
	subject, author string
}

var headWorks = sync.Pool{New: func() any { return new(headWork) }}

// join puts some heads together, as the claims of a record that has only their fields.
func (w *headWork) join(heads []Head) {
	for _, h := range heads {
		w.claims.cells, w.claims.fields = append(w.claims.cells, h.claims.cells...), append(w.claims.fields, h.claims.fields...)
	}
	w.claims.birth, w.cells = heads[0].claims.birth, append(w.cells, w.claims.cells...)
}

// begin returns the step of an op on the joined heads. Those outlast the op's memory, so it has a copy.
func (w *headWork) begin(res *Resolver, op *lens.Op, stamp lens.Stamp) *step {
	if stamp.Subject != w.subject || stamp.Author != w.author {
		w.subject, w.author = unique.Make(stamp.Subject).Value(), unique.Make(stamp.Author).Value()
	}
	stamp.Subject, stamp.Author = w.subject, w.author
	w.copyOp(op)
	by := field.NewActor(&w.op, stamp)
	w.decision.Resolver, w.decision.edit, w.decision.op, w.decision.by = res, unknownEdit, &w.op, by
	w.record.Born, w.record.Cells = 1, slices.Clip(w.cells)
	s := &w.step
	s.Resolver, s.key, s.op, s.by, s.revision = res, op.Key, &w.op, by, res.revision
	s.claims, s.decision, s.record = &w.claims, &w.decision, &w.record
	return s
}

// copyOp copies those parts of an op that a head can keep: its values, and what its author had seen.
func (w *headWork) copyOp(op *lens.Op) {
	if len(op.Seen.Except) > 0 || op.Again != nil {
		w.op = wire.CloneOp(op)
		return
	}
	w.writes = append(w.writes, op.Writes...)
	for i := range w.writes {
		write := &w.writes[i]
		both := strings.Join([]string{string(write.Value), string(write.Base)}, "")
		if write.Base == "" { // nothing was joined
			both = strings.Clone(both)
		}
		write.Value, write.Base = value.Raw(both[:len(write.Value)]), value.Diff(both[len(write.Value):])
	}
	w.op = *op
	w.op.Writes, w.op.Seen.Mine = w.writes, slices.Clone(op.Seen.Mine)
}

// divide appends each head as the step has left it.
func (w *headWork) divide(after, heads []Head) []Head {
	s := &w.step
	w.cells = (&lens.Step{Op: s.op, Effect: &s.effect, Stamp: s.by.Stamp}).AppendCells(w.cells)
	cells := s.t.Prune(s.key.Table, w.cells)
	for _, h := range heads {
		own := new(struct {
			claims claims
			field  [1]fieldClaims
		})
		own.claims.birth, own.claims.fields = w.claims.birth, own.field[:0]
		for i := range w.claims.fields {
			if h.has(w.claims.fields[i].slot) {
				own.claims.fields = append(own.claims.fields, w.claims.fields[i])
			}
		}
		own.claims.cells = slices.Clone(keeping(cells, func(c *lens.Cell) bool { return h.has(c.Slot) }))
		after = append(after, Head{h.slot, &own.claims})
	}
	return after
}

func (w *headWork) release() {
	*w = headWork{
		claims: claims{cells: emptied(w.claims.cells), fields: emptied(w.claims.fields)},
		cells:  emptied(w.cells), writes: emptied(w.writes), subject: w.subject, author: w.author,
	}
	headWorks.Put(w)
}

// emptied returns the room of a list, which then refers to nothing.
func emptied[T any](list []T) []T {
	clear(list[:cap(list)])
	return list[:0]
}
