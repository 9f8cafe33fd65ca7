package decide

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An ErasedSeat is a record of an edit that a carrier has found to be erased. Its address names its home.
type ErasedSeat struct {
	lens.Address
	Origin erase.Origin
}

func (s *ErasedSeat) append(b []byte) []byte {
	return s.Origin.Append(wire.AppendAddress(&s.Address, b))
}

func (s *ErasedSeat) read(r *wire.Reader) {
	s.Address = wire.ReadAddress(r)
	s.Origin.Read(r)
}

// foundErased returns what the edit's carrier has found of a record's erasure, or nil. A space that never had the record has not heard of that.
func (w *work) foundErased(a lens.Address) *ErasedSeat {
	if visit := w.request.Visit; visit != nil {
		a = seat.Rebase(a, w.tx.Name(), "")
		if i := slices.IndexFunc(visit.Erased, func(s ErasedSeat) bool { return s.Address == a }); i >= 0 {
			return &visit.Erased[i]
		}
	}
	return nil
}

func (w *work) isErased(a lens.Address) bool { return w.seatOf(a).Erased || w.foundErased(a) != nil }

func (w *work) originOf(a lens.Address) erase.Origin {
	if found := w.foundErased(a); found != nil {
		return found.Origin
	}
	return erase.OriginOf(w.tx.View, a)
}

// blankErased takes the values out of each op that names an erased record, and returns the edit's rejection for that, or nil.
//
// An op that was applied before a restore came before the erasure, so it is skipped, which spares the rest of its edit. But a record
// may have been erased only because the server had lost its change of parent. So the author of such a change is told. So is
// everybody who wrote to a lost record that goes with its parent. The rest of such an edit is applied when it is retried.
func (w *work) blankErased(e *edit) *lens.Error {
	var erased *lens.Error
	blanked := 0
	for i := range w.edit.Ops {
		op := &w.edit.Ops[i]
		named := w.named(op)
		at := slices.IndexFunc(named, w.isErased)
		if at < 0 || w.resolver.OnlyPlaces(op) && !resolve.WasApplied(op) || at > 0 && w.hadLeft(op, named[at]) {
			continue
		}
		problem := rejection(lens.RecordErased, "%s has been erased", w.name(named[at].Key))
		if !resolve.WasApplied(op) || w.givesLivingParent(op) {
			erased = cmp.Or(erased, problem)
		} else {
			if at > 0 { // a restore may have lost the record, and only this op says that it goes with its parent
				erase.Search(w.tx, w.tx.Head())
			}
			isInferred := at > 0 && !w.openMarks().Exists(op.Key) || w.originOf(op.Address).IsInferred
			if isInferred && !w.isRetry(e, op) {
				erased = cmp.Or(erased, problem)
			}
		}
		if parent, isSpelled := w.parentOf(op); parent.ID != "" && !isSpelled { // by which a new record is erased too
			op.Parents = append(slices.Clip(op.Parents), parent)
		}
		*op, blanked = op.Bare(), blanked+1
	}
	if before := e.body; blanked > 0 {
		w.rewrite(e)
		w.condemnFiles(before, e.body)
	}
	return erased
}

// unerasedPart returns the bytes of an edit without its ops on erased records.
func (w *work) unerasedPart(e *edit) string {
	isErased := func(op lens.Op) bool { return w.isErased(op.Address) }
	if !slices.ContainsFunc(w.edit.Ops, isErased) {
		return e.body
	}
	part := w.edit
	part.Ops = slices.DeleteFunc(slices.Clone(part.Ops), isErased)
	return wire.Freeze(part.Append(nil))
}

// isRetry reports whether an op that was applied before a restore comes in a new edit, and not in one that its device sends again unasked.
func (w *work) isRetry(e *edit, op *lens.Op) bool {
	return op.Again.First == lens.Cursor{} && (op.Again.Key.Writer != w.run.Writer || op.Again.Key.Seq != e.seq)
}

// hadLeft reports whether an erased record is a former parent of an op's. It is if the op is from the history in which that was erased,
// and the erasure did not take the op's record. That then comes back with no parent, until the edit that gave it another returns.
func (w *work) hadLeft(op *lens.Op, erased lens.Address) bool {
	parent, _ := w.parentOf(op)
	wasBelow := resolve.WasApplied(op) || slices.ContainsFunc(op.Ties, func(t lens.Tie) bool { return t.Child == op.Address && t.Parent == erased })
	epoch := w.originOf(erased).Epoch
	return parent.Address == erased && wasBelow && epoch != 0 && slices.Contains(op.EpochsSeen(), epoch)
}

// givesLivingParent reports whether an op moves its record below one that has not been erased.
func (w *work) givesLivingParent(op *lens.Op) bool {
	return !op.Create && slices.ContainsFunc(w.parentsWritten(op), func(p lens.Parent) bool { return !w.isErased(p.Address) })
}

// leaveErasedParents replaces each erased parent that an op names with the one that its device has since seen the record below.
// The record had left before the erasure, which must not take it. The result says that some new parent is not at hand in this space.
func (w *work) leaveErasedParents(e *edit) (isApart bool) {
	isChanged := false
	for i := range w.edit.Ops {
		op := &w.edit.Ops[i]
		for _, tie := range op.Ties {
			former, _ := w.parentOf(op)
			if tie.Child != op.Address || tie.Slot != former.Slot || tie.Parent.Table != former.Table ||
				!w.isErased(former.Address) || w.isErased(tie.Parent) {
				continue
			}
			if write := op.Find(tie.Slot); write != nil {
				id, err := value.Encode(tie.Parent.ID)
				if err != nil || !resolve.WasApplied(op) || lens.CompareCursors(op.Again.Former[0], tie.At) > 0 { // the write is the later of the two
					continue
				}
				write.Value, write.Base = id, ""
			}
			others := slices.DeleteFunc(slices.Clone(op.Parents), func(p lens.Parent) bool { return p.Slot == tie.Slot })
			op.Parents, isChanged = append(others, lens.Parent{Slot: tie.Slot, Address: tie.Parent}), true
			s := w.seatOf(tie.Parent)
			isApart = isApart || !s.IsHere() || s.Frozen != 0
		}
	}
	if isChanged {
		w.rewrite(e)
	}
	return isApart
}
