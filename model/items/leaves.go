package items

import (
	"strconv"

	"github.com/shapeshift-sync/shapeshift/model/expr"
)

// Leaves counts the single values inside a value, each named by itself and by the fields and keys that lead to it. An item's place and
// its hidden id are no part of the name, so a value is found again wherever its item has gone. An empty text is no value.
type Leaves map[string]int

// significantDigits leaves out the error that a figure gathers on its way through a lens and back.
const significantDigits = 13

// LeavesOf returns the leaves of a value.
func LeavesOf(v any) Leaves {
	leaves := Leaves{}
	leaves.add("", v)
	return leaves
}

func (l Leaves) add(path string, v any) {
	switch v := v.(type) {
	case nil:
	case *Packed:
		l.add(path, Open(v))
	case map[string]any:
		for name, part := range v {
			if name != IDKey {
				l.add(path+strconv.Quote(name), part)
			}
		}
	case []any:
		for _, part := range v {
			l.add(path+"/", part)
		}
	case float64:
		l[path+"="+strconv.FormatFloat(v, 'g', significantDigits, 64)]++
	default:
		if v != "" {
			l[path+"="+expr.ToJSON(v)]++
		}
	}
}

// Without returns the leaves of which there are more than among some others.
func (l Leaves) Without(others Leaves) Leaves {
	left := Leaves{}
	for name, count := range l {
		if count > others[name] {
			left[name] = count - others[name]
		}
	}
	return left
}

// Among returns the leaves that some others have too.
func (l Leaves) Among(others Leaves) Leaves { return l.Without(l.Without(others)) }

// IDsIn counts the hidden ids in a value, at any depth.
func IDsIn(v any) Leaves {
	ids := Leaves{}
	var add func(any)
	add = func(v any) {
		if id := ID(v); id != "" {
			ids[id]++
		}
		for _, part := range Open(v) {
			add(part)
		}
		for _, part := range list(v) {
			add(part)
		}
	}
	add(v)
	return ids
}
