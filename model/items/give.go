package items

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Save says how an app saved a value.
type Save struct {
	// Keys are those of the value's slot.
	Keys Keys
	// Seed is a random number, from which the ids of new items get their shared prefix. Each call needs another.
	Seed uint64
	// Create says that the op creates its record, so that new items take their ids from their content.
	Create bool
	// Exact says that each saved item which was on show still has its hidden id, as in a draft. The others are new.
	Exact bool
}

// Notes qualify the items of a write, by their hidden ids. Any other id that is not in the base is new.
type Notes struct {
	// Guessed are the shown items that may have been matched wrongly, or wrongly taken as removed.
	Guessed []string
	// Returned are the items that were not on show, and that the app has put back.
	Returned []string
}

const (
	prefixDigits = 9
	prefixes     = 101_559_956_668_416 // 36 to the power of prefixDigits
)

// Give returns a saved value with a hidden id in each item. shown is the value, with its ids, on which the save is based.
//
// A saved item that has a hidden id keeps it. So the caller must take away the ids of items that come from another record or field.
// The others are matched with the shown items, and those that are left get new ids.
// Give checks no types: what does not have the form of t is returned as it is, for [Holds] to refuse.
func Give(t schema.Type, shown, saved any, how Save) (any, Notes) {
	digits := strconv.FormatUint(how.Seed%prefixes, 36)
	g := giver{Save: how, prefix: localMark + strings.Repeat("0", prefixDigits-len(digits)) + digits, onShow: map[string]bool{}}
	g.collect(t, shown)
	v := g.give(t, nil, shown, saved, false)
	if how.Create {
		v = Derive(t, v)
	}
	return v, g.Notes
}

type giver struct {
	Save
	Notes
	prefix string
	count  int             // of new ids
	onShow map[string]bool // at any depth
}

func (g *giver) collect(t schema.Type, v any) {
	switch v := v.(type) {
	case []any:
		for _, part := range v {
			if IsList(t) {
				g.onShow[ID(part)] = true
			}
			if t.Of != nil && HasIDs(*t.Of) {
				g.collect(*t.Of, part)
			}
		}
	case map[string]any:
		for name, part := range v {
			if inner := TypeAt(t, name); HasIDs(inner) {
				g.collect(inner, part)
			}
		}
	}
}

// give handles a value that some fields lead to. Inside a new item, every item is new.
func (g *giver) give(t schema.Type, route []string, shown, saved any, isNew bool) any {
	if array, ok := saved.([]any); ok && IsList(t) {
		return g.giveList(t, route, list(shown), array, isNew)
	}
	return mapInside(t, saved, func(name string, inner schema.Type, part any) any {
		switch t.Kind {
		case schema.Object:
			return g.give(inner, append(slices.Clip(route), name), Field(shown, name), part, isNew)
		case schema.Array:
			if i, _ := strconv.Atoi(name); i < len(list(shown)) {
				return g.give(inner, route, list(shown)[i], part, isNew)
			}
		}
		return g.give(inner, route, Field(shown, name), part, isNew)
	})
}

func (g *giver) giveList(t schema.Type, route []string, shown, saved []any, isNew bool) []any {
	pairs := g.pair(t, route, shown, saved, isNew)
	var shownIDs []string
	if t.Keyed {
		shownIDs = ShownIDs(shown)
	}
	result := make([]any, len(saved))
	for i, item := range saved {
		object, ok := item.(Item)
		if !ok {
			result[i] = item
			continue
		}
		object = maps.Clone(object)
		switch j := pairs[i]; j {
		case Unpaired:
			result[i] = g.give(*t.Of, route, nil, with(object, IDKey, g.newID()), true)
		case returning:
			if g.Returned = append(g.Returned, ID(item)); t.Keyed && object[chosenKey] == ID(item) {
				delete(object, chosenKey)
			}
			result[i] = Derive(*t.Of, object)
		default:
			if t.Keyed && (object[chosenKey] == nil || object[chosenKey] == shownIDs[j]) {
				with(object, chosenKey, Field(shown[j], chosenKey))
			}
			result[i] = g.give(*t.Of, route, shown[j], with(object, IDKey, ID(shown[j])), false)
			if Equal(*t.Of, result[i], shown[j]) {
				result[i] = shown[j]
			}
		}
	}
	return result
}

const (
	// returning marks a saved item whose id is not on show, and chosen one that has a chosen id which no shown item has.
	returning = -2
	chosen    = -3
)

// pair returns the index of the shown item that each saved one is, or else Unpaired or returning.
func (g *giver) pair(t schema.Type, route []string, shown, saved []any, isNew bool) []int {
	pairs := slices.Repeat([]int{Unpaired}, len(saved))
	if isNew {
		return pairs
	}
	byID, taken, used := indexesOf(IDs(shown)), make([]bool, len(shown)), map[string]bool{"": true}
	for i, item := range saved {
		id := ID(item)
		if j, ok := byID[id]; ok && !used[id] {
			pairs[i], taken[j] = j, true
		} else if !used[id] && !g.onShow[id] && !g.Create {
			pairs[i] = returning
		}
		used[id] = true
	}
	if t.Keyed {
		byShownID := indexesOf(ShownIDs(shown))
		for i, item := range saved {
			if id, ok := Field(item, chosenKey).(string); ok && pairs[i] == Unpaired {
				if j, ok := byShownID[id]; ok && !taken[j] {
					pairs[i], taken[j] = j, true
				} else {
					pairs[i] = chosen
				}
			}
		}
	}
	if !g.Exact {
		var unsure []int
		known, key := pairs, g.Keys.At(t, route)
		pairs, unsure = Match(withoutChosen(t), shown, saved, known, key)
		if t.Keyed && key == "" && slices.ContainsFunc(saved, func(item any) bool { return Field(item, chosenKey) != nil }) {
			for i, j := range pairs {
				if j != known[i] && !AreAlike(withoutChosen(t), shown[j], saved[i]) {
					pairs[i] = Unpaired
				}
			}
			unsure = slices.DeleteFunc(unsure, func(j int) bool { return !slices.Contains(pairs, j) })
		}
		for _, j := range unsure {
			g.Guessed = append(g.Guessed, ID(shown[j]))
		}
	}
	for i, j := range pairs {
		if j == chosen {
			pairs[i] = Unpaired
		}
	}
	return pairs
}

// withoutChosen returns the type of an array's items, without the id that those of a keyed array show.
func withoutChosen(t schema.Type) schema.Type {
	item := *t.Of
	if t.Keyed {
		item.Fields = maps.Clone(item.Fields)
		delete(item.Fields, chosenKey)
	}
	return item
}

// newID returns nil in a create, whose items get their ids from [Derive].
func (g *giver) newID() any {
	for !g.Create {
		id := g.prefix + strconv.FormatInt(int64(g.count), 36)
		if g.count++; !g.onShow[id] {
			return id
		}
	}
	return nil
}
