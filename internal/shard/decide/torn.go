package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An unsafe recovery may put each shard back to a moment of its own. If the records of one edit had moved apart, some may then have
// the edit and others not: it is torn. So after a recovery, the receipt on one seat does not speak for the others. The edit's carrier
// asks each of them, and has the part that is missing applied (routing/torn.go).
//
// A receipt in the edit's own space does speak for all. That space had them all, so any later copy of one has the edit.

// A Target is a record that one op of an edit writes.
type Target struct {
	lens.Address
	// Op is the op's index, and Key its key. Both are zero for a program's edit, whose ops depend on where they are made.
	Op  int
	Key lens.OpKey
}

func (t *Target) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendAddress(&t.Address, b), t.Op)
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, t.Key.Writer), t.Key.Seq), t.Key.Index)
}

func (t *Target) read(r *wire.Reader) {
	*t = Target{wire.ReadAddress(r), int(r.Uint32()), lens.OpKey{Writer: r.Uint(), Seq: r.Uint(), Index: r.Uint32()}}
}

// targets returns those of the edit, relative to this space.
func (w *work) targets(e *edit) (all []Target) {
	if visit := w.request.Visit; len(w.run.Drafts) > 0 {
		named := w.search().Named
		if visit != nil {
			named = visit.Named
		}
		for _, a := range named {
			all = append(all, Target{Address: seat.Rebase(a, "", w.tx.Name())})
		}
		return all
	}
	for i := range w.edit.Ops {
		op, key := &w.edit.Ops[i], lens.OpKey{Writer: w.run.Writer, Seq: e.seq, Index: uint32(i)}
		if op.Again != nil {
			key = op.Again.Key
		}
		for a := range writtenBy(op) {
			all = append(all, Target{a, i, key})
		}
	}
	return all
}

// mayBeTorn returns the edit's targets, with their homes, if it has several and may have been applied in an earlier epoch, or under
// another number: a held edit can be released while its retry is on the way. It returns even a single target of a kept edit that is in doubt.
func (w *work) mayBeTorn(e *edit) []Target {
	mayBeHad := func(op lens.Op) bool {
		return op.Again != nil || len(w.tx.Epochs()) > 1 && op.Seen.Cursor.Epoch != w.tx.Epoch()
	}
	wasRejected := func(op lens.Op) bool { return op.Again != nil && op.Again.Rejected != "" }
	if !e.isInDoubt && !slices.ContainsFunc(w.edit.Ops, mayBeHad) || slices.ContainsFunc(w.edit.Ops, wasRejected) {
		return nil
	}
	all := w.targets(e)
	if !e.isInDoubt && !slices.ContainsFunc(all, func(t Target) bool { return t.Address != all[0].Address }) {
		return nil
	}
	for i := range all {
		all[i].Address = seat.Rebase(all[i].Address, w.tx.Name(), "")
	}
	return all
}

// putOnSeats puts a receipt on the seat that decides the edit and, if the edit was applied, on that of each target.
func (w *work) putOnSeats(e *edit, anchor lens.Address, receipt *seat.Receipt) {
	if seat.PutReceipt(w.tx, anchor, receipt); receipt.Code != "" {
		return
	}
	for _, t := range w.targets(e) {
		if t.Address != anchor && w.seatOf(t.Address).Pointer == "" {
			seat.PutReceipt(w.tx, t.Address, receipt)
		}
	}
}
