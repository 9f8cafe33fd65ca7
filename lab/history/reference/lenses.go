package reference

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// failed is an output that has no translation. No slot can hold it.
type failed struct{}

// A fallback is an output that stands in for free text which an enum does not list.
type fallback string

// call runs one of a lens's two functions.
func (l lens) call(up bool, in, out []any) {
	switch l.Kind {
	case schema.Split, schema.Merge:
		if up == (l.Kind == schema.Split) {
			split(l.Text, in[0].(string), out)
		} else {
			out[0] = join(l.Text, in)
		}
	case schema.Wrap, schema.Unwrap:
		if up == (l.Kind == schema.Wrap) {
			out[0] = wrap(in[0], in[1])
		} else {
			out[0], out[1] = unwrap(in[0].([]any))
		}
	case schema.Recode:
		if up {
			out[0] = enumValue(l.Enum, in[0].(string))
		} else {
			out[0] = enumSpelling(l.Enum, in[0].(string))
		}
	case schema.Alter:
		out[0] = in[0]
	case schema.Itemwise:
		if up {
			l.itemsUp.Run(in, out)
		} else {
			l.itemsDown.Run(in, out)
		}
	case schema.Convert:
		programs := l.down
		if up {
			programs = l.up
		}
		for i, program := range programs {
			if v, err := program.Eval(in); err == nil {
				out[i] = v
			} else {
				out[i] = failed{}
			}
		}
	}
}

// callOnNulls is call for inputs that are all null.
func (l lens) callOnNulls(up bool, in, out []any) {
	if l.Kind == schema.Alter && !up {
		out[0] = l.Older
	}
	if l.Kind == schema.Convert {
		l.call(up, in, out)
		nodes := l.Down
		if up {
			nodes = l.Up
		}
		for i, node := range nodes {
			if _, fails := out[i].(failed); fails || !node.TestsNull() {
				out[i] = nil
			}
		}
	}
}

func wrap(head, tail any) []any {
	array := []any{}
	if head != nil {
		array = append(array, head)
	}
	rest, _ := tail.([]any)
	return append(array, rest...)
}

func unwrap(array []any) (head, tail any) {
	if len(array) == 0 {
		return nil, array
	}
	return array[0], array[1:]
}

func enumValue(l *schema.EnumLens, older string) any {
	spells := func(s string) bool { return s == older || l.Loose && loosen(s) == loosen(older) }
	for _, c := range l.Cases {
		if slices.ContainsFunc(c.Spellings, spells) {
			return c.Value
		}
	}
	if l.Fallback != nil && l.Loose {
		return fallback(*l.Fallback)
	} else if l.Fallback != nil {
		return *l.Fallback
	}
	return failed{}
}

// loosen drops outer spaces, and lowers ASCII letters.
func loosen(text string) string {
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, strings.Trim(text, spaces))
}

func enumSpelling(l *schema.EnumLens, value string) any {
	for _, c := range l.Cases {
		if c.Value == value {
			return c.Spellings[0]
		}
	}
	return failed{}
}
