package space

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// The items of two records may have one id, at once or in turn. So the node that rejects an HTTP edit looks up the items that it
// names, and the draft keeps which record had each. Such an op is erased with that record, or with the one to which the item
// has since been given. An op whose item was not found goes by the id alone: see erase_items.go.

// An itemNote is a [FoundItem] as a draft keeps it. It has only hashes of the item's ids, since those are erased too.
type itemNote struct {
	named string
	HeldItem
	position uint64
}

func (n *itemNote) read(r *wire.Reader) {
	*n = itemNote{r.Text(), HeldItem{Record: wire.ReadKey(r), Hash: r.Text()}, r.Uint()}
}

// itemNotes returns a draft's notes by their record's table and the hash of the id that the ops name.
func (d *Draft) itemNotes() map[wire.Key]itemNote {
	if d.Items == "" {
		return nil
	}
	r, notes := wire.NewReader(d.Items), map[wire.Key]itemNote{}
	for _, n := range wire.ReadList(&r, (*itemNote).read) {
		notes[wire.Key{Table: n.Record.Table, ID: n.named}] = n
	}
	return notes
}

// Mark returns the mark which says that an item was erased with a later holder. Without an identity, it is for any record with the id.
func (item HeldItem) Mark() string {
	return "<" + item.Hash + hashOfItem(string(key{}.number(item.Identity).record(item.Record)))
}

// pasts is what a view and a state both know of the records that have had an id.
type pasts interface {
	tenuresOf(wire.Key) tenures
	givenBy(wire.Key) givenItems
	isErased(wire.Key) bool
}

// coversNoted reports whether an item that an op names by some id has been erased.
func (x *redaction) coversNoted(id string, n itemNote) bool {
	times := x.pasts.tenuresOf(n.Record)
	own := HeldItem{Record: n.Record, Hash: n.Hash, Identity: times.identityAt(n.position)}
	if x.isErasedItem(id, n.Mark()) || own.Identity != 0 && x.isErasedItem(id, own.Mark()) {
		return true
	} else if !x.coversNamed(n.Record, n.position) {
		return false
	}
	// Gifts are noted under the giver's id: in a row while it is here, and in marks once it has left. See given.go.
	if t := times.at(n.position); t == nil || areOfOneRecord(t, times.present()) {
		return !slices.Contains(x.pasts.givenBy(n.Record), n.Hash)
	}
	hasNamesake := slices.ContainsFunc(times, func(t tenure) bool { return t.until != forEver && t.identity != own.Identity })
	return !x.pasts.isErased(itemMark(giftMark(n.HeldItem))) || hasNamesake && x.isErasedItem(id, n.Hash)
}
