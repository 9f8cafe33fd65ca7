package lens

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// bonds are the links of [schema.Catalog.BindingLinks], by the children's table and by the parents'.
type bonds struct{ above, below map[schema.Slot][]schema.Link }

func bondsOf(c *schema.Catalog) bonds {
	b := bonds{c.BindingLinks(), map[schema.Slot][]schema.Link{}}
	for _, table := range slices.Sorted(maps.Keys(b.above)) {
		for _, link := range b.above[table] {
			relate(b.below, link.Table, schema.Link{Table: table, Slot: link.Slot})
		}
	}
	return b
}

// BoundAbove returns the links by which the records of a stored table belong to others. Moves, erasure, the routing of late edits
// and the conflicts of a delete all go by these, whichever version asks.
func (t *Translator) BoundAbove(table schema.Slot) []schema.Link { return t.bonds.above[table] }

// BoundBelow is the inverse of [Translator.BoundAbove]. Each link has the children's table, and the slot that holds their parent's id.
func (t *Translator) BoundBelow(table schema.Slot) []schema.Link { return t.bonds.below[table] }

// LinksToFollow returns the links by which an op of a version names the parents of its record. The first few are the version's own, by
// which the op's device shows the record. The others bind although the version lacks them.
func (t *Translator) LinksToFollow(version uint32, table schema.Slot) (links []schema.Link, own int) {
	shown := t.catalog.Version(version).TableBySlot(table)
	if shown == nil {
		return nil, 0
	}
	links = shown.Parents()
	own = len(links)
	for _, link := range t.BoundAbove(table) {
		if !slices.Contains(links, link) {
			links = append(links, link)
		}
	}
	return links, own
}

// IsFirstEntry reports whether a key is one that [firstID] gives. Every writer who fills in an empty list of form "first" creates
// that entry, and they all mean one record.
func IsFirstEntry(key Key) bool {
	mark := strings.LastIndex(key.ID, DerivedMark)
	if mark <= 0 {
		return false
	}
	slot, _, _ := strings.Cut(key.ID[mark+1:], "-")
	return slot == strconv.FormatUint(uint64(key.Table), 10)
}
