package upgrade

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/internal/services/erasure"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	oldspace "github.com/shapeshift-sync/shapeshift/release01/space"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
	oldwire "github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Both releases name an erased item by the start of the same hash of its id.
const oldHashDigits, hashDigits = 32, 16

// erasures converts the space's part of the list of erasures. The old code has already taken their values out of all that it gives.
// A record whose erasure is under way is left for [converter.resumeErasures].
func (c *converter) erasures(tx *lead.Tx) {
	open, _ := c.view.OpenErasures()
	c.erasing = map[lens.Address]bool{}
	for i := range open {
		for _, a := range c.erasedBy(&open[i].Erasure) {
			c.erasing[a] = true
		}
	}
	for _, old := range c.view.Announced() {
		var erased []erase.Erasure
		for _, a := range c.erasedBy(&old) {
			if !c.erasing[a] {
				erased = append(erased, erase.Erasure{Address: a})
			}
		}
		if len(erased) > 0 {
			erased[0].Items = c.erasedItems(old.Root)
		}
		for _, slot := range old.Slots {
			erased = append(erased, erase.Erasure{Address: lens.Address{Key: cells.KeyOf(slot, "")}})
		}
		for _, hash := range old.Files {
			erased = append(erased, erase.Erasure{Address: lens.Address{Key: lens.Key{ID: hash}}})
		}
		erase.List(tx, old.Subject, old.Position, old.Time, erased)
	}
}

func (c *converter) erasedBy(old *oldspace.Erasure) (all []lens.Address) {
	for _, record := range old.Records {
		a := lens.Address{Key: cells.Key(record.Key), Home: homeOf(record.Identity)}
		isHere, announced := record.Through > c.view.Head(), cmp.Or(old.Position, c.view.Head())
		for _, t := range append([]oldspace.Tenure{c.bornElsewhere[record.Key]}, c.tenures[record.Key]...) {
			isMeant := t.Until == record.Through || isHere && t.Erased && max(t.Until, t.Arrived+1) <= announced
			if record.Identity == 0 && isMeant {
				a.Home = homeOf(t.Identity)
			}
		}
		all = append(all, a)
	}
	return all
}

func (c *converter) erasedItems(root oldwire.Key) (hashes []string) {
	for _, hash := range c.view.ErasedItems(root) {
		if len(hash) == oldHashDigits {
			hashes = append(hashes, hash[:hashDigits])
		}
	}
	return hashes
}

// resumeErasures leaves the erasures that were under way for the new leader to finish, in this space and in all others.
func (c *converter) resumeErasures(tx *lead.Tx) {
	open, lateFiles := c.view.OpenErasures()
	for i := range open {
		e := &open[i]
		erasure.Resume(tx, e.Subject, c.erasedBy(&e.Erasure), c.erasedItems(e.Root))
		for _, hash := range append(e.Waiting, e.Files...) {
			files.Condemn(tx, files.Mentions{hash: true}, "", "")
		}
	}
	for hash, subjects := range lateFiles {
		for _, subject := range subjects {
			files.Condemn(tx, files.Mentions{hash: true}, cmp.Or(subject, files.Nobody), "")
		}
	}
}
