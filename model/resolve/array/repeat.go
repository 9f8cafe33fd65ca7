package array

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// IsBeyondConvert reports whether a write to one of the field's slots computes its items afresh.
func (f *Field) IsBeyondConvert(slot *lens.Slot) bool {
	h, form := f.families[0].entrance(slot)
	return !f.Has(slot) && !slot.IsMemory() && form >= 0 && h.Items == nil
}

// Repeat makes a later op's write to such a slot again, if the result of a scene has changed that slot. The write computes
// all the items afresh. So if others have worked on those since, it is not repeated, and its author has a conflict instead.
func (f *Field) Repeat(scene *Scene, result Result, slot *lens.Slot, later *field.Actor) Result {
	stood, stands := scene.Now[slot.Index], result.Next[slot.Index]
	_, form := f.families[0].entrance(slot)
	if stood.Untranslated || stood.Equal(stands) {
		return result
	}
	written := func(values lens.Values) lens.Values {
		values = slices.Clone(values)
		values.Put(slot, stood.Value)
		return values
	}
	array := f.families[0].slots[form]
	if t := array.Def.Type; !items.Equal(t, bare(t, scene.Now[array.Index].Value), bare(t, written(scene.Now)[array.Index].Value)) {
		side := func(by *field.Actor, v lens.Value) lens.Side {
			return lens.Side{Stamp: by.Stamp, Sets: []lens.Set{{Slot: slot.ID, Value: encode(v.Value)}}}
		}
		result.Opened = append(result.Opened, lens.Conflict{Lost: side(later, stood), Won: side(scene.By, stands)})
		return result
	}
	next := *scene
	next.Book, next.Now, next.By = result.Book, result.Next, later
	again := f.Follow(&next, &Write{Slot: slot, Base: stands.Value}, written(result.Next))
	result.Book, result.Next, result.Cell, result.AsWritten = again.Book, again.Next, f.slots, false
	result.Opened, result.Closed = append(result.Opened, again.Opened...), append(result.Closed, again.Closed...)
	return result
}
