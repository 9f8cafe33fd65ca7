package lenstest

import (
	"maps"
	"slices"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// ItemsHistory is a [History] of one array, in which each step is about its items, and each edit changes a few of them.
func ItemsHistory(d Dice, edits int) []story.Step {
	kinds := []string{"add", "add", "remove", "rename", "convert", "convert", "identify", "identify"}
	g := &generator{Dice: d, kinds: kinds, catalog: schema.NewCatalog(), drafts: map[uint32][]draft{}, bases: !d.oneIn(5), itemized: true}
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

// PipesHistory is a [History] of races on items that have no key, and differ only in a length. One lens converts
// that, or two in a row. They are amended on the way, and some edits are still made under the former ones.
func PipesHistory(d Dice, edits int) []story.Step {
	g, divisor := &generator{Dice: d, catalog: schema.NewCatalog(), drafts: map[uint32][]draft{}}, "1.0"
	g.drafts[1] = []draft{fixed(object{"create": "c", "fields": object{"rows": object{"type": "array", "of": object{"k": "string", "s": "string", "mm": "int"}}}})}
	g.drafts[2] = []draft{func() object {
		return object{"convert": "c.rows", "from": []any{"mm"}, "to": object{"cm": "number"}, "up": "double(mm) / " + divisor, "down": "int(cm * " + divisor + ")"}
	}}
	g.drafts[3] = []draft{func() object {
		return object{"convert": "c.rows", "from": []any{"cm"}, "to": object{"dm": "number"}, "up": "cm / " + divisor, "down": "dm * " + divisor}
	}}
	last := uint32(2 + d(2))
	g.drafts[last] = append(g.drafts[last], fixed(object{"extract": "c.rows", "into": "rows", "parent": "owner"}))
	var slots []schema.Slot
	for v := range last {
		g.publish(v+1, v, nil)
		tables := g.catalog.Version(v + 1).Tables
		slots = append(slots, tables[len(tables)-1].Fields[0].Slot)
	}
	former, table := g.translator, g.catalog.Version(1).Tables[0].Slot
	for n := range edits {
		if divisor = "10.0"; n >= edits-3 || n > 0 && g.oneIn(edits) {
			g.amendVersion(g.catalog.Version(2 + uint32(n)%(last-1)))
		}
		step := story.Step{Do: story.Edit, Version: uint32(1 + d(int(last))), Position: g.edits + 1, Author: choose(d, "ana", "bo", "cy"), Launch: 1, Revision: g.catalog.Revision()}
		step.Seen = g.edits - min(max(g.edits, 1)-1, uint64(d(4)))
		op, items := lens.Op{Kind: lens.Update, Table: table, ID: ids[0]}, []any{}
		if n == 0 {
			op.Kind, step.Version = lens.Create, 1
			for _, mm := range choose(d, []float64{100, 200, 300}, []float64{100, 1000, 10000}, []float64{3000, 200, 300, 20}) {
				items = append(items, map[string]any{"k": "x", "s": "x", "mm": mm})
			}
		}
		set, base := lens.Set{Slot: slots[step.Version-1]}, value.Null
		if n > 0 {
			under := choose(d, former, g.translator)
			base = story.BaseOf(under, story.ShownTo(&step, under, g.steps, table, op.ID), set.Slot)
			items, _ = base.Decode().([]any)
			name := choose(d, "k", "s", []string{"mm", "cm", "dm"}[step.Version-1])
			fresh := map[string]any{name: choose[any](d, "a", "b", "c")}
			if len(name) == 2 {
				fresh[name] = float64(10 * (1 + d(9)))
			}
			if len(items) > 0 {
				items = d.changeSome(items, fresh)
			}
		}
		if set.Value, _ = value.Encode(items); n > 0 {
			set.Base = value.MakeDiff(base, set.Value)
		}
		op.Sets = []lens.Set{set}
		step.Ops, g.edits = []lens.Op{op}, g.edits+1
		g.steps = append(g.steps, step)
	}
	return g.steps
}

// changeSome returns an array of objects in reverse, or with one of them removed or given some values.
func (d Dice) changeSome(old []any, values map[string]any) []any {
	at, items := d(len(old)), slices.Clone(old)
	switch d(8) {
	case 0:
		return slices.Delete(items, at, at+1)
	case 1:
		slices.Reverse(items)
	default:
		item := maps.Clone(old[at].(map[string]any))
		maps.Copy(item, values)
		items[at] = item
	}
	return items
}

// BacklogsHistory is a [History] in which old apps that never read the log add, remove and change the items of an extracted array.
// Each mostly makes several edits in a row.
func BacklogsHistory(d Dice, edits int) []story.Step {
	g := &generator{Dice: d, catalog: schema.NewCatalog(), drafts: map[uint32][]draft{}}
	g.drafts[1] = []draft{fixed(object{"create": "c", "fields": object{"rows": object{"type": "array", "of": object{"k": "string", "n": "int"}}}})}
	g.drafts[2] = []draft{fixed(object{"extract": "c.rows", "into": "rows", "parent": "owner"})}
	g.publish(1, 0, nil)
	g.publish(2, 1, nil)
	table, author := g.catalog.Version(1).Tables[0], "office"
	item := func(k int) any { return map[string]any{"k": strconv.Itoa(k), "n": 1.0} }
	first := []any{item(-1), item(-2), item(-3)}
	shown := map[string][]any{"ana": first, "bo": first}
	for n := range edits {
		op, set, items := lens.Op{Kind: lens.Create, Table: table.Slot, ID: ids[0]}, lens.Set{Slot: table.Fields[0].Slot}, first
		if n == 1 || n > 1 && d.oneIn(3) {
			author = choose(d, "ana", "bo")
		}
		if n > 0 {
			op.Kind, items = lens.Update, d.changeItem(shown[author], []any{item(n)})
		}
		if set.Value, _ = value.Encode(items); n > 0 {
			base, _ := value.Encode(shown[author])
			set.Base, shown[author] = value.MakeDiff(base, set.Value), items
		}
		op.Sets, g.edits = []lens.Set{set}, g.edits+1
		g.steps = append(g.steps, story.Step{
			Do: story.Edit, Version: 1, Position: g.edits, Seen: min(g.edits-1, 1), Author: author, Launch: 1, Revision: g.catalog.Revision(), Ops: []lens.Op{op},
		})
	}
	return g.steps
}
