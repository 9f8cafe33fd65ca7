package undo

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// A change is what an op that stands did to a value.
type change struct{ before, after any }

// merge makes the change in another value. Wherever the two cannot be kept apart, the change's own result stands, and isClean is false.
func (c change) merge(t schema.Type, rule schema.MergeRule, wanted any) (merged any, isClean bool) {
	var clashed, ok bool
	switch {
	case items.HasIDs(t) || rule == "":
		return c.mergeParts(t, wanted)
	case equal(c.after, wanted): // somebody has put the value back already, though in a sum that may be chance
		return wanted, rule != schema.MergeSum
	case rule == schema.MergeSum:
		merged, ok = figure(wanted)+(figure(c.after)-figure(c.before)), c.after != nil
	case rule == schema.MergeSet:
		merged, clashed, ok = threeway.Set(c.before, wanted, c.after)
	case rule == schema.MergeList:
		merged, clashed, ok = threeway.List(c.before, wanted, c.after)
	case c.isApartFrom(text(wanted)):
		merged, clashed, ok = threeway.Text(c.before, wanted, c.after)
	}
	if !ok || clashed {
		return c.after, false
	}
	return merged, true
}

// isApartFrom reports whether a change to a text has no word, and no place, in common with the change that gives another text.
// A merge would otherwise mix a colleague's rewording with the words that it was meant to replace.
func (c change) isApartFrom(wanted string) bool {
	before, after := text(c.before), text(c.after)
	overlap := func(a, b []string) bool {
		slices.Sort(b)
		return slices.ContainsFunc(a, func(word string) bool {
			_, found := slices.BinarySearch(b, word)
			return found && threeway.NeedsSpace(word)
		})
	}
	return !threeway.Adjoins(before, wanted, after) &&
		!overlap(threeway.Surplus(before, after), threeway.Surplus(before, wanted)) &&
		!overlap(threeway.Surplus(after, before), threeway.Surplus(wanted, before))
}

// mergeParts is merge item by item, and field by field, at any depth.
func (c change) mergeParts(t schema.Type, wanted any) (merged any, isClean bool) {
	before, wasObject := c.before.(map[string]any)
	after, isObject := c.after.(map[string]any)
	object, wantsObject := wanted.(map[string]any)
	switch {
	case items.Equal(t, c.before, c.after):
		return wanted, true
	case items.Equal(t, c.before, wanted) || items.Equal(t, c.after, wanted):
		return c.after, true
	case items.IsList(t):
		return c.mergeItems(t, wanted)
	case t.Kind == schema.JSON || !wasObject || !isObject || !wantsObject:
		return c.after, false
	}
	object, isClean = maps.Clone(object), true
	for _, name := range items.Differing(t, before, after) {
		part, ok := change{before[name], after[name]}.mergeParts(items.TypeAt(t, name), object[name])
		if object[name], isClean = part, isClean && ok; part == nil {
			delete(object, name)
		}
	}
	return object, isClean
}

func (c change) mergeItems(t schema.Type, wanted any) (merged any, isClean bool) {
	merged, isClean = items.Lay(t, c.before, c.after, wanted), true
	for _, cut := range items.Cut(t, c.before, c.after) {
		_, item := items.Take(wanted, cut.ID)
		switch {
		case cut.Old == nil:
		case cut.New == nil:
			isClean = isClean && (item == nil || items.Equal(*t.Of, item, cut.Old))
		case items.Equal(*t.Of, cut.Old, cut.New):
		case item == nil: // the change is to an item whose addition is undone, so the item stays
			merged, isClean = items.Insert(merged, cut.New, items.IDs(c.after)), false
		default:
			part, ok := change{cut.Old, cut.New}.mergeParts(*t.Of, item)
			array := slices.Clone(merged.([]any))
			array[items.Index(array, cut.ID)] = part
			merged, isClean = array, isClean && ok
		}
	}
	return merged, isClean
}

func figure(v any) float64 { n, _ := v.(float64); return n }
func text(v any) string    { s, _ := v.(string); return s }
