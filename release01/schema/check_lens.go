package schema

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// checkFunctions checks the part of v that an amendment may change. The lenses' slots have passed.
func (c *Catalog) checkFunctions(v *Version) error {
	if v.Level < 0 || v.Level > expr.Level {
		return fmt.Errorf("it needs level %d of the expression language, and this build has %d", v.Level, expr.Level)
	}
	for i, l := range v.Lenses {
		if err := checkLens(l, c.types(l.Consumes), c.types(l.Introduces), v.Level); err != nil {
			return fmt.Errorf("lens %d (%s): %w", i+1, l.Kind, err)
		}
	}
	for i, f := range v.Formulas {
		if err := c.checkFormula(v, f); err != nil {
			return fmt.Errorf("formula %d: %w", i+1, err)
		}
	}
	return nil
}

func (c *Catalog) types(slots []Slot) []Type {
	types := make([]Type, len(slots))
	for i, slot := range slots {
		types[i] = c.Slot(slot).Type
	}
	return types
}

func checkLens(l Lens, older, newer []Type, level int) error {
	if (l.Text != nil) != (l.Kind == Split || l.Kind == Merge) || (l.Enum != nil) != (l.Kind == Recode) ||
		(l.Items != nil) != (l.Kind == Itemwise) || l.Kind != Itemwise && (len(l.Up)+len(l.Down) > 0) != (l.Kind == Convert) ||
		l.Older != nil && l.Kind != Alter {
		return errors.New("its functions are not of its kind")
	}
	switch l.Kind {
	case Split:
		return l.Text.check(older, newer)
	case Merge:
		return l.Text.check(newer, older)
	case Recode:
		return l.Enum.check(older, newer)
	case Wrap:
		return checkWrap(older, newer)
	case Unwrap:
		return checkWrap(newer, older)
	case Alter:
		return checkAlter(l.Older, older, newer)
	case Itemwise:
		return checkItems(l, older, newer, level)
	case Convert:
		return errors.Join(
			checkExpressions(l.Up, len(older), len(newer), level),
			checkExpressions(l.Down, len(newer), len(older), level))
	}
	return errors.New("unknown kind")
}

func (l *TextLens) check(whole, parts []Type) error {
	notString := func(t Type) bool { return t.Kind != String }
	switch {
	case len(whole) != 1 || slices.ContainsFunc(slices.Concat(whole, parts), notString):
		return errors.New("it must relate one string to strings")
	case l.Rest < 0 || l.Rest >= len(parts):
		return errors.New("its rest is not one of its parts")
	case (l.Separator == "") == (l.Pattern == nil) || !allText([]string{l.Separator}) || !allText(l.Literals):
		return errors.New("it needs either a separator or a pattern")
	case l.Pattern == nil:
		return nil
	case len(l.Groups) != len(parts) || len(l.Literals) != len(parts)+1 || hasDuplicates(l.Groups):
		return errors.New("its pattern needs a group for each part, and text around each")
	}
	for _, group := range l.Groups {
		if group == "" || !slices.Contains(l.Pattern.Names(), group) {
			return fmt.Errorf("its pattern has no group %q", group)
		}
	}
	return nil
}

func (l *EnumLens) check(older, newer []Type) error {
	if len(older) != 1 || len(newer) != 1 || newer[0].Kind != Enum ||
		older[0].Kind != Enum && older[0].Kind != String {
		return errors.New("it must relate one string or enum to one enum")
	}
	listed := Type{Kind: Enum}
	for _, c := range l.Cases {
		listed.Values = append(listed.Values, c.Value)
		unknown := func(s string) bool { return older[0].Kind == Enum && !slices.Contains(older[0].Values, s) }
		if len(c.Spellings) == 0 || !allText(c.Spellings) || slices.ContainsFunc(c.Spellings, unknown) {
			return fmt.Errorf("%q must stand for older values", c.Value)
		}
	}
	if !listed.Equal(newer[0]) || l.Fallback != nil && !slices.Contains(listed.Values, *l.Fallback) {
		return errors.New("its cases and its fallback must be the enum's values")
	}
	return nil
}

func checkItems(l Lens, older, newer []Type, level int) error {
	remembers := func(side []Type, other Type) bool { return len(side) == 1 || len(side) == 2 && side[1].Equal(other) }
	if !remembers(older, newer[0]) || !remembers(newer, older[0]) || older[0].Of == nil {
		return errors.New("it must relate two arrays or maps, and their memories")
	}
	items, was, is := l.Items, older[0], newer[0]
	if is.Keyed && was.Kind == Array && was.Of.Kind != Object {
		was.Of = &Type{Kind: Object, Fields: map[string]Type{ScalarField: *was.Of}}
	}
	for route := items.Route; was.Kind == is.Kind && (was.Of != nil || len(route) > 0); {
		if was.Of != nil {
			was, is = *was.Of, *is.Of
		} else {
			was, is, route = was.Fields[route[0]], is.Fields[route[0]], route[1:]
		}
	}
	lacks := func(t Type, names ...string) bool {
		return t.Kind != Object || slices.ContainsFunc(names, func(name string) bool { return t.Fields[name].Kind == "" })
	}
	if lacks(was, items.Older...) || lacks(is, items.Newer...) || items.Key != "" && (lacks(was, items.Key) || lacks(is, items.Key)) {
		return errors.New("its route must lead to objects that have its fields")
	}
	if items.Start != nil {
		if err := checkExpressions([]*expr.Node{items.Start}, len(was.Fields), len(items.Newer), level); err != nil {
			return err
		}
	}
	if len(l.Up)+len(l.Down) == 0 {
		return nil
	}
	return errors.Join(
		checkExpressions(l.Up, len(items.Older), len(items.Newer), level),
		checkExpressions(l.Down, len(items.Newer), len(items.Older), level))
}

func checkAlter(forNull any, older, newer []Type) error {
	if len(older) != 1 || len(newer) != 1 || !older[0].Equal(newer[0]) {
		return errors.New("it must relate two slots of one type")
	}
	if raw, err := value.Encode(forNull); forNull != nil && (err != nil || !older[0].Holds(raw)) {
		return fmt.Errorf("its value for older versions is not of type %s", older[0])
	}
	return nil
}

func checkWrap(headAndTail, array []Type) error {
	if len(headAndTail) != 2 || len(array) != 1 || array[0].Kind != Array ||
		!array[0].Equal(headAndTail[1]) || !array[0].Of.Equal(headAndTail[0]) {
		return errors.New("it must relate an array to its head and tail")
	}
	return nil
}

func checkExpressions(nodes []*expr.Node, inputs, outputs, level int) error {
	if len(nodes) != outputs || slices.Contains(nodes, nil) {
		return errors.New("it needs an expression for each output")
	}
	for _, node := range nodes {
		if _, err := expr.Compile(node); err != nil {
			return err
		}
		if slices.ContainsFunc(node.Inputs(), func(i int) bool { return i >= inputs }) {
			return errors.New("an expression reads an input that the lens does not have")
		}
		if node.Level() > level {
			return fmt.Errorf("an expression needs level %d", node.Level())
		}
	}
	return nil
}
