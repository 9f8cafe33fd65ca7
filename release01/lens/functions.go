package lens

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/schema/itemwise"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A function is one direction of a lens. Each input is null or of its slot's type, and the outputs
// start as null. It fails an output by setting it to anything that its slot cannot hold. It must
// not change its inputs.
type function func(in, out []any)

// A fellBack is an output that stands in for text which an enum does not list. The field shows the
// value, and is marked as untranslated.
type fellBack struct{ value any }

// errNoValue is what a function outputs when it has nothing to give. No slot can hold an error.
var errNoValue = errors.New("no translation")

// spaces are the characters that patterns treat as white space.
const spaces = " \t\n\v\f\r"

// compileHops gives both directions of a lens their functions.
func compileHops(l *schema.Lens, up, down *hop) (err error) {
	up.lens, down.lens = slices.Min(l.Introduces), slices.Min(l.Introduces)
	switch l.Kind {
	case schema.Split:
		up.cutter = &cutter{newSplitter(l.Text), l.Text}
	case schema.Merge:
		down.cutter = &cutter{newSplitter(l.Text), l.Text}
	}
	if l.Kind != schema.Itemwise {
		up.run, down.run, err = compileFunctions(l)
		return err
	}
	up.items, down.items, err = itemwise.Compile(l, up.from[0].def.Type, up.to[0].def.Type)
	up.run, down.run = up.items.Run, down.items.Run
	return err
}

func compileFunctions(l *schema.Lens) (up, down function, err error) {
	switch l.Kind {
	case schema.Split:
		up, down = textFunctions(l.Text)
	case schema.Merge:
		down, up = textFunctions(l.Text)
	case schema.Recode:
		up, down = enumFunctions(l.Enum)
	case schema.Wrap:
		up, down = cons, uncons
	case schema.Unwrap:
		up, down = uncons, cons
	case schema.Alter:
		return alterFunctions(l.Older)
	case schema.Convert:
		var errUp, errDown error
		up, errUp = convert(l.Up)
		down, errDown = convert(l.Down)
		return up, down, cmp.Or(errUp, errDown)
	default:
		return nil, nil, fmt.Errorf("unknown kind %q", l.Kind)
	}
	return unlessAllNull(up), unlessAllNull(down), nil
}

func unlessAllNull(f function) function {
	return func(in, out []any) {
		if !allNull(in) {
			f(in, out)
		}
	}
}

func allNull(values []any) bool {
	return !slices.ContainsFunc(values, func(v any) bool { return v != nil })
}

func alterFunctions(older any) (up, down function, err error) {
	forNull, err := value.Encode(older)
	up = func(in, out []any) { out[0] = in[0] }
	down = func(in, out []any) {
		if out[0] = in[0]; in[0] == nil {
			out[0] = forNull.Decode()
		}
	}
	return up, down, err
}

// cons makes an array of a head and a tail. A null head leaves the tail as it is, so clearing the
// scalar and then setting it again loses no element.
func cons(in, out []any) {
	tail, _ := in[1].([]any)
	array := make([]any, 0, 1+len(tail))
	if in[0] != nil {
		array = append(array, in[0])
	}
	out[0] = append(array, tail...)
}

func uncons(in, out []any) {
	if array, _ := in[0].([]any); len(array) > 0 {
		out[0], out[1] = array[0], array[1:]
	} else {
		out[1] = []any{}
	}
}

func enumFunctions(l *schema.EnumLens) (up, down function) {
	var unlisted any = errNoValue
	if l.Fallback != nil && l.Loose {
		unlisted = fellBack{*l.Fallback}
	} else if l.Fallback != nil {
		unlisted = *l.Fallback
	}
	newer, older := map[string]any{}, map[string]any{}
	for _, c := range l.Cases {
		for _, spelling := range c.Spellings {
			newer[l.Key(spelling)] = cmp.Or(newer[l.Key(spelling)], any(c.Value))
			older[c.Value] = cmp.Or(older[c.Value], any(spelling))
		}
	}
	up = func(in, out []any) { out[0] = cmp.Or(newer[l.Key(text(in[0]))], unlisted) }
	down = func(in, out []any) { out[0] = cmp.Or(older[text(in[0])], any(errNoValue)) }
	return up, down
}

// text returns the string that v holds, or "" for null.
func text(v any) string {
	s, _ := v.(string)
	return s
}

// convert runs an expression for each output. When all inputs are null it runs only those that test
// for null, and their failure is no fault: there was nothing to translate.
func convert(nodes []*expr.Node) (function, error) {
	programs, testsNull := make([]*expr.Program, len(nodes)), make([]bool, len(nodes))
	for i, node := range nodes {
		var err error
		if programs[i], err = expr.Compile(node); err != nil {
			return nil, err
		}
		testsNull[i] = node.TestsNull()
	}
	return func(in, out []any) {
		empty := allNull(in)
		for i, p := range programs {
			if empty && !testsNull[i] {
				continue
			}
			if v, err := p.Eval(in); err == nil {
				out[i] = v
			} else if !empty {
				out[i] = errNoValue
			}
		}
	}, nil
}
