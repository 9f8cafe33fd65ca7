package array

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
)

// A patch makes many changes to one value, and copies each of its arrays only once.
type patch struct {
	finder
	value any
	owned map[*any]bool // the arrays that nobody else has, by their first items
}

func (f finder) patch(v any) *patch { return &patch{finder: f, value: v} }

// own returns an array that may be changed in place.
func (p *patch) own(array []any) []any {
	if len(array) > 0 && p.owned[&array[0]] {
		return array
	}
	return p.adopt(slices.Clone(array))
}

func (p *patch) adopt(array []any) []any {
	if len(array) > searched { // a short one is as quick to copy
		if p.owned == nil {
			p.owned = map[*any]bool{}
		}
		p.owned[&array[0]] = true
	}
	return array
}

func (p *patch) setChild(holder any, key string, child any) any {
	array, ok := holder.([]any)
	if !ok {
		return items.With(holder, key, child)
	}
	i, array := p.index(array, key), p.own(array)
	array[i] = child
	return array
}

// setField sets one field of the item at a path, if there is such an item.
func (p *patch) setField(at path, name string, to any) {
	p.value = p.replaceWith(p.setChild, p.value, at, func(holder any) any {
		if item := p.child(holder, at.last().key); item != nil {
			return p.setChild(holder, at.last().key, items.With(item, name, to))
		}
		return holder
	})
}

// add puts an item at a path that ends in a map, or else at the end of an array that lacks it.
func (p *patch) add(at path, item any, isList bool) {
	p.value = p.replaceWith(p.setChild, p.value, at, func(holder any) any {
		if !isList {
			return items.With(holder, at.last().key, item)
		} else if p.index(list(holder), items.ID(item)) >= 0 {
			return holder
		}
		array := p.adopt(append(p.own(list(holder)), item))
		if indexes := p.indexes[&array[0]]; indexes != nil {
			indexes[items.ID(item)] = len(array) - 1
		}
		return array
	})
}
