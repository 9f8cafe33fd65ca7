package items

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A lens of kind [schema.Itemwise] changes the objects inside an array or a map. It works on one item at a time, so a failure
// stays within its item. It has a memory, which is the array as the other side last wrote it. Each item is found there by
// its hidden id, and keeps whatever its writer could not see.

// passBudget is how many steps the expressions may take, in all, in one pass over the items.
const passBudget = 4 * expr.Budget

// A Direction is one of the two functions of a lens. It is safe for concurrent use.
type Direction struct {
	*schema.ItemsLens
	source, target schema.Type
	// from are the fields that leave each object, and to those that enter it.
	from, to []string
	compute  []*expr.Program // one for each of to, unless those are only remembered
	renames  bool            // so the one field is copied, with any hidden ids in it
	start    *expr.Program   // may be nil
	back     *Direction
	blank    bool // every expression of compute gives null
}

// Compile returns both directions of l, whose first slot on each side has these types.
func Compile(l *schema.Lens, older, newer schema.Type) (up, down *Direction, err error) {
	up = &Direction{ItemsLens: l.Items, source: older, target: newer, from: l.Items.Older, to: l.Items.Newer}
	down = &Direction{ItemsLens: l.Items, source: newer, target: older, from: up.to, to: up.from, back: up}
	up.back = down
	up.renames = len(l.Up) == 1 && len(l.Consumes) == 1 && len(l.Introduces) == 1
	down.renames = up.renames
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

// MayChange reports whether a field is among [Direction.Changes].
func (d *Direction) MayChange(name string) bool {
	if len(d.Route) > 0 {
		return d.Route[0] == name
	}
	return slices.Contains(d.from, name) || slices.Contains(d.to, name)
}

// DropsIDs reports whether the direction leads to items that have no ids of their own.
func (d *Direction) DropsIDs() bool {
	return d.source.Keyed && slices.Contains(d.from, "id") && len(d.Route) == 0
}

// Wraps reports whether the direction puts plain values into objects, each with one field. Those take their ids from
// the memory or from their content, as the items of a convert do.
func (d *Direction) Wraps() bool {
	return d.source.Of.Kind != schema.Object && d.target.Of.Kind == schema.Object
}

func (d *Direction) translate(v, memory any) any {
	switch {
	case d.Wraps():
		return d.wrap(v, list(memory))
	case v == nil:
		return nil
	case d.back.Wraps():
		return d.unwrap(list(v))
	}
	var shown any
	if d.Computes() && memory != nil {
		shown = (&pass{d.back, passBudget}).walk(d.source, d.target, d.Route, memory, nil, nil)
	}
	return (&pass{d, passBudget}).walk(d.target, d.source, d.Route, v, memory, shown)
}

// unwrap returns the values of some items. One that has none is left out, unless null is a value.
func (d *Direction) unwrap(items []any) any {
	values := []any{}
	for _, item := range items {
		if plain := Field(item, schema.ScalarField); plain != nil || d.target.Of.Kind == schema.JSON {
			values = append(values, plain)
		}
	}
	return values
}

// wrap makes objects of plain values. A remembered item that unwrap leaves out stays at its index.
func (d *Direction) wrap(v any, memory []any) any {
	values := list(v)
	var visible, shown []any
	var valueless []int
	for i, item := range memory {
		if plain := Field(item, schema.ScalarField); plain != nil || d.source.Of.Kind == schema.JSON {
			visible, shown = append(visible, item), append(shown, with(nil, schema.ScalarField, Strip(*d.source.Of, plain)))
		} else {
			valueless = append(valueless, i)
		}
	}
	if v == nil && valueless == nil {
		return nil
	}
	written := expr.MapItems(values, func(plain any) any { return with(nil, schema.ScalarField, Strip(*d.source.Of, plain)) })
	items := make([]any, len(values), len(values)+len(valueless))
	for i, at := range expr.Align(written, shown, d.Key) {
		var item Item
		if at >= 0 {
			item, _ = visible[at].(Item)
		}
		items[i] = with(maps.Clone(item), schema.ScalarField, values[i])
	}
	for _, i := range valueless {
		items = slices.Insert(items, min(i, len(items)), memory[i])
	}
	return Derive(d.target, items)
}

// A pass is one walk over all the items.
type pass struct {
	*Direction
	left int // steps
}

// walk translates v, of type from, into a value of type t. former is what v was on that side, and shown is how that looked on this one.
func (p *pass) walk(t, from schema.Type, route []string, v, former, shown any) any {
	switch {
	case v == nil:
		return nil
	case t.Kind == schema.Array:
		return p.array(&t, &from, route, v, list(former), list(shown))
	case t.Kind == schema.Map:
		entries := Open(v)
		result := make(map[string]any, len(entries))
		for _, key := range sortedKeys(entries) {
			result[key] = p.walk(*t.Of, *from.Of, route, entries[key], Field(former, key), Field(shown, key))
		}
		return result
	case len(route) > 0:
		name := route[0]
		return With(v, name, p.walk(t.Fields[name], from.Fields[name], route[1:], Field(v, name), Field(former, name), Field(shown, name)))
	}
	if item, ok := v.(*Packed); ok && p.onlyCopies() {
		return p.packed(item, former)
	}
	return p.object(t, from, Open(v), former, shown)
}

// array is walk for an array. One whose packed items all stay as they are is not copied.
func (p *pass) array(t, from *schema.Type, route []string, v any, formers, shown []any) any {
	var places *Places
	array, isCopied, next := list(v), len(list(v)) == 0, 0
	result := []any{}
	for i, item := range array {
		at, found := i, i < len(formers) // the parts of an array of arrays or maps have no ids, and go by their place
		if IsList(*t) && len(formers) > 0 && (!found || ID(formers[i]) != ID(item)) {
			if at, found = next, next < len(formers) && hasSameID(formers[next], item); !found {
				if places == nil {
					places = new(PlacesIn(IDs(formers)))
				}
				at, found = places.Of(ID(item))
			}
		}
		var former, wasShown any
		if found {
			former, next = formers[at], at+1
		}
		if found && shown != nil {
			wasShown = shown[at]
		}
		translated := p.walk(*t.Of, *from.Of, route, item, former, wasShown)
		if !isCopied && (!IsPacked(item) || translated != item) {
			result, isCopied = slices.Clone(array), true
		}
		if isCopied {
			result[i] = translated
		}
	}
	if !isCopied {
		return v
	}
	return result
}

// onlyCopies reports whether the direction renames a field, or else takes fields away and restores remembered ones.
func (d *Direction) onlyCopies() bool {
	return !d.blank && (d.renames || !d.Computes() && d.start == nil)
}

// packed is [pass.object] for a packed item, in a direction that [Direction.onlyCopies].
func (p *pass) packed(item *Packed, former any) any {
	result := any(item)
	for _, name := range p.from {
		result = With(result, name, nil)
	}
	if p.renames {
		return With(result, p.to[0], Field(item, p.from[0]))
	}
	for _, name := range p.to {
		result = WithFieldOf(result, name, former)
	}
	return result
}

// object takes the old fields out of an item, and puts the new ones in.
func (p *pass) object(t, from schema.Type, item Item, former, shown any) any {
	result, isOwn := item, false
	set := func(name string, v any) { // an item that the lens leaves as it is needs no copy
		if _, has := result[name]; !has && v == nil && result != nil {
			return
		} else if !isOwn {
			result, isOwn = maps.Clone(item), true
		}
		result = with(result, name, v)
	}
	for i := 0; item != nil && i < len(p.from); i++ {
		set(p.from[i], nil)
	}
	if p.renames && !p.blank {
		set(p.to[0], item[p.from[0]])
		return result
	}
	keeps := former != nil
	var inputs []any
	if p.Computes() {
		inputs = p.inputs(from, item, p.from)
		keeps = keeps && expr.Equal(inputs, p.inputs(from, shown, p.from))
	}
	for i, name := range p.to {
		var v any
		switch {
		case keeps:
			v = Field(former, name)
		case p.blank && p.Computes():
		case p.Computes():
			v, _ = p.evaluate(p.compute[i], inputs, t.Fields[name])
			v = derive(t.Fields[name], v, name+".")
		case p.start != nil:
			v, _ = p.evaluate(p.start, p.inputs(from, item, sortedKeys(from.Fields)), t.Fields[name])
			v = derive(t.Fields[name], v, name+".")
		}
		set(name, v)
	}
	return result
}

// inputs returns some fields of an item of type t, as an expression sees them.
func (p *pass) inputs(t schema.Type, item any, names []string) []any {
	return expr.MapItems(names, func(name string) any {
		v := Field(item, name)
		if v == nil && name == chosenKey && p.source.Keyed && len(p.Route) == 0 {
			return ID(item)
		}
		return Strip(t.Fields[name], v)
	})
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
