// Package itemwise runs a lens of kind [schema.Itemwise], which changes the objects inside an array or a map.
//
// An array is one slot, and an app writes all of it at once. But the lens works on one item at a time, so that a write
// changes only the items that its author changed, and a failure stays within its item. It does that with a memory: the
// array as the other side last wrote it. Each item is found again there, and keeps whatever its writer could not see.
//
// lenses.md, section 5.7, is the normative text, and js/client/src/lens/itemwise.ts is the same thing in TypeScript.
package itemwise

import (
	"maps"
	"slices"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// passBudget is how many steps the expressions may take, in all, in one pass over the items.
const passBudget = 4 * expr.Budget

// A Direction is one of the two functions of a lens. It is safe for concurrent use.
type Direction struct {
	*schema.ItemsLens
	source, target schema.Type
	// from are the fields that leave each object, and to those that enter it.
	from, to []string
	compute  []*expr.Program // one for each of to, unless those are only remembered
	start    *expr.Program   // may be nil
	back     *Direction
	blank    bool // every expression of compute gives null
}

// Compile returns both directions of l, whose first slot on each side has these types.
func Compile(l *schema.Lens, older, newer schema.Type) (up, down *Direction, err error) {
	up = &Direction{ItemsLens: l.Items, source: older, target: newer, from: l.Items.Older, to: l.Items.Newer}
	down = &Direction{ItemsLens: l.Items, source: newer, target: older, from: up.to, to: up.from, back: up}
	up.back = down
	for d, nodes := range map[*Direction][]*expr.Node{up: l.Up, down: l.Down} {
		d.compute = make([]*expr.Program, len(nodes))
		for i := 0; i < len(nodes) && err == nil; i++ {
			d.compute[i], err = expr.Compile(nodes[i])
		}
	}
	if l.Items.Start != nil && err == nil {
		up.start, err = expr.Compile(l.Items.Start)
	}
	return up, down, err
}

// Run is the lens function. A second input is the memory of the output, and a second output that of the input.
func (d *Direction) Run(in, out []any) {
	var memory any
	if len(in) > 1 {
		memory = in[1]
	}
	if out[0] = d.translate(in[0], memory); len(out) > 1 {
		out[1] = in[0]
	}
}

// RunBlank is Run for a lens whose expressions all give null. A field then has a value only on the side where somebody wrote it.
func (d *Direction) RunBlank(in, out []any) {
	forth, back := *d, *d.back
	forth.blank, forth.back, back.blank, back.back = true, &back, true, &forth
	forth.Run(in, out)
}

// Computes reports whether the direction has expressions, which may fail or be wrong.
func (d *Direction) Computes() bool { return len(d.compute) > 0 }

// Changes returns the fields of the outermost items that the lens takes away, gives or changes inside.
func (d *Direction) Changes() []string {
	if len(d.Route) > 0 {
		return d.Route[:1]
	}
	return slices.Concat(d.from, d.to)
}

// DropsIDs reports whether the direction leads to items that have no ids of their own.
func (d *Direction) DropsIDs() bool {
	return d.source.Keyed && slices.Contains(d.from, "id") && len(d.Route) == 0
}

func (d *Direction) translate(v, memory any) any {
	if d.back.wraps() {
		return d.unwrap(v)
	}
	var valueless []int
	remembered, _ := memory.([]any)
	if d.wraps() {
		v, memory, valueless = d.wrap(v, remembered)
	}
	shown := (&pass{d.back, passBudget}).walk(d.back.objects(), d.Route, memory, nil, nil)
	result := (&pass{d, passBudget}).walk(d.target, d.Route, v, memory, shown)
	if len(valueless) > 0 {
		given, _ := result.([]any)
		items := []any{}
		for _, i := range valueless {
			before := min(i-len(items), len(given))
			items, given = append(append(items, given[:before]...), remembered[i]), given[before:]
		}
		result = append(items, given...)
	}
	if d.target.Keyed && !d.source.Keyed {
		return expr.Identify(result, d.Key)
	}
	return result
}

// wraps reports whether the direction puts plain values into objects, each with one field.
func (d *Direction) wraps() bool {
	return d.source.Of.Kind != schema.Object && d.target.Of.Kind == schema.Object
}

// objects returns the type of the direction's result before any plain values are taken out of their objects.
func (d *Direction) objects() schema.Type {
	if d.back.wraps() {
		return d.source
	}
	return d.target
}

// unwrap returns the values of some items. One that has none is left out, unless null is a value.
func (d *Direction) unwrap(v any) any {
	items, ok := v.([]any)
	if !ok {
		return nil
	}
	values := []any{}
	for _, item := range items {
		if plain := field(item, schema.ScalarField); plain != nil || d.target.Of.Kind == schema.JSON {
			values = append(values, plain)
		}
	}
	return values
}

// wrap makes objects of plain values. It also divides the memory into the items that unwrap shows, and the indexes of the others.
func (d *Direction) wrap(v any, memory []any) (items, visible any, valueless []int) {
	if values, ok := v.([]any); ok {
		items = expr.MapItems(values, func(plain any) any { return with(nil, schema.ScalarField, plain) })
	}
	shown := []any{}
	for i, item := range memory {
		if field(item, schema.ScalarField) != nil || d.source.Of.Kind == schema.JSON {
			shown = append(shown, item)
		} else {
			valueless = append(valueless, i)
		}
	}
	return items, shown, valueless
}

// A pass is one walk over all the items.
type pass struct {
	*Direction
	left int // steps
}

// walk translates v into a value of type t. former is what v was on that side, and shown is how that looked on this one.
func (p *pass) walk(t schema.Type, route []string, v, former, shown any) any {
	entries, _ := v.(map[string]any)
	switch {
	case v == nil:
		return nil
	case t.Kind == schema.Array:
		items := v.([]any)
		formers, _ := former.([]any)
		shownItems, _ := shown.([]any)
		result := make([]any, len(items))
		for i, at := range expr.Align(items, shownItems, p.keyOf(*t.Of, route)) {
			if at < 0 {
				result[i] = p.walk(*t.Of, route, items[i], nil, nil)
			} else {
				result[i] = p.walk(*t.Of, route, items[i], formers[at], shownItems[at])
			}
		}
		return result
	case t.Kind == schema.Map:
		result := make(map[string]any, len(entries))
		for _, key := range slices.Sorted(maps.Keys(entries)) {
			result[key] = p.walk(*t.Of, route, entries[key], field(former, key), field(shown, key))
		}
		return result
	case len(route) > 0:
		name := route[0]
		return with(maps.Clone(entries), name, p.walk(t.Fields[name], route[1:], entries[name], field(former, name), field(shown, name)))
	}
	return p.object(t, entries, former, shown)
}

// keyOf returns the field that tells items of this type apart, or "".
func (p *pass) keyOf(item schema.Type, route []string) string {
	if p.Key != "" && len(route) == 0 && item.Kind == schema.Object {
		return p.Key
	} else if item.Fields["id"].Kind != "" && (len(route) > 0 || !slices.Contains(p.to, "id")) {
		return "id"
	}
	return ""
}

// object takes the old fields out of an item, and puts the new ones in.
func (p *pass) object(t schema.Type, item map[string]any, former, shown any) any {
	result, inputs := maps.Clone(item), fields(item, p.from)
	for _, name := range p.from {
		delete(result, name)
	}
	keeps := former != nil && (!p.Computes() || expr.Equal(inputs, fields(shown, p.from)))
	for i, name := range p.to {
		var v any
		switch {
		case keeps:
			v = field(former, name)
		case p.blank && p.Computes():
		case p.Computes():
			v, _ = p.evaluate(p.compute[i], inputs, t.Fields[name])
		case p.start != nil:
			others := slices.DeleteFunc(slices.Sorted(maps.Keys(t.Fields)), func(other string) bool { return other == name })
			v, _ = p.evaluate(p.start, fields(item, others), t.Fields[name])
		}
		with(result, name, v)
	}
	return result
}

// evaluate gives null and false if the expression fails, or if its value is not of type t.
func (p *pass) evaluate(program *expr.Program, inputs []any, t schema.Type) (_ any, ok bool) {
	v, steps, err := program.Within(inputs, p.left)
	if p.left = max(p.left-steps, 0); err != nil || v == nil {
		return nil, err == nil
	}
	if raw, err := value.Encode(v); err != nil || !t.Holds(raw) {
		return nil, false
	}
	return v, true
}

// A Gap is a field of one item that is null because its expression fails.
type Gap struct {
	Path  []string // the indexes, keys and fields that lead to the item
	Field string
	// From are the names of the fields that could not be translated, and Values what those hold.
	From   []string
	Values []any
}

// Gaps compares what the two sides hold now, so it finds a gap whichever side wrote last.
func (d *Direction) Gaps(source, target any) (gaps []Gap) {
	p := &pass{d, passBudget}
	var search func(t schema.Type, route, path []string, source, target any)
	search = func(t schema.Type, route, path []string, source, target any) {
		switch path = slices.Clip(path); {
		case source == nil || target == nil:
		case t.Kind == schema.Array:
			from, to := source.([]any), target.([]any)
			for i := 0; len(from) == len(to) && i < len(to); i++ {
				search(*t.Of, route, append(path, strconv.Itoa(i)), from[i], to[i])
			}
		case t.Kind == schema.Map:
			for _, key := range slices.Sorted(maps.Keys(target.(map[string]any))) {
				search(*t.Of, route, append(path, key), field(source, key), field(target, key))
			}
		case len(route) > 0:
			search(t.Fields[route[0]], route[1:], append(path, route[0]), field(source, route[0]), field(target, route[0]))
		default:
			inputs := fields(source, d.from)
			for i, program := range d.compute {
				if name := d.to[i]; field(target, name) == nil && slices.ContainsFunc(inputs, func(v any) bool { return v != nil }) {
					if _, ok := p.evaluate(program, inputs, t.Fields[name]); !ok {
						gaps = append(gaps, Gap{path, name, d.from, inputs})
					}
				}
			}
		}
	}
	search(d.target, d.Route, nil, source, target)
	return gaps
}

// Follow returns the paths that a path into the source becomes in the target: none if its field is removed.
func (d *Direction) Follow(path []string) (paths [][]string) {
	if d.back.wraps() {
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

func field(object any, name string) any {
	entries, _ := object.(map[string]any)
	return entries[name]
}

func fields(object any, names []string) []any {
	return expr.MapItems(names, func(name string) any { return field(object, name) })
}

// with sets one entry of an object, in place. Null takes the entry away.
func with(object map[string]any, name string, v any) map[string]any {
	if object == nil {
		object = map[string]any{}
	}
	if object[name] = v; v == nil {
		delete(object, name)
	}
	return object
}
