package storytest

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// ItemsHistory is a [History] of one array, in which each step is about its items, and each edit changes a few of them.
func ItemsHistory(d Dice, edits int) []story.Step {
	kinds := []string{"add", "add", "remove", "rename", "convert", "convert", "identify", "identify"}
	g := &generator{Dice: d, kinds: kinds, catalog: schema.NewCatalog(), drafts: map[uint32][]draft{}, itemized: true}
	item := object{"k": "string", "n": "int", "s": "string"}
	of := choose[any](d, item, item, item, object{"id": "string", "s": "string"}, "string")
	g.drafts[1] = []draft{fixed(object{"create": "c", "fields": object{"rows": object{"type": "array", "of": of}}})}
	g.publish(1, 0, nil)
	for range edits {
		switch {
		case g.catalog.Latest() < 2 || g.catalog.Latest() < maxVersions/2 && g.oneIn(edits/8):
			g.grow()
		case g.oneIn(edits / 2):
			g.amend()
		}
		g.edit()
	}
	return g.steps
}

// identify gives ids to the items of an [ItemsHistory].
func (d drafter) identify() object {
	return choose(d.Dice, object{"alter": "c.rows", "type": "list"}, object{"alter": "c.rows", "type": "list", "key": "k"},
		object{"extract": "c.rows", "into": "rows", "parent": "owner"})
}

// changeItem returns an array with one item added, removed, moved or changed. fresh has others of the same type.
func (d Dice) changeItem(old, fresh []any) []any {
	if len(old) == 0 || len(fresh) == 0 || len(old) < 4 && d.oneIn(2) {
		return slices.Concat(old, fresh[:min(len(fresh), 1)])
	}
	at, items := d(len(old)), slices.Clone(old)
	item, isObject := old[at].(map[string]any)
	if other, _ := fresh[0].(map[string]any); isObject && len(other) > 0 && !d.oneIn(3) {
		name := choose(d, sortedKeys(other)...)
		item = maps.Clone(item)
		item[name], items[at] = other[name], item
		return items
	}
	items = slices.Delete(items, at, at+1)
	return choose(d, items, items, append(slices.Clip(items), old[at]))
}
