package items

import (
	"maps"
	"slices"
	"sort"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Change is what a write does to one item of an array.
type Change struct {
	ID string
	// Old is nil if the write adds the item or puts it back, and New is nil if it removes the item.
	Old, New any
	// Reordered says that the item is on both sides, and is not among those that have kept their order.
	Reordered bool
}

// Places reports whether the change decides where its item goes.
func (c *Change) Places() bool { return c.Old == nil || c.Reordered }

// Cut compares two arrays of type t by id. It returns a change for each of their own items that differs, first those that
// the value has, in its order, and then those that it removes. Either array may be null.
func Cut(t schema.Type, base, value any) (changes []Change) {
	before, after := list(base), list(value)
	if slices.EqualFunc(before, after, hasSameID) { // as after most writes
		for i, item := range after {
			if !equalItems(t.Of, before[i], item) {
				changes = append(changes, Change{ID: ID(item), Old: before[i], New: item})
			}
		}
		return changes
	}
	sources := sourcesOf(after, before)
	order := slices.DeleteFunc(slices.Clone(sources), func(j int) bool { return j < 0 })
	const removed, reordered, stays = 0, 1, 2
	fates := make([]uint8, len(before))
	for _, j := range order {
		fates[j] = reordered
	}
	for _, j := range Ascending(order) {
		fates[j] = stays
	}
	for i, item := range after {
		c := Change{ID: ID(item), New: asItem(item)}
		if j := sources[i]; j >= 0 {
			if c.Old = asItem(before[j]); fates[j] == stays && equalItems(t.Of, c.Old, c.New) {
				continue
			}
			c.Reordered = fates[j] != stays
		}
		changes = append(changes, c)
	}
	for j, item := range before {
		if fates[j] == removed && asItem(item) != nil {
			changes = append(changes, Change{ID: ID(item), Old: item})
		}
	}
	return changes
}

// sourcesOf returns, for each item of an array, the index of the former one with its id, or -1.
func sourcesOf(array, former []any) []int {
	sources, places := make([]int, len(array)), PlacesIn(IDs(former))
	for i, next := 0, 0; i < len(array); i++ {
		j, ok := next, next < len(former) && hasSameID(array[i], former[next])
		if !ok {
			j, ok = places.Of(ID(array[i]))
		}
		if sources[i] = -1; ok {
			sources[i], next = j, j+1
		}
	}
	return sources
}

func hasSameID(a, b any) bool {
	id := ID(a)
	return id != "" && id == ID(b)
}

// Ascending returns a longest ascending subsequence of some different numbers. It ends with the earliest number that can
// end one, and each of its numbers follows the earliest that can precede it.
func Ascending(numbers []int) []int {
	if slices.IsSorted(numbers) {
		return numbers
	}
	var ends [][]int // by length, the indexes at which subsequences end. Their numbers descend.
	previous := make([]int, len(numbers))
	for i, n := range numbers {
		length := sort.Search(len(ends), func(l int) bool { return numbers[ends[l][len(ends[l])-1]] > n })
		if length > 0 {
			shorter := ends[length-1]
			previous[i] = shorter[sort.Search(len(shorter), func(k int) bool { return numbers[shorter[k]] < n })]
		}
		if length == len(ends) {
			ends = append(ends, nil)
		}
		ends[length] = append(ends[length], i)
	}
	result := make([]int, len(ends))
	for k, i := len(ends)-1, ends[len(ends)-1][0]; k >= 0; k, i = k-1, previous[i] {
		result[k] = numbers[i]
	}
	return result
}

// IsCut reports whether a write to a value of type t is cut into changes, and is not one value.
func IsCut(t schema.Type) bool {
	return IsList(t) || (t.Kind == schema.Map || t.Kind == schema.Object) && cutsInside(t)
}

func cutsInside(t schema.Type) bool {
	if t.Of != nil {
		return IsCut(*t.Of)
	}
	for _, field := range t.Fields {
		if IsCut(field) {
			return true
		}
	}
	return false
}

// Lay returns the present value with a pending write on top. Only the fields, additions, removals and placements in which the write
// differs from its base are laid on it, at any depth. A change to an item that is not present does not show.
// To lay a write on a value that contains it already changes nothing.
func Lay(t schema.Type, base, value, present any) any {
	switch {
	case !IsCut(t) || Equal(t, base, present):
		return value
	case IsList(t):
		return layList(t, base, value, present)
	case value == nil:
		return nil
	}
	return layEntries(t, base, value, present)
}

func layEntries(t schema.Type, base, value, present any) any {
	result, _ := present.(map[string]any)
	if result = maps.Clone(result); result == nil {
		result = map[string]any{}
	}
	for _, name := range Differing(t, base, value) {
		with(result, name, Lay(TypeAt(t, name), Field(base, name), Field(value, name), result[name]))
	}
	return result
}

// Differing returns the names of the fields or entries in which two objects or maps of type t differ, in order.
func Differing(t schema.Type, a, b any) (names []string) {
	if IsPacked(a) && IsPacked(b) {
		a.(*Packed).differing(&t, b.(*Packed), func(name string) bool { names = append(names, name); return true })
		return names
	}
	first, second := Open(a), Open(b)
	for name, v := range first {
		if !Equal(TypeAt(t, name), v, second[name]) {
			names = append(names, name)
		}
	}
	for name, v := range second {
		if _, ok := first[name]; !ok && v != nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func layList(t schema.Type, base, value, present any) any {
	byID := make(map[string]any, len(list(present)))
	for _, item := range list(present) {
		byID[ID(item)] = item
	}
	var moving []string
	for _, c := range Cut(t, base, value) {
		item, isPresent := byID[c.ID]
		switch {
		case c.New == nil:
			delete(byID, c.ID)
		case c.Old == nil && !isPresent:
			byID[c.ID], moving = c.New, append(moving, c.ID)
		case c.Old != nil && isPresent:
			if byID[c.ID] = layEntries(*t.Of, c.Old, c.New, item); c.Reordered {
				moving = append(moving, c.ID)
			}
		}
	}
	if len(byID) == 0 && (value == nil || present == nil && base != nil) {
		return nil
	}
	order := slices.DeleteFunc(IDs(present), func(id string) bool { return byID[id] == nil })
	result := make([]any, 0, len(byID))
	for _, id := range Place(order, moving, IDs(value)) {
		result = append(result, byID[id])
	}
	return result
}

// Take returns an array without the item that has a hidden id, and that item. The item is nil if the array has none.
func Take(array any, id string) (rest any, item Item) {
	i := Index(array, id)
	if i < 0 {
		return array, nil
	}
	return slices.Delete(slices.Clone(list(array)), i, i+1), Open(list(array)[i])
}

// Moved returns an item of an array of type t as it is once it has moved from one record to another.
func Moved(t schema.Type, item Item, from, to string) Item {
	item = with(maps.Clone(item), IDKey, Rehome(ID(item), from, to))
	if id, ok := item[chosenKey].(string); ok && t.Keyed {
		item[chosenKey] = Rehome(id, from, to)
	}
	return item
}

// Insert returns an array with one more item, placed by the order that its author wanted, or else last.
// An array that has an item with that hidden id stays as it is.
func Insert(array any, item Item, wanted []string) any {
	id, at := ID(item), len(list(array))
	if Index(array, id) >= 0 {
		return array
	}
	if slices.Contains(wanted, id) {
		at = slices.Index(Place(IDs(array), []string{id}, wanted), id)
	}
	return slices.Insert(slices.Clone(list(array)), at, any(item))
}
