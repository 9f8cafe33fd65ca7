package items

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Keys are the fields that migrations have named as telling the items of a slot apart. Each is a path of field names from
// the outermost items: ["url"], or ["photos", "url"] for the items of a nested array.
type Keys [][]string

// KeysOf returns the keys of a slot. A lens over items gives its key to each slot that such lenses and alters connect with it,
// for as long as the field is only renamed. The caller should keep the result, since this searches the catalog.
func KeysOf(c *schema.Catalog, slot schema.Slot) Keys { return keysBeyond(c.Versions(), slot, nil) }

// KeysAsOf is [KeysOf] for the time when a version was the latest.
func KeysAsOf(c *schema.Catalog, slot schema.Slot, latest uint32) Keys {
	isLater := func(v *schema.Version) bool { return v.Number > latest }
	return keysBeyond(slices.DeleteFunc(slices.Clone(c.Versions()), isLater), slot, nil)
}

func keysBeyond(versions []*schema.Version, slot schema.Slot, from *schema.Lens) (keys Keys) {
	for _, v := range versions {
		for i := range v.Lenses {
			l := &v.Lenses[i]
			if l == from || l.Kind != schema.Itemwise && l.Kind != schema.Alter || l.Consumes[0] != slot && l.Introduces[0] != slot {
				continue
			}
			if l.Items != nil && l.Items.Key != "" {
				keys = append(keys, append(slices.Clip(l.Items.Route), l.Items.Key))
			}
			other, isOlder := l.Consumes[0], l.Consumes[0] == slot
			if isOlder {
				other = l.Introduces[0]
			}
			for _, path := range keysBeyond(versions, other, l) {
				if path = Across(l, !isOlder, path); path != nil {
					keys = append(keys, path)
				}
			}
		}
	}
	return keys
}

// Across returns the path of field names that one has become on the other side of an alter or a lens over items.
// It returns nil if the lens removes or converts a field of the path.
func Across(l *schema.Lens, up bool, path []string) []string {
	if l.Items == nil {
		return path
	}
	from, to, at := l.Items.Older, l.Items.Newer, len(l.Items.Route)
	if !up {
		from, to = to, from
	}
	switch {
	case len(path) <= at || !slices.Equal(path[:at], l.Items.Route) || !slices.Contains(from, path[at]):
		return path
	case len(l.Consumes) == 1 && len(l.Introduces) == 1 && len(to) == 1: // only a rename has no memory
		return slices.Concat(path[:at], to, path[at+1:])
	}
	return nil
}

// At returns the key of an array of type t, which some fields lead to. Without one, that is a field named id in an array that
// is not keyed, or else "".
func (keys Keys) At(t schema.Type, route []string) string {
	for _, path := range keys {
		if name := path[len(path)-1]; slices.Equal(path[:len(path)-1], route) && t.Of.Fields[name].Kind != "" {
			return name
		}
	}
	if !t.Keyed && t.Of.Fields[chosenKey].Kind != "" {
		return chosenKey
	}
	return ""
}
