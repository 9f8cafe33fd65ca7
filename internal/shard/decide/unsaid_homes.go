package decide

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
)

// A device learns a record's home with its copy. To name one that it lacks, as after that has moved away, it gives no home, which
// stands for the edit's own space. In a space an id belongs to one record for ever, so the space can say which was meant.

// supplyHomes gives a device's op the homes that its author could not know, and reports whether that changes it.
// A kept edit has had its turn, and its addresses are relative to the space that keeps it: no home there means that space's own record.
func (w *work) supplyHomes(op *lens.Op) (isChanged bool) {
	if len(w.run.Drafts) > 0 || w.run.Redo != nil || w.request.Visit == nil && w.seats.IsEmpty() {
		return false
	}
	supply := func(a *lens.Address, needs *lens.OpKey) bool {
		isCreated := func(other lens.Op) bool { return other.Create && other.Key == a.Key }
		if a.ID == "" || a.Home != "" || !needs.IsZero() {
			return false
		}
		home := w.unsaidHome(op, a.Key)
		if home == "" || slices.ContainsFunc(w.edit.Ops, isCreated) {
			return false
		}
		if *needs = w.rejectedCreate(op, a.Key); needs.IsZero() {
			a.Home = home
		}
		isChanged = true
		return true
	}
	// A leader of release 0.4 looks for the verdict on an edit that comes again by the seat that its op spells, and would reject it anew.
	if w.isGuest() || w.config.MaySupplyHomes == nil || w.config.MaySupplyHomes() {
		if op.Seen.Cursor.Position == 0 { // or else its author had a copy, with its home
			supply(&op.Address, &op.Needs)
		}
		if op.Move != nil {
			supply(&op.Move.To, &op.Move.ToNeeds)
		}
	}
	for i := range op.Parents {
		supply(&op.Parents[i].Address, &op.Parents[i].Needs)
	}
	if w.table(op.Table) == nil {
		return isChanged
	}
	links, own := w.tx.Translator().LinksToFollow(w.run.Version, op.Table)
	for _, link := range links[:own] {
		parent := w.writtenParent(op, link, true)
		if !slices.ContainsFunc(op.Parents, func(p lens.Parent) bool { return p.Slot == link.Slot }) && supply(&parent.Address, &parent.Needs) {
			op.Parents = append(slices.Clip(op.Parents), parent)
		}
	}
	return isChanged
}

// unsaidHome returns the home, relative to the edit's space, of the record that an op means by a key alone.
// It is "" if the author may have had one of that space's own, whose id a restore or an expiry has since freed for another.
func (w *work) unsaidHome(op *lens.Op, key lens.Key) string {
	if w.isGuest() { // its own space has told the carrier what to look for
		if visit := w.request.Visit; visit == nil || slices.Contains(visit.Named, lens.Address{Key: key, Home: w.run.Space}) {
			return ""
		}
		home, _ := w.homeFollowed(key)
		return home
	}
	owner, _ := w.seats.Read(w.tx.View, key).Owner()
	since, seen := cmp.Or(owner.Stay, owner.Left), op.Seen.Cursor
	hadCopy, epoch := seen.Position != 0, w.epochOfMaking(op)
	if owner.Home == "" || seat.IsConverted(owner.Home) && seen.Position < w.tx.Layout().Converted ||
		hadCopy && seen.Position < min(since, w.expired()) || epoch != w.tx.Epoch() && w.mayFollowEpoch(since, epoch) {
		return ""
	}
	return owner.Home
}

// rejectedCreate returns the create by which an op's author has tried to make a record of her own with the id of one that has left, if
// the space still keeps that. Her device shows neither record, and she means hers.
func (w *work) rejectedCreate(op *lens.Op, key lens.Key) lens.OpKey {
	if w.isGuest() || resolve.WasApplied(op) {
		return lens.OpKey{}
	}
	owner, _ := w.seats.Read(w.tx.View, key).Owner()
	if owner.IsHere() || readStanding(w.tx, w.request.Subject).rejected <= owner.Left {
		return lens.OpKey{}
	}
	if create := w.takenIDs()[key]; create.Position > owner.Left {
		return create.Op
	}
	return lens.OpKey{}
}

// takenIDs returns, for each id, the last create of a new record in those edits of the author's that were rejected as id_taken.
func (w *work) takenIDs() map[lens.Key]lens.Stamp {
	r := w.recent()
	if r.taken != nil {
		return r.taken
	}
	r.taken = map[lens.Key]lens.Stamp{}
	for kept := range KeptAfter(w.tx.View, 0) {
		if kept.Code != lens.IDTaken || !w.isOwnUnapplied(kept) {
			continue
		}
		stamp := lens.Stamp{Position: kept.Position, Op: lens.OpKey{Writer: kept.Writer, Seq: kept.Seq}}
		for i, op := range kept.ops() {
			if op.Create && op.Home == "" {
				r.taken[op.Key] = stamp.Of(&op, i)
			}
		}
	}
	return r.taken
}

// epochOfMaking returns the earliest epoch that an op tells of. One that comes again and tells of none may be from any.
func (w *work) epochOfMaking(op *lens.Op) uint64 {
	switch {
	case op.Seen.Cursor.Epoch != 0:
		return op.Seen.Cursor.Epoch
	case op.Again == nil:
		return w.tx.Epoch()
	case len(op.Again.Former) > 0:
		return op.Again.Former[0].Epoch
	}
	return w.tx.Epochs()[0]
}
