package check

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// forgottenInItems finds a field, in the items of a new array, that never makes a difference to
// what older versions hold. An older app that appended an item would wipe it from all the others.
func (l *subject) forgottenInItems(g *generator) string {
	for i, name := range l.newer.names {
		for _, route := range itemFields(l.newer.defs[i].Type) {
			if l.newer.ignores(g, i, route) {
				return fmt.Sprintf("down ignores %s in the items of %s, so any write of %s by an older app wipes it "+
					"from all of them; write `add: %s.%[2]s.%[1]s` in a step of its own",
					strings.Join(route, "."), name, l.older, l.collection)
			}
		}
	}
	return ""
}

// itemFields returns the route to each field of the objects inside t.
func itemFields(t schema.Type) (routes [][]string) {
	if t.Of != nil {
		return itemFields(*t.Of)
	}
	for _, name := range slices.Sorted(maps.Keys(t.Fields)) {
		routes = append(routes, []string{name})
		for _, inner := range itemFields(t.Fields[name]) {
			routes = append(routes, append([]string{name}, inner...))
		}
	}
	return routes
}

// ignores reports whether values that get across do so unchanged without a field of slot i's items.
func (s *side) ignores(g *generator, i int, route []string) (tried bool) {
	for round := range rounds {
		values := g.values(s, round)
		whole, failed := s.cross.Run(values)
		less := without(s.defs[i].Type, values[i], route)
		if failed || reflect.DeepEqual(less, values[i]) {
			continue
		}
		values[i] = less
		if after, failed := s.cross.Run(values); failed || !reflect.DeepEqual(after, whole) {
			return false
		}
		tried = true
	}
	return tried
}

// without returns a copy of v, of type t, that lacks the field at the end of a route.
func without(t schema.Type, v any, route []string) any {
	if items, ok := v.([]any); ok {
		items = slices.Clone(items)
		for i, item := range items {
			items[i] = without(*t.Of, item, route)
		}
		return items
	}
	entries := maps.Clone(v.(map[string]any))
	for key, item := range entries {
		switch {
		case t.Kind == schema.Map:
			entries[key] = without(*t.Of, item, route)
		case key == route[0] && len(route) > 1:
			entries[key] = without(t.Fields[key], item, route[1:])
		case key == route[0]:
			delete(entries, key)
		}
	}
	return entries
}
