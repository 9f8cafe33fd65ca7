package migration

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// sameFunctions reports whether two versions with one fingerprint translate alike.
func sameFunctions(a, b *schema.Version) bool {
	formulas := func(v *schema.Version) string {
		return asJSON(slices.SortedFunc(slices.Values(v.Formulas), func(a, b schema.Formula) int { return cmp.Compare(a.Slot, b.Slot) }))
	}
	return formulas(a) == formulas(b) &&
		slices.EqualFunc(a.Lenses, b.Lenses, func(a, b schema.Lens) bool { return meaning(a) == meaning(b) })
}

// meaning returns a lens as text. An enum's cases are keys of a mapping, which tools reorder, so
// their order counts only through what it does to each spelling.
func meaning(l schema.Lens) string {
	up, down := map[string]any{}, map[string]string{}
	if l.Enum != nil {
		for _, c := range slices.Backward(l.Enum.Cases) {
			down[c.Value] = c.Spellings[0]
			for _, spelling := range c.Spellings {
				up[l.Enum.Key(spelling)] = c.Value
			}
		}
		l.Enum = &schema.EnumLens{Loose: l.Enum.Loose, Fallback: l.Enum.Fallback}
	}
	l.Units = nil // which follow from the rest
	return asJSON([]any{l, up, down})
}

func asJSON(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err) // a compiled version is JSON through and through
	}
	return string(text)
}

// difference names one way in which two versions differ, other than in their functions.
func difference(c *schema.Catalog, published, other *schema.Version) string {
	if published.Parent != other.Parent {
		return fmt.Sprintf("its parent was version %d, and is now version %d", published.Parent, other.Parent)
	}
	was, now := describeShape(c, published), describeShape(c, other)
	for _, path := range slices.Sorted(maps.Keys(now)) {
		if was[path] == "" {
			return path + " is new"
		} else if was[path] != now[path] {
			return fmt.Sprintf("%s was %s, and is now %s", path, was[path], now[path])
		}
	}
	for _, path := range slices.Sorted(maps.Keys(was)) {
		if now[path] == "" {
			return path + " is gone"
		}
	}
	return "the fields look the same, but the steps make them from other fields"
}

// describeShape says what is at each full path of v, which need not be in c.
func describeShape(c *schema.Catalog, v *schema.Version) map[string]string {
	described := map[string]string{}
	for _, t := range v.Tables {
		described[t.Name] = "a collection or list"
		for _, f := range t.Fields {
			def := c.Slot(f.Slot)
			if f.Slot.Version() == v.Number {
				def = &v.Slots[f.Slot.Ordinal()]
			}
			text := def.Type.String()
			if def.Required {
				text = "required " + text
			}
			if def.Default != nil {
				text += " with the default " + asJSON(def.Default)
			}
			if f.Merge != "" {
				text += " with merge: " + string(f.Merge)
			}
			described[t.Name+"."+f.Path] = text
		}
	}
	return described
}
