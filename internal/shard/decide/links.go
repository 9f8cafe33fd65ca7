package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A record moves and is erased with its parents in every version that is in use. So an edit must find those parents too, although
// its own version may take their ids for plain text.

// parentOf returns the parent that an op gives its record, or that the record's pending create did. Only a new record goes by any
// link but that of its own list, and then by its first: any other may name a record that the space does not have.
func (w *work) parentOf(op *lens.Op) (parent lens.Parent, isSpelled bool) {
	table, isNew := w.table(op.Table), op.Create || !op.Needs.IsZero()
	if table == nil || table.Link == nil && !isNew {
		return parent, false
	}
	links, own := w.tx.Translator().LinksToFollow(w.run.Version, op.Table)
	for i, link := range links {
		if at := slices.IndexFunc(op.Parents, func(p lens.Parent) bool { return p.Slot == link.Slot }); at >= 0 {
			return op.Parents[at], true
		} else if parent = w.writtenParent(op, link, i < own); parent.ID != "" || !isNew {
			break
		}
	}
	return parent, false
}

// writtenParent returns the parent whose id an op writes to a link without a home. An author who knows the link means one whose
// home is the edit's space. Any other cannot say, and means whichever record has the id.
func (w *work) writtenParent(op *lens.Op, link schema.Link, isKnown bool) lens.Parent {
	parent := lens.Parent{Slot: link.Slot, Address: lens.Address{Key: lens.Key{Table: link.Table, ID: op.Text(link.Slot)}}}
	if parent.ID != "" && !isKnown {
		var isFound bool
		if parent.Home, isFound = w.homeFollowed(parent.Key); !isFound {
			parent.Home, _ = w.homeOfOwner(parent.Key)
		}
	}
	return parent
}

// homeFollowed returns the home, relative to the edit's space, of the record with a key that the edit's carrier has found.
func (w *work) homeFollowed(key lens.Key) (home string, ok bool) {
	if visit := w.request.Visit; visit != nil {
		if at := slices.IndexFunc(visit.Named, func(a lens.Address) bool { return a.Key == key }); at >= 0 {
			return seat.Rebase(visit.Named[at], "", w.run.Space).Home, true
		}
	}
	return "", false
}

// homeOfOwner returns the home, relative to the edit's space, of the record to which an id belongs in this space.
func (w *work) homeOfOwner(key lens.Key) (home string, ok bool) {
	owner, isTaken := w.seats.Read(w.tx.View, key).Owner()
	if !isTaken && (!w.isGuest() || !w.openMarks().Exists(key)) {
		return "", false
	}
	return seat.Rebase(lens.Address{Key: key, Home: owner.Home}, w.tx.Name(), w.run.Space).Home, true
}

// shareFirstEntries gives each new first entry of a list the home of the record that already has its id. Two writers who fill in
// such a list, on either side of a move, create the entry with different homes. It reports whether it has changed an op.
func (w *work) shareFirstEntries() (isChanged bool) {
	for i := range w.edit.Ops {
		op := &w.edit.Ops[i]
		if !op.Create && op.Needs.IsZero() || !lens.IsFirstEntry(op.Key) {
			continue
		}
		home, ok := w.homeOfOwner(op.Key)
		if !ok {
			home, ok = w.homeFollowed(op.Key)
		}
		if ok && home != op.Home {
			op.Home, isChanged = home, true
		}
	}
	return isChanged
}
