package lens

import (
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// cleared returns a set that gives a field its default, or else its zero if it is required, or else null.
func (f *field) cleared() Set {
	blank := f.fallback
	if blank == value.Null && f.def.Required {
		blank, _ = value.Encode(f.def.Type.Zero())
	}
	return Set{Slot: f.id, Value: blank}
}

// lookUp finds a field in an object that may nest, and whose keys may hold dots. Null for an object
// stands for null in each of its fields.
func lookUp(object map[string]any, path string) (v any, found bool) {
	for i := 0; i < len(path) && !found; i++ {
		if outer, ok := object[path[:i]]; ok && path[i] == '.' {
			inner, _ := outer.(map[string]any)
			v, found = lookUp(inner, path[i+1:])
			found = found || outer == nil
		}
	}
	if direct, ok := object[path]; ok {
		return direct, true
	}
	return v, found
}
