package items

import (
	"slices"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Gap is a field of one item that is null because its expression fails.
type Gap struct {
	Path  []string // the indexes, keys and fields that lead to the item
	Field string
	// From are the names of the fields that could not be translated, and Values what those hold.
	From   []string
	Values []any
}

// Gaps compares what the two sides hold now, so it finds a gap whichever side wrote last. An item has none if the
// other side holds only what the lens makes of this one, such as "n/a" for null.
func (d *Direction) Gaps(source, target any) (gaps []Gap) {
	if !d.Computes() {
		return nil
	}
	p, back := &pass{d, passBudget}, &pass{d.back, passBudget}
	var search func(t, from schema.Type, route, path []string, source, target any)
	search = func(t, from schema.Type, route, path []string, source, target any) {
		switch path = slices.Clip(path); {
		case source == nil || target == nil:
		case t.Kind == schema.Array:
			sources, targets := list(source), list(target)
			for i := 0; len(sources) == len(targets) && i < len(targets); i++ {
				search(*t.Of, *from.Of, route, append(path, strconv.Itoa(i)), sources[i], targets[i])
			}
		case t.Kind == schema.Map:
			for _, key := range sortedKeys(target.(map[string]any)) {
				search(*t.Of, *from.Of, route, append(path, key), Field(source, key), Field(target, key))
			}
		case len(route) > 0:
			search(t.Fields[route[0]], from.Fields[route[0]], route[1:], append(path, route[0]), Field(source, route[0]), Field(target, route[0]))
		default:
			inputs := p.inputs(from, source, d.from)
			for i, program := range d.compute {
				if name := d.to[i]; Field(target, name) == nil && slices.ContainsFunc(inputs, func(v any) bool { return v != nil }) {
					if _, ok := p.evaluate(program, inputs, t.Fields[name]); ok {
						continue
					} else if !expr.Equal(inputs, p.inputs(from, back.walk(from, t, nil, target, nil, nil), d.from)) {
						gaps = append(gaps, Gap{path, name, d.from, inputs})
					}
				}
			}
		}
	}
	search(d.target, d.source, d.Route, nil, source, target)
	return gaps
}

// Follow returns the paths that a path into the source becomes in the target: none if its field is removed.
func (d *Direction) Follow(path []string) (paths [][]string) {
	if d.back.Wraps() {
		return nil
	}
	t, route, at := d.source, d.Route, 0
	for ; at < len(path) && (t.Of != nil || len(route) > 0 && path[at] == route[0]); at++ {
		if t.Of != nil {
			t = *t.Of
		} else {
			t, route = t.Fields[route[0]], route[1:]
		}
	}
	if at == len(path) || len(route) > 0 || !slices.Contains(d.from, path[at]) {
		return [][]string{path}
	}
	for _, name := range d.to {
		paths = append(paths, slices.Concat(path[:at], []string{name}, path[at+1:]))
	}
	return paths
}
