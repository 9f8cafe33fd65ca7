package items

import (
	"maps"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Transplant makes a change in another translation of the value on which it was made. shown is what a wrong lens gave, right is what
// the right one gives, and saved is what somebody made of the former. Whatever she typed stays as it is, and all else is taken from the
// right value, hidden ids included. It reports false if the two translations have too little in common to tell where a change belongs.
func Transplant(t schema.Type, shown, right, saved any) (_ any, ok bool) {
	if reflect.DeepEqual(saved, shown) {
		return right, true
	} else if reflect.DeepEqual(shown, right) {
		return saved, true
	}
	switch saved := saved.(type) {
	case []any:
		return transplantItems(t, list(shown), list(right), saved)
	case map[string]any:
		if shown != nil {
			return transplantMembers(t, Open(shown), Open(right), saved)
		}
	}
	return saved, true
}

func transplantMembers(t schema.Type, shown, right, saved Item) (_ any, ok bool) {
	result, names := Item{}, Item{}
	maps.Copy(result, right)
	maps.Copy(names, shown)
	maps.Copy(names, saved)
	for name := range names {
		if reflect.DeepEqual(shown[name], saved[name]) {
			continue
		} else if t.Kind != schema.Object && shown[name] != nil && right[name] == nil { // the lenses give other keys
			return nil, false
		}
		if result[name], ok = Transplant(partType(t, name), shown[name], right[name], saved[name]); !ok {
			return nil, false
		} else if _, isSaved := saved[name]; !isSaved {
			delete(result, name)
		}
	}
	return result, true
}

// partType is [TypeAt] for JSON too, whose parts are JSON.
func partType(t schema.Type, name string) schema.Type {
	if t.Kind == schema.JSON {
		return t
	}
	return TypeAt(t, name)
}

func transplantItems(t schema.Type, shown, right, saved []any) (_ any, ok bool) {
	origins := expr.Align(saved, shown, "")
	if IsList(t) {
		places := indexesOf(IDs(shown))
		for i, id := range IDs(saved) {
			if at, isShown := places[id]; isShown {
				origins[i] = at
			} else {
				origins[i] = Unpaired
			}
		}
	}
	return TransplantPaired(partType(t, ""), shown, right, saved, origins)
}

// TransplantPaired is [Transplant] for arrays of items of type t. origins has the index of the shown item that each saved one is, or -1.
// An item that only the right lens gives stays behind the one that it follows there.
func TransplantPaired(t schema.Type, shown, right, saved []any, origins []int) (_ any, ok bool) {
	partners := counterparts(shown, right)
	if slices.Contains(partners, Unpaired) {
		return nil, false
	}
	isSaved, isShown := make([]bool, len(right)), make([]bool, len(right))
	for _, at := range partners {
		isShown[at] = true
	}
	for _, origin := range origins {
		if origin >= 0 {
			isSaved[partners[origin]] = true
		}
	}
	result := []any{}
	addUnshown := func(from int) {
		for at := from; at < len(right) && !isSaved[at]; at++ {
			if !isShown[at] {
				result = append(result, right[at])
			}
		}
	}
	addUnshown(0)
	for i, item := range saved {
		if origins[i] < 0 {
			result = append(result, item)
			continue
		}
		at := partners[origins[i]]
		if item, ok = Transplant(t, shown[origins[i]], right[at], item); !ok {
			return nil, false
		}
		result = append(result, item)
		addUnshown(at + 1)
	}
	return result, true
}

// counterparts returns the index that each item of one translation has in another, or Unpaired. Items go by their labels if each has
// its match, as when a lens sorts or filters wrongly, and otherwise by their places if there are equally many.
func counterparts(shown, right []any) []int {
	free := map[string][]int{}
	for at, item := range right {
		free[labelOf(item)] = append(free[labelOf(item)], at)
	}
	partners := slices.Repeat([]int{Unpaired}, len(shown))
	for i, item := range shown {
		if places := free[labelOf(item)]; len(places) > 0 && (len(shown) == len(right) || labelOf(item) != noLabel) {
			partners[i], free[labelOf(item)] = places[0], places[1:]
		}
	}
	if len(shown) == len(right) && slices.Contains(partners, Unpaired) {
		for i := range partners {
			partners[i] = i
		}
	}
	return partners
}

// noLabel is the label of an object that has no text.
const noLabel = "{}"

// labelOf returns a plain value, or the texts of an object, as JSON.
func labelOf(item any) string {
	if object, isObject := item.(Item); isObject {
		texts := maps.Clone(object)
		maps.DeleteFunc(texts, func(name string, v any) bool { return name == IDKey || !isText(v) })
		item = texts
	}
	return expr.ToJSON(item)
}
